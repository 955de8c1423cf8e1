#include "team/protocol/election.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace orrery::team {

void Election::open() {
  is_open_ = reconsider_ = environment_.is_member();
}

void Election::close() {
  is_open_ = reconsider_ = false;
  highest_ = {};
  leader_.reset();
  stand_at_ = never;
  failures_ = 0;
  lacked_quorum_ = false;
}

void Election::follow(Ballot ballot) {
  highest_ = std::max(highest_, ballot);
  if (!is_open_ || ballot.leader == environment_.self.rank) return;
  leader_ = ballot.leader;
  reconsider_ = false;
  const Instant backed_off_until = stand_at_;
  wait(leader_lease);
  if (still_lacks_quorum()) stand_at_ = std::max(stand_at_, backed_off_until);
}

void Election::yield_to(Ballot ballot) {
  highest_ = std::max(highest_, ballot);
  leader_ = ballot.leader;
  // A leader that is alive asks this member again within that time.
  wait(slowest_retry + candidate_interval);
}

void Election::back_off(Ending obstacle) {
  leader_.reset();
  const int factor = 1 << std::min(failures_++, 3);
  lacked_quorum_ = obstacle == Ending::no_quorum;
  if (lacked_quorum_) {
    // Another member may be better connected, and gets its turn only once the lease has run out.
    wait(factor * leader_lease + environment_.random_up_to(leader_lease));
    reconsider();  // Members may have returned too late for the ballot.
  } else {
    stand_at_ = environment_.now + factor * wait_for_suspects;
  }
}

void Election::depose(Rank rank) {
  if (leader_ != rank) return;
  leader_.reset();
  reconsider();
}

void Election::take_over_from(Rank rank) {
  if (is_open_ && leader_ == rank) stand_at_ = environment_.now;
}

std::optional<Ballot> Election::tick() {
  const bool leads = leader_ == environment_.self.rank;
  if (std::exchange(reconsider_, false) && !leads &&
      (!leader_ || environment_.suspects(*leader_))) {
    const std::vector<Rank> before = predecessors();
    if (!before.empty()) environment_.send(before[(before.size() - 1) / fan_out], Revoke{});
    if (!still_lacks_quorum()) {
      stand_at_ = std::min(stand_at_, environment_.now + delay_behind(before.size()));
    }
  }
  if (environment_.now < stand_at_) return std::nullopt;
  stand_at_ = never;
  leader_ = environment_.self.rank;
  lacked_quorum_ = false;
  reachable_when_standing_ = count_reachable();
  return highest_ = {highest_.round + 1, environment_.self.rank};
}

std::vector<Rank> Election::predecessors() const {
  const std::vector<Rank>& members = environment_.view->members;
  return environment_.reachable(
      {members.begin(), std::ranges::lower_bound(members, environment_.self.rank)});
}

std::size_t Election::count_reachable() const {
  return environment_.reachable(environment_.view->members).size();
}

bool Election::still_lacks_quorum() const {
  return lacked_quorum_ && count_reachable() <= reachable_when_standing_;
}

Duration Election::delay_behind(std::size_t predecessors) {
  if (predecessors == 0) return {};
  return static_cast<int>(std::bit_width(predecessors)) * candidate_interval +
         environment_.random_up_to(candidate_interval);
}

void Election::wait(Duration least) {
  stand_at_ = environment_.now + least + delay_behind(predecessors().size());
}

}  // namespace orrery::team
