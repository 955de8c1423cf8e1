// Promise 4 for a leave, which names no peer and waits for every machine that has a link to its
// own.
//
// It must end within 5 s of the later of the call and the fault of a machine that it involves. A
// second fault does not extend that, and with up to 64 machines no fault does. deadline.hpp has the
// allowance for the leaver's own pauses.
#pragma once

#include "sim/checks/deadline.hpp"

namespace orrery::sim {

class LeaveCheck final : public Observer {
 public:
  explicit LeaveCheck(World& world) : world_(world) {}

  void posted(Operation& operation) override;
  void completed(Operation& operation) override;
  void conclude(bool drained) override;

 private:
  struct Leave {
    const Operation* operation = nullptr;
    std::vector<const Agent*> linked;  ///< Those with live ranks, when the agent took the call.
  };

  void check(const Leave& leave, Instant pending_until);
  Instant due_for(const Leave& leave);
  Instant due_for_lasting_silence(const Operation& leave, Site other, Instant began_by);
  Instant due_after_last_fault(const Operation& leave, std::optional<Site> only_with);

  World& world_;
  std::map<std::uint64_t, Leave> pending_;  ///< By the operation's number.
};

}  // namespace orrery::sim
