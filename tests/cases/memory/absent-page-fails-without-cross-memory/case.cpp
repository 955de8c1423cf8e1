// Sound memory whose last page userfaultfd fills on first touch, as a region and as the buffer of a
// receive.
#include <vector>

#include "../../slow_page.hpp"

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = must(Job::join());
  const Group world = job.world();
  const bool is_owner = world.rank() == Rank{0};
  const auto say = [](const char* what, const Result<Completion>& done) {
    std::printf("%s: %s\n", done ? "ok" : "failed", done ? what : done.error().message().c_str());
  };
  Region region;
  if (is_owner) region = must(job.expose(ending_in_a_slow_page(0ms), Access::read_write));
  const Remote place = place_in(world, 0, region, 3 * page);
  std::vector<char> data(4 * page, 1);
  if (is_owner) {
    say("receive", world.receive(Rank{1}, Tag{}, ending_in_a_slow_page(0ms)).wait());
  } else {
    say("read", world.read(place, std::span{data}.first(8)).wait());
    say("atomic", world.fetch_add(place, 1).wait());
    say("send", world.send_synchronous(Rank{0}, Tag{}, std::span{data}).wait(20s));
  }
  must(world.barrier());
}
