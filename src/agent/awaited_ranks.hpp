// The processes of the ranks that an agent waits for, where no launcher tells it of their exits.
#pragma once

#include <sys/types.h>

#include "wire/job_table.hpp"

namespace orrery::agent {

class AwaitedRanks {
 public:
  /// Reads wire::rank_processes_variable.
  AwaitedRanks();

  /// Whether the slot's rank is known never to attach, if it hasn't yet.
  [[nodiscard]] bool is_gone(wire::Slot slot) const;

 private:
  std::vector<pid_t> processes_;  ///< By slot.
};

}  // namespace orrery::agent
