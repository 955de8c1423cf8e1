// case WAY: rank 1 sends rank 0 a short message, and leaves with a buffer-only block unreceived, so
// its leave waits. With WAY "drop", rank 0 posts a receive that names rank 1, tests it and drops
// it. It then kills rank 1, and waits for anybody's message.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string way = arguments[1];
  std::vector<char> block(4 << 20);
  Job job = Job::join().value();
  const Group world = job.world();
  int process = getpid();
  world.broadcast(Rank{1}, std::span{&process, 1}).value();
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    world.send(Rank{0}, Tag{1}, {}).wait().value();
    world.send_buffered(Rank{0}, Tag{2}, std::span{block}).value();
    std::ignore = job.leave();
    return 0;
  }
  std::this_thread::sleep_for(1s);
  if (way == "drop") {
    Request look = world.receive(Rank{1}, Tag{3}, {});
    std::printf("the receive: %s\n", look.test() ? "finished" : "dropped unfinished");
  }
  std::this_thread::sleep_for(200ms);
  Request wildcard = world.receive(any_source, Tag{4}, {});
  kill(process, SIGKILL);
  const auto got = wildcard.wait(10s);
  std::printf("the wildcard: %s\n", got ? "success" : name(got.error().cause));
  const auto event = job.next_event(100ms);
  std::printf("the event: %s\n", event ? name(event->cause) : "none");
}
