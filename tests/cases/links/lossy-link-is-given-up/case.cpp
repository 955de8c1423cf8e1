// Each rank sends messages of 4,000 B to all others for 20 s, once the file exists.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  const int self = world.rank().value;
  if (self == 0) std::puts("ready");
  while (access(arguments[1], F_OK) != 0) std::this_thread::sleep_for(5ms);

  std::vector<char> message(4000);
  std::vector<std::thread> senders;
  const auto end = std::chrono::steady_clock::now() + 20s;
  for (int peer = 0; peer < world.size(); ++peer) {
    if (peer == self) continue;
    std::thread([&, peer] {
      std::vector<char> buffer(message.size());
      while (world.receive(Rank{peer}, Tag{1}, std::span{buffer}).wait()) {
      }
    }).detach();
    senders.emplace_back([&, peer] {
      while (std::chrono::steady_clock::now() < end) {
        const auto sent = world.send(Rank{peer}, Tag{1}, std::span{message}).wait();
        if (!sent) return void(std::printf("failed: %s\n", sent.error().message().c_str()));
        std::this_thread::sleep_for(50ms);
      }
    });
  }
  for (std::thread& sender : senders) sender.join();
  std::puts("ended");
  std::this_thread::sleep_for(100s);
}
