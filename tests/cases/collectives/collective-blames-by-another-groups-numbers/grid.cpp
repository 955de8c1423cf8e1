// A grid of two rows and three columns. Each rank has its row and its column, and calls a barrier
// in each. Rank 2, the last of the first row, has died.
#include <signal.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const int rank = job.world().rank().value, first = rank / 3 * 3;
  const std::vector<Rank> row{{first}, {first + 1}, {first + 2}},
      column{{rank % 3}, {rank % 3 + 3}};
  const Group across = job.world().subgroup(Context{1}, row).value();
  const Group down =
      job.world().subgroup(Context{std::getenv("CONTROL") ? 2U : 1U}, column).value();
  if (!job.world().barrier()) return 2;
  std::this_thread::sleep_for(300ms);
  if (rank == 2) raise(SIGKILL);
  std::this_thread::sleep_for(300ms);
  const auto barrier = [&](const char* what, const Group& group, const std::vector<Rank>& members) {
    const auto done = group.barrier();
    if (done) return;
    const int blamed = done.error().peer.value;
    const bool wrong =
        blamed >= group.size() || (blamed >= 0 && members[blamed].value != 2 &&
                                   blamed != group.rank().value && members.size() == 3);
    std::printf("rank %d, %s of %d: %s%s\n", rank, what, group.size(),
                done.error().message().c_str(), wrong ? " WRONG" : "");
  };
  barrier("row", across, row);
  barrier("column", down, column);
  std::this_thread::sleep_for(1s);
  std::puts("done");
}
