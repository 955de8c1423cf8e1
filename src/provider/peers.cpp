#include "provider/peers.hpp"

#include <algorithm>
#include <bit>
#include <tuple>

#include "provider/provider.hpp"
#include "wire/identity.hpp"

namespace orrery::provider {
namespace {

/// After the other losses it is this endpoint that no peer can reach again, so that a wildcard
/// receive would wait for ever. Those fail the program's wildcards for good.
bool is_loss_of_peer(Cause cause) {
  return cause == Cause::peer_died || cause == Cause::peer_stopped ||
         cause == Cause::peer_unreachable || cause == Cause::peer_returned;
}

wire::AgentId agent_of(const Address& address) {
  return std::bit_cast<wire::EndpointAddress>(address).agent;
}

}  // namespace

void Peers::meet(std::span<const Address> addresses) {
  take_events();
  std::vector<Address> strangers;
  for (const Address& address : addresses) {
    if (known_.emplace(address.bytes, no_rank).second) strangers.push_back(address);
  }
  if (!strangers.empty() && !try_to_meet(strangers)) {
    for (const Address& address : strangers) {
      if (!try_to_meet({&address, 1})) known_.erase(address.bytes);
    }
  }
}

bool Peers::try_to_meet(std::span<const Address> strangers) {
  const auto first = group_.add(strangers);
  if (!first) {
    if (strangers.size() == 1) warn(first.error().message());
    return false;
  }
  if (members_.empty()) first_own_name_ = endpoint_.address();
  for (Rank rank = *first; const Address& address : strangers) {
    known_[address.bytes] = rank;
    ++rank.value;
  }
  members_.resize(group_.size());
  settle_new_members();
  std::erase_if(lost_strangers_, [&](const PeerEvent& loss) { return mark_lost(loss); });
  keep_silent_losses_of_members();
  ask_resumed_members();
  return true;
}

/// One of them may have returned just before the agent heard of its insertion, and may have been
/// told that it is welcome. The answer to any call comes after the report of that return.
void Peers::settle_new_members() {
  std::ignore = endpoint_.statistics();
  take_events();
  settled_members_ = group_.size();
}

void Peers::ask_resumed_members() {
  std::erase_if(resumed_strangers_, [&](const PeerEvent& event) {
    const Rank rank = group_.rank_of(event);
    if (rank == no_rank) return false;
    ask(rank);
    members_[rank.value].in_doubt = members_[rank.value].asked;
    return true;
  });
}

/// An agent answers an access without a key with `bad_key`, unless its endpoint keeps this one
/// lost.
bool Peers::ask(Rank rank) {
  Member& member = members_[rank.value];
  if (member.asked || member.loss != Cause::none) return true;
  Request request = group_.load({rank, Key{}, 0}, Width::bits64);
  if (request.refused()) return request.wait().error().cause != Cause::try_again;
  member.asked = true;
  questions_.push_back({rank, std::move(request)});
  return true;
}

/// A question that finds no room is put again the next time.
void Peers::ask_remaining_members() {
  for (; next_to_ask_.value < std::ssize(members_); ++next_to_ask_.value) {
    if (!ask(next_to_ask_)) return;
  }
}

Rank Peers::take_answers() {
  if (asks_all_) ask_remaining_members();
  Rank refuser = no_rank;
  std::erase_if(questions_, [&](Question& question) {
    if (!question.request.test()) return false;
    if (take_answer(question)) refuser = question.rank;
    return true;
  });
  return refuser;
}

bool Peers::take_answer(Question& question) {
  const Rank rank = question.rank;
  members_[rank.value].in_doubt = false;
  const auto answer = question.request.wait();
  if (!answer) note_departure(answer.error());
  if (answer || answer.error().cause != Cause::peer_unreachable) return false;
  // A loss that the agent here has seen is told in the usual way.
  if (loss_of(rank) != Cause::none) return false;
  members_[rank.value].loss = Cause::peer_unreachable;
  members_[rank.value].keeps_us_lost = true;
  untold_.push_back(refusal_by(rank));
  return true;
}

void Peers::publish(const Address& own_name) {
  if (own_name.bytes == public_name_.bytes) return;
  take_events();
  // By its answer, the agent has the acknowledgements.
  std::ignore = endpoint_.statistics();
  public_name_ = own_name;
}

bool Peers::are_beyond_reach_of(const Address& own_name) const {
  return !members_.empty() && !agent_of(own_name).shares_ledger_with(agent_of(first_own_name_));
}

void Peers::place(fi_addr_t position, const Address& address) {
  if (position >= ranks_.size()) ranks_.resize(position + 1, no_rank);
  const auto found = known_.find(address.bytes);
  if (found == known_.end()) return;
  ranks_[position] = found->second;
  Member& member = members_[found->second.value];
  if (member.insertions++ == 0) member.position = position;
}

void Peers::remove(fi_addr_t position) {
  const Rank rank = std::exchange(ranks_[position], no_rank);
  if (rank == no_rank) return;
  Member& member = members_[rank.value];
  member.position = --member.insertions == 0
                        ? FI_ADDR_NOTAVAIL
                        : static_cast<fi_addr_t>(std::ranges::find(ranks_, rank) - ranks_.begin());
}

void Peers::note_departure(const Error& failure) {
  if (failure.cause != Cause::peer_left || failure.peer.value < 0 ||
      failure.peer.value >= std::ssize(members_))
    return;
  Cause& loss = members_[failure.peer.value].loss;
  if (loss == Cause::none) loss = Cause::peer_left;
}

void Peers::check_injections() {
  const Instant now = Clock::now();
  if (now < next_check_) return;
  next_check_ = now + 1ms;
  Result<> flushed = endpoint_.flush(0s);
  for (; !flushed && flushed.error().cause == Cause::peer_left; flushed = endpoint_.flush(0s))
    note_departure(flushed.error());
}

void Peers::acknowledge(const Error& failure, bool wildcard) {
  note_departure(failure);
  if (!is_loss_of_peer(failure.cause)) return;
  take_events();
  std::erase_if(untold_, [&](const Error& loss) { return wildcard || loss.peer == failure.peer; });
  std::erase_if(unacknowledged_, [&](const PeerEvent& loss) {
    const bool told = wildcard || group_.rank_of(loss) == failure.peer;
    if (told) endpoint_.give_up(loss);
    return told;
  });
}

/// A loss that is acknowledged already has been reported by some call since that wildcard failed.
void Peers::acknowledge_silently(const Error& failure) {
  take_events();
  if (!is_loss_of_peer(failure.cause)) {
    std::erase_if(own_losses_, [&](const PeerEvent& loss) {
      const Rank rank = group_.rank_of(loss);
      if (rank == no_rank && rank != failure.peer) return false;
      silent_losses_.push_back(loss);
      endpoint_.give_up(loss);
      return true;
    });
    return keep_silent_losses_of_members();
  }
  for (const PeerEvent& loss : std::exchange(unacknowledged_, {})) {
    endpoint_.give_up(loss);
    const Rank rank = group_.rank_of(loss);
    if (rank == no_rank && rank != failure.peer) continue;
    untold_.push_back({.operation = failure.operation, .cause = loss.cause, .peer = rank});
  }
}

void Peers::keep_silent_losses_of_members() {
  for (const PeerEvent& loss : silent_losses_) {
    const Rank rank = group_.rank_of(loss);
    if (rank != no_rank)
      lasting_loss_ = Error{.operation = Operation::receive, .cause = loss.cause, .peer = rank};
  }
}

void Peers::take(const PeerEvent& event) {
  if (event.change != PeerChange::lost) return take_return(event);
  if (!mark_lost(event)) lost_strangers_.push_back(event);
  (is_loss_of_peer(event.cause) ? unacknowledged_ : own_losses_).push_back(event);
}

void Peers::take_return(const PeerEvent& event) {
  // A new agent can't tell who has been heard from, and refuses them all. But it can have refused
  // nobody under a name that nobody has yet.
  const bool is_renamed =
      event.cause == Cause::agent_lost && endpoint_.address().bytes != public_name_.bytes;
  if (!is_renamed && (event.change != PeerChange::resumed || !event.never_heard)) return;
  if (const Rank rank = group_.rank_of(event); rank != no_rank) {
    if (rank.value < settled_members_) return;
    members_[rank.value].loss = Cause::none;
  }
  endpoint_.acknowledge(event);
  const auto is_of_it = [&](const PeerEvent& earlier) { return earlier.peer == event.peer; };
  std::erase_if(lost_strangers_, is_of_it);
  std::erase_if(unacknowledged_, is_of_it);
  std::erase_if(own_losses_, is_of_it);
  std::erase_if(silent_losses_, is_of_it);
  std::erase_if(resumed_strangers_, is_of_it);
  resumed_strangers_.push_back(event);
}

bool Peers::mark_lost(const PeerEvent& loss) {
  const Rank rank = group_.rank_of(loss);
  if (rank != no_rank) members_[rank.value].loss = loss.cause;
  return rank != no_rank;
}

}  // namespace orrery::provider
