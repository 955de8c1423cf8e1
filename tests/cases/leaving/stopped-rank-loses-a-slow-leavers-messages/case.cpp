// case FOLDER STOP_MS: rank 0 sends rank 1 a number, gives rank 2 a buffer-only block, and leaves.
// Once rank 1 has been told `peer_left`, rank 2 stops it for STOP_MS, and kills rank 0 before the
// end of that. Rank 1 then acknowledges every event, and asks for the number.
#include <signal.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

template <typename Value>
std::string text(const Result<Value>& result) {
  return result ? "success" : result.error().message();
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string folder = arguments[1];
  const auto await = [&](const char* file) {
    while (!std::filesystem::exists(folder + file)) std::this_thread::sleep_for(20ms);
  };
  std::vector<char> block(1'000'000);
  Job job = Job::join().value();
  if (job.restarted()) return await("/judged"), 0;
  const Group world = job.world();
  std::array<int, 1> own{getpid()};
  std::array<int, 3> processes{};
  world.allgather(std::span{own}, std::span{processes}).value();
  world.barrier().value();

  int number = 0;
  if (world.rank() == Rank{0}) {
    number = 42;
    world.send(Rank{1}, Tag{1}, std::span{&number, 1}).wait().value();
    std::puts("the send: success");
    world.send_buffered(Rank{2}, Tag{1}, std::span{block}).value();
    std::ignore = job.leave();
  } else if (world.rank() == Rank{1}) {
    const auto news = world.receive(Rank{0}, Tag{2}, {}).wait(10s);
    std::printf("the news: %s\n", text(news).c_str());
    std::ofstream{folder + "/told"};
    await("/woken");
    while (const auto event = job.next_event(2s)) {
      std::printf("event %d of rank %d: %s\n", int(event->change), event->rank.value,
                  name(event->cause));
      job.acknowledge(*event);
    }
    const auto got = world.receive(Rank{0}, Tag{1}, std::span{&number, 1}).wait(3s);
    if (!news && news.error().cause == Cause::peer_left)
      std::printf("the message: %s, %d\n", text(got).c_str(), number);
    std::ofstream{folder + "/judged"};
  } else {
    await("/told");
    kill(processes[1], SIGSTOP);
    std::this_thread::sleep_for(1ms * std::atoi(arguments[2]));
    const bool wakes_first = std::getenv("WAKE_FIRST") != nullptr;
    if (!wakes_first) kill(processes[0], SIGKILL);
    std::this_thread::sleep_for(300ms);
    kill(processes[1], SIGCONT);
    std::this_thread::sleep_for(500ms);
    if (wakes_first) kill(processes[0], SIGKILL);
    std::ofstream{folder + "/woken"};
    await("/judged");
  }
}
