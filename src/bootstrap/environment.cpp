#include "bootstrap/environment.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>
#include <utility>

#include "base/settings.hpp"

namespace orrery::bootstrap {

std::optional<std::string> read_variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr || *value == '\0') return std::nullopt;
  return value;
}

bool polling_is_requested() {
  const auto value = read_variable(variable::poll);
  return value == "1" || value == "on";
}

Rank launched_rank() {
  for (const char* name : {variable::rank, "PMIX_RANK", "SLURM_PROCID"}) {
    const auto rank = parse_count(read_variable(name).value_or(""));
    if (rank && std::in_range<std::int32_t>(*rank)) return {static_cast<std::int32_t>(*rank)};
  }
  return no_rank;
}

ipc::CoreSet own_cores() {
  ipc::CoreSet cores;
  std::istringstream list(read_variable(variable::rank_cores).value_or(""));
  for (std::string number; std::getline(list, number, ',');) {
    if (const auto core = parse_count(number); core && *core < cores.size()) cores.set(*core);
  }
  return cores;
}

Environment Environment::of_this_process() {
  Environment environment;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    environment.put(*entry);
  }
  return environment;
}

void Environment::set(std::string name, std::string value) {
  values_.insert_or_assign(std::move(name), std::move(value));
}

void Environment::set_default(std::string name, const std::string& value) {
  values_.try_emplace(std::move(name), value);
}

void Environment::put(std::string_view entry) {
  const std::size_t equals = entry.find('=');
  if (equals == std::string_view::npos) return;
  set(std::string(entry.substr(0, equals)), std::string(entry.substr(equals + 1)));
}

void Environment::remove_prefixed(const std::string& prefix) {
  std::erase_if(values_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
}

std::optional<std::string> Environment::find(const std::string& name) const {
  const auto found = values_.find(name);
  if (found == values_.end()) return std::nullopt;
  return found->second;
}

std::vector<std::string> Environment::entries() const {
  std::vector<std::string> entries;
  entries.reserve(values_.size());
  for (const auto& [name, value] : values_) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

}  // namespace orrery::bootstrap
