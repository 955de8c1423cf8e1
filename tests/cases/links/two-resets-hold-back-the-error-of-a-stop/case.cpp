// usage: case FOLDER
// Rank 0 sends 256 KB, and stops for 3.9 s once the file `stop` exists.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (chdir(arguments[1]) != 0) return 1;
  const auto await = [](const char* name) {
    while (access(name, F_OK) != 0) std::this_thread::sleep_for(5ms);
  };
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<std::byte> message(256 << 10);
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    const Request receive = world.receive(Rank{0}, Tag{1}, std::span{message});
    await("done");
    _exit(0);
  }
  Request send = world.send(Rank{1}, Tag{1}, std::span{message});
  std::ofstream{"sent"};
  await("stop");
  const auto start = Clock::now();
  if (fork() == 0) {
    std::this_thread::sleep_for(3900ms);
    kill(getppid(), SIGCONT);
    _exit(0);
  }
  raise(SIGSTOP);
  const auto result = send.wait();
  std::printf("ended %ld %s\n", long((Clock::now() - start) / 1ms),
              result ? "success" : name(result.error().cause));
  std::ofstream{"done"};
  _exit(0);
}
