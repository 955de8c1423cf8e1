// Rank 1 writes 1s into a region of rank 0, whose first page is slow, and ends with that
// unfinished. Rank 0 hears of the end by a receive, and repairs a word of the second page. The
// arguments are `leave` or `crash`, the write's length, and the page's delay in ms.
#include <string_view>
#include <vector>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const std::size_t size = std::atol(arguments[2]);
  const auto delay = std::atoi(arguments[3]) * 1ms;
  Job job = must(Job::join());
  const Group world = job.world();
  const bool is_target = world.rank().value == 0;
  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Region region;
  if (is_target) region = must(job.expose(std::span{memory, size}, Access::write));
  const Remote place = place_in(world, 0, region, 0);
  std::vector<long> words(size / sizeof(long));
  if (!is_target) must(world.write(place, std::span{words}).wait());
  must(world.barrier());
  if (is_target) {
    ::madvise(memory, page, MADV_DONTNEED);
    make_slow(memory, delay);
  }
  must(world.barrier());

  if (!is_target) {
    words.assign(words.size(), 1);
    Request write = world.write(place, std::span{words});
    std::this_thread::sleep_for(35ms);
    if (std::string_view{arguments[1]} == "crash") ::_exit(1);
    must(job.leave());
    return 0;
  }
  const auto outcome = world.receive(Rank{1}, Tag{1}, {}).wait();
  if (outcome) return 2;
  auto* word = reinterpret_cast<volatile long*>(memory + page);
  *word = 2;
  std::this_thread::sleep_for(delay + 300ms);
  std::printf("after \"%s\", the repaired word holds %ld\n", outcome.error().message().c_str(),
              *word);
}
