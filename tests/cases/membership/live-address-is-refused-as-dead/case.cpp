// Rank 2's successor hands rank 0 its address through a file. Rank 0 makes a group of it, and
// sends.
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  const Job job = Job::join().value();
  const int rank = job.world().rank().value;
  const bool successor = rank == 2 && std::filesystem::exists("joined-2");
  std::ofstream("joined-" + std::to_string(rank)) << getpid();
  Address address = job.address();
  if (successor) {
    std::ofstream("address.new").write(reinterpret_cast<char*>(&address), sizeof address);
    std::filesystem::rename("address.new", "address");
  }
  if (rank == 0) {
    while (!std::filesystem::exists("address")) {
      if (const auto event = job.next_event(std::chrono::milliseconds(1))) job.acknowledge(*event);
    }
    std::ifstream("address").read(reinterpret_cast<char*>(&address), sizeof address);
    if (std::getenv("CONTROL")) sleep(3);
    const auto group = job.group(Context{1}, std::span{&address, 1});
    std::ofstream("outcome.new") << (group ? "made" : group.error().message());
    std::filesystem::rename("outcome.new", "outcome");
  }
  pause();
}
