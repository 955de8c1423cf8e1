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

#include <filesystem>
#include <fstream>

// Three programs, each with an agent of its own, form a group by their addresses. Member 2 dies
// while member 1 computes. Member 0 is in a barrier, or in the control in a wildcard receive.
int main(int, char** arguments) {
  const bool control = std::string(arguments[1]) == "control";
  const std::string folder = arguments[2];
  const int self = std::atoi(arguments[3]);
  const Job job = must(Job::join());
  const Address own = job.address();
  const auto path = [&](int member) { return folder + "/" + std::to_string(member); };
  std::ofstream(path(self) + ".partial").write(reinterpret_cast<const char*>(&own), sizeof(own));
  std::filesystem::rename(path(self) + ".partial", path(self));
  std::vector<Address> addresses(3);
  for (int member = 0; member < 3; ++member) {
    while (
        !std::ifstream(path(member)).read(reinterpret_cast<char*>(&addresses[member]), sizeof(own)))
      std::this_thread::sleep_for(10ms);
  }
  const Group group = must(job.group(Context{1}, addresses));
  must(group.barrier());

  if (self == 2) {
    std::this_thread::sleep_for(500ms);
    std::_Exit(1);
  }
  if (self == 1) std::this_thread::sleep_for(12s);
  const auto start = std::chrono::steady_clock::now();
  const bool failed =
      control && self == 0 ? !group.receive(any_source, any_tag, {}).wait() : !group.barrier();
  if (self == 0)
    std::printf("%s %ld\n", failed ? "failed" : "succeeded",
                long((std::chrono::steady_clock::now() - start - 500ms) / 1ms));
}
