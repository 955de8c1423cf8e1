#include "launch/hosts/remote_shell.hpp"

#include <regex>

#include "bootstrap/listen_address.hpp"
#include "launch/link.hpp"
#include "launch/rerun/roles.hpp"

namespace orrery::launch {
namespace {

bool uses_srun(const Options& options) {
  return options.ssh.empty() && bootstrap::read_variable("SLURM_JOB_ID");
}

std::string quoted(const std::string& word) {
  return "'" + std::regex_replace(word, std::regex("'"), R"('\'')") + "'";
}

}  // namespace

Duration patience_with_connection(const JobPlan& plan) {
  return plan.meeting_patience() + Link::silence_limit.get();
}

bootstrap::ProcessPlan plan_deputy(const JobPlan& plan, const std::string& host) {
  const Options& options = plan.options;
  // The command's own libraries may come from a module that a login doesn't load.
  const auto libraries = bootstrap::read_variable("LD_LIBRARY_PATH");
  std::string command =
      fmt::format("env {} {} deputy {}", libraries ? quoted("LD_LIBRARY_PATH=" + *libraries) : "",
                  quoted(own_program()), quoted(options.version));
  const std::string own = bootstrap::host_name();
  if (uses_srun(options)) {
    command = fmt::format(
        "srun --nodes=1 --ntasks=1 --nodelist={} --overlap --whole --cpu-bind=none --mpi=none "
        "--export=ALL --quiet {}",
        quoted(host), command);
  } else if (host != "localhost" && host != own && host != own.substr(0, own.find('.'))) {
    command = fmt::format(
        "{} -T -x -o BatchMode=yes -o ConnectTimeout=20 -o ServerAliveInterval=5 "
        "-o ServerAliveCountMax={} {} {}",
        options.ssh.empty() ? "ssh" : options.ssh, patience_with_connection(plan) / 5s,
        quoted(host), quoted("exec " + command));
  }
  // A signal to every process of the job must leave the connections up for the ranks' grace.
  bootstrap::ProcessPlan deputy{"/bin/sh",
                                {"sh", "-c", "trap '' HUP INT QUIT TERM USR1 USR2; exec " + command},
                                bootstrap::Environment::of_this_process()};
  deputy.environment.remove("SSH_CONNECTION");
  // A jump host is not bound by BatchMode.
  deputy.environment.set("SSH_ASKPASS_REQUIRE", "never");
  return deputy;
}

std::vector<std::string> variables_for_hosts(const JobPlan& plan) {
  static const std::regex of_this_login(
      "(HOST|HOSTNAME|HOME|USER|LOGNAME|DISPLAY|TMPDIR|KRB5CCNAME|(SSH|XDG|DBUS)_\\w*)=");
  // Slurm passes the environment on by itself, and knows what differs between its nodes.
  std::vector<std::string> entries;
  if (!uses_srun(plan.options)) entries = bootstrap::Environment::of_this_process().entries();
  std::erase_if(entries, [](const std::string& entry) {
    return std::regex_search(entry, of_this_login, std::regex_constants::match_continuous);
  });
  entries.push_back(fmt::format("{}={}", Secret::variable, plan.phrase));
  return entries;
}

}  // namespace orrery::launch
