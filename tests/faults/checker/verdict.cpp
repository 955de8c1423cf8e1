#include "faults/checker/verdict.hpp"

#include <fmt/format.h>

#include <array>

#include "orrery/orrery.hpp"

namespace orrery::faults {
namespace {

constexpr std::array kinds{
    "none",          "join",       "leave",   "send",        "send_synchronous",
    "send_buffered", "flush",      "receive", "probe",       "expose",
    "withdraw",      "read",       "write",   "count",       "count_shared",
    "trespass",      "collective", "event",   "acknowledge", "give_up",
    "step",          "compute",    "budget"};
constexpr std::array lanes{"", " halo", " block", " mail", " farewell", " silence", " pile"};
constexpr std::array changes{" lost", " resumed", " restarted"};

const char* variety(const Entry& entry) {
  if (entry.kind >= Kind::event && entry.kind <= Kind::give_up) return changes.at(entry.tag);
  return lanes.at(static_cast<std::size_t>(entry.lane));
}

std::string outcome(const Life& life, const Entry& entry, Time origin) {
  const double pending = to_seconds(life.pending_until(entry) - origin);
  if (entry.state == State::unfinished) return fmt::format("unfinished at {:.3f}", pending);
  return fmt::format("{} in {:.3f}..{:.3f}",
                     entry.state == State::dropped ? "dropped"
                     : entry.succeeded()           ? "ok"
                                                   : orrery::name(entry.cause),
                     pending, to_seconds(entry.finished - origin));
}

}  // namespace

void Verdict::start_job(std::string job, Time origin) {
  job_ = std::move(job);
  origin_ = origin;
}

void Verdict::violation(const char* check, std::string_view what,
                        std::initializer_list<Located> evidence) {
  Violations& violations = by_check_[check];
  if (++violations.count > most_examples_) return;
  std::string& example = violations.examples.emplace_back(fmt::format("{}: {}", job_, what));
  for (const Located located : evidence) {
    if (located) example += "\n    " + describe(located, origin_);
  }
}

void Verdict::error_took(Time time, Located error) {
  if (time <= slowest_error_) return;
  slowest_error_ = time;
  slowest_example_ = fmt::format("{}: {}", job_, describe(error, origin_));
}

void Verdict::add(const Verdict& other) {
  for (const auto& [check, more] : other.by_check_) {
    Violations& violations = by_check_[check];
    violations.count += more.count;
    for (const std::string& example : more.examples) {
      if (violations.examples.size() < most_examples_) violations.examples.push_back(example);
    }
  }
  if (other.slowest_error_ <= slowest_error_) return;
  slowest_error_ = other.slowest_error_;
  slowest_example_ = other.slowest_example_;
}

std::size_t Verdict::total() const {
  std::size_t total = 0;
  for (const auto& [check, violations] : by_check_) total += violations.count;
  return total;
}

std::string describe(Located located, Time origin) {
  const auto [life, entry] = located;
  return fmt::format(
      "{:.3f} rank {} {:x} {}{} peer {}, called {:.3f}: {}; reported peer {}, {}, {}/{} bytes, "
      "value {:x}, "
      "subject {:x}, tag {:x}, incarnations: own {:x} addressed {:x} reported {:x}",
      to_seconds(entry->posted - origin), life->rank(),
      name_of(life->header.life, life->position(*entry)),
      kinds.at(static_cast<std::size_t>(entry->kind)), variety(*entry), entry->peer.value,
      to_seconds(entry->called() - origin), outcome(*life, *entry, origin),
      entry->reported_peer.value, orrery::name(entry->protocol), entry->reported_length,
      entry->length, entry->value, entry->subject, entry->tag, entry->own.value,
      entry->addressed.value, entry->incarnation.value);
}

}  // namespace orrery::faults
