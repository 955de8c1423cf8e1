// A team of 30 steps, without a launcher. Its agent is killed once step 10 has been confirmed.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <orrery/team.hpp>
#include <thread>
#include <utility>

/// The library keeps a pidfd of it.
pid_t own_agent() {
  for (int descriptor = 3; descriptor < 100; ++descriptor) {
    std::ifstream info("/proc/self/fdinfo/" + std::to_string(descriptor));
    for (std::string word; info >> word;) {
      pid_t process = 0;
      if (word != "Pid:" || !(info >> process)) continue;
      std::ifstream("/proc/" + std::to_string(process) + "/comm") >> word;
      if (word == "orrery-agent") return process;
    }
  }
  std::exit(2);
}

orrery::Result<> attempt(orrery::Generation& now) {
  static bool may_kill = std::getenv("CONTROL") == nullptr || *std::getenv("CONTROL") == '\0';
  for (std::uint64_t step = now.step() + 1; step <= 30; ++step) {
    if (auto met = now.group().barrier(); !met) return met;
    if (step % 5 != 0) continue;
    if (auto saved = now.save(step, std::span(&step, 1)); !saved) return saved;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (now.confirmed() >= 10 && std::exchange(may_kill, false)) kill(own_agent(), SIGKILL);
  }
  return now.finish();
}

int main() {
  auto team = orrery::Team::join({.patience = std::chrono::seconds(8)});
  if (!team) return 2;
  auto now = team->next();
  for (; now; now = team->next()) (void)attempt(*now);
  std::printf("end: %s\n", team->outcome() == orrery::TeamOutcome::finished
                               ? "finished"
                               : now.error().message().c_str());
}
