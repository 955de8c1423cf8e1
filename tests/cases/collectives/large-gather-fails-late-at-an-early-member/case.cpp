// In each of several groups, rank 37 drops a gather, and one other member enters it. Nobody else
// does.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  constexpr int dropper = 37;
  constexpr std::array early{3, 12, 20, 26, 50, 60, 75, 90, 110};
  std::vector<Group> groups;
  for (std::size_t index = 0; index < early.size(); ++index) {
    groups.push_back(world.duplicate().value());
    groups.back().barrier().value();
  }
  world.barrier().value();
  const auto end = std::chrono::steady_clock::now() + 7s;
  std::vector<char> block(8192);
  for (std::size_t index = 0; index < early.size(); ++index) {
    if (self != dropper && self != early[index]) continue;
    if (self != dropper) std::this_thread::sleep_for(500ms);
    Request gather = groups[index].start_gather(Rank{0}, std::span{block}, Bytes{});
    if (self == dropper) continue;
    const auto done = gather.wait(6s);
    std::printf("outcome %s\n", done ? "success" : name(done.error().cause));
  }
  std::this_thread::sleep_until(end);
  world.barrier().value();
}
