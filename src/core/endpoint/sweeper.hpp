// Gives back the names of other jobs' machines, so that an endpoint can serve any number of jobs.
//
// A name must mean one machine for as long as anybody has it. A library gets one in three ways:
//
// - For an address. It enrolls that member before it enrolls or dismisses any other, and has no use
//   for the name once it has dismissed it from every context.
// - In a completion. It reads that before any later one, which might give the name a new meaning.
// - In an event. Such a machine is `named_for_good`.
//
// A library also remembers incarnations by these names, so it is told of each that is given back.
//
// An endpoint that serves one further endpoint after another would also keep a little of each. So
// it forgets those that have left, once nothing of theirs is there and no group has them.
#pragma once

#include "core/endpoint/standings.hpp"
#include "core/membership/ledger.hpp"
#include "core/transfer/puller.hpp"

namespace orrery::core {

class Sweeper : EnginePart {
 public:
  Sweeper(const EnginePart& common, Ledger& ledger, Standings& standings, const Puller& puller)
      : EnginePart(common), ledger_(ledger), standings_(standings), puller_(puller) {}

  void tick();
  /// The last agent may have died before it could tell of the names that it had given back.
  void brief(const Endpoint& survivor);

 private:
  [[nodiscard]] bool is_short_of_names() const;
  [[nodiscard]] bool has_endpoint_in_a_copy() const;
  [[nodiscard]] bool is_long_gone(const Machine& machine) const;
  [[nodiscard]] MachineSet machines_in_use() const;
  void forget(Machine& machine);
  void forget_leavers(Endpoint& endpoint);
  void tell_of_vacancy(const Endpoint& endpoint, wire::PeerId name);

  Ledger& ledger_;
  Standings& standings_;
  const Puller& puller_;
  Instant swept_at_{-1h};
  std::size_t next_ = 0;  ///< Records take turns, so the oldest go first.
};

}  // namespace orrery::core
