// Rank 0 posts some requests and uses up its memory. Rank 1 stops it for a moment, and meanwhile
// sends it a message in each of many contexts. Rank 0 ends its requests before it lifts its limit.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

#include "../../empty_heap.hpp"

using namespace orrery;
using namespace std::chrono_literals;

namespace {

constexpr std::uint32_t messages = 30'000;
std::array<std::byte, 300'000> outgoing{std::byte{7}}, incoming;

void require(bool holds, const char* what) {
  std::printf("%s: %s\n", what, holds ? "yes" : "no");
  if (!holds) std::_Exit(1);
}

void flood(const Group& world, pid_t receiver) {
  std::vector<Group> groups;
  for (std::uint32_t context = 1; context <= messages; ++context)
    groups.push_back(world.with_context({context}).value());
  world.receive(Rank{0}, Tag{2}, {}).wait().value();
  ::kill(receiver, SIGSTOP);
  std::thread resumer([&] {
    std::this_thread::sleep_for(500ms);
    ::kill(receiver, SIGCONT);
  });
  for (const Group& group : groups) group.send_buffered(Rank{0}, Tag{1}, {}).value();
  resumer.join();
  std::this_thread::sleep_for(500ms);
  world.receive(Rank{0}, Tag{3}, std::span{incoming}).wait().value();
  require(incoming == outgoing, "the block has come");
  world.receive(Rank{0}, Tag{2}, {}).wait().value();
  world.send(Rank{0}, Tag{5}, {}).wait().value();
}

}  // namespace

int main() {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  const Job job = Job::join().value();
  const Group world = job.world();
  std::array process{::getpid()};
  for (int round = 0; round < 50; ++round) {
    world.broadcast(Rank{0}, std::span{process}).value();
    const Rank other{1 - world.rank().value};
    world.send_buffered(other, Tag{9}, std::span{process}).value();
    world.receive(other, Tag{9}, std::span{process}).wait().value();
  }
  if (world.rank() == Rank{1}) {
    flood(world, process[0]);
    return 0;
  }

  Request awaited = world.send(Rank{1}, Tag{3}, std::span{outgoing});
  Request unwanted = world.send(Rank{1}, Tag{4}, std::span{outgoing});
  Request receive = world.receive(Rank{1}, Tag{5}, {});
  use_up_memory();
  require(world.send(Rank{1}, Tag{2}, {}).wait().has_value(), "the flood is asked for");
  require(awaited.wait().has_value(), "the send that is received succeeds");
  unwanted = {};
  require(receive.wait().error().cause == Cause::system, "the receive fails");

  set_limit(RLIM_INFINITY);
  for (std::uint32_t context = 1; context <= messages; ++context)
    world.with_context({context}).value().receive(Rank{1}, Tag{1}, {}).wait().value();
  world.send(Rank{1}, Tag{2}, {}).wait().value();
  world.receive(Rank{1}, Tag{5}, {}).wait().value();
}
