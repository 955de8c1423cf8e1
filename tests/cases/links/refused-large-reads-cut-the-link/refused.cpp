// Two machines of two ranks. Rank 0 keeps large reads posted to rank 2, whose key has been
// withdrawn (or, with the argument "control", has not). Ranks 1 and 3 only trade small messages
// meanwhile.
#include <orrery/orrery.hpp>

#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int argc, char** argv) {
  const bool control = argc > 1 && std::strcmp(argv[1], "control") == 0;
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const int me = world.rank().value;
  constexpr std::size_t length = 128 << 10, at_once = 256;
  std::vector<char> memory(length * at_once);
  Region region;
  Key key;
  if (me == 2) {
    region = std::move(job->expose(std::span(memory), Access::read).value());
    key = region.key();
    if (!control) region.withdraw();
  }
  if (!world.broadcast({2}, {&key, sizeof key})) return 2;

  const auto start = Clock::now();
  const auto seconds = [&] { return std::chrono::duration<double>(Clock::now() - start).count(); };
  if (me == 0) {
    std::vector<Request> reads(at_once);
    long refused = 0;
    for (std::size_t turn = 0; seconds() < 25; ++turn) {
      Request& read = reads[turn % at_once];
      if (read.valid()) {
        const auto outcome = read.wait();
        if (!outcome && outcome.error().cause != Cause::bad_key) {
          std::printf("reader, after %ld refusals and %.1f s: %s\n", refused, seconds(),
                      outcome.error().message().c_str());
          break;
        }
        refused += !outcome;
      }
      read = world.read({{2}, key}, {&memory[turn % at_once * length], length});
    }
  } else if (me != 2) {
    const Rank other{me == 1 ? 3 : 1};
    for (long count = 0, answer = 0; count < 2400; ++count) {
      Request receive = world.receive(other, Tag{1}, {&answer, sizeof answer});
      auto outcome = world.send(other, Tag{1}, {&count, sizeof count}).wait();
      if (outcome) outcome = receive.wait();
      if (!outcome) {
        std::printf("BYSTANDER %d, after %.1f s: %s\n", me, seconds(),
                    outcome.error().message().c_str());
        return 0;
      }
      std::this_thread::sleep_until(start + count * 10ms);
    }
    std::printf("bystander %d was not harmed\n", me);
  }
  (void)world.barrier();
}
