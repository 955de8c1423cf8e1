// How a deputy is started on a host, and what it is given of the user's surroundings.
#include <regex>

#include "base/proc_files.hpp"
#include "bootstrap/listen_address.hpp"
#include "launch/hosts/hosts.hpp"
#include "launch/link.hpp"

namespace orrery::launch {
namespace {

bool uses_srun(const Options& options) {
  return options.ssh.empty() && bootstrap::read_variable("SLURM_JOB_ID");
}

}  // namespace

std::string quote(const std::string& word) {
  static const std::regex mark("'");
  return "'" + std::regex_replace(word, mark, R"('\'')") + "'";
}

std::chrono::seconds patience_with_connection(const Options& options) {
  return ceil<std::chrono::seconds>(from_seconds(options.meeting_seconds) +
                                    Link::silence_limit.get());
}

bootstrap::ProcessPlan plan_shell(const Options& options, const std::string& host) {
  const std::string own = bootstrap::host_name();
  // A signal to every process of the job must leave the connections up for the ranks' grace.
  std::string command = "trap '' HUP INT QUIT TERM USR1 USR2; exec ";
  if (uses_srun(options)) {
    command += "srun --nodes=1 --ntasks=1 --overlap --whole --cpu-bind=none --mpi=none --quiet ";
    command += "--ntasks-per-node=1 --export=ALL --nodelist=" + quote(host);
  } else if (host == "localhost" || host == own || host == own.substr(0, own.find('.'))) {
    command = "exec";
  } else {
    command += fmt::format(
        "{} -T -x -o BatchMode=yes -o ConnectTimeout=20 -o ServerAliveInterval=5 "
        "-o ServerAliveCountMax={} {}",
        options.ssh.empty() ? "ssh" : options.ssh, patience_with_connection(options) / 5s,
        quote(host));
  }
  // A jump host is not bound by BatchMode, and could ask for a password in a window.
  command = "unset SSH_CONNECTION; export SSH_ASKPASS_REQUIRE=never; " + command + " /bin/sh";
  return {"/bin/sh", {"sh", "-c", command}, bootstrap::Environment::of_this_process()};
}

/// `export` is built into the shell, so no value shows on a command line. The braces keep a
/// script from running if a login has read its start, or if its end has not arrived.
std::string write_script(const JobPlan& plan, std::size_t machine, const std::string& meet) {
  static const std::regex of_this_login(
      R"((HOST|HOSTNAME|HOME|USER|LOGNAME|DISPLAY|TMPDIR|KRB5CCNAME|(SSH|XDG|DBUS)_\w*)=)");
  const Options& options = plan.options;
  std::string script = fmt::format("{{ cd {} || exit\n", quote(options.folder));
  for (const std::string& entry : bootstrap::Environment::of_this_process().entries()) {
    // Slurm passes the environment on by itself, and knows what differs between its nodes.
    if (!uses_srun(options) &&
        !std::regex_search(entry, of_this_login, std::regex_constants::match_continuous))
      script += fmt::format("command export {} 2> /dev/null\n", quote(entry));
  }
  script += fmt::format("export {}={}\n", Secret::variable, quote(plan.phrase));
  if (!options.input_file.empty()) script += fmt::format("exec 3< {}\n", quote(options.input_file));
  script +=
      fmt::format("exec {} run --machine-index {} --ranks-per-machine {} --meet {}",
                  quote(proc::own_program()), machine, options.hosts[machine].ranks, quote(meet));
  for (const std::string& word : options.words_for_hosts) script += " " + quote(word);
  return script + "; }\n";
}

}  // namespace orrery::launch
