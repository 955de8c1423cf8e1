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

// Every rank opens a further endpoint, and those form a group. The second machine's agent is killed
// and replaced. Everyone acknowledges the events, and member 0 then sends each member there its own
// number.
int main() {
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  const int half = world.size() / 2;
  // In turn, from the last rank down.
  std::optional<Endpoint> further;
  for (int turn = world.size() - 1; turn >= 0; --turn) {
    if (turn == self) further = must(Endpoint::open());
    must(world.barrier());
  }
  const Address own = further->address();
  std::vector<Address> addresses(world.size());
  must(world.allgather(std::span{&own, 1}, std::span{addresses}));
  const Group group = must(further->group(Context{5}, addresses));
  must(group.barrier());
  must(world.barrier());
  if (self == half) {
    std::this_thread::sleep_for(200ms);
    ::kill(static_cast<pid_t>(must(job.statistics()).agent_process), SIGKILL);
  }
  for (auto patience = 5000ms; const auto event = further->next_event(patience); patience = 1500ms)
    further->acknowledge(*event);
  if (self == 0) {
    for (int member = half; member < group.size(); ++member) {
      const auto sent = group.send(Rank{member}, Tag{1}, std::span{&member, 1}).wait();
      std::printf("send to member %d: %s\n", member, sent ? "success" : name(sent.error().cause));
    }
  } else if (self >= half) {
    int meant_for = -1;
    Request receive = group.receive(Rank{0}, Tag{1}, std::span{&meant_for, 1});
    if (const auto done = receive.wait(4s); !done) {
      std::printf("member %d: %s\n", group.rank().value, name(done.error().cause));
    } else {
      std::printf("member %d got the message for member %d%s\n", group.rank().value, meant_for,
                  meant_for == group.rank().value ? "" : " MISDELIVERED");
    }
  }
  std::fflush(stdout);
  std::this_thread::sleep_for(1s);
}
