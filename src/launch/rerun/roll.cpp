#include "launch/rerun/roll.hpp"

#include <algorithm>
#include <numeric>

#include "launch/job_plan.hpp"

namespace orrery::launch {
namespace {

int place_in(const Course& course, const RollEntry& entry) {
  return entry.course.attempt == course.attempt && entry.place < course.places ? entry.place
                                                                               : RollEntry::none;
}

/// The quickest machines. Those that had a place keep it, and are preferred to their equals.
std::vector<std::size_t> choose_roster(std::span<const RollEntry> roll, const Course& course) {
  std::vector<std::size_t> chosen(roll.size());
  std::iota(chosen.begin(), chosen.end(), 0);
  std::ranges::sort(chosen, {}, [&](std::size_t index) {
    return std::tuple(roll[index].slowness, place_in(course, roll[index]) < 0, roll[index].machine);
  });
  chosen.resize(course.places);
  const std::size_t vacant = roll.size();
  std::vector roster(chosen.size(), vacant);
  std::vector<std::size_t> incomers;
  for (const std::size_t index : chosen) {
    const int place = place_in(course, roll[index]);
    (place >= 0 && roster[place] == vacant ? roster[place] : incomers.emplace_back()) = index;
  }
  for (const std::size_t index : incomers) *std::ranges::find(roster, vacant) = index;
  return roster;
}

}  // namespace

Ruling rule_on(std::span<const RollEntry> roll, std::uint32_t generation) {
  using enum Ruling::Step;
  const auto advance = [](const RollEntry& entry) {
    return std::pair(entry.course.attempt, entry.course.places > 0);
  };
  Ruling ruling{.course = std::ranges::max(roll, {}, advance).course};
  Course& course = ruling.course;
  int present = 0;
  bool has_failed = false;
  for (const RollEntry& entry : roll) {
    // Work that is done counts for more than a signal that came too late.
    if (entry.outcome == 0 || ruling.outcome < 0) ruling.outcome = entry.outcome;
    ruling.options_differ |=
        course.attempt == 0 && entry.course.places > 0 && entry.course != course;
    if (place_in(course, entry) < 0) continue;
    ++present;
    has_failed |= entry.has_failed != 0;
    if (ruling.failure == 0) ruling.failure = entry.failure;
  }
  ruling.lacks_a_machine = course.attempt > 0 && present < course.places;
  if (ruling.options_differ) ruling.outcome = exit_status::bad_usage;
  if (ruling.failure == 0) ruling.failure = exit_status::failed;
  const auto take = [&ruling](Ruling::Step step) {
    ruling.step = step;
    return ruling;
  };

  const bool runs = std::ranges::any_of(roll, &RollEntry::runs);
  if (ruling.outcome >= 0) return take(runs && ruling.outcome == 0 ? wait : end);
  if (runs) return take(has_failed || ruling.lacks_a_machine ? stop : wait);
  if (!std::ranges::all_of(roll, &RollEntry::leases_are_over)) return take(wait);
  // With every steward still in its generation, no machine is to blame.
  if (generation == course.generation) --course.reruns_left;
  if (course.reruns_left < 0 || course.places == 0 || std::ssize(roll) < course.places) {
    ruling.outcome = ruling.failure;
    return take(end);
  }
  ruling.roster = choose_roster(roll, course);
  ++course.attempt;
  course.generation = generation;
  return take(begin);
}

}  // namespace orrery::launch
