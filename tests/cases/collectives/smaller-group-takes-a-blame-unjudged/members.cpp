// Rank 3 has been cut off, and makes groups of all before it has looked at its events. So those
// blame the first peer that it lost. The others have lost only rank 3, and have acknowledged its
// return. One of them hears that word first in a smaller group, in three ways.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

constexpr int nobody = -1, succeeded = -9;

/// The rank in the world that a barrier of these members names.
static int named_by_barrier(const Group& group, const std::vector<Rank>& members) {
  const auto done = group.barrier();
  if (done) return succeeded;
  return done.error().peer == no_rank ? nobody : members.at(done.error().peer.value).value;
}

static void judge(const char* way, int named, int right) {
  std::printf("%s: named %d%s\n", way, named, named == right ? "" : " WRONG");
}

/// The group of four processes that are jobs of their own, and meet through files.
static Group across_jobs(const Job& job, const char* member) {
  Address all[4], own = job.address();
  std::ofstream(member).write(reinterpret_cast<char*>(&own), sizeof own);
  for (int m = 0; m < 4; ++m) {
    while (!std::ifstream(std::to_string(m)).read(reinterpret_cast<char*>(all + m), sizeof own))
      std::this_thread::sleep_for(10ms);
  }
  return job.group(Context{9}, all).value();
}

int main(int count, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool control = std::getenv("CONTROL") != nullptr;
  Job job = Job::join().value();
  const Group world = count > 2 ? across_jobs(job, arguments[2]) : job.world();
  const Rank self = world.rank(), cut_off{3};
  const std::vector all = {Rank{0}, Rank{1}, Rank{2}, cut_off};
  const Address own = job.address();
  std::vector<Address> addresses(4);
  if (!world.allgather(std::span{&own, 1}, std::span{addresses})) return 2;
  std::printf("ready %d\n", self.value);
  while (access(arguments[1], F_OK) != 0) std::this_thread::sleep_for(10ms);

  std::vector<Group> too_early;
  if (self == cut_off) {
    too_early = {*world.with_context(Context{1}), *world.with_context(Context{2}),
                 *job.group(Context{3}, addresses)};
  }
  while (const auto event = job.next_event(100ms)) {
    if (self != cut_off && world.rank_of(*event) != cut_off) std::puts("another rank was lost");
    job.acknowledge(*event);
  }
  std::this_thread::sleep_for(500ms);
  int blamed = nobody;
  for (const Group& group : too_early) blamed = named_by_barrier(group, all);
  if (self == cut_off) {
    std::printf("rank 3 blames rank %d\n", blamed);
    for (int rank : {0, 1, 2}) world.send(Rank{rank}, Tag{1}, std::span{&blamed, 1}).wait().value();
  } else {
    world.receive(cut_off, Tag{1}, std::span{&blamed, 1}).wait().value();
  }
  std::this_thread::sleep_for(500ms);

  const Rank sound{blamed}, observer{(blamed + 1) % 3}, bystander{(blamed + 2) % 3};
  if (self == observer) {
    const std::vector apart = {observer, bystander};
    if (!control)
      judge("a smaller group", named_by_barrier(*world.subgroup(Context{1}, apart), apart), nobody);
    judge("then the group of all", named_by_barrier(*world.with_context(Context{1}), all), 3);

    const std::vector pair = {observer, sound};
    if (control) named_by_barrier(*world.with_context(Context{2}), all);
    judge("two sound ranks", named_by_barrier(*world.subgroup(Context{2}, pair), pair), nobody);

    const std::vector first = {addresses[observer.value], addresses[bystander.value]};
    const std::vector rest = {addresses[sound.value], addresses[cut_off.value]};
    const Group growing = *job.group(Context{3}, first);
    if (!control) judge("a group before it grows", named_by_barrier(growing, apart), nobody);
    growing.add(rest).value();
    judge("then grown", named_by_barrier(growing, {observer, bystander, sound, cut_off}), 3);
  } else {
    std::this_thread::sleep_for(3s);
  }
  std::puts("done");
}
