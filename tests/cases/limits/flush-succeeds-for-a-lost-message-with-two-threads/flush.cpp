#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

template <typename Value>
Value must(Result<Value> result) {
  if (!result) {
    std::printf("unexpected: %s\n", result.error().message().c_str());
    std::fflush(stdout);
    std::_Exit(2);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

// Rank 0 makes a buffer-only send that rank 1 never receives, as it dies. Two threads are in flush
// by then.
int main() {
  const Job job = must(Job::join());
  const Group world = job.world();
  must(world.barrier());
  if (world.rank() == Rank{1}) {
    std::this_thread::sleep_for(1s);
    ::kill(::getpid(), SIGKILL);
  }
  const auto send_and_flush = [&](Tag tag) {
    const std::vector<char> block(1 << 20);
    must(world.send_buffered(Rank{1}, tag, std::span{block}));
    const auto flushed = job.flush();
    std::printf("flush after a lost message: %s\n",
                flushed ? "success" : name(flushed.error().cause));
  };
  const std::jthread one(send_and_flush, Tag{1});
  const std::jthread other(send_and_flush, Tag{2});
}
