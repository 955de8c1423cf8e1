#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

template <typename Value>
Value must(Result<Value> result) {
  if (!result) {
    std::printf("unexpected: %s\n", result.error().message().c_str());
    std::fflush(stdout);
    std::_Exit(2);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

#include <array>
#include <memory>

// Rank 1 exposes a word through a further endpoint, and rank 0 reads it twice. Rank 1 withdraws the
// region, closes the endpoint, and puts something private into the word. It then fills some new
// records with the dead key, or in the control with 1.
int main(int, char** arguments) {
  const bool control = std::string(arguments[1]) == "control";
  const Job job = must(Job::join());
  const Group world = job.world();
  const bool owner = world.rank() == Rank{1};
  std::optional<Endpoint> further;
  std::optional<Region> region;
  static std::uint64_t word = 1111;
  struct {
    Address address;
    Key key;
  } agent_id;
  if (owner) {
    further = must(Endpoint::open());
    region = must(further->expose(std::span{&word, 1}, Access::read));
    agent_id = {further->address(), region->key()};
  }
  must(world.broadcast(Rank{1}, std::span{&agent_id, 1}));
  const Group group = must(job.group(Context{1}, std::span{&agent_id.address, 1}));
  std::uint64_t seen = 0;
  const auto read = [&] { return group.read({Rank{0}, agent_id.key}, std::span{&seen, 1}).wait(); };
  if (!owner) must(read()), must(read());
  must(world.barrier());

  std::vector<std::unique_ptr<std::array<std::uint64_t, 64>>> records;
  if (owner) {
    records.reserve(1000);
    region.reset();
    further.reset();
    word = 2222;
    while (records.size() < 1000)
      records.emplace_back(new std::array<std::uint64_t, 64>)
          ->fill(control ? 1 : agent_id.key.value);
  }
  must(world.barrier());
  if (!owner) {
    const auto done = read();
    std::printf("the last read gave %s, and the buffer holds %d\n",
                done ? "success" : name(done.error().cause), int(seen));
  }
  must(world.barrier());
}
