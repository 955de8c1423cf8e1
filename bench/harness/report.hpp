#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

namespace orrery::bench {

/// The figures of one run, for people and for scripts.
class Report {
 public:
  using Value = std::variant<bool, std::uint64_t, double, std::string, std::vector<double>>;

  /// `key` names the figure in JSON, where "a/b" nests. With no `label`, only JSON has it.
  void add(std::string key, Value value, std::string label = "");
  /// A line that only people get. A label that starts with a new line heads a section.
  void add_text(std::string label, std::string text = "") {
    add("", std::move(text), std::move(label));
  }

  [[nodiscard]] std::string as_text() const;
  /// One line.
  [[nodiscard]] std::string as_json() const;

 private:
  struct Figure {
    std::string key;
    Value value;
    std::string label;
  };
  std::vector<Figure> figures_;
};

}  // namespace orrery::bench
