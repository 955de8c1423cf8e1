// Tells the user, once each, of the troubles that the engine has found and only a person can mend.
#pragma once

#include "core/engine.hpp"

namespace orrery::agent {

class EngineWarnings {
 public:
  void tick(const core::Engine& engine, wire::MachineId self);
  /// Past the first few, it tells of ever fewer.
  void tell_of(const core::Loss& loss, wire::MachineId self);

 private:
  std::size_t losses_ = 0;
  bool warned_of_firewall_ = false;
  bool warned_of_successor_ = false;
  bool warned_of_doubt_ = false;
};

}  // namespace orrery::agent
