// case FOLDER LENGTH: rank 0 sends messages to rank 1, which checks them, until the file `end` is
// there. Each prints "error" or "done", and the longest time in ms for which a message was pending.
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  const std::filesystem::path folder = arguments[1];
  const Job job = Job::join().value();
  const Group world = job.world();
  const bool sends = world.rank() == Rank{0};
  std::vector<char> message(std::stoul(arguments[2]));
  const char* outcome = "done";
  std::chrono::steady_clock::duration longest{};
  for (char content = 1; content != 0;) {
    const bool last = std::filesystem::exists(folder / "end");
    content = static_cast<char>(last && sends ? 0 : content % 100 + 1);
    if (sends) std::ranges::fill(message, content);
    const auto start = std::chrono::steady_clock::now();
    const auto result = (sends ? world.send(Rank{1}, Tag{1}, std::span{message})
                               : world.receive(Rank{0}, Tag{1}, std::span{message}))
                            .wait(10s);
    longest = std::max(longest, std::chrono::steady_clock::now() - start);
    if (!sends && message[0] == 0) content = 0;
    if (!result || std::ranges::count(message, content) != std::ssize(message)) {
      outcome = result ? "wrong" : "error";
      break;
    }
    std::ofstream(folder / "ready");
  }
  std::printf("%s %ld\n", outcome, longest / 1ms);
  std::fflush(stdout);
  // The other rank must find the fault by itself.
  std::ofstream(folder / (sends ? "sent" : "received"));
  while (!std::filesystem::exists(folder / "over")) std::this_thread::sleep_for(10ms);
}
