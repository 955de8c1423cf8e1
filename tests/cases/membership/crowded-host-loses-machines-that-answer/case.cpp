// Every rank trades a message of 60 KB with every other, twice.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  constexpr std::size_t length = 60000;
  std::vector<char> sent(length), received(length * world.size());
  auto done = world.barrier();
  for (int step = 0; step < 2 && done; ++step) {
    std::vector<Request> requests;
    for (int distance = 1; distance < world.size(); ++distance) {
      const Rank peer{(world.rank().value + distance) % world.size()};
      requests.push_back(
          world.receive(peer, Tag{1}, std::span{&received[distance * length], length}));
      requests.push_back(world.send(peer, Tag{1}, std::span{sent}));
    }
    for (Request& request : requests) {
      if (const auto ended = request.wait(); !ended) {
        std::printf("failed: %s\n", ended.error().message().c_str());
        _exit(1);
      }
    }
    done = world.barrier();
  }
  if (!done) std::printf("failed: %s\n", done.error().message().c_str());
  return done ? 0 : 1;
}
