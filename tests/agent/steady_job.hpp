// A real job of two machines, whose first three ranks check all that they exchange.
#pragma once

#include <csignal>

#include "launch/command.hpp"
#include "os/socket.hpp"

namespace orrery::test {

/// Rank 3, on machine 1, never joins, which leaves its place for a test to take.
class SteadyJob : public Command {
 public:
  static constexpr const char* phrase = "what the job's members know";

  explicit SteadyJob(Variables variables = {})
      : Command(orrery_run("--machines 2 --ranks-per-machine 2 --verbose", shell(script)),
                completed(std::move(variables))) {}

  wire::NetworkAddress agent_address() {
    return os::resolve(await("agent of machine 1 is process \\d+ at (.*)\n").at(0)).value();
  }
  pid_t agent_process() { return std::stoi(await("agent of machine 1 is process (\\d+) ").at(0)); }
  std::string agent_name() { return await("the agent is named (.*)\n").at(0); }

  /// Whether the ranks get through every size and protocol that many more times.
  bool advances(std::size_t cycles = 2) {
    const auto done = [&] { return lines_of(output()).size(); };
    const std::size_t wanted = std::max<std::size_t>(done(), 1) + cycles;
    const auto failed = [&] { return errors().find("exited") != std::string::npos; };
    return eventually([&] { return done() >= wanted || failed(); }) && !failed();
  }

  /// Under `--on-failure stop`, a status of 0 means that no rank or agent ever failed.
  int finish() {
    EXPECT_TRUE(advances());
    ::kill(process(), SIGUSR1);
    return wait();
  }

 private:
  static constexpr const char* script = "[ $ORRERY_RANK = 3 ] || exec " STEADY_RANKS
                                        " 3; trap 'exit 0' USR1;"
                                        "echo the agent is named $ORRERY_AGENT_NAME;"
                                        "sleep 600 & wait";

  static Variables completed(Variables variables) {
    variables["ORRERY_SECRET"] = phrase;
    variables["ORRERY_LISTEN"] = "";  // The launcher's own choice is under test too.
    return variables;
  }
};

}  // namespace orrery::test
