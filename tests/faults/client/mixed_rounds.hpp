// Rounds of collectives that span the job, in groups of every shape, with values of every length.
#pragma once

#include <functional>
#include <optional>

#include "faults/client/options.hpp"
#include "faults/client/recorder.hpp"
#include "orrery/orrery.hpp"

namespace orrery::faults {

/// Each round lasts about a `round_period`, so that a fault nearly always meets a collective.
class MixedRounds {
 public:
  MixedRounds(const Options& options, Recorder& recorder, const Job& job)
      : options_(options), recorder_(recorder), job_(job) {}

  /// Makes the round's group, and returns what runs the round, or nothing if this rank must miss
  /// it. Every third group is made of addresses, which ranks pass on beside their records.
  std::function<void()> prepare(std::uint64_t round, Context context);

 private:
  void publish_address();
  [[nodiscard]] std::optional<Address> address_of(Rank rank, Time as_of) const;

  const Options& options_;
  Recorder& recorder_;
  const Job& job_;
  Address published_;
};

}  // namespace orrery::faults
