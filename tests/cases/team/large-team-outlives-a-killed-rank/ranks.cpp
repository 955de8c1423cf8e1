// Each rank adds to a number of its own and saves it. One is killed once a checkpoint is confirmed,
// and another process takes its place. Each rank that finishes prints one line.
//
// A busy host may end a generation at any step. So the victim is killed in whichever generation
// first gets that far, and the file that the argument names keeps that from happening twice.
#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <orrery/team.hpp>

using namespace orrery;

constexpr std::uint64_t victim = 77, fatal_step = 3, last_step = 5;

static void expect(bool holds, const char* otherwise) {
  if (!holds) std::puts(otherwise);
}

static Result<> attempt(Generation& now, const char* mark) {
  const Group group = now.group();
  const std::uint64_t rank = group.rank().value;
  const std::uint64_t size = group.size();
  std::fprintf(stderr, "starts %u %lu\n", now.number(), now.step());
  std::uint64_t state = 0;
  for (const Shard& shard : now.shards())
    state += *reinterpret_cast<const std::uint64_t*>(shard.bytes.data());
  expect(state == now.step() * (rank + 1), "a checkpoint was wrong");
  for (std::uint64_t step = now.step() + 1; step <= last_step; ++step) {
    std::uint64_t sum = state += rank + 1;
    if (auto summed = group.allreduce(std::span{&sum, 1}, Reduction::sum); !summed) return summed;
    expect(sum == step * size * (size + 1) / 2, "a sum was wrong");
    if (auto saved = now.save(step, std::span{&state, 1}); !saved) return saved;
    // A save waits until the one before is confirmed.
    std::fprintf(stderr, "confirms %u %lu\n", now.number(), std::max(step - 1, now.confirmed()));
    if (step == fatal_step && rank == victim && open(mark, O_CREAT | O_EXCL, 0600) >= 0) {
      std::raise(SIGKILL);
    }
  }
  if (auto finished = now.finish(); !finished) return finished;
  std::puts(now.step() >= fatal_step - 1 ? "right" : "a confirmed checkpoint was lost");
  return {};
}

int main(int /*count*/, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Team team = Team::join().value();
  while (auto now = team.next()) (void)attempt(*now, arguments[1]);
  return team.outcome() == TeamOutcome::finished ? 0 : 1;
}
