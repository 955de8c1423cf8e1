// Rank 0 receives one message into two Allocations, through a listed layout. It frees one of them
// while the receive waits, and fills a new Allocation of that length.
// Argument: 1 to free the higher of the two, 0 to free the lower.
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <orrery/layout.hpp>
#include <vector>

using namespace orrery;

int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  constexpr std::size_t length = 1 << 20;
  if (world.rank() == Rank{1}) {
    const std::vector<std::byte> data(2 * length, std::byte{1});
    world.barrier().value();
    world.send(Rank{0}, Tag{0}, std::span{data}).wait().value();
    return 0;
  }

  Allocation lower = Allocation::create(length).value();
  const Allocation between = Allocation::create(length).value();
  Allocation higher = Allocation::create(length).value();
  const auto address = [](const Allocation& memory) {
    return reinterpret_cast<std::uintptr_t>(memory.bytes().data());
  };
  if (address(higher) < address(lower)) std::swap(lower, higher);
  const Block blocks[]{{0, length}, {address(higher) - address(lower), length}};
  const Layout both = Layout::listed(blocks).value();
  Request receive =
      receive_strided(world, Rank{1}, Tag{0}, {lower.bytes().data(), both.extent()}, both);

  (std::atoi(arguments[1]) != 0 ? higher : lower) = {};
  const Allocation next = Allocation::create(length).value();
  std::ranges::fill(next.bytes(), std::byte{2});
  world.barrier().value();
  const auto received = receive.wait();
  std::printf("verdict: %zu bytes of the new Allocation changed, and the receive %s\n",
              length - std::ranges::count(next.bytes(), std::byte{2}),
              received ? "succeeded" : "failed");
}
