// ranks MODE CONTROL: rank 0 leaves a reduction with a slow operator alone, and meanwhile waits for
// an allreduce with a quick one in another group, to which rank 2 comes 300 ms late. With the mode
// `kill`, rank 2 dies instead. Unless CONTROL is empty, the first operator is quick too.
#include <signal.h>

#include <atomic>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

static std::atomic<bool> has_begun;
static Clock::duration slowness;

static void add(const void* left, const void* right, void* out, std::size_t count, void*) {
  for (std::size_t at = 0; at < count; ++at)
    static_cast<long*>(out)[at] =
        static_cast<const long*>(left)[at] + static_cast<const long*>(right)[at];
}

static void add_slowly(const void* left, const void* right, void* out, std::size_t count, void*) {
  has_begun = true;
  std::this_thread::sleep_for(slowness);
  add(left, right, out, count, nullptr);
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string mode = arguments[1];
  Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  if (self == 0 && *arguments[2] == '\0') slowness = mode == "kill" ? 8s : 3s;
  const Rank with_one[] = {Rank{0}, Rank{1}};
  const Rank with_two[] = {Rank{0}, Rank{2}};
  const Group slow = world.subgroup(Context{1}, with_one).value();
  const Group quick = world.subgroup(Context{2}, with_two).value();
  world.barrier().value();

  long first = 1;
  long second = 1;
  const std::span firsts{&first, 1};
  const std::span seconds{&second, 1};
  const Operator slow_sum(add_slowly, sizeof(long), true, nullptr);
  const Operator sum(add, sizeof(long), true, nullptr);
  if (self == 0) {
    Request background = slow.start_reduce(Rank{0}, firsts, firsts, slow_sum);
    world.send(Rank{1}, Tag{1}, {}).wait().value();
    while (!has_begun) std::this_thread::sleep_for(1ms);
    world.send(Rank{2}, Tag{1}, {}).wait().value();
    const auto start = Clock::now();
    const auto outcome = quick.start_allreduce(seconds, seconds, sum).wait();
    std::printf("result %ld %s\n", (Clock::now() - start - 300ms) / 1ms,
                outcome ? "success" : name(outcome.error().cause));
    background.wait().value();
    return 0;
  }
  world.receive(Rank{0}, Tag{1}, {}).wait().value();
  std::this_thread::sleep_for(300ms);
  if (self == 1) slow.start_reduce(Rank{0}, firsts, {}, slow_sum).wait().value();
  if (self == 2 && mode == "kill") raise(SIGKILL);
  if (self == 2) quick.start_allreduce(seconds, seconds, sum).wait().value();
}
