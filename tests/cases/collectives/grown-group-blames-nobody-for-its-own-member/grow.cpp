// Rank 2 dies. Groups hear that their context is broken for that, and add rank 2 only afterwards.
#include <array>
#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

void report(const Group& group, const char* which) {
  const Result<> done = group.barrier();
  const bool right =
      !done && done.error().cause == Cause::group_broken && done.error().peer == Rank{2};
  std::printf("%s: %s at rank %d: %s\n", right ? "right" : "wrong", which, group.rank().value,
              done ? "success" : done.error().message().c_str());
}

int main(int count, char**) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool control = count > 1;
  Job job = Job::join().value();
  const Group world = job.world();
  const int rank = world.rank().value;
  const Address own = job.address();
  std::array<Address, 3> addresses;
  if (!world.allgather(std::span{&own, 1}, std::span{addresses})) return 2;
  const std::span<const Address> all = addresses;
  const Group pair = job.group(Context{1}, all.first(control ? 3 : 2)).value();
  int value = 0;
  if (rank == 2) {
    for (const int other : {0, 1})
      world.receive(Rank{other}, Tag{1}, std::span{&value, 1}).wait().value();
    std::raise(SIGKILL);
  }
  // Only the root's part of this is done before the death. Rank 1 comes to it late.
  if (rank == 0 && !control && !pair.broadcast(Rank{0}, std::span{&value, 1})) return 2;
  std::ignore = world.send(Rank{2}, Tag{1}, std::span{&value, 1}).wait();
  job.next_event(60s).value();

  if (rank == 1) {
    world.receive(Rank{0}, Tag{2}, std::span{&value, 1}).wait().value();
    if (!control) std::ignore = pair.broadcast(Rank{0}, std::span{&value, 1});
  }
  if (!control) pair.add(all.last(1)).value();
  report(pair, "the group that grew after a broadcast");

  const Group late = job.group(Context{1}, all.first(control ? 3 : 1)).value();
  if (!control) late.add(all.last(2)).value();
  report(late, "the group that was made again");
  if (rank == 0) world.send(Rank{1}, Tag{2}, std::span{&value, 1}).wait().value();
}
