// What the user asks of `orrery run`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace orrery::launch {

enum class FailurePolicy : std::uint8_t {
  stop,      ///< The first failure ends the job.
  carry_on,  ///< A failed rank stays dead. A dead agent is replaced.
  restart,   ///< Failed ranks are started again too.
};

enum class Binding : std::uint8_t {
  core,     ///< Each rank on a core of its own, where the machine has enough.
  machine,  ///< Ranks move freely over their machine's cores.
  none,     ///< Nothing is pinned.
};

enum class PmixChoice : std::uint8_t { automatic, on, off };

/// What carries an MPI program's messages.
enum class MpiTransport : std::uint8_t {
  open_mpi,  ///< Open MPI's own shared memory and TCP.
  orrery,    ///< Orrery's own component for Open MPI.
};

struct Options {
  std::vector<std::string> command;  ///< The program and its arguments.
  int machines = 1;
  int ranks_per_machine = 1;

  FailurePolicy on_failure = FailurePolicy::stop;
  int restarts_per_minute = 20;  ///< For each rank and agent. One more failure stops the job.
  double grace_seconds = 3;      ///< From asking ranks to end until killing them.

  Binding binding = Binding::core;
  int cores_per_machine = 0;  ///< 0 gives each machine an equal share.
  int cores_per_rank = 1;
  bool poll = false;  ///< Poll even where the agent has no cores of its own.

  PmixChoice pmix = PmixChoice::automatic;
  MpiTransport mpi_transport = MpiTransport::open_mpi;
  bool verbose = false;

  /// Set on a real machine, along with either `meet` or `rejoin`.
  std::optional<int> machine_index;
  std::string meet;
  std::string rejoin;
  std::string listen;
  std::string secret_file;
  double meeting_seconds = 120;  ///< How long to wait for the other machines.
};

}  // namespace orrery::launch
