#include <unistd.h>

#include "base/proc_files.hpp"
#include "cli/commands.hpp"
#include "launch/job_plan.hpp"
#include "launch/output.hpp"

namespace orrery::cli {
namespace {

/// The benchmarks are an ordinary user of the library, so they are a program of their own.
int become_benchmark(std::span<char*> arguments) {
  std::string program = proc::own_program().replace_filename("orrery-bench");
  std::vector<char*> words{program.data()};
  words.insert(words.end(), arguments.begin(), arguments.end());
  words.push_back(nullptr);
  ::execv(program.c_str(), words.data());
  return launch::fail_with(launch::exit_status::failed, system_failure("run " + program).value());
}

}  // namespace

Command add_bench_command(CLI::App& orrery, std::span<char*> command_line) {
  CLI::App* parser = orrery.add_subcommand("bench", "Run a benchmark, such as larkspur");
  parser->prefix_command()->set_help_flag();
  return {parser, [command_line] { return become_benchmark(command_line.subspan(2)); }};
}

}  // namespace orrery::cli
