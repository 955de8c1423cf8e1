// Rank 0 sends messages to rank 1 without a pause. From the start of the fault, each goes on for at
// most that many seconds. It prints "error", the ms since the fault and the cause, or "none".
#include "../stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const bool sends = world.rank() == Rank{0};
  std::vector<char> message(std::atol(arguments[1]), 1);
  const auto transfer = [&] {
    return sends ? world.send(Rank{1}, Tag{1}, std::span{message})
                 : world.receive(Rank{0}, Tag{1}, std::span{message});
  };
  must(transfer().wait());
  must(world.barrier());
  set("ready");
  Request request = transfer();
  for (double fault = now();;) {
    if (!is_set("fault")) fault = now();
    const auto result = request.wait(10ms);
    if (!result && result.error().cause != Cause::timed_out) {
      say("error %.0f %s", 1000 * (now() - fault), outcome(result));
      break;
    }
    if (now() - fault > std::atof(arguments[2])) {
      say("none");
      break;
    }
    if (result) request = transfer();
  }
  set(sends ? "sent" : "received");
  await("never");
}
