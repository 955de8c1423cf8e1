// case FOLDER VICTIM BLOCK: rank 0 sends rank 1 a number, gives rank 2 a buffer-only block, and
// leaves. Once rank 1 has been told `peer_left`, it kills rank 0's agent or rank 0 itself, and then
// asks for the number.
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
  const std::string judged = std::string(arguments[1]) + "/judged", victim = arguments[2];
  const auto await_verdict = [&] {
    while (!std::filesystem::exists(judged)) std::this_thread::sleep_for(20ms);
  };
  std::vector<char> block(std::atoi(arguments[3]));
  Job job = Job::join().value();
  const Group world = job.world();
  std::array<int, 2> ids{getpid(), int(job.statistics().value().agent_process)};
  world.broadcast(Rank{0}, std::span{ids}).value();
  world.barrier().value();

  int number = 0;
  if (world.rank() == Rank{0}) {
    number = 42;
    world.send(Rank{1}, Tag{1}, std::span{&number, 1}).wait().value();
    std::puts("the send: success");
    world.send_buffered(Rank{2}, Tag{1}, std::span{block}).value();
    std::printf("the leave: %s\n", text(job.leave()).c_str());
    await_verdict();
  } else if (world.rank() == Rank{1}) {
    const auto news = world.receive(Rank{0}, Tag{2}, {}).wait(10s);
    std::printf("the news: %s\n", text(news).c_str());
    if (!news && news.error().cause == Cause::peer_left) {
      if (victim != "nobody") kill(ids[victim == "agent"], SIGKILL);
      while (const auto event = job.next_event(3s)) {
        if (event->change == PeerChange::lost) std::printf("lost: %s\n", name(event->cause));
        job.acknowledge(*event);
      }
      const auto got = world.receive(Rank{0}, Tag{1}, std::span{&number, 1}).wait(6s);
      std::printf("the message: %s, %d\n", text(got).c_str(), number);
    }
    std::ofstream{judged};
  } else {
    await_verdict();
    std::ignore = world.receive(Rank{0}, Tag{1}, std::span{block}).wait(1s);
  }
}
