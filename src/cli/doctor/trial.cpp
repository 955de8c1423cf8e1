#include "cli/doctor/checks.hpp"

#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "base/descriptor.hpp"
#include "base/proc_files.hpp"
#include "base/time.hpp"
#include "bootstrap/process.hpp"
#include "cli/wording.hpp"
#include "orrery/orrery.hpp"

namespace orrery::cli {
namespace {

/// The limits are for each process, so fewer machines need only a few connections less.
constexpr int most_machines = 16;
constexpr int most_ranks = 256;
constexpr Duration patience = 20s;
/// It takes a lane.
constexpr std::size_t block_bytes = 512 * kibibyte;

/// A job that only just fits may fail the next time, so the trial gets a little less.
void tighten(int resource, rlim_t margin) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  for (rlim_t* value : {&limit.rlim_cur, &limit.rlim_max}) {
    if (*value != RLIM_INFINITY && *value > margin) *value -= margin;
  }
  ::setrlimit(resource, &limit);
}

/// With a PMIx server, as scripts and MPI programs get one.
Outcome<pid_t> start(int machines, int ranks_per_machine, const Descriptor& errors) {
  const std::string self = proc::own_program();
  auto environment = bootstrap::Environment::of_this_process();
  for (const char* name : {"ORRERY_TRACE_FOLDER", "ORRERY_METRICS"}) environment.remove(name);
  return bootstrap::spawn(
      {.program = self,
       .arguments = {"orrery", "run", "--pmix", "on", "--machines", std::to_string(machines),
                     "--ranks-per-machine", std::to_string(ranks_per_machine), "--", self, "doctor",
                     trial_rank_option},
       .environment = std::move(environment),
       .descriptors = {bootstrap::null_device, bootstrap::null_device, errors.get()}});
}

std::string first_line_of(const Descriptor& file) {
  std::array<char, 200> text{};
  std::ignore = ::pread(file.get(), text.data(), text.size() - 1, 0);
  const std::string_view all = text.data();
  return std::string(all.substr(0, all.find('\n')));
}

Outcome<> await(pid_t launcher, const Descriptor& errors) {
  const auto handle = open_process(launcher);
  pollfd ended{handle ? handle->get() : -1, POLLIN};
  const bool hangs = handle && TEMP_FAILURE_RETRY(::poll(&ended, 1, patience / 1ms)) == 0;
  if (hangs) ::kill(launcher, SIGKILL);
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(launcher, &status, 0));
  if (hangs) return failure("it had not ended after {} s", patience / 1s);
  if (status != 0) return failure("{}", first_line_of(errors));
  return {};
}

Outcome<> run_once(int machines, int ranks_per_machine) {
  const Descriptor errors(::memfd_create("orrery-doctor", MFD_CLOEXEC));
  if (!errors) return system_failure("create a file in memory");
  ::signal(SIGCHLD, SIG_DFL);
  return start(machines, ranks_per_machine, errors).and_then([&](pid_t launcher) {
    return await(launcher, errors);
  });
}

/// With less address space a rank may settle for a smaller arena, and so have more room left. The
/// job must therefore run under that limit itself too.
Outcome<> run(int machines, int ranks_per_machine) {
  if (address_space_limit() != UINT64_MAX) {
    if (auto ran = run_once(machines, ranks_per_machine); !ran) return ran;
  }
  tighten(RLIMIT_NOFILE, 2);
  tighten(RLIMIT_AS, mebibyte);
  return run_once(machines, ranks_per_machine);
}

Result<> pass_block(const Group& world, int distance) {
  const std::vector<std::byte> out(block_bytes);
  std::vector<std::byte> in(block_bytes);
  const int self = world.rank().value;
  Request sent = world.send(Rank{(self + distance) % world.size()}, Tag{}, std::span{out});
  Request received =
      world.receive(Rank{(self + world.size() - distance) % world.size()}, Tag{}, std::span{in});
  return received.wait().and_then([&](const auto&) { return sent.wait(); }).map([](const auto&) {});
}

/// Each rank passes a block to its neighbour, and one to every other machine.
Result<> exchange(const Job& job) {
  const Group world = job.world();
  const int ranks_per_machine = world.size() / job.machine_count();
  Result<> result = world.barrier().and_then([&] { return pass_block(world, 1); });
  for (int machine = 1; result && machine < job.machine_count(); ++machine)
    result = pass_block(world, machine * ranks_per_machine);
  return result.and_then([&] { return world.barrier(); });
}

}  // namespace

Diagnosis try_job(const JobShape& job) {
  const int machines =
      std::min(job.machines, std::clamp(most_ranks / job.ranks_per_machine, 2, most_machines));
  const std::string shape = fmt::format("{} with {} each", count_of(machines, "machine"),
                                        count_of(job.ranks_per_machine, "rank"));
  const char* subject = "trial job";
  const auto ran = run(machines, job.ranks_per_machine);
  if (ran) return {subject, Diagnosis::Health::good, shape + " ran under these limits"};
  return {subject, Diagnosis::Health::broken, fmt::format("{} failed: {}", shape, ran.error()),
          "Raise `ulimit -n`, `ulimit -u`, `ulimit -v` or `ulimit -d`, or run fewer ranks on each "
          "machine."};
}

Diagnosis try_one_rank() {
  const char* subject = "one rank";
  const auto ran = run(1, 1);
  if (ran) return {subject, Diagnosis::Health::good, "a job of one rank ran"};
  return {subject, Diagnosis::Health::broken, "a job of one rank failed: " + ran.error(),
          "See that the agent is of this version, and check ORRERY_SECRET and `ulimit -a`."};
}

int play_trial_rank() {
  const auto done = Job::join().and_then(exchange);
  if (!done) fmt::print(stderr, "{}\n", done.error().message());
  return done ? 0 : 1;
}

}  // namespace orrery::cli
