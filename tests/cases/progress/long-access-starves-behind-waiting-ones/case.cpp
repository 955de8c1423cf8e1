// usage: case read|write BYTES
// Rank 1 keeps eight atomics in flight to pages of rank 0 that each take 20 ms to come in.
// Meanwhile it makes five long accesses to resident memory of that rank, one after another. It
// gives up on one that 250 atomics have passed, if that has taken 5 s.
#include <algorithm>
#include <string_view>
#include <vector>

#include "../../slow_region.hpp"

constexpr std::size_t pages = 4096;
constexpr int most_passes = 250;

class Atomics {
 public:
  Atomics(const Group& world, Remote place) : world_(world), place_(place) {
    for (Request& request : requests_) request = post();
  }

  void replace_one() {
    Request& oldest = requests_[posted_ % requests_.size()];
    must(oldest.wait());
    oldest = post();
  }

 private:
  Request post() {
    place_.offset = posted_++ % pages * page;
    return world_.fetch_add(place_, 1);
  }

  const Group& world_;
  Remote place_;
  std::size_t posted_ = 0;
  std::vector<Request> requests_{8};
};

int main(int, char** arguments) {
  const bool writes = std::string_view{arguments[1]} == "write";
  std::vector<char> block(std::atol(arguments[2]), 1);
  const auto delay = std::getenv("CONTROL") ? 0ms : 20ms;
  Job job = must(Job::join());
  const Group world = job.world();
  Region slow;
  Region resident;
  if (world.rank() == Rank{0}) {
    slow = must(job.expose(slow_pages(pages, delay), Access::read_write));
    resident = must(job.expose(std::span{block}, Access::read_write));
  }
  const Remote slow_place = place_in(world, 0, slow, 0);
  const Remote place = place_in(world, 0, resident, 0);

  if (world.rank() == Rank{1}) {
    const auto access = [&] {
      return writes ? world.write(place, std::span{block}) : world.read(place, std::span{block});
    };
    must(access().wait());
    Atomics atomics(world, slow_place);
    int most = 0;
    bool starved = false;
    for (int round = 0; round < 5 && !starved; ++round) {
      for (int count = 0; count < 8; ++count) atomics.replace_one();
      Request request = access();
      int passes = 0;
      for (const auto start = Clock::now(); !request.test() && !starved; ++passes) {
        atomics.replace_one();
        starved = passes >= most_passes && seconds_since(start) >= 5;
      }
      must(request.wait());
      most = std::max(most, passes);
    }
    std::printf("result: %d %d\n", most, int{starved});
  }
  must(world.barrier());
}
