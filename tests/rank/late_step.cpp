// A collective looks whether its group is broken, and then posts a step. In between, another thread
// may read of a death and acknowledge the successor. One thread plays both here, in that order.
#include <csignal>
#include <cstdio>

#include "rank/collective/group_state.hpp"

namespace {

using namespace orrery;
using namespace orrery::rank;

constexpr Rank survivor{0};
constexpr Rank victim{1};

void require(bool holds, const char* claim) {
  if (holds) return;
  std::printf("FAILED: %s\n", claim);
  std::fflush(stdout);
  std::_Exit(1);
}

void acknowledge_successor(Session& session) {
  for (PeerChange change = PeerChange::lost; change == PeerChange::lost;) {
    const PeerEvent event = session.next_event(Deadline(forever)).value();
    session.acknowledge(event, false);
    change = event.change;
  }
}

bool is_refused(Request step) {
  return step.refused() && step.wait().error().cause == Cause::peer_returned;
}

}  // namespace

int main() {
  const auto session = Session::open(bootstrap::place_rank).value();
  const auto state = std::make_shared<GroupState>(session, session->world(), Context{1});
  const Group group = Handles::group(state);
  const Context steps = state->collective_context();
  if (session->restarted()) {
    require(group.receive(survivor, Tag{}, {}).wait().has_value(), "the successor is reached");
  } else if (group.rank() == victim) {
    require(group.barrier().has_value(), "the first barrier succeeds");
    require(group.receive(survivor, Tag{}, {}).wait().has_value(), "the victim is reached");
    std::raise(SIGKILL);
  } else {
    require(group.barrier() && !state->broken(), "the group is sound when it is looked at");
    std::ignore = group.send(victim, Tag{}, {}).wait();
    acknowledge_successor(*session);
    require(is_refused(state->send(steps, victim, Tag{}, {}, {})), "no step goes to the successor");
    require(is_refused(state->receive(steps, victim, Tag{}, {})), "no step is taken from it");
    require(group.send(victim, Tag{}, {}).wait().has_value(), "a message goes to the successor");
  }
  return session->leave() ? 0 : 1;
}
