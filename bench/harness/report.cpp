#include "bench/harness/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace orrery::bench {
namespace {

struct Printer {
  std::string_view key;

  std::string operator()(bool holds) const { return holds ? "yes" : "no"; }
  std::string operator()(std::uint64_t count) const {
    if (!key.ends_with("_bytes")) return fmt::to_string(count);
    return fmt::format("{:.1f} MB", static_cast<double>(count) / (1 << 20));
  }
  std::string operator()(double number) const {
    return fmt::format("{:.{}f}", number, number < 10 ? 3 : 1);
  }
  std::string operator()(const std::string& text) const { return text; }
  std::string operator()(const std::vector<double>& series) const {
    return fmt::format("{:.3f}", fmt::join(series, " "));
  }
};

}  // namespace

void Report::add(std::string key, Value value, std::string label) {
  figures_.push_back({std::move(key), std::move(value), std::move(label)});
}

std::string Report::as_text() const {
  std::size_t width = 0;
  for (const Figure& figure : figures_) width = std::max(width, figure.label.size());
  std::string text;
  for (const Figure& figure : figures_) {
    if (figure.label.empty()) continue;
    const std::string value = std::visit(Printer{figure.key}, figure.value);
    const std::string label = figure.label.starts_with('\n') ? figure.label : "  " + figure.label;
    const std::size_t column = width + 2 + (label.starts_with('\n') ? 1 : 0);
    text += fmt::format("{:<{}}{}\n", label, value.empty() ? 0 : column + 2, value);
  }
  return text;
}

std::string Report::as_json() const {
  using Json = nlohmann::ordered_json;
  Json object = Json::object();
  for (const Figure& figure : figures_) {
    if (figure.key.empty()) continue;
    std::visit([&](const auto& value) { object[Json::json_pointer("/" + figure.key)] = value; },
               figure.value);
  }
  return object.dump() + "\n";
}

}  // namespace orrery::bench
