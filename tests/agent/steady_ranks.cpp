// Ranks that exchange messages, reads and writes of many sizes and check every byte, while a test
// makes trouble around them. Any error or wrong byte ends the job.
//
//     steady_ranks COUNT    the first COUNT ranks take part, until they get SIGUSR1
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <orrery/orrery.hpp>
#include <vector>

namespace {

using namespace orrery;
using Words = std::span<std::uint64_t>;

constexpr std::array<std::size_t, 6> word_counts{1, 30, 700, 5000, 20'000, 150'000};
volatile std::sig_atomic_t told_to_stop = 0;

[[noreturn]] void fail(const std::string& message) {
  fmt::print(stderr, "{}\n", message);
  std::_Exit(1);
}

template <typename Value>
Value must(Result<Value> result) {
  if (!result) fail(result.error().message());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

std::uint64_t word_of(Rank rank, std::uint64_t round, std::size_t index) {
  return ((round << 32) + (index << 8) + rank.value) * 0x9e3779b97f4a7c15;
}

void check(Words words, Rank rank, std::uint64_t round) {
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (std::exchange(words[index], 0) != word_of(rank, round, index)) fail("wrong bytes");
  }
}

}  // namespace

int main(int, char** arguments) {
  std::signal(SIGUSR1, [](int) { told_to_stop = 1; });
  const Job job = must(Job::join());
  std::vector<Rank> members(std::atoi(arguments[1]));
  for (int rank = 0; rank < std::ssize(members); ++rank) members[rank] = {rank};
  const Group ring = must(job.world().subgroup(Context{0x5eed5eed}, members));
  const Rank self = ring.rank();
  const Rank next{(self.value + 1) % ring.size()};
  const Rank previous{(self.value + ring.size() - 1) % ring.size()};

  // The first half is this rank's own pattern, and the second is written by its neighbour.
  const std::size_t half = word_counts.back();
  std::vector<std::uint64_t> exposed(2 * half);
  std::vector<std::uint64_t> incoming(half);
  const Region region = must(job.expose(Words{exposed}, Access::read_write));
  const Key key = region.key();
  std::vector<Key> keys(ring.size());
  must(ring.allgather(std::span{&key, 1}, std::span{keys}));

  for (std::uint64_t round = 0, stop = 0; stop == 0; ++round) {
    const std::size_t count = word_counts[round % word_counts.size()];
    const Words mine = Words{exposed}.first(count);
    const Words theirs = Words{incoming}.first(count);
    for (std::size_t index = 0; index < count; ++index) mine[index] = word_of(self, round, index);

    must(ring.write({next, keys[next.value], half * sizeof(std::uint64_t)}, mine).wait());
    Request send = ring.send(next, Tag{round}, mine);
    must(ring.receive(any_source, Tag{round}, theirs).wait());
    check(theirs, previous, round);
    check(Words{exposed}.subspan(half, count), previous, round);
    must(ring.read({previous, keys[previous.value]}, theirs).wait());
    check(theirs, previous, round);
    must(send.wait());

    stop = told_to_stop;
    must(ring.allreduce(std::span{&stop, 1}, Reduction::maximum));
    if (self == Rank{0} && round % word_counts.size() == 0) {
      fmt::print("cycle {}\n", round / word_counts.size());
      std::fflush(stdout);
    }
  }
}
