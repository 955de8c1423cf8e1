// The tasks of this process's Slurm step on this node. Slurm tells nobody there of one that ends.
#pragma once

#include <sys/types.h>

#include <optional>

namespace orrery::bootstrap {

/// They are the children of one slurmstepd, which forks them all before it lets any run.
class SlurmTasks {
 public:
  /// Nothing unless Slurm serves this process's PMIx, and has other tasks here that can be seen.
  static std::optional<SlurmTasks> find();

  /// False also if the system can't tell just now.
  [[nodiscard]] bool any_has_ended() const;

 private:
  SlurmTasks(pid_t parent, std::size_t count) : parent_(parent), count_(count) {}

  pid_t parent_;
  std::size_t count_;
};

}  // namespace orrery::bootstrap
