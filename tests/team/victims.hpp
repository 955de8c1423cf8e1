// Finds the processes of one simulated machine among a command's own, to make them fail.
#pragma once

#include <fmt/format.h>

#include <csignal>

#include "launch/command.hpp"

namespace orrery::test {

inline std::vector<pid_t> processes_on(const Command& job, int machine, const Words& names) {
  const std::string mark = fmt::format("ORRERY_MACHINE={}{}", machine, '\0');
  std::vector<pid_t> found;
  for (const std::string& name : names) {
    for (const pid_t process : job.family(name)) {
      const std::string environment = read_file(fmt::format("/proc/{}/environ", process));
      if (environment.find(mark) != std::string::npos) found.push_back(process);
    }
  }
  return found;
}

inline void signal_all(const std::vector<pid_t>& processes, int number) {
  ASSERT_FALSE(processes.empty());
  for (const pid_t process : processes) ::kill(process, number);
}

/// They fall silent together, so none can tell of another's end.
inline void kill_together(const std::vector<pid_t>& processes) {
  signal_all(processes, SIGSTOP);
  signal_all(processes, SIGKILL);
}

}  // namespace orrery::test
