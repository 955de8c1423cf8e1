// Each rank adds to a number of its own and saves it, and checks what it is given back. At three
// ranks, an allocation fails now and then on the team's thread, at most once for each checkpoint.
#include <sys/prctl.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <orrery/team.hpp>
#include <random>
#include <string_view>

using namespace orrery;
using namespace std::chrono_literals;

static const int own_rank = std::atoi(std::getenv("ORRERY_RANK"));
static std::atomic<unsigned> one_in = 0;
static std::atomic<unsigned> failures = 0;

static bool fails() {
  thread_local std::minstd_rand random(own_rank + 1);
  const unsigned odds = one_in;
  if (odds == 0 || random() % odds != 0) return false;
  char thread[16]{};
  prctl(PR_GET_NAME, thread);
  if (std::string_view{thread} != "orrery-team") return false;
  one_in = 0;
  ++failures;
  return true;
}

void* operator new(std::size_t length) {
  if (void* memory = fails() ? nullptr : std::malloc(length)) return memory;
  throw std::bad_alloc();
}
void operator delete(void* memory) noexcept {
  std::free(memory);
}
void operator delete(void* memory, std::size_t /*length*/) noexcept {
  std::free(memory);
}

static const auto began = std::chrono::steady_clock::now();
static std::uint64_t confirmed = 0;

static Result<> attempt(Generation& now, unsigned odds) {
  const Group group = now.group();
  const std::uint64_t share = group.rank().value + 1;
  std::uint64_t state = 0;
  for (const Shard& shard : now.shards())
    state += *reinterpret_cast<const std::uint64_t*>(shard.bytes.data());
  if (state != now.step() * share) std::puts("wrong: a checkpoint was changed");
  if (now.step() < confirmed) std::puts("wrong: a confirmed checkpoint was lost");
  for (std::uint64_t step = now.step() + 1;; ++step) {
    int is_over = std::chrono::steady_clock::now() - began > 6s ? 1 : 0;
    if (auto met = group.allreduce(std::span{&is_over, 1}, Reduction::maximum); !met) return met;
    state += share;
    if (auto saved = now.save(step, std::span{&state, 1}); !saved) return saved;
    confirmed = now.confirmed();
    // Generations without a new checkpoint would rightly end the team.
    if (confirmed > now.step() && own_rank % 2 == 0) one_in = is_over == 0 ? odds : 0;
    if (is_over != 0) return now.finish();
  }
}

int main(int /*count*/, char** words) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Team team = Team::join().value();
  while (auto now = team.next()) (void)attempt(*now, std::atoi(words[1]));
  std::printf("failures %u\n", failures.load());
  return team.outcome() == TeamOutcome::finished ? 0 : 1;
}
