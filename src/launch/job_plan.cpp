#include "launch/job_plan.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/settings.hpp"
#include "bootstrap/agent_process.hpp"
#include "bootstrap/installation.hpp"
#include "bootstrap/listen_address.hpp"
#include "bootstrap/phrase.hpp"
#include "launch/mpi/components.hpp"
#include "launch/mpi/linkage.hpp"
#include "launch/output.hpp"
#include "launch/rerun/roles.hpp"

namespace orrery::launch {
namespace {

/// Up to this many machines on a host get a PMIx server in case their program turns out to need it.
constexpr int speculative_pmix_limit = 16;

Outcome<> check(const Options& options) {
  const bool has_contact =
      !options.meet.empty() || !options.rejoin.empty() || !options.hosts.empty();
  if (options.command.empty()) return failure("no program to run; name it after --");
  if (options.machines < 1 || std::cmp_greater_equal(options.machines, wire::machine_limit)) {
    return failure("--machines must be from 1 to {}", wire::machine_limit - 1);
  }
  if (options.ranks_per_machine < 1 ||
      std::cmp_greater_equal(options.ranks_per_machine, wire::slot_limit)) {
    return failure("--ranks-per-machine must be from 1 to {}", wire::slot_limit - 1);
  }
  if (!options.meet.empty() && !options.rejoin.empty()) {
    return failure("--meet starts a job and --rejoin enters a running one; give only one");
  }
  if (has_contact != options.machine_index.has_value()) {
    return failure("a real machine needs both --machine-index and either --meet or --rejoin");
  }
  if (!has_contact && !options.listen.empty()) {
    return failure("--listen is for real machines; a job on one host stays on loopback");
  }
  const int index = options.machine_index.value_or(0);
  if (!options.rejoin.empty() &&
      (index < 0 || std::cmp_greater_equal(index, wire::machine_limit))) {
    return failure("--machine-index must be from 0 to {}", wire::machine_limit - 1);
  }
  if (index < 0 || (options.rejoin.empty() && index >= options.machines)) {
    return failure("--machine-index must be from 0 to {}, as --machines is {}",
                   options.machines - 1, options.machines);
  }
  if (options.spare_machines > 0 && options.on_failure < FailurePolicy::recover) {
    return failure("--spare-machines needs --on-failure recover or rerun");
  }
  if (!options.rerun_command.empty() && options.on_failure != FailurePolicy::rerun) {
    return failure("--rerun-command needs --on-failure rerun");
  }
  if (options.rejoin.empty() && options.spare_machines >= options.machines) {
    return failure("--spare-machines must be fewer than --machines, which includes them");
  }
  return {};
}

Outcome<> read_settings(JobPlan& plan) {
  return Settings::from_environment().map([&](const Settings& settings) {
    plan.settings = SharedSettings::of(settings);
    plan.is_traced = !settings.trace_folder.empty();
    // A card, real or emulated, has one engine. Where this gives 0, the layout decides.
    plan.engines = bootstrap::read_variable("ORRERY_ENGINES") ? settings.engines : 0;
    if (settings.network != NetworkName::native) plan.engines = 1;
  });
}

Outcome<> choose_secret(JobPlan& plan) {
  if (const std::string& name = plan.options.secret_file; !name.empty()) {
    std::ifstream file(name);
    if (!file) return system_failure("read --secret-file " + name);
    std::getline(file, plan.phrase, '\0');
    const bool is_text = file.eof();
    plan.phrase.erase(plan.phrase.find_last_not_of("\r\n") + 1);
    if (!is_text || plan.phrase.empty())
      return failure("--secret-file {} must hold text, in ASCII or UTF-8", name);
  } else if (const auto phrase = bootstrap::read_variable(Secret::variable)) {
    plan.phrase = *phrase;
  } else if (plan.on_one_host() || !plan.options.hosts.empty()) {
    plan.phrase = bootstrap::random_phrase();
  } else {
    return failure("real machines need the job's secret, in {} or from --secret-file",
                   Secret::variable);
  }
  const bool from_file = !plan.options.secret_file.empty();
  return bootstrap::check_phrase(plan.phrase,
                                 from_file ? "the text of --secret-file" : Secret::variable)
      .map([&](const std::string& phrase) {
        plan.phrase = phrase;
        plan.secret = Secret(phrase);
      });
}

/// A host's name may appear only some time after the host has started, as a pod's does. Those who
/// dial it go on looking it up, so only the machine that must listen there waits here.
Outcome<> find_addresses(JobPlan& plan) {
  if (plan.on_one_host() || !plan.options.hosts.empty()) return {};
  const auto parts = os::split_address(plan.contact_name());
  if (!parts) return tl::unexpected(parts.error());
  if (parts->second == 0) return failure("'{}' needs a port, as in HOST:PORT", plan.contact_name());
  if (!plan.options.listen.empty()) {
    const auto listen = bootstrap::parse_listen_address(plan.options.listen);
    if (!listen) return tl::unexpected(listen.error());
    plan.listen = *listen;
  }
  auto contacts = plan.look_up_contacts();
  if (!contacts) report(contacts.error() + "; waiting for that name");
  const Instant deadline = Clock::now() + plan.meeting_patience();
  while (!contacts && plan.hosts_meeting()) {
    if (Clock::now() >= deadline) return tl::unexpected(contacts.error());
    std::this_thread::sleep_for(lookup_interval);
    contacts = plan.look_up_contacts();
  }
  if (!contacts) return {};
  plan.contacts = *contacts;
  if (!plan.contacts.empty()) return {};
  return failure(
      "--listen {} takes only IPv4, and '{}' has no such address; listen at [::] instead",
      plan.options.listen, plan.contact_name());
}

Outcome<> place_machines(JobPlan& plan) {
  if (!plan.options.hosts.empty()) return {};
  const int count = plan.machines_on_host();
  const Topology topology =
      plan.options.binding == Binding::none ? Topology{} : discover_topology();
  auto shares = share_cores(topology, count, plan.options);
  if (!shares) return tl::unexpected(shares.error());
  if (plan.options.attempt && count > 1) *shares = {shares->at(plan.options.attempt->machine)};
  auto index = static_cast<std::uint16_t>(plan.options.machine_index.value_or(0));
  for (MachineCores& cores : *shares) plan.local_machines.push_back({{index++}, std::move(cores)});
  return {};
}

bool needs_pmix(const JobPlan& plan) {
  if (plan.options.pmix != PmixChoice::automatic) return plan.options.pmix == PmixChoice::on;
  const Linkage linkage = linkage_of(plan.program);
  if (linkage != Linkage::unknown) return linkage == Linkage::mpi;
  return plan.machines_on_host() <= speculative_pmix_limit && !plan.rejoins();
}

}  // namespace

tl::expected<std::filesystem::path, Failure> find_program_to_run(const std::string& name) {
  return bootstrap::find_program(name).map_error([&](int error) {
    return Failure{error == ENOENT ? exit_status::not_found : exit_status::cannot_execute,
                   system_failure("run " + name, error).value()};
  });
}

std::filesystem::path name_folder() {
  const std::filesystem::path parent = ::access("/dev/shm", W_OK | X_OK) == 0
                                           ? "/dev/shm"
                                           : bootstrap::read_variable("TMPDIR").value_or("/tmp");
  return parent / fmt::format("orrery-{}-{:08x}", ::getpid(), random_value<std::uint32_t>());
}

/// journal/engines-by-default.md has the reasons for these numbers.
std::size_t JobPlan::usual_engines() const {
  constexpr std::size_t ranks_each = 16;
  constexpr int fewest_ranks_that_fill_one = 48;
  constexpr std::size_t most_in_job = 1024;
  /// For a link and its lanes, with room for the ranks' own.
  constexpr std::size_t files_per_link = 32;
  if (options.ranks_per_machine < fewest_ranks_that_fill_one) return 1;
  // A firewall may pass no port but the one that has been named.
  if (listen && listen->first().port != 0) return 1;
  if (local_machines.empty() || local_machines.front().cores.own.empty()) return 1;
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  const std::size_t machines = std::max(options.machines, 1);
  std::size_t count = std::min(options.ranks_per_machine / ranks_each, most_in_job / machines);
  while (count * count * machines * files_per_link > files.rlim_max) --count;
  return count;
}

bool JobPlan::listens_at_any_ipv4() const {
  return listen && os::is_ipv4(listen->first()) && bootstrap::is_wildcard(listen->first());
}

Outcome<std::vector<wire::NetworkAddress>> JobPlan::look_up_contacts() const {
  auto found = os::resolve_all(contact_name());
  if (!found || !listens_at_any_ipv4()) return found;
  // The agent announces the address by which it has met the job. A meeting at [::] takes IPv4 too.
  std::erase_if(*found, [&](const wire::NetworkAddress& contact) {
    return !os::is_ipv4(contact) && !(hosts_meeting() && bootstrap::is_wildcard(contact));
  });
  return found;
}

void JobPlan::remove_folder() const {
  if (folder.empty()) return;
  // A removal gives up when another process has just taken an entry from under it.
  std::error_code error;
  do {
    std::filesystem::remove_all(folder, error);
  } while (error == std::errc::no_such_file_or_directory && ::access(folder.c_str(), F_OK) == 0);
}

tl::expected<JobPlan, Failure> JobPlan::from(const Options& options) {
  JobPlan plan{.options = options};
  const auto usable = check(options)
                          .and_then([&] { return read_settings(plan); })
                          .and_then([&] { return choose_secret(plan); })
                          .and_then([&] { return find_addresses(plan); })
                          .and_then([&] { return place_machines(plan); });
  if (!usable) return tl::unexpected(Failure{exit_status::bad_usage, usable.error()});
  if (!options.hosts.empty()) return plan;
  const std::size_t wanted = plan.engines != 0 ? plan.engines : plan.usual_engines();
  plan.engines = wire::EngineMap::dividing(1, options.ranks_per_machine, wanted).per_machine();

  const auto program = find_program_to_run(options.command[0]);
  if (!program) return tl::unexpected(program.error());
  plan.program = *program;
  if (needs_pmix(plan)) {
    plan.folder = options.attempt ? options.attempt->folder : name_folder().string();
    plan.mpi_components = find_components_for(plan.program);
    if (!plan.mpi_components && options.mpi_transport == MpiTransport::orrery) {
      return tl::unexpected(Failure{.reason = "--mpi-transport orrery is not possible: " +
                                              plan.mpi_components.error().reason});
    }
  }
  if (const auto agent = bootstrap::find_agent_program(); !agent) {
    return tl::unexpected(Failure{.reason = agent.error()});
  }
  return options.on_failure == FailurePolicy::rerun ? plan_stewards(std::move(plan)) : plan;
}

LocalMachine JobPlan::fitted_to(const wire::JobTable& table, const LocalMachine& machine) const {
  if (!rejoins() || options.binding == Binding::none) return machine;
  Options actual = options;
  actual.ranks_per_machine =
      static_cast<int>(std::ranges::count(table.ranks, machine.id, &wire::PeerId::machine));
  const auto shares = share_cores(discover_topology(), 1, actual);
  return {machine.id, shares ? shares->front() : MachineCores{}};
}

Duration JobPlan::grace() const {
  return from_seconds(options.grace_seconds);
}

Duration JobPlan::meeting_patience() const {
  return from_seconds(options.meeting_seconds);
}

}  // namespace orrery::launch
