// A client that was started by hand talks to a server, loses its agent, and talks to it again.
#include "../../common/stage.hpp"

namespace {

Group meet(const Endpoint& endpoint, const std::string& own_role, std::uint32_t context) {
  const std::string round = std::to_string(context);
  Address own = endpoint.address();
  std::ofstream(path_of(own_role + round + ".address"))
      .write(reinterpret_cast<char*>(&own), sizeof(own));
  set(own_role + round);
  std::vector<Address> addresses(2);
  for (int index = 0; const std::string role : {"server", "client"}) {
    await(role + round);
    std::ifstream(path_of(role + round + ".address"))
        .read(reinterpret_cast<char*>(&addresses[index++]), sizeof(own));
  }
  return must(endpoint.group(Context{context}, addresses));
}

}  // namespace

int main(int count, char** arguments) {
  const std::string role = arguments[1];
  const bool control = count > 2;
  const Endpoint endpoint = must(Endpoint::open());
  const Group old = meet(endpoint, role, 1);
  must(old.barrier());
  if (role == "server") {
    set("met");
    must(meet(endpoint, role, 2).barrier());
    return 0;
  }
  await("met");
  const Address first = endpoint.address();
  if (!control) kill(agent_of(endpoint), SIGKILL);
  while (!control && endpoint.statistics()) sleep_for(5ms);
  const Endpoint newcomer = must(Endpoint::open());
  while (!control && endpoint.address() == first) sleep_for(5ms);
  catch_up(endpoint, 0.5);

  const auto received = old.receive(Rank{0}, Tag{1}, {}).wait(control ? 0s : 6s);
  const auto again = meet(endpoint, role, 2).barrier();
  const bool hangs = !control && !received && received.error().cause == Cause::timed_out;
  say("%s: a receive in the old group gave %s, and a barrier in a new one %s",
      hangs || !again ? "broken" : "held", outcome(received), outcome(again));
}
