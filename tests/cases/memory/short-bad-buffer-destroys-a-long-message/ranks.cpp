// Rank 0 posts a receive, and then protects its buffer. Rank 1 sends it 32 KB. After the failure,
// rank 0 looks whether the message is still there. Argument: the length of the buffer.
#include <sys/mman.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  Cause sent = Cause::none;
  if (world.rank() == Rank{1}) {
    const std::vector<char> data(32 << 10);
    world.barrier().value();
    std::this_thread::sleep_for(200ms);
    if (const auto done = world.send(Rank{0}, Tag{0}, std::span{data}).wait(3s); !done)
      sent = done.error().cause;
    world.broadcast(Rank{1}, std::span{&sent, 1}).value();
    world.barrier().value();
    return 0;
  }

  const std::size_t length = std::atoi(arguments[1]);
  void* buffer = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Request receive = world.receive(Rank{1}, Tag{0}, {buffer, length});
  mprotect(buffer, length, PROT_READ);
  world.barrier().value();
  std::this_thread::sleep_for(1s);
  const auto received = receive.wait(5s);
  world.broadcast(Rank{1}, std::span{&sent, 1}).value();
  const bool is_kept = world.probe(Rank{1}, Tag{0}, 1s).has_value();
  std::printf("%s: send: %s; %s\n", !is_kept && sent == Cause::none ? "lost" : "sound",
              sent == Cause::none ? "success" : name(sent),
              received ? "the receive succeeded" : received.error().message().c_str());
  world.barrier().value();
}
