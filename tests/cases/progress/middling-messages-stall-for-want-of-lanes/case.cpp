// Three times, each rank sends eight messages of 16 KB to each other one, and posts its receives
// 50 ms later. It prints how long those took at worst, in ms, or its error.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

void require(const Result<>& result) {
  if (result) return;
  std::printf("error: %s\n", result.error().message().c_str());
  std::exit(1);
}

int main(int, char** arguments) {
  constexpr std::size_t count = 8;
  constexpr std::size_t length = 16384;
  const SendOptions options{.protocol = Protocol(std::atoi(arguments[1]))};
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const std::vector<char> out(length, 'x');
  std::vector<char> in(count * length * world.size(), 'y');
  Clock::duration slowest{};
  for (int round = 0; round < 3; ++round) {
    require(world.barrier());
    std::vector<Request> requests;
    const auto with_all = [&](auto post) {
      for (std::size_t index = 0; index < count * world.size(); ++index) {
        const Rank peer{int(index % world.size())};
        if (peer != world.rank()) requests.push_back(post(peer, index));
      }
    };
    with_all([&](Rank to, auto) { return world.send(to, Tag{1}, std::span{out}, options); });
    std::this_thread::sleep_for(50ms);
    const auto start = Clock::now();
    with_all([&](Rank from, std::size_t index) {
      return world.receive(from, Tag{1}, {&in[index * length], length});
    });
    require(wait_all(requests, 30s));
    slowest = std::max(slowest, Clock::now() - start);
  }
  require(world.barrier());
  std::printf("took %ld\n", long(slowest / 1ms));
}
