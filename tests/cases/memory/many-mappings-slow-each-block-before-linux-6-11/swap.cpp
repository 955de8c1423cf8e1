// Two ranks swap 400 KB, first as they are and then with 5,000 more mappings. Rank 0 prints the
// median of each, in microseconds.
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

static long median_swap(const orrery::Group& world, orrery::Bytes out, orrery::Bytes in) {
  using namespace std::chrono;
  const orrery::Rank other{1 - world.rank().value};
  std::vector<long> times;
  while (times.size() < 101) {
    const auto start = steady_clock::now();
    orrery::Request requests[] = {
        world.receive(other, orrery::Tag{1}, in),
        world.send(other, orrery::Tag{1}, orrery::ConstBytes{out.data(), out.size()})};
    if (!orrery::wait_all(requests)) std::exit(1);
    times.push_back((steady_clock::now() - start) / 1us);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

int main(int, char** arguments) {
  const auto job = orrery::Job::join();
  if (!job) return 1;
  constexpr std::size_t length = 400000;
  std::vector<std::byte> heap(2 * length);
  const auto allocation = orrery::Allocation::create(2 * length).value();
  std::byte* memory = arguments[1][0] == 'h' ? heap.data() : allocation.bytes().data();
  const orrery::Bytes out{memory, length}, in{memory + length, length};
  const long few = median_swap(job->world(), out, in);
  for (int i = 0; i < 5000; ++i)
    mmap(nullptr, 4096, i % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const long many = median_swap(job->world(), out, in);
  if (job->world().rank().value == 0) std::printf("took %ld %ld\n", few, many);
}
