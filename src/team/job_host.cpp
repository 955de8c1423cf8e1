#include "team/job_host.hpp"

#include "rank/api/machine_pace.hpp"
#include "rank/api/sibling.hpp"

namespace orrery::team {

void JobHost::poll(Member& member) {
  // A departure may be older than an event that tells of a successor, so it goes first.
  for (const Rank rank : mailbox_.finish_sends()) member.suspect(rank);
  take_events(member);
  for (const auto& [from, message] : mailbox_.receive()) {
    member.receive(from, message);
    if (const auto* confirmed = std::get_if<Confirmed>(&message.body)) {
      expected_shard_bytes_ = confirmed->shard_mebibytes * mebibyte;
    }
  }
  advance_transfers(member);
  if (member.wants_pace()) member.note_pace(rank::pace_of_machine(job_.world()));
  is_preparing_ = keep_memory_ready(member);
  open_ahead(member);
  leavers_.remove_if([](Leaver& leaver) {
    if (!leaver.done) return false;
    leaver.thread.join();
    return true;
  });
}

/// A machine may have hundreds of these threads. So one that waits for a shard looks less and less
/// often, which delays the shard by at most half of the time that it has taken anyway.
Duration JobHost::time_to_next_poll(const Member& member) const {
  constexpr Duration shortest = 1ms;
  constexpr Duration longest_for_shards = 10ms;
  constexpr Duration idle = 500ms;
  if (mailbox_.has_more()) return {};
  if (is_preparing_ || lacks_shard_) return shortest;
  // Until a slot has saved, no checkpoint waits for the others' shards to reach it.
  if (!current_ || !current_->has_transfers(!member.checkpoints().can_save())) return idle;
  return std::clamp((Clock::now() - current_->last_active_at()) / 2, shortest, longest_for_shards);
}

void JobHost::leave() {
  leave_view();
  retire(std::exchange(next_, {}));
  (void)job_.leave();  // It fails only for machines that the team has done without.
  for (Leaver& leaver : leavers_) leaver.thread.join();
  leavers_.clear();
}

void JobHost::send(Rank to, Message message) {
  if (auto* confirmed = std::get_if<Confirmed>(&message.body)) {
    confirmed->shard_mebibytes = static_cast<std::uint32_t>(store_.longest() / mebibyte);
  }
  mailbox_.send(to, message);
}

std::optional<Address> JobHost::next_address() {
  if (!next_) {
    auto opened = rank::open_beside(job_);
    if (!opened) {
      note(opened.error());
      return std::nullopt;
    }
    next_ = std::make_shared<ViewEndpoint>(std::move(*opened));
  }
  return next_->endpoint().address();
}

bool JobHost::enter_view(const SharedView& view, bool as_member) {
  const Rank self = job_.world().rank();
  auto endpoint = std::exchange(next_, {});
  if (as_member && endpoint &&
      endpoint->endpoint().address() == view->entries[self.value].address &&
      endpoint->enter(view, self).map_error([this](const Error& error) { note(error); })) {
    current_ = std::move(endpoint);
    return true;
  }
  retire(std::move(endpoint));
  return !as_member;
}

void JobHost::send_shard(Rank to, ShardId shard) {
  if (SharedShard bytes = store_.find(shard)) return current_->send(to, shard, std::move(bytes));
  lacks_shard_ = true;
}

void JobHost::take_events(Member& member) {
  while (const auto event = job_.next_event()) {
    const bool is_loss = event->change == PeerChange::lost;
    is_loss ? job_.give_up(*event) : job_.acknowledge(*event);
    if (event->rank == no_rank) continue;
    // What has befallen this process or its agent has befallen its unused endpoint too.
    if (event->rank == job_.world().rank()) retire(std::exchange(next_, {}));
    const bool was_gone = is_loss || event->cause == Cause::peer_left;
    if (was_gone && member.view()->has_participant(event->rank)) ++lost_participants;
    if (was_gone && !rank::found_memory_for([&] { member.suspect(event->rank); }))
      member.note_shortage();
    if (!is_loss) member.trust(event->rank);
  }
}

void JobHost::advance_transfers(Member& member) {
  if (std::exchange(lacks_shard_, false)) member.revoke();
  if (!current_) return;
  const auto arrivals = current_->poll(store_);
  if (!arrivals) {
    note(arrivals.error());
    if (arrivals.error().operation == Operation::allocate) member.note_cramped(job_.world().rank());
    return member.revoke();
  }
  for (const auto& [id, shard] : *arrivals) {
    store_.put(id, shard);
    member.shard_arrived(id, shard->label());
  }
}

std::size_t shards_for_disk(const View& view, Rank rank) {
  return view.shape.storage != Storage::memory && view.duties[rank.value].slot != no_slot ? 1 : 0;
}

/// A holder keeps the memory for one more checkpoint. A spare gets that of its first before it is
/// needed, since the whole team would wait for the new pages.
bool JobHost::keep_memory_ready(const Member& member) {
  if (!current_) return false;
  const View& view = *member.view();
  const Rank self = job_.world().rank();
  if (view.has_participant(self)) {
    store_.trim(view.duties[self.value].holds.size() + shards_for_disk(view, self));
    return false;
  }
  const std::size_t affordable = checkpoint_bytes_ / 2 / std::max(expected_shard_bytes_, mebibyte);
  const std::size_t count = std::min<std::size_t>(view.shape.copies, affordable);
  store_.trim(count);
  return store_.prepare(count, expected_shard_bytes_);
}

/// Opening an endpoint maps memory, so amid a recovery it would wait for the application to free
/// its buffers, and the agreement would wait with it.
void JobHost::open_ahead(const Member& member) {
  if (!current_) return;
  const View& view = *member.view();
  const bool is_settled =
      member.checkpoints().confirmed_sequence() > 1 || !view.has_participant(job_.world().rank());
  if (is_settled && std::exchange(opened_ahead_in_, view.number) != view.number) next_address();
}

void JobHost::retire(std::shared_ptr<ViewEndpoint> endpoint) {
  if (!endpoint) return;
  std::list<Leaver> added;
  bool has_started = false;
  rank::found_memory_for([&] {
    Leaver& leaver = added.emplace_back();
    const auto leave = [&leaver, endpoint] {
      endpoint->leave();
      leaver.done = true;
    };
    has_started = leaver.thread.try_start("orrery-leaver", leave, thread_stack_bytes) == 0;
  });
  has_started ? leavers_.splice(leavers_.end(), added) : endpoint->leave();
}

void JobHost::note(const Error& error) {
  if (error.cause == Cause::system || error.operation == Operation::allocate) {
    trouble = error.message();
  }
}

}  // namespace orrery::team
