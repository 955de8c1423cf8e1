// case FOLDER WAY: rank 0 sends rank 1 a number and a buffer-only block, and leaves. Rank 1 has
// `peer_left` for another message, kills rank 0, and waits for anybody's. It takes the number
// `before` the kill, `after` it or `never`.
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
  const std::string sent = std::string(arguments[1]) + "/sent", way = arguments[2];
  Job job = Job::join().value();
  const Group world = job.world();
  pid_t leaver = getpid();
  world.broadcast(Rank{0}, std::span{&leaver, 1}).value();
  world.barrier().value();

  int number = 42;
  if (world.rank() == Rank{0}) {
    const std::vector<char> block(20'000'000);
    world.send(Rank{1}, Tag{1}, std::span{&number, 1}).wait().value();
    world.send_buffered(Rank{1}, Tag{3}, std::span{block}).value();
    std::ofstream{sent};
    return job.leave() ? 0 : 1;
  }
  const auto take_number = [&] {
    if (!world.receive(Rank{0}, Tag{1}, std::span{&number, 1}).wait(5s)) std::puts("it is gone");
  };
  while (!std::filesystem::exists(sent)) std::this_thread::sleep_for(20ms);
  const auto news = world.receive(Rank{0}, Tag{2}, {}).wait(10s);
  if (news || news.error().cause != Cause::peer_left) return 1;
  if (way == "before") take_number();
  Request wildcard = world.receive(any_source, Tag{2}, {});
  kill(leaver, SIGKILL);
  if (way == "after") {
    if (job.next_event(1s)) std::puts("the loss is told too soon");
    take_number();
  }
  const auto got = wildcard.wait(8s);
  const auto event = job.next_event(100ms);
  std::printf("the wildcard: %s, the event: %s\n", got ? "success" : name(got.error().cause),
              event ? name(event->cause) : "none");
}
