// All three ranks make a duplicate, and then ranks 0 and 1 make one of their own and die. Once
// their successors are there, all three make another. Rank 0 prints the contexts of the last two.
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

namespace {

Group duplicate_and_print(const Group& group, const char* label) {
  Group duplicate = group.duplicate().value();
  const bool works = duplicate.barrier().has_value();
  if (group.rank() != Rank{0}) return duplicate;
  std::printf("%s %x %s\n", label, duplicate.context().value, works ? "works" : "is broken");
  std::fflush(stdout);
  return duplicate;
}

[[noreturn]] void break_and_die(const Group& pair) {
  if (pair.rank() == Rank{0}) (void)pair.barrier();
  std::this_thread::sleep_for(100ms);
  std::_Exit(1);
}

void acknowledge_events(Job& job) {
  std::this_thread::sleep_for(1s);
  while (const auto event = job.next_event()) job.acknowledge(*event);
  std::this_thread::sleep_for(500ms);
}

}  // namespace

int main() {
  Job job = Job::join().value();
  const Group world = job.world();
  if (!job.restarted()) {
    (void)duplicate_and_print(world.with_context(Context{1}).value(), "all");
    if (world.rank() != Rank{2}) {
      const std::array pair{Rank{0}, Rank{1}};
      const Group own = duplicate_and_print(world.subgroup(Context{2}, pair).value(), "before");
      if (std::getenv("CONTROL") == nullptr) break_and_die(own);
    }
  }
  acknowledge_events(job);
  (void)duplicate_and_print(world.with_context(Context{3}).value(), "after");
}
