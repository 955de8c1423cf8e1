// In each of several contexts, rank 37 drops a gather, and one other member enters it. Nobody else
// has made that group yet, unless CONTROL is set. They then make it after the drop.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  const char* control = std::getenv("CONTROL");
  const bool all_make_it = control != nullptr && *control != '\0';
  constexpr int dropper = 37;
  constexpr std::array early{3, 12, 20, 26, 50, 60, 75, 90, 110};
  world.barrier().value();
  const auto end = std::chrono::steady_clock::now() + 7s;
  if (self != dropper) std::this_thread::sleep_for(500ms);
  std::vector<Group> groups;
  for (std::uint32_t index = 0; index < early.size(); ++index) {
    if (all_make_it || self == dropper || self == early[index])
      groups.push_back(world.with_context(Context{index + 1}).value());
  }
  std::vector<char> block(8192);
  for (const Group& group : groups) {
    if (self != dropper && self != early[group.context().value - 1]) continue;
    Request gather = group.start_gather(Rank{0}, std::span{block}, Bytes{});
    if (self == dropper) continue;
    const auto done = gather.wait(6s);
    std::printf("outcome %s\n", done ? "success" : name(done.error().cause));
  }
  std::this_thread::sleep_until(end);
  world.barrier().value();
}
