// The user's options, checked and worked out before any process starts.
#pragma once

#include <filesystem>

#include "base/secret.hpp"
#include "base/time.hpp"
#include "bootstrap/environment.hpp"
#include "launch/layout.hpp"
#include "launch/mpi/components.hpp"
#include "launch/options.hpp"
#include "wire/identity.hpp"
#include "wire/job_table.hpp"

namespace orrery::launch {

/// Exit statuses that are the launcher's own. As in a shell, signal N gives 128 + N.
namespace exit_status {
inline constexpr int failed = 1;
inline constexpr int bad_usage = 2;
inline constexpr int cannot_execute = 126;
inline constexpr int not_found = 127;
constexpr int of_signal(int number) {
  return 128 + number;
}
}  // namespace exit_status

/// A rank that leaves the job can make its peers fail before it has exited itself. If it fails
/// within this time of leaving, its failure dates from then.
inline constexpr Duration exit_patience = 2s;

/// While a machine waits for the meeting, it asks for the addresses of its name this often.
inline constexpr Duration lookup_interval = 500ms;

/// Why a job ends early.
struct Failure {
  int status = exit_status::failed;
  std::string reason;
  Instant at = Clock::now();  ///< When it began to affect others, which decides who is blamed.
};

/// The reason for which a signal stops an attempt under `rerun`. The status names the signal, so
/// that all ranks get the same one, whichever machine has had it first.
inline constexpr const char* called_off = "the attempt has been called off";

/// A machine that this launcher runs.
struct LocalMachine {
  wire::MachineId id;
  MachineCores cores;
};

struct JobPlan {
  Options options;
  std::filesystem::path program;
  std::string phrase;
  Secret secret;
  SharedSettings settings;
  bool is_traced = false;
  std::size_t engines = 1;  ///< The most that an agent here may have. The meeting takes the least.
  std::vector<LocalMachine> local_machines;
  /// The addresses of `meet` or `rejoin`. There may be none yet, unless the meeting is held here.
  std::vector<wire::NetworkAddress> contacts;
  std::optional<wire::Cards> listen;
  /// For the files of PMIx and Open MPI. Empty if neither this job nor its attempts need one.
  std::filesystem::path folder;
  /// The folder of Orrery's components for Open MPI, or why they are of no use to this program.
  tl::expected<std::filesystem::path, NoComponents> mpi_components;
  /// Set if the ranks are the stewards of a job under `rerun`.
  std::optional<bootstrap::Environment> environment_of_stewards;

  static tl::expected<JobPlan, Failure> from(const Options& options);

  [[nodiscard]] bool runs_stewards() const { return environment_of_stewards.has_value(); }
  [[nodiscard]] bool serves_mpi() const { return !folder.empty() && !runs_stewards(); }
  [[nodiscard]] int machines_on_host() const {
    if (options.attempt) return options.attempt->machines_on_host;
    return on_one_host() ? options.machines : 1;
  }
  [[nodiscard]] bool on_one_host() const { return !options.machine_index; }
  [[nodiscard]] bool rejoins() const { return !options.rejoin.empty(); }
  [[nodiscard]] bool hosts_meeting() const {
    return !rejoins() && options.machine_index.value_or(0) == 0;
  }
  [[nodiscard]] std::size_t usual_engines() const;
  [[nodiscard]] bool listens_at_any_ipv4() const;
  [[nodiscard]] const std::string& contact_name() const {
    return rejoins() ? options.rejoin : options.meet;
  }
  /// Those of its present addresses that go with `listen`.
  [[nodiscard]] Outcome<std::vector<wire::NetworkAddress>> look_up_contacts() const;
  [[nodiscard]] std::filesystem::path folder_of(wire::MachineId machine) const {
    return folder / std::to_string(machine.value);
  }
  /// Several processes may do this at once.
  void remove_folder() const;
  /// A machine that rejoins learns its number of ranks from the table, and deals its cores anew.
  [[nodiscard]] LocalMachine fitted_to(const wire::JobTable& table,
                                       const LocalMachine& machine) const;
  [[nodiscard]] Duration grace() const;
  [[nodiscard]] Duration meeting_patience() const;
};

tl::expected<std::filesystem::path, Failure> find_program_to_run(const std::string& name);
/// In memory if possible, since Open MPI keeps its shared segments there.
std::filesystem::path name_folder();

}  // namespace orrery::launch
