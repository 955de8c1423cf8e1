#include "mpi/osc/roster.hpp"

#include <algorithm>
#include <cstring>

namespace orrery::mpi::osc {

Roster::Roster(Exchange& exchange, std::vector<Member> members, int own_rank, Neighbours neighbours)
    : exchange_(exchange),
      members_(std::move(members)),
      own_rank_(own_rank),
      neighbours_(std::move(neighbours)) {}

int Roster::rank_of(Peer peer) const {
  const auto found = std::ranges::find(members_, peer, &Member::peer);
  return found == members_.end() ? -1 : static_cast<int>(found - members_.begin());
}

char* Roster::tell(int rank, Record record) {
  record.sender = own_rank_;
  record.window = members_[rank].window;
  record.senders_window = members_[own_rank_].window;
  return append(exchange_, members_[rank].peer, record);
}

void Roster::tell_why(int rank, Record record) {
  record.payload_length = blame_ ? sizeof(Blame) : 0;
  char* body = tell(rank, record);
  if (blame_) std::memcpy(body, &*blame_, sizeof(Blame));
}

void Roster::take_blame(Body body) {
  if (body.size() != sizeof(Blame)) return;
  Blame told{};
  std::memcpy(&told, body.data(), sizeof(told));
  blame(told);
}

std::optional<Peer> Roster::culprit() const {
  if (!blame_) return std::nullopt;
  return members_.at(blame_->lost == own_rank_ ? blame_->witness : blame_->lost).peer;
}

char* append(Exchange& exchange, Peer to, const Record& record) {
  char* room = exchange.append(to, sizeof(record) + record.body_length());
  std::memcpy(room, &record, sizeof(record));
  return room + sizeof(record);
}

}  // namespace orrery::mpi::osc
