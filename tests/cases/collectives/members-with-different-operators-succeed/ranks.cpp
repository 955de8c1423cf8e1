// In one allreduce, rank 0 adds and rank 1 multiplies.
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <orrery/orrery.hpp>

using namespace orrery;

template <typename Combine>
void apply(const void* lower, const void* upper, void* result, std::size_t count, void*) {
  for (std::size_t i = 0; i < count; ++i)
    static_cast<int*>(result)[i] =
        Combine{}(static_cast<const int*>(lower)[i], static_cast<const int*>(upper)[i]);
}

int main() {
  const Job job = Job::join().value();
  const int rank = job.world().rank().value;
  const bool disagree = std::getenv("CONTROL") == nullptr;
  const Operator combine(disagree && rank == 1 ? apply<std::multiplies<>> : apply<std::plus<>>,
                         sizeof(int), true);
  const int own[] = {3 + rank};
  int all[] = {0};
  if (job.world().start_allreduce(std::span{own}, std::span{all}, combine).wait() && disagree)
    std::printf("wrong: rank %d succeeded with %d\n", rank, all[0]);
  std::puts("through");
}
