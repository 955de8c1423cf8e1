// orrery-bench, the program behind `orrery bench`. It has the launcher start it again as each rank.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "base/descriptor.hpp"
#include "bench/backend/c_backend.hpp"
#include "bench/backend/orrery_backend.hpp"
#include "bench/command_line.hpp"
#include "bench/recovery/recovery.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

/// Returns only if the launcher can't be started.
Outcome<int> launch(const Options& options, const Arguments& arguments) {
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<std::string> words = {self.parent_path() / "orrery",
                                    "run",
                                    "--machines",
                                    std::to_string(options.layout.machines),
                                    "--ranks-per-machine",
                                    std::to_string(options.layout.ranks_per_machine)};
  words.insert(words.end(), options.launcher_arguments.begin(), options.launcher_arguments.end());
  words.insert(words.end(), {"--", self});
  words.insert(words.end(), arguments.begin(), arguments.end());
  words.insert(words.end(), {"--in-job", "--launched-at",
                             std::to_string(Clock::now().time_since_epoch().count())});

  std::vector<char*> pointers(words.size() + 1);
  std::transform(words.begin(), words.end(), pointers.begin(),
                 [](auto& word) { return word.data(); });
  ::execv(pointers.front(), pointers.data());
  return system_failure("run " + words.front());
}

/// Launches the job as a child, and gives the last line that it prints.
Outcome<std::string> try_out(const Options& options, Arguments arguments) {
  if (!options.json) arguments.emplace_back("--json");
  const Descriptor output(::memfd_create("orrery-bench", MFD_CLOEXEC));
  if (!output) return system_failure("create a memory file");
  const pid_t child = ::fork();
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGTERM);
    ::dup2(output.get(), STDOUT_FILENO);
    fmt::print(stderr, "orrery bench: {}\n", launch(options, arguments).error());
    ::_exit(EXIT_FAILURE);
  }
  int status = 0;
  if (child < 0 || ::waitpid(child, &status, 0) < 0) return system_failure("run a job");
  if (status != 0) return failure("the job failed");
  return read_memory_file(output).map([](const std::vector<std::byte>& bytes) {
    const std::string text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return text.substr(text.rfind('\n', text.size() - 2) + 1);
  });
}

Outcome<int> prepare_and_launch(const Command& command, Arguments arguments) {
  Options options = command.options;
  if (runs_in_team(*command.scenario)) {
    if (options.layout.machines < 2)
      return failure("{} needs two machines, beside its spare", command.scenario->name);
    ++options.layout.machines;
    options.launcher_arguments.insert(options.launcher_arguments.end(),
                                      {"--on-failure", "recover"});
  }
  if (const auto prepare = command.scenario->prepare) {
    const auto added = prepare(options, [&] { return try_out(options, arguments); });
    if (!added) return tl::unexpected(added.error());
    arguments.insert(arguments.end(), added->begin(), added->end());
  }
  return launch(options, arguments);
}

Outcome<int> take_part(const Command& command) {
  if (command.scenario->function == recovery) return take_part_in_recovery(command.options);
  if (command.scenario->function == tail) return take_part_in_tail(command.options);
  const auto join = std::getenv("BENCH_THROUGH_C") != nullptr ? join_orrery_in_c : join_orrery;
  return join().map([&](const std::unique_ptr<Backend>& backend) {
    return run_scenario(*command.scenario, *backend, command.options);
  });
}

}  // namespace
}  // namespace orrery::bench

int main(int count, char** arguments) {
  using namespace orrery::bench;
  const auto command = parse_command_line(count, arguments);
  if (!command) return command.error();
  const auto status = command->options.in_job
                          ? take_part(*command)
                          : prepare_and_launch(*command, {arguments + 1, arguments + count});
  if (!status) fmt::print(stderr, "orrery bench: {}\n", status.error());
  return status.value_or(EXIT_FAILURE);
}
