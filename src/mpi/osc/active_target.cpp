// The epochs in which a target takes part. Their assertions would only save messages.
#include <algorithm>

#include "base/error_deadline.hpp"
#include "mpi/osc/window.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::osc {
namespace {

/// Once an origin is lost, the live ones have this long to end their part of the epoch. With the
/// time that a loss takes to show, that stays within the error deadline.
constexpr TimeLimit patience_for_origins = at_most(500ms);

/// For a call that tells the program how far other members have come.
int after_synchronizing(Service::Lock& held, int error) {
  held.unlock();
  if (pml::Messenger::instance != nullptr) pml::Messenger::instance->settle_freed_receives();
  return error;
}

}  // namespace

int Window::fence(int assertions) {
  Lock held = service_.lock();
  if (is_checked() && (is_passive() || targets_)) {
    held.unlock();
    refuse_fence();
    return MPI_ERR_RMA_SYNC;
  }
  fenced_ = (assertions & MPI_MODE_NOSUCCEED) == 0;
  return after_synchronizing(held, pass_barrier(held));
}

void Window::refuse_fence() {
  const Lock held = service_.lock();
  barrier_.refuse();
  service_.exchange().dispatch();
}

int Window::finish() {
  Lock held = service_.lock();
  is_finishing_ = true;
  return pass_barrier(held);
}

/// A loss breaks the barrier. Any other error in this member's accesses doesn't keep it away, but a
/// target that lacks the data of a store hears of that first.
int Window::pass_barrier(Lock& held) {
  const std::uint16_t number = barriers_entered_++;
  int error = reach(held, origin_.mark_all());
  for (const auto& [target, failure] : std::exchange(origin_.failed_stores, {}))
    origin_.issue(
        target, {.kind = Kind::shortfall, .answered = true, .detail = failure, .attempt = number});
  if (const std::vector<Mark> marks = origin_.mark_all(); !marks.empty()) end_epoch(held, marks);
  barrier_.enter();
  service_.await_program(
      held, wire::WindowWait::fence, [&] { return roster_[barrier_.awaited_member()].peer; },
      [&] { return barrier_.is_passed() || barrier_.is_broken(); });
  const auto shortfall = shortfalls_.extract(number);
  if (shortfall && error == MPI_SUCCESS) error = shortfall.mapped();
  if (barrier_.is_passed()) return error;
  return barrier_.is_broken_for_refusal() ? MPI_ERR_RMA_SYNC : outcome(error_of_loss);
}

/// This and `start` leave a loss to the call that ends the epoch, which the live members wait for.
int Window::post(std::vector<int> origins) {
  const Lock held = service_.lock();
  if (origins_) return MPI_ERR_RMA_SYNC;
  for (const int origin : origins) roster_.tell(origin, {.kind = Kind::post});
  origins_ = std::move(origins);
  service_.exchange().dispatch();
  return MPI_SUCCESS;
}

int Window::start(std::vector<int> targets) {
  Lock held = service_.lock();
  if (is_passive() || targets_) return MPI_ERR_RMA_SYNC;
  std::ranges::sort(targets);
  for (const int target : targets) {
    service_.await_program(
        held, wire::WindowWait::post, [&] { return roster_[target].peer; },
        [&] { return posts_.extract(target) || roster_[target].lost; });
    has_read_[target] = false;
  }
  targets_ = std::move(targets);
  fenced_ = false;
  return MPI_SUCCESS;
}

int Window::complete() {
  Lock held = service_.lock();
  if (!targets_) return MPI_ERR_RMA_SYNC;
  std::vector<Mark> marks;
  const std::vector<int> targets = *targets_;
  for (const int target : targets) {
    // A live neighbour's answer would tell only of records, and of reads that came too late.
    if (is_within_reach(target) && origin_.is_settled(target) && !has_read_[target] &&
        !origin_.failed_stores.contains(target)) {
      roster_.tell(target, {.kind = Kind::complete});
      continue;
    }
    await_transfers(held, target);
    // Only its target can tell that a store lies outside a dynamic window.
    if (flavor_ == MPI_WIN_FLAVOR_DYNAMIC)
      service_.await(held, [&, mark = origin_.mark(target)] { return origin_.has_reached(mark); });
    const auto failure = origin_.failed_stores.extract(target);
    origin_.issue(target, {.kind = Kind::complete,
                           .fetches = has_read_[target],
                           .answered = true,
                           .detail = failure ? failure.mapped() : MPI_SUCCESS});
    marks.push_back(origin_.mark(target));
    marks.back().releases_target = true;
  }
  targets_.reset();
  return end_epoch(held, marks);
}

int Window::wait() {
  Lock held = service_.lock();
  service_.await_program(
      held, wire::WindowWait::complete, [&] { return roster_[*awaited_origin()].peer; },
      [&] { return !origins_ || is_exposure_over(); });
  return origins_ ? after_synchronizing(held, end_exposure()) : MPI_ERR_RMA_SYNC;
}

int Window::test(int* over) {
  Lock held = service_.lock();
  service_.step(held);
  if (!origins_) return MPI_ERR_RMA_SYNC;
  *over = is_exposure_over() ? 1 : 0;
  return *over != 0 ? after_synchronizing(held, end_exposure()) : MPI_SUCCESS;
}

/// A read that is not a record may be under way, in the agent or in another thread.
void Window::take_warning(int target) {
  warners_.insert(target);
  const bool may_load = neighbours_.find(target) != nullptr && targets_ && has_read_[target];
  if (!may_load && !origin_.has_transfers(target)) roster_.tell(target, {.kind = Kind::heed});
}

/// A latecomer's stores have been made, and its part in that epoch ends no later one.
void Window::take_complete(const Record& record) {
  const std::optional<bool> has_read_right = latecomers_.end_epoch(record.sender);
  if (has_read_right == false && record.fetches)
    return target_.refuse(record.sender, error_of_loss);
  if (!has_read_right.has_value()) completes_.emplace(record.sender, record.detail);
  if (record.answered) target_.answer(record.sender);
}

std::optional<int> Window::awaited_origin() const {
  for (const int origin : *origins_) {
    if (!roster_[origin].lost && !completes_.contains(origin)) return origin;
  }
  return std::nullopt;
}

bool Window::is_exposure_over() {
  const auto has_failed = [&](int origin) {
    return roster_[origin].lost && !completes_.contains(origin);
  };
  if (!awaited_origin()) return true;
  if (first_loss_.empty() || std::ranges::none_of(*origins_, has_failed)) return false;
  const auto now = std::chrono::steady_clock::now();
  if (!exposure_ends_at_) {
    exposure_ends_at_ = now + patience_for_origins;
    for (const int origin : *origins_) {
      if (!completes_.contains(origin) && !latecomers_.has_heeded(origin))
        roster_.tell(origin, {.kind = Kind::warning});
    }
    service_.exchange().dispatch();
  }
  return now >= *exposure_ends_at_;
}

int Window::end_exposure() {
  int error = MPI_SUCCESS;
  std::vector<int> late;
  for (const int origin : *origins_) {
    const auto complete = completes_.extract(origin);
    if (!complete || error == MPI_SUCCESS) error = complete ? complete.mapped() : error_of_loss;
    if (!complete && !roster_[origin].lost) late.push_back(origin);
  }
  const bool is_dynamic = flavor_ == MPI_WIN_FLAVOR_DYNAMIC;
  latecomers_.add(late,
                  {static_cast<char*>(base_), is_dynamic ? 0 : roster_[roster_.own_rank()].size});
  origins_.reset();
  exposure_ends_at_.reset();
  return outcome(error);
}

}  // namespace orrery::mpi::osc
