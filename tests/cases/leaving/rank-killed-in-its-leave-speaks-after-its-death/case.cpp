// Rank 1 sends a message, begins to leave in a cut, and is killed. Rank 0 makes a group of its
// successor's address, and compares what it is told of that end with what it can receive.
// The processes signal each other through files in the working folder.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

namespace {

void set(const char* flag) {
  std::ofstream{flag};
}
void await(const char* flag) {
  while (access(flag, F_OK) != 0) std::this_thread::sleep_for(2ms);
}
template <typename Value>
Bytes bytes(Value& value) {
  return {&value, sizeof(value)};
}
template <typename Value>
Value must(Result<Value> result) {
  if (!result) {
    std::printf("cannot: %s\n", result.error().message().c_str());
    std::fflush(stdout);
    _exit(0);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

void be_predecessor(Job& job) {
  std::uint64_t one = 1;
  must(job.world().receive(Rank{0}, Tag{0}, {}).wait());
  must(job.world().send(Rank{0}, Tag{1}, bytes(one)).wait());
  set("ready");
  await("cut");
  // The agent ends this receive when it takes up the leave, which the cut then holds up.
  Request never = job.world().receive(Rank{0}, Tag{2}, {});
  const std::jthread killer([&] {
    std::ignore = never.wait();
    raise(SIGKILL);
  });
  std::ignore = job.leave();
}

void be_successor(const Job& job) {
  const Address address = job.address();
  std::ofstream("address").write(reinterpret_cast<const char*>(&address), sizeof(address));
  set("restarted");
  await("grouped");
  // A slow machine may have made the cut a lasting one.
  std::uint64_t two = 2;
  while (!job.world().send(Rank{0}, Tag{1}, bytes(two)).wait()) {
    if (const auto event = job.next_event(100ms)) job.acknowledge(*event);
  }
}

void be_target(const Job& job) {
  must(job.world().send(Rank{1}, Tag{0}, {}).wait());
  await("go");
  Address address;
  std::ifstream("address").read(reinterpret_cast<char*>(&address), sizeof(address));
  const Group successor = must(job.group(Context{0}, {&address, 1}));
  set("grouped");
  bool died = false;
  bool taken_back = false;
  for (bool restarted = false; !restarted;) {
    const auto event = job.next_event(100ms);
    if (!event) continue;
    restarted = event->change == PeerChange::restarted;
    taken_back |= died && event->change == PeerChange::resumed;
    taken_back |= died && event->cause == Cause::peer_left;
    died |= event->change == PeerChange::lost && event->cause == Cause::peer_died;
    job.acknowledge(*event);
  }
  bool took_old = false;
  for (std::uint64_t value = 0; value != 2;) {
    if (successor.receive(Rank{0}, Tag{1}, bytes(value)).wait()) {
      took_old |= value == 1;
    } else if (const auto event = job.next_event(100ms)) {
      job.acknowledge(*event);
    }
  }
  std::printf("%s: the rank was %s%s, and its message was %s\n",
              died && (took_old || taken_back) ? "broken" : "held",
              died ? "reported dead" : "not reported dead",
              taken_back ? ", then as resumed or as a leaver" : "",
              took_old ? "delivered afterwards" : "dropped");
}

}  // namespace

int main() {
  Job job = must(Job::join());
  if (job.world().rank() == Rank{0}) {
    be_target(job);
  } else {
    job.restarted() ? be_successor(job) : be_predecessor(job);
  }
}
