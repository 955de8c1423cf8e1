#include "mpi/osc/first_environment.hpp"

#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace orrery::mpi::osc {

void FirstEnvironment::remember() {
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::size_t equals = text.find('=');
    if (!text.starts_with("ORRERY_") || equals == std::string_view::npos) continue;
    variables_.emplace_back(text.substr(0, equals), text.substr(equals + 1));
  }
}

std::vector<std::string> FirstEnvironment::lend() const {
  std::vector<std::string> lent;
  for (const auto& [name, value] : variables_) {
    if (std::getenv(name.c_str()) != nullptr) continue;
    ::setenv(name.c_str(), value.c_str(), 0);
    lent.push_back(name);
  }
  return lent;
}

void FirstEnvironment::take_back(const std::vector<std::string>& names) {
  for (const std::string& name : names) ::unsetenv(name.c_str());
}

}  // namespace orrery::mpi::osc
