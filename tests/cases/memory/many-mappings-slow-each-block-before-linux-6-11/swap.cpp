// Two ranks swap 400 KB, first as they are and then with 5,000 more mappings. Rank 0 prints the
// median of each, in microseconds.
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

static long median_swap(const orrery::Group& world, std::vector<char>& out, std::vector<char>& in) {
  using namespace std::chrono;
  const orrery::Rank other{1 - world.rank().value};
  std::vector<long> times;
  while (times.size() < 101) {
    const auto start = steady_clock::now();
    orrery::Request requests[] = {world.receive(other, orrery::Tag{1}, std::span{in}),
                                  world.send(other, orrery::Tag{1}, std::span{out})};
    if (!orrery::wait_all(requests)) std::exit(1);
    times.push_back((steady_clock::now() - start) / 1us);
  }
  std::ranges::sort(times);
  return times[50];
}

int main() {
  const auto job = orrery::Job::join();
  if (!job) return 1;
  std::vector<char> out(400000), in(400000);
  const long few = median_swap(job->world(), out, in);
  for (int i = 0; i < 5000; ++i)
    mmap(nullptr, 4096, i % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const long many = median_swap(job->world(), out, in);
  if (job->world().rank().value == 0) std::printf("took %ld %ld\n", few, many);
}
