#include "faults/checker/fault_log.hpp"

#include <algorithm>
#include <array>
#include <sstream>
#include <stdexcept>

namespace orrery::faults {
namespace {

constexpr std::array names{"kill-rank", "fail-rank",   "kill-agent",   "kill-machine",
                           "stop-rank", "stop-agent",  "stop-machine", "stop-launcher",
                           "cut",       "cut-one-way", "reset",        "loss"};

/// Such as "0,4-7".
std::vector<int> read_numbers(const std::string& text) {
  std::vector<int> numbers;
  std::istringstream list(text);
  for (std::string range; std::getline(list, range, ',');) {
    const int last = std::stoi(range.substr(range.find('-') + 1));
    for (int number = std::stoi(range); number <= last; ++number) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

Fault read_fault(const std::string& line) {
  std::istringstream words(line);
  std::string start, end, what, targets;
  words >> start >> end >> what >> targets;
  const auto known = std::ranges::find(names, what);
  if (!words || known == names.end()) throw std::invalid_argument("no such fault");
  Fault fault{.start = from_seconds(std::stod(start)),
              .end = end == "never" ? never : from_seconds(std::stod(end)),
              .what = static_cast<What>(known - names.begin()),
              .targets = read_numbers(targets)};
  for (std::string word; words >> word;) {
    if (word.starts_with("margin=")) {
      fault.margin = from_seconds(std::stod(word.substr(word.find('=') + 1)));
    } else if (word.starts_with("onset=")) {
      fault.onset = from_seconds(std::stod(word.substr(word.find('=') + 1)));
    } else if (word.starts_with("woken=") && fault.what == What::kill_machine) {
      fault.woken = from_seconds(std::stod(word.substr(word.find('=') + 1)));
    } else {
      fault.others = read_numbers(word);
    }
  }
  if (fault.end < fault.start) throw std::invalid_argument("it ends before it starts");
  return fault;
}

}  // namespace

bool Fault::aims_at(Place place) const {
  return what != What::stop_launcher &&
         std::ranges::binary_search(targets, targets_ranks() ? place.rank : place.machine);
}

bool Fault::pauses(Place place) const {
  return what >= What::stop_rank && what <= What::stop_machine && aims_at(place);
}

bool Fault::comes_between(Place one, Place other) const {
  if (what < What::cut) return aims_at(one) || aims_at(other);
  const auto is_beyond = [&](Place place) {
    return others.empty() ? !aims_at(place) : std::ranges::binary_search(others, place.machine);
  };
  return one.machine != other.machine &&
         ((aims_at(one) && is_beyond(other)) || (aims_at(other) && is_beyond(one)));
}

const char* name(What what) {
  return names.at(static_cast<std::size_t>(what));
}

std::vector<Fault> read_fault_log(std::istream& log) {
  std::vector<Fault> faults;
  for (std::string line; std::getline(log, line);) {
    const std::string text = line.substr(0, line.find('#'));
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      faults.push_back(read_fault(text));
    } catch (const std::logic_error& error) {
      throw std::runtime_error("in the fault log, \"" + line + "\": " + error.what());
    }
  }
  std::ranges::stable_sort(faults, {}, &Fault::start);
  return faults;
}

}  // namespace orrery::faults
