// Ranks 0 and 1 broadcast, make the group again, and reduce. Rank 2 skips the broadcast.
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

int main(int count, char**) {
  const Job job = Job::join().value();
  const Group world = job.world();
  const bool skips = world.rank() == Rank{2};
  int successes = 0;
  for (Context context{1}; context.value <= 20; ++context.value) {
    Group group = world.with_context(context).value();
    std::array values{1};
    if (!skips) group.broadcast(Rank{0}, std::span{values}).value();
    if (count == 1) group = world.with_context(context).value();
    const auto start = [&] {
      return group.start_allreduce(std::span{values}, std::span{values},
                                   operator_for<int>(Reduction::sum));
    };
    Request sum = skips ? Request{} : start();
    world.barrier().value();
    if (skips) sum = start();
    successes += sum.wait() ? 1 : 0;
  }
  world.allreduce(std::span{&successes, 1}, Reduction::sum).value();
  if (skips) std::printf("successes %d\n", successes);
}
