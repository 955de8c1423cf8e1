#include "launch/hosts/hosts.hpp"

#include <climits>
#include <regex>

#include "wire/identity.hpp"

namespace orrery::launch {
namespace {

/// One word that names hosts, with the counts that follow it.
struct Entry {
  std::vector<std::string> names;
  std::optional<int> slots;
  std::optional<int> max_slots;
};

/// Adds n01, n02 and n07 for "n[01-02,07]". Fails if the range is malformed, or far too long.
bool expand(const std::string& pattern, std::vector<std::string>& names) {
  static const std::regex range(R"(\[(\d{1,9})(?:-(\d{1,9}))?(?:\]|(,)))");
  if (pattern.find('[') == std::string::npos) {
    names.push_back(pattern);
    return names.size() < wire::machine_limit && pattern.size() <= _POSIX_HOST_NAME_MAX;
  }
  std::smatch part;
  if (!std::regex_search(pattern, part, range)) return false;
  const std::string before = part.prefix();
  const std::string rest = part.suffix();
  const std::string after = part[3].matched ? rest.substr(rest.find(']') + 1) : rest;
  const int first = std::stoi(part[1]);
  const int last = part[2].matched ? std::stoi(part[2]) : first;
  for (int number = first; number <= last; ++number) {
    if (!expand(fmt::format("{}{:0{}}{}", before, number, part.length(1), after), names))
      return false;
  }
  return first <= last && (!part[3].matched || expand(before + "[" + rest, names));
}

Outcome<std::vector<Entry>> read_line(const std::string& line) {
  // Without this, the matching of a long word would overflow the stack.
  constexpr auto flags = std::regex::icase | std::regex_constants::__polynomial;
  static const std::regex any_word(R"(#[^\r]*|(?:\[[^\]]*\]|\s*=\s*|[^\s,#])+)", flags);
  static const std::regex count(
      R"((?:(?:slots|cpu|count|(max[-_]slots|slots[-_]max))\s*=\s*)?(\d{1,6}))", flags);
  static const std::regex hosts(
      R"((\w(?:[\w.@-]|\[[\d,-]+\])*|(?:[\da-f]*:){2,}[\da-f]+)(?:[:*](\d{1,6}))?)", flags);
  std::vector<Entry> entries;
  for (std::sregex_iterator next(line.begin(), line.end(), any_word), end; next != end; ++next) {
    const std::string word = next->str();
    if (word.starts_with('#')) continue;
    std::smatch part;
    if (std::regex_match(word, part, count) && !entries.empty()) {
      (part[1].matched ? entries.back().max_slots : entries.back().slots) = std::stoi(part[2]);
    } else if (std::regex_match(word, part, hosts) &&
               expand(part[1], entries.emplace_back().names)) {
      if (part[2].matched) entries.back().slots = std::stoi(part[2]);
    } else {
      return failure("cannot read '{:.60}'; write hosts as in: a, b:4, n[01-04] slots=4", word);
    }
  }
  return entries;
}

}  // namespace

Outcome<std::vector<Host>> read_hosts(std::istream& text, std::optional<int> ranks) {
  std::vector<Host> hosts;
  int number = 0;
  for (std::string line; std::getline(text, line);) {
    if (++number == 1 && line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    const auto entries = read_line(line);
    if (!entries) return failure("line {}: {}", number, entries.error());
    for (const auto& [names, slots, max_slots] : *entries) {
      const int added = slots.value_or(max_slots.value_or(1));
      if (added == 0) continue;
      for (const std::string& name : names) {
        auto host = std::ranges::find(hosts, name, &Host::name);
        if (host == hosts.end()) host = hosts.insert(host, {name});
        host->ranks = ranks.value_or(std::min<int>(host->ranks + added, wire::slot_limit));
        if (max_slots && ranks.value_or(added) > *max_slots)
          return failure("line {}: {} would have more ranks than its max_slots", number, name);
      }
    }
  }
  if (hosts.empty()) return failure("it names no host");
  return hosts;
}

}  // namespace orrery::launch
