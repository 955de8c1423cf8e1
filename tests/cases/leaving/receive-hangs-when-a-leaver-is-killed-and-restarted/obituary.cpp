// Rank 1 has a matched send under way to rank 0, begins to leave, is killed and is restarted, all
// while the agent of rank 0 is paused. With the argument "control", it is killed without having
// begun to leave.
#include <orrery/orrery.hpp>

#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int argc, char** argv) {
  const bool control = argc > 1 && std::strcmp(argv[1], "control") == 0;
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  if (job->restarted()) return world.receive({0}, Tag{2}, {}).wait(20s), 0;

  const int me = world.rank().value;
  const std::uint64_t own_agent = job->statistics().value().agent_process;
  std::uint64_t agents[2];
  if (!world.allgather({&own_agent, sizeof own_agent}, {agents, sizeof agents})) return 2;
  const auto start = Clock::now();
  const auto at = [&](auto time) { std::this_thread::sleep_until(start + time); };
  std::vector<char> block(200'000);

  if (me == 1) {
    Request send = world.send({0}, Tag{1}, std::span(block), {.protocol = Protocol::pull});
    at(500ms);
    std::thread([&] {
      at(600ms);
      kill(getpid(), SIGKILL);
    }).detach();
    if (!control) (void)job->leave();
    at(10s);
    return 2;
  }

  // The short pause of the sender's agent only makes sure that the other pause begins just after
  // the fetch has left.
  at(200ms);
  kill(agents[1], SIGSTOP);
  at(250ms);
  Request receive = world.receive({1}, Tag{1}, std::span(block));
  at(350ms);
  kill(agents[0], SIGSTOP);
  at(400ms);
  kill(agents[1], SIGCONT);
  at(1000ms);
  kill(agents[0], SIGCONT);

  const auto outcome = receive.wait(12s);
  const bool hangs = !outcome && outcome.error().cause == Cause::timed_out;
  std::printf("the receive %s: %s\n", hangs ? "hangs" : "ended",
              outcome ? "success" : outcome.error().message().c_str());
  while (const auto event = job->next_event(500ms)) {
    std::printf("event %d, %s\n", static_cast<int>(event->change), name(event->cause));
    job->acknowledge(*event);
  }
  std::fflush(stdout);
  (void)world.send({1}, Tag{2}, {}).wait(2s);
}
