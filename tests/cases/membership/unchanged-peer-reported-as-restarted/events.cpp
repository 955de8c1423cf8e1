// Rank 0 asks rank 1 which process it is, kills its own agent, acknowledges every event, and asks
// again. The answer is the same, so rank 1 must have been reported as `resumed`.
//   control   nothing else happens
//   left      rank 1 had left and been restarted earlier, which rank 0 had acknowledged
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <string>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  const std::string mode = arguments[1];
  Job job = Job::join().value();
  const Group world = job.world();
  enum Order { answer, leave, finish };

  if (world.rank().value == 1) {
    for (;;) {
      while (const auto event = job.next_event()) job.acknowledge(*event);
      int order = answer, process = getpid();
      if (!world.probe(Rank{0}, Tag{1}, 10ms) ||
          !world.receive(Rank{0}, Tag{1}, std::span{&order, 1}).wait())
        continue;
      if (order != answer) return order == leave;
      (void)world.send(Rank{0}, Tag{2}, std::span{&process, 1}).wait();
    }
  }

  const auto tell = [&](int order) {
    (void)world.send(Rank{1}, Tag{1}, std::span{&order, 1}).wait(3s);
  };
  struct Who {
    int process = 0;
    Incarnation incarnation;
  };
  const auto ask = [&] {
    Who who;
    tell(answer);
    if (const auto got = world.receive(Rank{1}, Tag{2}, std::span{&who.process, 1}).wait(3s))
      who.incarnation = got->incarnation;
    return who;
  };
  std::string seen;
  const auto follow_events = [&] {
    seen.clear();
    while (const auto event = job.next_event(1500ms)) {
      if (event->rank.value == 1)
        seen += std::array{" lost", " resumed", " restarted"}[int(event->change)];
      job.acknowledge(*event);
    }
  };

  if (mode == "left") ask(), tell(leave), follow_events();
  const Who before = ask();
  const int agent = job.statistics().value().agent_process;
  if (!before.process) return 0;
  kill(agent, SIGKILL);
  follow_events();
  const Who after = ask();
  tell(finish);
  const bool same = after.process == before.process && after.incarnation == before.incarnation;
  const bool told = seen.find("restarted") != std::string::npos;
  if (same)
    std::printf("%s: the peer is the same, and the events were%s\n", told ? "wrong" : "right",
                seen.c_str());
}
