// What the environment tells of a job that mpirun, srun or the like has started.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/outcome.hpp"
#include "base/secret.hpp"
#include "bootstrap/listen_address.hpp"

namespace orrery::bootstrap {

struct OutsideJob {
  std::string name;  ///< Differs between any two jobs that share a machine.
  bool has_pmix = false;
  bool has_several_tasks = false;  ///< Known only without PMIx.
  Reach reach = Reach::network;

  /// Nothing for a program that was started by hand.
  static std::optional<OutsideJob> detect();
};

/// Fails if a launcher that speaks only PMI has started this process as one of several.
Outcome<> check_alone_under_pmi();

/// Whether another launcher, such as mpirun, has closed the socket that one of PMI's had passed on.
bool pmi_socket_is_gone();

/// A secret that the job's processes agree on without a word between them, which is all that a
/// libfabric provider gets: ORRERY_SECRET, else mpirun's random key for the job, else the user's
/// own phrase in ~/.config/orrery/secret, which is made on first use. Each job derives its own from
/// that.
Outcome<Secret> find_shared_secret();

/// The tasks of this process's Slurm step on this node. Slurm tells nobody there of one that ends.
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
