// What the stewards of a job under `--on-failure rerun` tell each other again and again, and
// what follows from it. All read the same roll in the same way, so none has to give orders.
#pragma once

#include <span>
#include <vector>

#include "wire/identity.hpp"

namespace orrery::launch {

/// What all stewards know of the job. One that comes late adopts it from the most advanced.
struct Course {
  std::int32_t attempt = 0;
  std::int32_t places = 0;  ///< How many machines work. It is 0 at a steward that has come back.
  std::int32_t ranks_per_machine = 0;
  std::int32_t reruns_left = 0;
  std::uint32_t generation = 0;  ///< Of the stewards' team, when the attempt began.
  friend bool operator==(const Course&, const Course&) = default;
};

struct RollEntry {
  static constexpr std::int16_t none = -1;

  std::uint64_t nonce = 0;  ///< The secret of an attempt depends on that of its first place.
  Course course;
  std::int32_t machine = 0;
  std::int32_t place = none;     ///< In `course.attempt`.
  wire::NetworkAddress meeting;  ///< Where it would hold one.
  std::int16_t failure = 0;      ///< The attempt's status, if that is known here and is not 0.
  std::int16_t outcome = none;   ///< The job's status, once it must not be run again.
  std::uint8_t slowness = 0;     ///< In tenths of its time, over all that it has worked.
  std::uint8_t runs = 0;         ///< Whether any process of an attempt is left.
  std::uint8_t has_failed = 0;
  /// Whether the leases of all earlier generations are known here to have run out.
  std::uint8_t leases_are_over = 0;
  std::uint8_t is_founder = 0;  ///< Whether it is its machine's first steward.
  std::uint8_t unused = 0;
};

struct Ruling {
  enum class Step : std::uint8_t { wait, stop, begin, end };

  Step step = Step::wait;
  Course course;
  bool lacks_a_machine = false;
  bool options_differ = false;
  int failure = 0;
  int outcome = RollEntry::none;
  std::vector<std::size_t> roster;  ///< For `begin`: each place's index in the roll.
};

Ruling rule_on(std::span<const RollEntry> roll, std::uint32_t generation);

}  // namespace orrery::launch
