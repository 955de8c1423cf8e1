// What the environment tells of a job that mpirun, srun or the like has started.
#pragma once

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

}  // namespace orrery::bootstrap
