// Rank 1 dies after a barrier, and rank 0 once the next has failed. When both are back, the one
// that the second argument names enters a barrier in the same context, and the other stays out.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
namespace fs = std::filesystem;

int main(int count, char** words) {
  const fs::path marks = words[1];
  const int latecomer = std::stoi(words[2]);
  const bool is_control = count > 3;
  // Rank 1's successor joins last, so that no start of rank 0 can tell it anything.
  if (std::stoi(std::getenv("ORRERY_RANK")) == 1 && !fs::create_directory(marks / "first")) {
    while (!fs::exists(marks / "replaced")) std::this_thread::sleep_for(10ms);
  }
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  const auto group = [&] { return world.with_context(Context{5}).value(); };
  const auto acknowledge_until = [&](auto is_time) {
    while (!is_time()) {
      if (const auto event = job.next_event(10ms)) job.acknowledge(*event);
    }
  };
  if (!job.restarted()) {
    const Group first = group();
    const bool has_met = first.barrier().has_value();
    if (self == 0) fs::create_directory(marks / "met");
    acknowledge_until([&] { return fs::exists(marks / "met"); });
    if (self == 1) ::_exit(1);
    if (!has_met || first.barrier()) return 0;
    // The agent has taken all earlier commands by the time that it answers.
    job.statistics().value();
    if (!is_control) ::_exit(1);
  }
  if (self == 0) fs::create_directory(marks / "replaced");

  // Both are in good standing once a message has passed each way.
  const Rank other{1 - self};
  char byte = 0;
  acknowledge_until(
      [&] { return world.send(other, Tag{1}, ConstBytes(&byte, 1)).wait().has_value(); });
  acknowledge_until(
      [&] { return world.receive(other, Tag{1}, Bytes(&byte, 1)).wait().has_value(); });
  if (self == latecomer) {
    Request barrier = group().start_barrier();
    const auto end = Clock::now() + 6s;
    acknowledge_until([&] { return barrier.test() || Clock::now() > end; });
    const bool has_ended = barrier.test();
    std::printf("barrier %s\n", !has_ended       ? "waits"
                                : barrier.wait() ? "succeeds"
                                                 : name(barrier.wait().error().cause));
    std::fflush(stdout);
    fs::create_directory(marks / "done");
    if (!has_ended) ::_exit(0);
  }
  acknowledge_until([&] { return fs::exists(marks / "done"); });
}
