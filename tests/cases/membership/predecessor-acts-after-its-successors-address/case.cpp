// Rank 1 sends a message, and is killed in a cut with a write and an atomic on their way. Rank 0
// makes a group of its successor's address, receives from that member, and watches its region.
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

void be_predecessor(const Job& job) {
  const Group world = job.world();
  Key key;
  std::uint64_t one = 1;
  must(world.receive(Rank{0}, Tag{0}, bytes(key)).wait());
  must(world.send(Rank{0}, Tag{1}, bytes(one)).wait());
  set("ready");
  await("cut");
  const Request write = world.write({Rank{0}, key, 0}, bytes(one));
  const Request atomic = world.fetch_add({Rank{0}, key, 8}, 1);
  // The answer comes once the agent has taken both.
  must(job.statistics());
  raise(SIGKILL);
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
  std::uint64_t words[2] = {};
  const Region region = must(job.expose(bytes(words), Access::read_write));
  Key key = region.key();
  must(job.world().send(Rank{1}, Tag{0}, bytes(key)).wait());
  await("go");
  Address address;
  std::ifstream("address").read(reinterpret_cast<char*>(&address), sizeof(address));
  const Group successor = must(job.group(Context{0}, {&address, 1}));
  words[0] = words[1] = 0;
  std::uint64_t first = 0;
  const bool took_old = successor.receive(Rank{0}, Tag{1}, bytes(first)).wait() && first == 1;
  set("grouped");
  std::uint64_t next = 0;
  while (!successor.receive(Rank{0}, Tag{1}, bytes(next)).wait()) {
    if (const auto event = job.next_event(100ms)) job.acknowledge(*event);
  }
  const int landed = (words[0] != 0) + (words[1] != 0);
  std::printf("%s: the successor's member gave %s, and %d of the dead rank's stores landed later\n",
              took_old || landed > 0 || next != 2 ? "broken" : "held",
              took_old || next != 2 ? "the dead rank's message" : "only its own message", landed);
}

}  // namespace

int main() {
  const Job job = must(Job::join());
  if (job.world().rank() == Rank{0}) {
    be_target(job);
  } else {
    job.restarted() ? be_successor(job) : be_predecessor(job);
  }
}
