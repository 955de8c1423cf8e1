// Rank 0 stops receiving, and its agent is killed. Once rank 1 has heard from it through the next
// agent, both ranks try a message to rank 0. Files in the folder `argv[1]` say who has done so.
#include <filesystem>
#include <fstream>
#include <string>

#include "../../slow_page.hpp"

namespace {

bool end_agent() {
  const auto command = "agent=$(pgrep -x orrery-agent -P " + std::to_string(::getppid()) +
                       ") && kill -KILL $agent && while [ -e /proc/$agent ]; do sleep 0.01; done";
  return std::system(command.c_str()) == 0;
}

bool is_loss(Cause cause) {
  return cause == Cause::agent_lost || cause == Cause::peer_died || cause == Cause::peer_returned ||
         cause == Cause::peer_unreachable;
}

/// The first result that the loss of the agent doesn't explain.
template <typename Post>
Result<Completion> past_the_loss(const Job& job, Post post) {
  while (true) {
    while (const auto event = job.next_event(10ms)) job.acknowledge(*event);
    auto done = post().wait(20s);
    if (done || !is_loss(done.error().cause)) return done;
  }
}

void report(const Result<Completion>& done, Cause refusal) {
  std::printf("outcome %s: %s\n", !done && done.error().cause == refusal ? "right" : "wrong",
              done ? "succeeded" : done.error().message().c_str());
}

}  // namespace

int main(int, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::filesystem::path folder = argv[1];
  Job job = must(Job::join());
  const Group world = job.world();
  const Rank other{world.rank() == Rank{0} ? 1 : 0};
  int word = 7;
  const auto send = [&] { return world.send(other, Tag{}, std::span{&word, 1}); };
  const auto receive = [&] { return world.receive(other, Tag{}, std::span{&word, 1}); };
  if (world.rank() == Rank{0}) {
    must(receive().wait());
    must(job.stop_receiving());
    if (std::getenv("CONTROL") == nullptr && !end_agent()) return 2;
    while (!exists(folder / "sent")) must(past_the_loss(job, send));
    report(past_the_loss(job, receive), Cause::closed);
    std::ofstream(folder / "received");
  } else {
    (void)send().wait();
    must(past_the_loss(job, receive));
    report(past_the_loss(job, send), Cause::peer_left);
    std::ofstream(folder / "sent");
    while (!exists(folder / "received")) std::this_thread::sleep_for(10ms);
  }
}
