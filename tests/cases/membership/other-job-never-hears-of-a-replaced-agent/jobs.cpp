// Two jobs of one rank each talk in a group of their addresses. The client's agent is killed and
// replaced, and both acknowledge every event. The client then asks the server again.
#include "../../common/stage.hpp"

int main(int count, char** arguments) {
  const bool server = arguments[1] == std::string("server"), control = count > 2;
  Job job = must(Job::join());
  std::vector<Address> addresses(2);
  Address own = job.address();
  std::ofstream(path_of(std::string(arguments[1]) + ".address"))
      .write(reinterpret_cast<char*>(&own), sizeof(own));
  set(arguments[1]);
  for (int index = 0; const std::string role : {"server", "client"}) {
    await(role);
    std::ifstream(path_of(role + ".address"))
        .read(reinterpret_cast<char*>(&addresses[index++]), sizeof(own));
  }
  const Group group = must(job.group(Context{7}, addresses));
  const Rank other{server ? 1 : 0};
  int value = 0;
  must(group.barrier());
  sleep_for(200ms);
  if (!server && !control) kill(agent_of(job), SIGKILL);
  int returns = 0;
  for (const double end = now() + 8; now() < end;) {
    if (const auto event = job.next_event(10ms)) {
      if (group.rank_of(*event) == other)
        say("%s's event: %s (%s)", arguments[1], name_of(event->change), name(event->cause));
      returns += group.rank_of(*event) == other && event->change != PeerChange::lost;
      job.acknowledge(*event);
    }
  }
  if (server) {
    const auto asked = group.receive(other, Tag{1}, bytes(value)).wait(6s);
    const auto answered = group.send(other, Tag{2}, bytes(value)).wait(6s);
    say("server: %d returns reported, receive %s, send %s", returns, outcome(asked),
        outcome(answered));
    await("done");
    return 0;
  }
  const auto asked = group.send(other, Tag{1}, bytes(value)).wait(6s);
  const auto answer = group.receive(other, Tag{2}, bytes(value)).wait(15s);
  const bool hangs = !answer && answer.error().cause == Cause::timed_out;
  say("%s: the client's send gave %s, and its receive %s", answer ? "held" : "broken",
      outcome(asked), hangs ? "still waited after 15 s" : outcome(answer));
  set("done");
}
