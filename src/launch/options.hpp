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
  recover,   ///< The same, and the job succeeds if its team finishes, whatever was lost before.
  rerun,     ///< The job stops, and its command runs again, with spares for lost machines.
};

enum class Binding : std::uint8_t {
  core,     ///< Each rank on a core of its own, where the machine has enough.
  machine,  ///< Ranks move freely over their machine's cores.
  none,     ///< Nothing is pinned.
};

enum class PmixChoice : std::uint8_t { automatic, on, off };

/// What carries an MPI program's messages.
enum class MpiTransport : std::uint8_t {
  automatic,  ///< Orrery, wherever its components fit the program's library.
  open_mpi,   ///< Open MPI's own shared memory and TCP.
  orrery,     ///< Orrery's own component for Open MPI.
};

/// What the launcher of one attempt under `rerun` has from its steward.
struct AttemptPart {
  int machines_on_host = 1;  ///< With the spares.
  int machine = 0;           ///< As the user has numbered it.
  int meeting_point = -1;    ///< A descriptor that listens.
  int notes = -1;            ///< A descriptor for AttemptNotes.
  std::string folder;
};

struct Host {
  std::string name;
  int ranks = 0;
};

struct Options {
  std::vector<std::string> command;  ///< The program and its arguments.
  int machines = 1;
  int ranks_per_machine = 1;

  /// The other policies let a job outlive a rank or an agent, which is no gain to measure. They are
  /// off since the survivors of a program that ignores losses would run on to no purpose. Choose
  /// one if the program handles its peers' errors. See journal/the-ledger.md for their cost.
  FailurePolicy on_failure = FailurePolicy::stop;
  int spare_machines = 0;     ///< How many of the machines, from the last, are held in reserve.
  int reruns = 10;            ///< After failures that no lost machine explains.
  std::string rerun_command;  ///< For attempts after the first, unless it is empty.
  std::optional<AttemptPart> attempt;
  int restarts_per_minute = 20;   ///< For each rank and agent. One more failure stops the job.
  double grace_seconds = 3;       ///< From asking ranks to end until killing them.
  std::string checkpoint_folder;  ///< An absolute path, or empty if checkpoints end with the job.

  Binding binding = Binding::core;
  int cores_per_machine = 0;  ///< 0 gives each machine an equal share.
  int cores_per_rank = 1;
  /// Makes the agent poll even where it has no cores of its own, which spares a message its
  /// wake-up. That gain was not measured by itself. It is off since, among computing ranks, it adds
  /// 239 ms to a step instead of 99. Turn it on only if the agent has an idle core that the
  /// launcher doesn't know of. See journal/polling-and-sleeping.md.
  bool poll = false;

  PmixChoice pmix = PmixChoice::automatic;
  /// Over Orrery, MPI's messages advance during compute, and a loss gives an error within 5 s. An
  /// earlier path added 13 ms to a step where Open MPI added 140, and this one's step has not been
  /// measured. It is off since that path gave wrong answers, this one is new, and small messages
  /// within a machine are slower. Turn it on for overlap, or to survive a loss. See
  /// journal/mpi-on-its-own-transports.md and
  /// journal/bugs/mpi/mpi-provider-path-gives-wrong-answers.md.
  MpiTransport mpi_transport = MpiTransport::automatic;
  /// Prints the process ids and addresses that a debugger or `--rejoin` needs. It is off to leave
  /// the output to the program. It changes nothing else, so it has no figure and no journal entry.
  bool verbose = false;

  /// Set on a real machine, along with either `meet` or `rejoin`.
  std::optional<int> machine_index;
  std::string meet;
  std::string rejoin;
  std::string listen;
  std::string secret_file;
  double meeting_seconds = 120;  ///< How long to wait for the other machines.

  /// Set for the command that starts real machines, along with the next three.
  std::vector<Host> hosts;
  std::string ssh;     ///< Empty for plain ssh, or for srun within an allocation.
  std::string folder;  ///< The working one.
  std::vector<std::string> words_for_hosts;
  std::string remark_key;   ///< Random, so that nothing that a rank prints passes for a remark.
  bool has_deputy = false;  ///< Whether such a command has started this machine.
  std::string input_file;   ///< What its standard input is, if every host opens that for itself.
};

}  // namespace orrery::launch
