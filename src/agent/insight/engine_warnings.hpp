// Tells the user, once each, of the troubles that the engine has found and only a person can mend.
#pragma once

#include "agent/crew.hpp"

namespace orrery::agent {

class EngineWarnings {
 public:
  EngineWarnings(wire::EngineMap engines, Crew& crew) : engines_(engines), crew_(crew) {}

  void tick(const core::Engine& engine, wire::MachineId self);
  /// Gives the evidence, by which a person can tell a dead machine from a slow one. Past the first
  /// few losses, it tells of ever fewer.
  void tell_of_loss(wire::MachineId self, const core::Machine& machine, core::Evidence why,
                    const core::Environment& at);

 private:
  const wire::EngineMap engines_;
  Crew& crew_;
  bool warned_of_successor_ = false;
  bool warned_of_doubt_ = false;
};

}  // namespace orrery::agent
