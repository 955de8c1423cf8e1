// Rank 1 is restarted. Ranks 0 and 1, which share a machine, then form a new group with rank 2.
// Rank 0 begins to leave, and its flush waits for rank 3. Then rank 1 enters a barrier, and after
// it rank 2. Both should name rank 0.
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

void mark(const char* file) {
  std::ofstream{file};
}
void await(const char* file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(5ms);
}

// Returns once the leave of rank 0 has begun, which refuses messages from then on.
void await_refusal(const Group& world) {
  while (world.send(Rank{0}, Tag{9}, {}).wait()) std::this_thread::sleep_for(5ms);
}

void enter(const Group& group) {
  const auto result = group.barrier();
  const int named = result ? -1 : result.error().peer.value;
  std::printf("%s: rank %d: %s\n", named == 0 ? "right" : "wrong", group.rank().value,
              result ? "success" : result.error().message().c_str());
}

// All have heard of the first start of rank 1 before it dies, and acknowledge its second.
void restart_rank_1(Job& job) {
  if (job.restarted()) return;
  const int self = job.world().rank().value;
  if (!job.world().barrier()) std::_Exit(0);
  mark(("met" + std::to_string(self)).c_str());
  if (self == 1) await("met0"), await("met2"), await("met3"), std::_Exit(1);
  for (PeerEvent event; event.change == PeerChange::lost;) {
    job.acknowledge(event = *job.next_event(forever));
  }
}

int main() {
  Job job = std::move(*Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  if (!std::getenv("CONTROL")) restart_rank_1(job);
  mark(("calm" + std::to_string(self)).c_str());
  for (const char* file : {"calm0", "calm1", "calm2", "calm3"}) await(file);
  const Rank members[] = {Rank{0}, Rank{1}, Rank{2}};
  const Group group = self < 3 ? *world.subgroup(Context{1}, members) : world;
  if (self < 3 && !group.barrier()) return 0;
  std::vector<char> block(1 << 20);
  if (self == 0) {
    await("ready1"), await("ready2"), await("ready3");
    if (!world.send_buffered(Rank{3}, Tag{1}, std::span{block})) return 0;
    (void)job.leave();
    return 0;
  }
  mark(("ready" + std::to_string(self)).c_str());
  if (self == 1) {
    await_refusal(world);
    enter(group);
    mark("first");
  } else if (self == 2) {
    await("first");
    enter(group);
    mark("second");
  }
  await("second");
  if (self == 3) (void)world.receive(Rank{0}, Tag{1}, std::span{block}).wait();
}
