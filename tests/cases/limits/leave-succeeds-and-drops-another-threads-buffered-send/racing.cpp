// Rank 0 has a buffer-only send that waits for its receive, so its `leave` takes a second. Another
// of its threads makes a buffer-only send meanwhile, or with an argument just before the call.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>
using namespace orrery;
using namespace std::chrono_literals;

const char* said(const auto& result) {
  return result ? "success" : name(result.error().cause);
}

int main(int argc, char**) {
  Job job = Job::join().value();
  const Group world = job.world();
  std::vector<char> block(1 << 20);
  if (!world.barrier()) return 2;
  if (world.rank() == Rank{0}) {
    if (!world.send_buffered(Rank{1}, Tag{1}, std::span(block))) return 2;
    std::jthread other([&] {
      std::this_thread::sleep_for(argc > 1 ? 0ms : 500ms);
      std::printf("send: %s\n", said(world.send_buffered(Rank{1}, Tag{2}, std::span(block))));
    });
    std::this_thread::sleep_for(200ms);
    std::printf("leave: %s\n", said(job.leave()));
    return 0;
  }
  std::this_thread::sleep_for(1s);
  world.receive(Rank{0}, Tag{1}, std::span(block)).wait().value();
  std::this_thread::sleep_for(300ms);
  std::printf("receive: %s\n", said(world.receive(Rank{0}, Tag{2}, std::span(block)).wait()));
}
