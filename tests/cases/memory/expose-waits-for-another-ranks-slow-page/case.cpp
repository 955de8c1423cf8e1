// Rank 0 sends 8 MB to rank 3 or receives them, and one page of its buffer stays away for 8 s, or
// until rank 1 has exposed the whole pin budget.
#include <string_view>
#include <vector>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const Job job = must(Job::join());
  const Group world = job.world();
  const int rank = world.rank().value;
  const std::span buffer = fresh_pages(rank == 1 ? 64 << 20 : 8 << 20);
  must(world.barrier());
  if (rank == 1) {
    std::this_thread::sleep_for(500ms);
    const auto start = Clock::now();
    const Region region = must(job.expose(buffer, Access::read));
    std::printf("took %ld\n", long((Clock::now() - start) / 1ms));
    must(world.send(Rank{0}, Tag{1}, buffer.first(0)).wait());
  } else if (rank != 2) {
    const int pager =
        rank == 0 && std::getenv("CONTROL") == nullptr ? keep_away(&buffer[buffer.size() / 2]) : -1;
    const bool sends = (arguments[1] == std::string_view("send")) == (rank == 0);
    Request block = sends ? world.send(Rank{3 - rank}, Tag{0}, buffer)
                          : world.receive(Rank{3 - rank}, Tag{0}, buffer);
    if (rank == 0) {
      Request exposed = world.receive(Rank{1}, Tag{1}, buffer.first(0));
      std::ignore = exposed.wait(8s);
      ::close(pager);
      must(exposed.wait());
    }
    must(block.wait());
  }
  must(world.barrier());
}
