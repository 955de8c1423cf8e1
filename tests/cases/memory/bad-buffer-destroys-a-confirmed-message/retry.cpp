// Rank 1 sends two messages with one tag. Rank 0 receives into a bad buffer, fixes the call, and
// must then get the first.
#include <sys/mman.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

struct Trial {
  const char* name;
  std::size_t length;
  std::size_t writable;  ///< The bytes at the buffer's start that are good.
  bool posted_first;
};

constexpr Trial trials[] = {
    {"receive, 64 B, all bad, message first", 64, 0, false},
    {"receive, 64 B, all bad, receive first", 64, 0, true},
    {"receive, 1 MB, all bad, message first", 1 << 20, 0, false},
    {"receive, 1 MB, all bad, receive first", 1 << 20, 0, true},
    {"receive, 12 KB, bad after 8 KB, message first", 12 << 10, 8 << 10, false},
    {"receive, 12 KB, bad after 8 KB, receive first", 12 << 10, 8 << 10, true},
    {"receive, 1 MB, bad after 8 KB, message first", 1 << 20, 8 << 10, false},
    {"receive, 1 MB, bad after 8 KB, receive first", 1 << 20, 8 << 10, true},
};

int main() {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool control = std::getenv("CONTROL") != nullptr;
  const Job job = Job::join().value();
  const Group world = job.world();
  // All bad buffers are mapped first, so that none lies at an address that the library has seen in
  // use.
  char* bad = static_cast<char*>(
      mmap(nullptr, std::size(trials) << 21, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Tag tag{100};
  for (const Trial& trial : trials) {
    ++tag.value;
    if (control && trial.writable != 0) continue;
    if (!world.barrier()) return 2;
    Cause sent = Cause::none;
    if (world.rank().value == 1) {
      std::vector<char> first(trial.length, 1), second(trial.length, 2);
      if (trial.posted_first) std::this_thread::sleep_for(100ms);
      Request one = world.send(Rank{0}, tag, std::span{first}),
              two = world.send(Rank{0}, tag, std::span{second});
      if (const auto done = one.wait(5s); !done) sent = done.error().cause;
      (void)two.wait(1s);
      world.send(Rank{0}, Tag{1}, {&sent, sizeof sent}).wait().value();
      continue;
    }
    bad += 1 << 20;
    mprotect(bad, trial.writable, PROT_READ | PROT_WRITE);
    std::vector<char> good(trial.length), rest(trial.length);
    if (!trial.posted_first) std::this_thread::sleep_for(100ms);

    const auto failed = world.receive(Rank{1}, tag, {bad, trial.length}).wait(5s);
    (void)world.receive(Rank{1}, tag, std::span{good}).wait(5s);
    if (good.back() == 1) (void)world.receive(Rank{1}, tag, std::span{rest}).wait(5s);
    world.receive(Rank{1}, Tag{1}, {&sent, sizeof sent}).wait().value();
    std::printf("%s: %s: %s; the fixed call got message %d; the first send: %s\n",
                good.back() == 1      ? "kept"
                : sent == Cause::none ? "LOST"
                                      : "failed at both ends",
                trial.name, failed ? "success" : name(failed.error().cause), good.back(),
                sent == Cause::none ? "success" : name(sent));
  }
  if (!world.barrier()) return 2;
}
