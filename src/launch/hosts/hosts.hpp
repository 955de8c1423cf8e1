// One command that starts a job on many hosts.
//
//   orrery ── orrery-job ─┬─ ssh or srun ┄┄ orrery-deputy ── orrery, the launcher of machine 0
//   (guard)   (fan-out)   └─ ...
//
// Each host has a connection of its own and none relays for another, so a loss takes only that
// host. What follows from it is for the launchers to decide, as if they had been started by hand.
// See journal/starting-on-many-hosts.md.
#pragma once

#include "launch/job_plan.hpp"
#include "os/socket.hpp"

namespace orrery::launch {

/// To a deputy that is ready, as "KIND NUMBER\n". The number of `input` counts the bytes that
/// follow, and is 0 at their end. The next come only after `input_taken`.
enum class Order : char { pulse = '.', signal = 's', input = 'i' };
/// To the command, on standard error, after `remark_start`. `ready` gives the meeting's address,
/// `seated` says that all machines have met, and `ended` gives the launcher's exit status.
enum class Remark : char { pulse = '.', ready = 'r', seated = 'm', input_taken = 'i', ended = 'x' };
inline std::string remark_start(const Options& options) {
  return "\x1forrery, to the starting command " + options.remark_key + ": ";
}

/// A host has one rank for each slot, and one slot each time that it is named without a count.
/// `ranks` overrules the slots. Hosts keep the order in which they are first named.
Outcome<std::vector<Host>> read_hosts(std::istream& text, std::optional<int> ranks);

/// As one word for a POSIX shell.
std::string quote(const std::string& word);
/// Starts a shell on that host, which reads its standard input. It lacks its descriptors.
bootstrap::ProcessPlan plan_shell(const Options& options, const std::string& host);
/// Turns that shell into a deputy. Machine 0 chooses the address if `meet` is empty.
std::string write_script(const JobPlan& plan, std::size_t machine, const std::string& meet);
/// How long a host and the command may be out of touch: as long as a machine that is cut off would
/// wait for the others.
std::chrono::seconds patience_with_connection(const Options& options);

/// Returns the job's exit status. `guard` is the handle of the process whose end also ends the job.
int fan_out(const JobPlan& plan, const Descriptor& guard);

/// Runs `launcher` as a child, and kills it once the command is gone or has long been silent.
[[noreturn]] void serve_as_deputy(Options options, int (*launcher)(const Options&));
void remark(const Options& options, Remark kind, std::string_view body = "");

}  // namespace orrery::launch
