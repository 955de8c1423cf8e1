#include "launch/mpi/open_mpi.hpp"

#include <pwd.h>
#include <sched.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <span>
#include <sstream>

#include "base/open_mpi_parameters.hpp"
#include "bootstrap/listen_address.hpp"
#include "launch/mpi/linkage.hpp"
#include "os/socket.hpp"

namespace orrery::launch {
namespace {

using bootstrap::Environment;

/// Lists the variables that a launcher has set, and not its user, each as "[NAME=VALUE]".
constexpr const char* own_choices = "ORRERY_MPI_CHOICES";

void set_parameter(Environment& environment, std::string_view name, const std::string& value) {
  const std::string variable = fmt::format("OMPI_MCA_{}", name);
  if (environment.find(variable)) return;
  environment.set(variable, value);
  const std::string earlier = environment.find(own_choices).value_or("");
  environment.set(own_choices, fmt::format("{}[{}={}]", earlier, variable, value));
}

void set_parameters(Environment& environment,
                    std::span<const open_mpi_parameters::Parameter> parameters) {
  for (const auto& [name, value] : parameters) set_parameter(environment, name, value);
}

/// With other choices, a rank of Open MPI 4 can run as a job of its own, so these overrule the
/// user. Each of the other `schizo` components guesses who has started the rank.
void insist_on_launcher(const JobPlan& plan, Environment& environment) {
  // Open MPI prints the name of a component that it can't find.
  const char* clients = plan.folder.empty() ? no_server_notice : "^isolated,s1,s2,cray,flux";
  for (const auto& [name, value] :
       {std::pair{"schizo", "ompi"}, {"ess", "pmi"}, {"pmix", clients}}) {
    environment.remove(fmt::format("OMPI_MCA_{}", name));
    set_parameter(environment, name, value);
  }
}

/// Open MPI has three names for this path. This one overrules the others.
constexpr const char* component_path = "OMPI_MCA_opal_mca_base_component_path";

/// A user who names a `pml` gets that one, whatever `--mpi-transport` says.
bool runs_over_orrery(const JobPlan& plan) {
  if (!plan.mpi_components) return false;
  if (const auto named = bootstrap::read_variable("OMPI_MCA_pml")) return *named == "orrery";
  if (plan.options.mpi_transport != MpiTransport::automatic)
    return plan.options.mpi_transport == MpiTransport::orrery;
  const auto users_path = bootstrap::read_variable(component_path);
  return !users_path || users_path->find(plan.mpi_components->native()) != std::string::npos;
}

/// Open MPI 4.1's `cm` messaging gives wrong answers with derived datatypes.
void select_own_transports(Environment& environment) {
  set_parameter(environment, "pml", "ob1");
}

/// Open MPI would split a path at a colon, so it is given a link in the machine's `folder` instead.
std::filesystem::path without_colon(const std::filesystem::path& components,
                                    const std::filesystem::path& folder) {
  if (components.native().find(':') == std::string::npos) return components;
  std::filesystem::path link = folder / "components";
  std::error_code made_for_an_earlier_rank;
  std::filesystem::create_directory_symlink(components, link, made_for_an_earlier_rank);
  return link;
}

/// The path takes in what its two other names have.
void add_components(const std::filesystem::path& folder, Environment& environment) {
  std::string others = "SYSTEM_DEFAULT:USER_DEFAULT";
  for (const char* name : {"OMPI_MCA_mca_component_path", "OMPI_MCA_mca_base_component_path"}) {
    others = environment.find(name).value_or(others);
    environment.remove(name);
  }
  // This holds the user's folders too, so it doesn't count as the launcher's own choice.
  environment.set_default(component_path, fmt::format("{}:{}", folder.string(), others));
  set_parameters(environment, open_mpi_parameters::for_components);
}

/// Whether one of Open MPI's usual parameter files sets `btl_tcp_if_include` or its opposite.
bool files_choose_interfaces(const Environment& environment) {
  const std::string usual = environment.find("HOME").value_or("") +
                            "/.openmpi/mca-params.conf,/etc/openmpi/openmpi-mca-params.conf";
  std::istringstream paths(environment.find("OMPI_MCA_mca_base_param_files").value_or(usual));
  for (std::string path; std::getline(paths, path, ',');) {
    std::ifstream file(path);
    for (std::string line; std::getline(file >> std::ws, line);) {
      if (line.starts_with("btl_tcp_if_")) return true;
    }
  }
  return false;
}

/// It is the agent's, unless that is of another family than machine 0's. Open MPI joins only
/// addresses of one family.
wire::NetworkAddress address_for_tcp(const wire::JobTable& table, wire::MachineId machine) {
  const wire::NetworkAddress& own = table.machines[machine.value].address;
  const wire::NetworkAddress& first = table.machines.front().address;
  return os::is_ipv4(own) == os::is_ipv4(first) ? own : os::source_towards(first).value_or(own);
}

/// Left to itself, Open MPI uses every interface but loopback, and hangs on one that doesn't lead
/// to its peer, such as a container bridge. The agent's interface is known to lead there.
void select_tcp_interface(const wire::NetworkAddress& agent_address, Environment& environment) {
  // Open MPI gives up TCP altogether if it is told both what to include and what to exclude.
  if (environment.find("OMPI_MCA_btl_tcp_if_exclude") || files_choose_interfaces(environment))
    return;
  const auto name = bootstrap::interface_name_of(agent_address);
  if (!name || environment.find("OMPI_MCA_btl_tcp_if_include")) return;
  set_parameter(environment, "btl_tcp_if_include", *name);
  if (os::is_loopback(agent_address)) return;
  // The interface's other addresses may lead nowhere too.
  if (environment.find("OMPI_MCA_btl_tcp_disable_family")) return;
  set_parameter(environment, "btl_tcp_disable_family", os::is_ipv4(agent_address) ? "6" : "4");
  std::string host = os::to_string(agent_address);
  host.erase(host.rfind(':'));
  std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  set_parameter(environment, "hook_orrery_address", host);
}

/// Open MPI's other algorithms for these mishandle some datatypes, and it would pick them by the
/// sizes of the data and of the communicator.
void select_sound_algorithms(Environment& environment) {
  set_parameter(environment, "coll_tuned_use_dynamic_rules", "1");
  // In the basic one the others run ahead of the root, and nothing limits what that then keeps.
  set_parameter(environment, "coll_tuned_gather_algorithm", "linear_sync");
  set_parameter(environment, "coll_tuned_allgatherv_algorithm", "ring");
  set_parameter(environment, "coll_tuned_allreduce_algorithm", "recursive_doubling");
  set_parameter(environment, "coll_libnbc_ireduce_algorithm", "binomial");
}

/// A script may load a library that the components don't fit. Unless the user has asked for Orrery,
/// that must still run, so the components then make the choice.
void select_orrery(const JobPlan& plan, Environment& environment) {
  if (plan.options.mpi_transport == MpiTransport::automatic &&
      linkage_of(plan.program) != Linkage::mpi) {
    select_sound_algorithms(environment);
    return set_parameter(environment, "pml", open_mpi_parameters::orrery_or_ob1);
  }
  set_parameters(environment, open_mpi_parameters::for_messages_over_orrery);
}

/// Open MPI's TCP transport would listen on every interface, though it had nobody to talk to.
void do_without_tcp(Environment& environment) {
  set_parameter(environment, "btl", "self,vader");
}

/// Open MPI fills MPI_INFO_ENV from these.
void describe_start(const JobPlan& plan, const LocalMachine& machine, Environment& environment) {
  const auto& command = plan.options.command;
  environment.set("OMPI_COMMAND", plan.program.filename().string());
  environment.remove("OMPI_ARGV");
  // The kernel refuses a variable of over 128 KB, and no value of an MPI_Info is that long.
  if (command.size() > 1) {
    environment.set(
        "OMPI_ARGV",
        fmt::to_string(fmt::join(command.begin() + 1, command.end(), " ")).substr(0, 4096));
  }
  environment.set("OMPI_NUM_APP_CTX", "1");
  environment.set("OMPI_FIRST_RANKS", "0");
  environment.set("OMPI_FILE_LOCATION", plan.folder_of(machine.id).string());
  std::error_code error;
  const auto folder = std::filesystem::current_path(error);
  if (!error) environment.set("OMPI_MCA_initial_wdir", folder.string());
}

bool may_share_cores(const JobPlan& plan, const LocalMachine& machine) {
  if (!machine.cores.ranks.empty())
    return machine.cores.spare.empty() && machine.cores.layout != wire::CoreLayout::full;
  cpu_set_t allowed;
  return ::sched_getaffinity(0, sizeof(allowed), &allowed) == 0 &&
         CPU_COUNT(&allowed) <= plan.machines_on_host() * plan.options.ranks_per_machine;
}

}  // namespace

void configure_open_mpi(const JobPlan& plan, const LocalMachine& machine,
                        const wire::JobTable& table, Environment& environment) {
  insist_on_launcher(plan, environment);
  if (plan.folder.empty()) return;

  describe_start(plan, machine, environment);
  // hwloc would read the topology with libxml2, which divides by zero as it starts.
  environment.set_default("HWLOC_LIBXML_IMPORT", "0");
  set_parameter(environment, "hwloc_base_binding_policy", "none");
  // Open MPI never sleeps, so this is how a rank that waits for the agent lets it run. Where each
  // rank has its own core, the library lends that instead.
  if (may_share_cores(plan, machine)) set_parameter(environment, "mpi_yield_when_idle", "1");
  for (const char* name :
       {"btl_vader_backing_directory", "osc_sm_backing_directory", "osc_rdma_backing_directory"}) {
    set_parameter(environment, name, plan.folder_of(machine.id));
  }
  select_tcp_interface(address_for_tcp(table, machine.id), environment);
  set_parameters(environment, open_mpi_parameters::for_right_answers);
  if (!runs_over_orrery(plan)) select_sound_algorithms(environment);
  // The PMIx server can't start or connect jobs.
  set_parameter(environment, "coll_orrery_one_job", "1");
  if (plan.mpi_components)
    add_components(without_colon(*plan.mpi_components, plan.folder_of(machine.id)), environment);
  runs_over_orrery(plan) ? select_orrery(plan, environment) : select_own_transports(environment);
  // Where a death ends the job anyway, windows wait out a cut, as Open MPI's messages do. Elsewhere
  // they must see a loss that those messages don't.
  if (!runs_over_orrery(plan)) {
    const bool stops = plan.options.on_failure == FailurePolicy::stop;
    set_parameter(environment, stops ? "osc_orrery_patient" : "osc_orrery_lookout", "1");
  }
  if (plan.options.machines == 1) do_without_tcp(environment);
}

void tell_place_as_mpirun_does(const wire::JobTable& table, Rank rank, Environment& environment) {
  environment.set("OMPI_APP_CTX_NUM_PROCS", std::to_string(table.ranks.size()));
  const wire::PeerId place = table.ranks[rank.value];
  const auto neighbours = std::ranges::count(table.ranks, place.machine, &wire::PeerId::machine);
  environment.set("OMPI_COMM_WORLD_RANK", std::to_string(rank.value));
  environment.set("OMPI_COMM_WORLD_SIZE", std::to_string(table.ranks.size()));
  environment.set("OMPI_UNIVERSE_SIZE", std::to_string(table.ranks.size()));
  environment.set("OMPI_COMM_WORLD_LOCAL_RANK", std::to_string(place.slot.value));
  environment.set("OMPI_COMM_WORLD_NODE_RANK", std::to_string(place.slot.value));
  environment.set("OMPI_COMM_WORLD_LOCAL_SIZE", std::to_string(neighbours));
}

void forget_choices_of_outer_launcher() {
  const auto choices = bootstrap::read_variable(own_choices);
  if (!choices) return;
  for (const std::string& entry : Environment::of_this_process().entries()) {
    if (choices->find(fmt::format("[{}]", entry)) != std::string::npos)
      ::unsetenv(entry.substr(0, entry.find('=')).c_str());
  }
  ::unsetenv(own_choices);
}

void wait_for_stopped_mpi_ranks(const JobPlan& plan) {
  if (runs_over_orrery(plan) || bootstrap::read_variable("OMPI_MCA_pml")) return;
  constexpr const char* variable = "ORRERY_ALLOW_STOPPED";
  if (std::getenv(variable) != nullptr || !uses_only_mpi(plan.program)) return;
  ::setenv(variable, "on", 1);
  ::setenv(own_choices, fmt::format("[{}=on]", variable).c_str(), 1);
}

void give_pmix_a_home(const JobPlan& plan) {
  if (plan.folder.empty() || std::getenv("HOME") != nullptr) return;
  if (::getpwuid(::geteuid()) == nullptr) ::setenv("HOME", "/", 0);
}

std::string describe_mpi_transport(const JobPlan& plan, MpiProtocol protocol) {
  if (protocol == MpiProtocol::pmi) {
    return "this MPI is not Open MPI, so it runs on its own transports, with none of Orrery's "
           "promises";
  }
  if (!plan.mpi_components) {
    return fmt::format(
        "{}. So MPI runs on Open MPI's own transports, with none of Orrery's promises{}",
        plan.mpi_components.error().reason,
        bootstrap::read_variable("OMPI_MCA_osc") ? ""
                                                 : ". Making a window will fail, because Open "
                                                   "MPI's own give wrong answers; see docs/mpi.md");
  }
  if (runs_over_orrery(plan)) return "MPI runs over Orrery";
  Environment environment = Environment::of_this_process();
  select_own_transports(environment);
  const auto windows = environment.find("OMPI_MCA_osc");
  return fmt::format("MPI runs on Open MPI's own transports, not on Orrery's{} (OMPI_MCA_pml={}{})",
                     windows ? "" : ", except for its windows",
                     environment.find("OMPI_MCA_pml").value_or(""),
                     windows ? " OMPI_MCA_osc=" + *windows : "");
}

}  // namespace orrery::launch
