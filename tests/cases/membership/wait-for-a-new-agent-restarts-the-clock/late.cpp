// Once its agent has been replaced, rank 1 opens a further endpoint and hands rank 0 its address
// through a file. Rank 0 sends to it, and times the error.
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Job job = Job::join().value();
  const int rank = job.world().rank().value;
  if (!job.world().barrier()) return 2;
  std::ofstream("agent-" + std::to_string(rank)) << job.statistics()->agent_process;
  const auto follow_events_until = [&](auto condition) {
    while (!condition())
      if (const auto event = job.next_event(1ms)) job.acknowledge(*event);
  };
  Address address;
  if (rank == 1) {
    const Incarnation first = job.incarnation();
    follow_events_until([&] { return job.incarnation() != first; });
    const Endpoint further = Endpoint::open().value();
    address = further.address();
    std::ofstream("address.new").write(reinterpret_cast<char*>(&address), sizeof address);
    std::filesystem::rename("address.new", "address");
    follow_events_until([] { return false; });
  }
  follow_events_until([] { return std::filesystem::exists("address"); });
  std::ifstream("address").read(reinterpret_cast<char*>(&address), sizeof address);
  const Group group = job.group(Context{1}, std::span{&address, 1}).value();
  const auto start = std::chrono::steady_clock::now();
  Request send = group.send(Rank{0}, Tag{1}, {&rank, sizeof rank});
  std::puts("posted");
  const auto sent = send.wait(15s);
  std::printf("ended after %ld ms: %s\n", long((std::chrono::steady_clock::now() - start) / 1ms),
              sent ? "success" : name(sent.error().cause));
  pause();
}
