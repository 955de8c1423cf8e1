// Makes each call with the heap running dry at its first allocation, then at its second, and so on.
// It may fail, but an exception that left the library would end this program.
#include <cstdio>
#include <cstdlib>
#include <vector>

#include "orrery/orrery.h"
#include "orrery/orrery.hpp"
#include "rank/scarce_heap.hpp"

namespace {

using namespace orrery;

void require(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "failed: %s\n", what);
  std::_Exit(1);
}

/// The call says whether it did what it should, as it must once there is enough.
template <typename Call>
void starve(const char* what, Call call) {
  for (long allowed = 0;; ++allowed) {
    ran_dry = false;
    allocations_left = allowed;
    const bool done = call();
    allocations_left = plenty;
    if (!ran_dry) return require(done, what);
  }
}

void starve_local_calls(const Job& job) {
  const Group world = job.world();
  const Rank self = world.rank();
  const std::array own{job.address()};
  std::array<std::byte, 64> bytes{};
  const auto good = [](const auto& result) { return result.has_value(); };
  starve("with_context", [&] { return good(world.with_context({1})); });
  starve("subgroup", [&] { return good(world.subgroup({1}, std::array{self})); });
  starve("group", [&] { return good(job.group({1}, own)); });
  const Group growing = job.group({2}, {}).value();
  starve("add", [&] { return good(growing.add(own)); });
  require(growing.size() == 1, "only the add that succeeded has added");
  starve("allocate", [&] { return good(Allocation::create(100)); });
  starve("expose", [&] { return good(job.expose(std::span{bytes}, Access::read)); });
  starve("send_buffered",
         [&] { return good(world.send_buffered(self, Tag{1}, std::span{bytes})); });
  starve("a refusal", [&] { return !world.send(Rank{99}, Tag{1}, {}).wait(); });
  const Error death{.operation = Operation::receive, .cause = Cause::peer_died, .peer = self};
  starve("message", [&] { return death.message().ends_with("the peer died"); });
  allocations_left = 0;
  require(death.message() == "peer_died", "a message without memory names its cause");
  allocations_left = plenty;
  starve("statistics", [&] { return good(job.statistics()); });

  std::vector<Request> requests;
  requests.reserve(2000);
  starve("many receives", [&] {
    requests.clear();
    while (requests.size() < 2000) requests.push_back(world.receive(self, Tag{2}, {}));
    return !requests.back().refused();
  });
  requests.clear();
  while (world.probe(self, Tag{1}))
    std::ignore = world.receive(self, Tag{1}, std::span{bytes}).wait();

  orrery_error error;
  starve("orrery_allocate", [&] {
    orrery_allocation* made = nullptr;
    if (orrery_allocate(100, &made, &error) != ORRERY_OK) return false;
    orrery_allocation_free(made);
    return true;
  });
}

/// Rank 0 alone runs dry, and no other may be left waiting for it.
template <typename Sum>
void starve_collectives(const Group& world, Sum sum) {
  for (std::uint32_t allowed = 0;; ++allowed) {
    const Group fresh = world.duplicate().value();
    std::array<int, 100> values{1};
    ran_dry = false;
    if (world.rank() == Rank{0}) allocations_left = allowed;
    const bool done = sum(fresh, std::span{values});
    allocations_left = plenty;
    require(!done || values[0] == world.size(), "the sum is right");
    std::array again{ran_dry};
    require(world.broadcast(Rank{0}, std::span{again}).has_value(), "the world is whole");
    if (!again[0]) return require(done, "allreduce");
  }
}

bool sum_by_allreduce(const Group& group, std::span<int> values) {
  return group.allreduce(values, Reduction::sum).has_value();
}

/// The others may have their new group though rank 0 has none, so a barrier settles that first.
bool sum_by_exchange(const Group& parent, std::span<int> values) {
  const auto group = parent.split(0);
  if (!parent.barrier()) return false;
  const std::array<Parcel, 3> outgoing{{{Rank{0}}, {Rank{1}}, {Rank{2}}}};
  std::vector<ReceivedParcel> incoming;
  const bool done = group.value().start_sparse_exchange(outgoing, incoming).wait().has_value();
  values[0] = static_cast<int>(incoming.size());
  return done;
}

/// The last rank dies while the others have no memory at all. They hear of it, and leave.
void starve_events(Job& job) {
  const Group world = job.world();
  const Rank victim{world.size() - 1};
  const Request waiting = world.receive(victim, Tag{3}, {});
  if (world.rank() == victim) {
    for (int other = 0; other < victim.value; ++other)
      require(world.receive(any_source, Tag{4}, {}).wait().has_value(), "the last word");
    std::_Exit(0);
  }
  // It is never received, and leaves the library what it needs to make another.
  require(world.send_buffered(victim, Tag{5}, {}).has_value() && job.flush(), "the first copy");
  allocations_left = 0;
  std::ignore = world.send(victim, Tag{4}, {}).wait();
  const auto event = job.next_event(forever);
  require(event && event->rank == victim, "the event");
  std::ignore = world.send_buffered(victim, Tag{4}, {});
  std::ignore = job.flush();
  require(!world.barrier(), "the broken barrier");
  std::ignore = job.leave();
  allocations_left = plenty;
}

}  // namespace

int main() {
  Job job = Job::join().value();
  starve_local_calls(job);
  starve_collectives(job.world(), sum_by_allreduce);
  starve_collectives(job.world(), sum_by_exchange);
  starve_events(job);
}
