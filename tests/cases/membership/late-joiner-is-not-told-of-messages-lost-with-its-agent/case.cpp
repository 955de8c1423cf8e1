// Rank 0 sends two messages to rank 1, which joins only after the first has been confirmed and its
// machine's agent has been replaced. With "leave", rank 0 leaves well after the first instead.
#include "../../common/stage.hpp"

namespace {

void send(bool leaves) {
  long number = 1;
  Job job = must(Job::join());
  must(job.world().send(Rank{1}, Tag{1}, bytes(number)).wait(30s));
  if (leaves) must(job.leave());
  set("sent");
  if (leaves) return;
  await("replaced");
  ++number;
  // The new agent may not have been met yet.
  while (!job.world().send(Rank{1}, Tag{1}, bytes(number)).wait(30s)) catch_up(job, 0.1);
  set("sent again");
  await("done");
}

void receive(bool leaves) {
  await(leaves ? "replaced" : "sent again");
  Job job = must(Job::join());
  long number = 0;
  const auto next = [&] { return job.world().receive(Rank{0}, Tag{1}, bytes(number)).wait(30s); };
  auto result = next();
  if (number == 1) return say("held: the first message arrived");
  if (result || result.error().cause == Cause::peer_left)
    return say("broken: the first receive gave %s and message %ld", outcome(result), number);
  const char* const first = outcome(result);
  if (job.restarted()) return say("broken: a first run was told that it had restarted");

  // Once it has acknowledged its events, the rank goes on with what is left.
  const auto is_over = [&] { return result || result.error().cause == Cause::peer_left; };
  for (const double end = now() + 30; !is_over() && now() < end; result = next())
    catch_up(job, 0.1);
  const bool recovered = is_over() && number == (leaves ? 0 : 2);
  say("%s: the first receive gave %s, and the last %s and message %ld",
      recovered ? "held" : "broken", first, outcome(result), number);
}

}  // namespace

int main(int, char** arguments) {
  const bool leaves = std::string(arguments[1]) == "leave";
  if (std::string(std::getenv("ORRERY_RANK")) == "0") {
    send(leaves);
  } else {
    receive(leaves);
    set("done");
  }
}
