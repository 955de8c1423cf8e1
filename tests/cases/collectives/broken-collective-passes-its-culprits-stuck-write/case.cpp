// One rank writes 1s into a region of another, whose first page is slow. Then a rank ends: that
// writer, or the fourth one. The others wait for its broadcast. When that fails, the target repairs
// a word of the second page. The arguments are `leave` or `crash`, the ranks of the target, the
// writer and the one that ends, and the page's delay in ms.
#include <string_view>
#include <vector>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const int target = std::atoi(arguments[2]);
  const int writer = std::atoi(arguments[3]);
  const int ending = std::atoi(arguments[4]);
  const auto delay = std::atoi(arguments[5]) * 1ms;
  Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Region region;
  if (self == target) region = must(job.expose(std::span{memory, 2 * page}, Access::write));
  const Remote place = place_in(world, target, region, 0);
  std::vector<long> words(2 * page / sizeof(long));
  if (self == writer) must(world.write(place, std::span{words}).wait());
  must(world.barrier());
  if (self == target) {
    ::madvise(memory, page, MADV_DONTNEED);
    make_slow(memory, delay);
  }
  must(world.barrier());
  const auto start = Clock::now();

  words.assign(words.size(), 1);
  Request write;
  if (self == writer) write = world.write(place, std::span{words});
  if (self == ending) {
    std::this_thread::sleep_for(300ms);
    if (std::string_view{arguments[1]} == "crash") ::_exit(1);
    std::ignore = job.leave();
    return 0;
  }
  long value = 0;
  const auto outcome = world.broadcast(Rank{ending}, std::span{&value, 1});
  if (outcome) return 2;
  if (self == target) {
    const long took = (Clock::now() - start) / 1ms;
    auto* word = reinterpret_cast<volatile long*>(memory + page);
    *word = 2;
    std::this_thread::sleep_until(start + delay + 500ms);
    std::printf("after %ld ms \"%s\", and the repaired word holds %ld\n", took,
                outcome.error().message().c_str(), *word);
  }
  std::this_thread::sleep_until(start + delay + 500ms);
}
