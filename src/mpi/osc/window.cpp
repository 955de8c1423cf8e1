#include "mpi/osc/window.hpp"

#include <algorithm>
#include <cstring>

#include "base/invariant.hpp"
#include "mpi/told_loss.hpp"

namespace orrery::mpi::osc {
namespace {

/// With its own verdict, the agent has ended that peer's writes. It starts no more of them before
/// the peer's agent has lost this process too. A farewell or a failed operation ends none.
bool has_ended_writes(Cause cause) {
  return cause == Cause::closed || (pml::is_loss(cause) && cause != Cause::peer_returned);
}

}  // namespace

Window::Window(Service& service, Roster roster, std::optional<Region>& region, void* base,
               int flavor)
    : service_(service),
      roster_(std::move(roster)),
      region_(region),
      base_(base),
      flavor_(flavor),
      origin_(roster_, service.finished_requests()),
      target_(roster_, base, flavor == MPI_WIN_FLAVOR_DYNAMIC),
      barrier_(roster_),
      has_read_(roster_.size()) {
  service_.add(roster_[roster_.own_rank()].window, *this);
  for (int rank = 0; rank < roster_.size(); ++rank) {
    const Cause cause = service_.exchange().loss_of(roster_[rank].peer);
    if (cause != Cause::none) lose(rank, name(cause));
  }
}

void Window::use_rings() {
  const Lock held = service_.lock();
  for (const auto& each : neighbours_.all())
    service_.exchange().use_inbox(roster_[each->rank].peer, each->beacon.inbox());
}

int Window::attach(const void* start, std::size_t length) {
  if (flavor_ != MPI_WIN_FLAVOR_DYNAMIC) return MPI_ERR_RMA_FLAVOR;
  const Lock held = service_.lock();
  target_.attach(start, length);
  return MPI_SUCCESS;
}

int Window::detach(const void* start) {
  if (flavor_ != MPI_WIN_FLAVOR_DYNAMIC) return MPI_ERR_RMA_FLAVOR;
  const Lock held = service_.lock();
  target_.detach(start);
  return MPI_SUCCESS;
}

/// Under mpirun on one host, a window that MPI has allocated takes an access or a fence at any
/// time. Those work here too.
bool Window::is_checked() const {
  return flavor_ == MPI_WIN_FLAVOR_CREATE || flavor_ == MPI_WIN_FLAVOR_DYNAMIC;
}

bool Window::has_epoch_with(int rank) const {
  return locks_all_ || locks_.contains(rank) ||
         (targets_ && std::ranges::binary_search(*targets_, rank));
}

/// The lock orders this thread's loads and stores with those of the thread that serves, and the
/// fence with those of the processes that share the memory.
int Window::sync() {
  opal_progress();
  opal_atomic_mb();
  return MPI_SUCCESS;
}

/// Open MPI checks the rank of every other call.
int Window::flush(int rank) {
  Lock held = service_.lock();
  if (rank == MPI_PROC_NULL) return reach(held, {});
  if (rank < 0 || rank >= roster_.size()) return MPI_ERR_RANK;
  if (origin_.is_settled(rank)) {
    service_.step_at_times(held);
    return outcome(roster_[rank].lost ? error_of_loss : MPI_SUCCESS);
  }
  return reach(held, std::array{origin_.mark(rank)});
}

int Window::flush_all() {
  Lock held = service_.lock();
  return reach(held, origin_.mark_all());
}

void Window::await_transfers(Lock& held, int rank) {
  if (origin_.has_transfers(rank))
    service_.await(held, [&] { return !origin_.has_transfers(rank); });
}

/// Makes progress even if there is nothing to wait for, since programs poll by flushing.
int Window::reach(Lock& held, std::span<const Mark> marks) {
  const bool is_over =
      std::ranges::all_of(marks, [&](Mark mark) { return origin_.has_reached(mark); });
  is_over ? service_.step_at_times(held) : service_.step(held);
  int first_error = MPI_SUCCESS;
  for (const Mark mark : marks) {
    service_.await(held, [&] { return origin_.has_reached(mark); });
    const int error = origin_.take_error(mark);
    if (first_error == MPI_SUCCESS) first_error = error;
  }
  return outcome(first_error);
}

int Window::end_epoch(Lock& held, std::span<const Mark> marks) {
  const int error = reach(held, marks);
  for (const Mark mark : marks) origin_.end_epoch(mark.target);
  return error;
}

void Window::close(bool tell_members) {
  const Lock held = service_.lock();
  service_.remove(roster_[roster_.own_rank()].window);
  for (int rank = 0; rank < roster_.size(); ++rank) {
    if (tell_members && !roster_[rank].lost) {
      neighbours_.shut_out(rank);
      roster_.tell_why(rank, {.kind = Kind::departure,
                              .detail = static_cast<std::int32_t>(barrier_.count_passed())});
    }
    roster_.mark_lost(rank);
    origin_.lose(rank);
  }
  barrier_.close();
  service_.exchange().dispatch();
}

void Window::remove_header(std::size_t offset) {
  const Lock held = service_.lock();
  if (offset != 0) service_.beacon()->remove_header(offset);
}

/// A rank that has been shut out is about to be lost here, and its ring has passed the agent by.
void Window::take(Peer from, const Record& record, Body body) {
  const int sender = record.kind == Kind::departure ? roster_.rank_of(from) : record.sender;
  ORRERY_INVARIANT(sender < roster_.size());
  if (sender < 0 || roster_[sender].lost || neighbours_.is_shut_out(sender)) return;
  switch (record.kind) {
    case Kind::access: return target_.access(record, body, latecomers_.source_for(record));
    case Kind::answer: return origin_.take_answer(record, body);
    case Kind::lock: return target_.lock(sender, static_cast<Mode>(record.detail), record.attempt);
    case Kind::verdict:
      if (locks_.contains(sender)) locks_[sender].verdict = static_cast<Verdict>(record.detail);
      return;
    case Kind::unlock: return target_.unlock(sender);
    case Kind::nudge: return target_.decide_on_waiters();
    case Kind::post: posts_.insert(sender); return;
    case Kind::complete: return take_complete(record);
    case Kind::warning: return take_warning(sender);
    case Kind::heed: return latecomers_.note_heed(sender);
    case Kind::shortfall:
      shortfalls_[record.attempt] = record.detail;
      target_.answer(sender);
      return;
    case Kind::stale_key: {
      const Key key = region_ ? region_->key() : Key{};
      const std::uint32_t length = region_ ? sizeof(key) : 0;
      std::memcpy(roster_.tell(sender, {.kind = Kind::key, .payload_length = length}), &key,
                  length);
      return;
    }
    case Kind::key: return origin_.take_key(sender, body);
    case Kind::arrival: return barrier_.take_arrival(record.detail, record.attempt);
    case Kind::refusal: return barrier_.take_refusal(record.detail, record.attempt);
    case Kind::breakdown:
      roster_.take_blame(body);
      return barrier_.take_end(record.detail, record.attempt != 0);
    case Kind::departure:
      roster_.take_blame(body);
      neighbours_.shut_out(sender);
      do_without(sender, "it has given the window up");
      return barrier_.take_end(record.detail);
    default: return take_batch_record(record, body);
  }
}

/// A stop is the agent's verdict, and so holds for every rank of the machine. But once this member
/// has finished, the others' headers may belong to new windows.
void Window::shut_out(Peer peer, Cause cause) {
  const int rank = roster_.rank_of(peer);
  if (rank < 0) return;
  cause == Cause::peer_stopped && !is_finishing_ ? neighbours_.shut_out_everywhere(rank)
                                                 : neighbours_.shut_out(rank);
  if (!roster_[rank].lost && !has_ended_writes(cause)) change_key();
}

void Window::change_key() {
  if (!region_) return;
  region_.reset();
  region_ = service_.exchange().expose({base_, roster_[roster_.own_rank()].size});
}

void Window::lose(Peer peer, Cause cause) {
  if (const int rank = roster_.rank_of(peer); rank >= 0) lose(rank, name(cause));
}

void Window::lose(int rank, const char* reason) {
  if (roster_[rank].lost) return;
  do_without(rank, reason);
  barrier_.break_down();
}

void Window::do_without(int rank, const char* reason) {
  if (first_loss_.empty()) first_loss_ = "its rank " + std::to_string(rank) + " (" + reason + ")";
  roster_.blame({.witness = roster_.own_rank(), .lost = rank});
  roster_.mark_lost(rank);
  origin_.lose(rank);
  target_.lose(rank);
  latecomers_.lose(rank);
  broker_.resign();
}

int Window::outcome(int error) {
  if (error != error_of_loss) return error;
  window_has_told_of_loss = true;
  service_.name_losses(roster_.culprit());
  if (!std::exchange(has_explained_, true)) {
    opal_output(0, "orrery: a window has lost %s",
                first_loss_.empty() ? "one of its ranks" : first_loss_.c_str());
  }
  return error;
}

}  // namespace orrery::mpi::osc
