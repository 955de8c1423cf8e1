// case FOLDER WAY: rank 0 sends rank 1 a number, gives both peers a buffer-only block, and leaves.
// Rank 1 meanwhile kills it, or its `agent`, and then asks for the number. It has had `peer_left`
// before, unless it is `untold`.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string folder = arguments[1], way = arguments[2];
  const auto await = [&](const char* file) {
    while (!std::filesystem::exists(folder + file)) std::this_thread::sleep_for(20ms);
  };
  Job job = Job::join().value();
  const Group world = job.world();
  pid_t victim = way == "agent" ? pid_t(job.statistics().value().agent_process) : getpid();
  world.broadcast(Rank{0}, std::span{&victim, 1}).value();
  world.barrier().value();

  int number = 42;
  std::vector<char> block(1'000'000);
  if (world.rank() == Rank{0}) {
    world.send(Rank{1}, Tag{1}, std::span{&number, 1}).wait().value();
    for (const int peer : {1, 2}) world.send_buffered(Rank{peer}, Tag{3}, std::span{block}).value();
    if (std::getenv("CONTROL") != nullptr) std::ofstream{folder + "/leaving"}, pause();
    std::ignore = job.leave();
  } else if (world.rank() == Rank{1}) {
    await("/leaving");
    bool has_left = false;
    if (way != "untold") {
      const auto news = world.receive(Rank{0}, Tag{2}, {}).wait(2s);
      has_left = !news && news.error().cause == Cause::peer_left;
    }
    kill(victim, SIGKILL);
    const auto event = job.next_event(has_left ? 2s : 10s);
    const bool is_lost = event && event->change == PeerChange::lost;
    const bool is_there =
        world.receive(Rank{0}, Tag{1}, std::span{&number, 1}).wait(3s).has_value();
    const auto rest = world.receive(Rank{0}, Tag{3}, std::span{block}).wait(3s);
    if (rest || rest.error().cause == Cause::timed_out) {
      std::puts("broken: the loss of the block is hidden");
    } else if (is_lost && is_there) {
      std::puts("broken: a message was delivered after its sender's loss had been told");
    } else if (has_left ? !is_there : !is_lost) {
      std::puts(has_left ? "broken: a leaver's message is gone" : "broken: a death was not told");
    } else {
      std::puts("held");
    }
    std::ofstream{folder + "/judged"};
  } else {
    std::ignore = world.receive(Rank{0}, Tag{2}, {}).wait(10s);
    std::this_thread::sleep_for(300ms);
    std::ofstream{folder + "/leaving"};
    await("/judged");
  }
}
