// Two machines of two ranks. For 12 s, rank 0 keeps sending one buffer of 512 KB to rank 2. After 1
// s of that, rank 1 exposes MEGABYTES.
#include <orrery/orrery.hpp>

#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** argv) {
  const std::size_t exposed = std::strtoull(argv[1], nullptr, 10) << 20;
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const int me = world.rank().value;
  constexpr std::size_t length = 512 << 10, at_once = 64;
  auto* memory =
      static_cast<char*>(std::aligned_alloc(1 << 20, me == 1 ? exposed : length * at_once));
  if (!world.barrier()) return 2;
  const auto start = Clock::now();
  if (me == 0 || me == 2) {
    std::vector<Request> requests(at_once);
    for (std::size_t turn = 0;; ++turn) {
      Request& request = requests[turn % at_once];
      if (request.valid()) {
        const auto done = request.wait();
        if (!done) return 2;
        if (done->immediate != 0) break;
      }
      const bool last = Clock::now() - start > 12s;
      request = me == 0 ? world.send({2}, Tag{1}, {memory, length}, {.immediate = last})
                        : world.receive({0}, Tag{1}, {memory + turn % at_once * length, length});
      if (me == 0 && last) {
        if (!wait_all(requests)) return 2;
        break;
      }
    }
  } else if (me == 1) {
    std::this_thread::sleep_for(1s);
    const auto called = Clock::now();
    const auto region = job->expose({memory, exposed}, Access::read);
    if (!region) return std::puts(region.error().message().c_str()), 2;
    std::printf("took %ld\n", static_cast<long>((Clock::now() - called) / 1ms));
  }
  return world.barrier() ? 0 : 2;
}
