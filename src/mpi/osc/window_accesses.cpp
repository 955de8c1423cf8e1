// The ways that an access can take: loads and stores, records, or one of Orrery's reads or writes.
#include <cstring>

#include "mpi/osc/window.hpp"

namespace orrery::mpi::osc {

/// An access stays behind the records before it.
bool Window::try_in_place(Lock& held, int rank, const auto& make) {
  const Neighbour* target = neighbours_.find(rank);
  if (!is_within_reach(rank) || target->base == nullptr || origin_.has_records(rank)) return false;
  Gate& gate = neighbours_.gate_to(*target);
  Gate::Lane* lane = gate.enter();
  if (lane == nullptr) return false;
  held.unlock();
  const bool is_made = make(*target);
  Gate::leave(*lane);
  if (is_made && gate.is_open() && target->beacon.is_lit()) return true;
  held.lock();
  if (gate.is_open()) return false;
  if (!roster_[rank].lost) shut_out(roster_[rank].peer, Cause::peer_returned);
  lose(rank, "it has given this rank up");
  return false;
}

bool Window::try_to_copy(const Place& target, void* buffer, bool reads) {
  const Neighbour* neighbour = neighbours_.find(target.rank);
  if (neighbour == nullptr || neighbour->base == nullptr) return false;
  const std::optional<Row> row = Row::of(target.count, target.type);
  const std::optional<std::size_t> at =
      row ? roster_[target.rank].locate(target.displacement, *row) : std::nullopt;
  if (!at) return false;
  const std::size_t length = row->first.length;
  Lock held = service_.lock();
  if (targets_ && reads) {
    if (warners_.contains(target.rank)) return false;
    has_read_[target.rank] = true;
  }
  return try_in_place(held, target.rank, [&](const Neighbour& owner) {
    const Gate& gate = neighbours_.gate_to(owner);
    for (std::size_t index = 0; index < row->count; ++index) {
      char* own = place(buffer, row->offset_of(index));
      char* theirs = place(owner.base + *at, row->offset_of(index));
      if (reads) {
        std::memmove(own, theirs, length);
      } else if (!gate.copy(theirs, own, length)) {
        return false;
      }
    }
    return true;
  });
}

bool Window::try_to_update(const Access& access) {
  const Place& target = access.target;
  const Neighbour* neighbour = neighbours_.find(target.rank);
  if (neighbour == nullptr || neighbour->base == nullptr || access.request != nullptr ||
      !access.has_one_element())
    return false;
  const std::optional<Record> form = access.form();
  if (!form || !suits_cells(*form)) return false;
  const std::size_t length = form->arithmetic.size;
  const auto at = roster_[target.rank].locate(target.displacement, {{0, length}, 1, 0});
  if (!at || !is_whole(*form, reinterpret_cast<std::uintptr_t>(neighbour->base + *at)))
    return false;
  const auto start_of = [](const std::optional<Buffer>& buffer) {
    return buffer ? place(buffer->base, 0) : nullptr;
  };
  const Update update{neighbour->base + *at, length,
                      form->effect != Effect::none ? start_of(access.operand) : nullptr,
                      start_of(access.expected), start_of(access.result)};
  Lock held = service_.lock();
  return !targets_ && try_in_place(held, target.rank, [&](const Neighbour& owner) {
    return update.make(*form, neighbours_.accumulate_lock_of(owner), false) == length;
  });
}

const Outlet* Window::await_room(Lock& held, int rank) {
  if (!origin_.has_room(rank)) service_.await(held, [&] { return origin_.has_room(rank); });
  Outlet* ring = roster_.outlet_to(rank);
  if (ring == nullptr) return nullptr;
  const auto has_room = [&] { return ring->has_room(Exchange::longest_parcel); };
  ring->is_stalled = !has_room() && (ring->is_stalled || !service_.poll(held, has_room));
  return ring;
}

/// Unless this fails, the request will be completed.
int Window::access(const Access& access) {
  if (try_to_update(access)) return MPI_SUCCESS;
  const int rank = access.target.rank;
  auto transfer = Transfer::plan(access, roster_[rank], flavor_ == MPI_WIN_FLAVOR_DYNAMIC);
  if (!transfer) return transfer.error();
  Lock held = service_.lock();
  if (!has_epoch_with(rank)) {
    if (is_checked() && !fenced_) return MPI_ERR_RMA_SYNC;
    // Only a fence, which fails anyway, would take the error away. It would spoil later epochs.
    if (roster_[rank].lost) return outcome(error_of_loss);
  }
  const bool reads_exposure = targets_ && access.result && access.result->length() > 0;
  if (reads_exposure) {
    has_read_[rank] = true;
    transfer->mark_as_exposed();
  }
  const auto needs_records = [&] { return reads_exposure && warners_.contains(rank); };
  const Neighbour* neighbour = neighbours_.find(rank);
  if (neighbour != nullptr && !needs_records() && transfer->can_be_in_place(neighbour->base) &&
      try_in_place(held, rank, [&](const Neighbour& owner) {
        return transfer->make_in_place(owner.base, neighbours_.accumulate_lock_of(owner));
      })) {
    if (access.request == nullptr) return MPI_SUCCESS;
    access.request->complete();
    held.lock();
    service_.step_at_times(held);
    return MPI_SUCCESS;
  }
  // If a ring stalls, the rest can be a transfer, unless one request would have to cover both.
  for (bool may_transfer = true;; may_transfer = access.request == nullptr) {
    const Outlet* ring = await_room(held, rank);
    may_transfer &= !transfer->has_begun() || (ring != nullptr && ring->is_stalled);
    if (may_transfer && !needs_records() && transfer->try_directly(origin_)) {
      service_.watch_transfers(roster_[roster_.own_rank()].window);
      break;
    }
    if (!transfer->issue_next(origin_, ring != nullptr && !ring->is_stalled)) break;
  }
  if (access.request == nullptr) return outcome(roster_[rank].lost ? error_of_loss : MPI_SUCCESS);
  service_.exchange().dispatch();
  return MPI_SUCCESS;
}

}  // namespace orrery::mpi::osc
