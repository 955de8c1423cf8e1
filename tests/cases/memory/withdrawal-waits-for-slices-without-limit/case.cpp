// case read|write LENGTH slow|quick: rank 1 withdraws the region that rank 0 is accessing. Either a
// page of rank 0's buffer stays away until then, for 8 s at most, or $SLOW_DOWN is run first.
#include <string_view>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool has_fault = std::getenv("CONTROL") == nullptr;
  const bool page_is_slow = arguments[3] == std::string_view("slow");
  const Job job = must(Job::join());
  const Group world = job.world();
  const std::span buffer = fresh_pages(std::atol(arguments[2]));
  Region region = must(job.expose(buffer, Access::read_write));
  const Remote place = place_in(world, 1, region, 0);
  must(world.barrier());
  if (world.rank().value == 0) {
    const int pager = has_fault && page_is_slow ? keep_away(&buffer[buffer.size() / 2]) : -1;
    std::jthread pages([&] {
      std::ignore = world.receive(Rank{1}, Tag{1}, buffer.first(0)).wait(8s);
      ::close(pager);
    });
    const bool reads = arguments[1] == std::string_view("read");
    std::ignore = (reads ? world.read(place, buffer) : world.write(place, buffer)).wait();
    return 0;
  }
  std::this_thread::sleep_for(500ms);
  if (has_fault && !page_is_slow && std::system(std::getenv("SLOW_DOWN")) != 0) return 2;
  const auto start = Clock::now();
  std::thread([] {
    std::this_thread::sleep_for(9s);
    std::puts("took 9000");
    ::_exit(1);
  }).detach();
  region.withdraw();
  std::printf("took %ld\n", long((Clock::now() - start) / 1ms));
  std::ignore = world.send(Rank{0}, Tag{1}, buffer.first(0)).wait();
}
