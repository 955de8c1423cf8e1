// Rank 0 stops receiving, and then kills its agent again and again. Rank 1, on another machine,
// keeps sending to it, and acknowledges each event at once. None of those sends may succeed.
#include <signal.h>

#include <filesystem>
#include <fstream>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::filesystem::path folder = arguments[1];
  Job job = must(Job::join());
  const Group world = job.world();
  const auto catch_up = [&] {
    while (const auto event = job.next_event()) job.acknowledge(*event);
  };
  must(world.barrier());
  if (world.rank() == Rank{0}) {
    must(job.stop_receiving());
    must(world.send(Rank{1}, Tag{}, {}).wait());
    for (int round = 0; round < 3; ++round) {
      std::this_thread::sleep_for(700ms);
      catch_up();
      if (std::getenv("CONTROL") != nullptr) continue;
      ::kill(static_cast<pid_t>(must(job.statistics()).agent_process), SIGKILL);
    }
    std::this_thread::sleep_for(700ms);
    std::ofstream(folder / "done");
    while (!exists(folder / "counted")) std::this_thread::sleep_for(10ms);
    return 0;
  }
  must(world.receive(Rank{0}, Tag{}, {}).wait());
  long accepted = 0;
  long refused = 0;
  while (!exists(folder / "done")) {
    catch_up();
    const auto sent = world.send(Rank{0}, Tag{}, {}).wait();
    accepted += sent.has_value();
    refused += !sent && sent.error().cause == Cause::peer_left;
  }
  std::printf("accepted %ld refused %ld\n", accepted, refused);
  std::ofstream(folder / "counted");
}
