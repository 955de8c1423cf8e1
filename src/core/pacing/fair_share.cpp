#include "core/pacing/fair_share.hpp"

namespace orrery::core {
namespace {

/// Beyond four round trips, which cover the opening of a lane.
constexpr Duration silence_allowed = 25ms;
/// Beyond a round trip and a half. No queue that the window makes at a fast port is this long.
constexpr Duration overdue_after = 10ms;
/// A user with a small share holds nothing between its turns, and has not gone for that.
constexpr Duration sharing_remembered = 25ms;
/// On a link this short, one slice at a time is enough to use a port that is otherwise idle.
constexpr Duration short_round_trip = 2ms;

}  // namespace

void FairShare::expire(Instant now, std::size_t waiting) {
  for (std::size_t index = holders_.size(); index-- > 0;) {
    User& user = *holders_[index];
    const Instant due = user.heard_at_ + overdue_after + user.round_trip_ * 3 / 2;
    if (due <= now) doubted_at_ = std::max(doubted_at_, due);
    if (now - user.heard_at_ < silence_allowed + 4 * user.round_trip_) continue;
    user.silent_ = true;
    let_go(user, user.held_bytes_);
  }
  now_ = now;
  neediest_ = nullptr;
  overtaken_bytes_ = 0;
  std::uint64_t holding = 0;
  for (const User* user : holders_) {
    holding += user->transfers_;
    if (user->heard_at_ <= overtaken_until_) overtaken_bytes_ += user->held_bytes_;
    if (user->late_ &&
        (neediest_ == nullptr || user->bytes_per_transfer() < neediest_->bytes_per_transfer()))
      neediest_ = user;
  }
  transfers_ = std::max<std::uint64_t>({holding, waiting, 1});
  tell_siblings();
  all_transfers_ = transfers_ + (of_all_engines_ != nullptr ? *of_all_engines_ - told_ : 0);
  if (holders_.size() > 1 || all_transfers_ > transfers_) shared_at_ = now;
  shared_ = now - shared_at_ < sharing_remembered;
}

/// An engine with nothing under way may have no further round, so its transfers don't count.
void FairShare::tell_siblings() {
  const std::uint64_t before = std::exchange(told_, holders_.empty() ? 0 : transfers_);
  if (of_all_engines_ != nullptr && told_ != before) *of_all_engines_ += told_ - before;
}

bool FairShare::is_alone(const User& user) const {
  return !shared_ && holders_.size() == (user.held_bytes_ > 0 ? 1 : 0);
}

bool FairShare::has_room(const User& user) const {
  // One slow user can fill the window by itself, and must not keep a second from starting.
  const std::uint64_t used = congestion_window_.used_bytes();
  if (used < window_bytes() || is_alone(user) || (user.is_idle() && holders_.size() < 2))
    return true;
  return user.landed_on_time_ && has_just_landed(user) && user.heard_at_ > overtaken_until_ &&
         used < window_bytes() + overtaken_bytes_;
}

bool FairShare::is_untried(const User& user) const {
  return user.is_idle() && !has_just_landed(user);
}

bool FairShare::has_just_landed(const User& user) const {
  return now_ - user.landed_at_ < silence_allowed + 4 * user.round_trip_;
}

bool FairShare::is_ahead(const User& user) const {
  return neediest_ != nullptr && user.round_trip_ < short_round_trip &&
         user.bytes_per_transfer() > neediest_->bytes_per_transfer();
}

bool FairShare::is_behind(const User& user) const {
  return neediest_ == &user && shared_ && user.round_trip_ < short_round_trip;
}

bool FairShare::needs_probe(const User& user) const {
  return user.is_idle() && !user.awaits_answer_ && user.heard_at_ < doubted_at_ &&
         now_ - user.probed_at_ >= silence_allowed;
}

void FairShare::wake(User& user, Instant now, Duration round_trip) {
  user.round_trip_ = round_trip;
  congestion_window_.wake(now, round_trip);
}

void FairShare::take(User& user, std::uint64_t bytes, std::size_t transfers, Instant now) {
  user.under_way_bytes_ += bytes;
  user.transfers_ = transfers;
  // A user saves nothing up while it is idle, or held back by something else.
  served_ = std::max(served_, user.served_);
  user.served_ = served_ + bytes / transfers;
  if (user.silent_) return;
  if (user.held_bytes_ == 0) {
    holders_.push_back(&user);
    tell_siblings();
    user.late_ = false;
    user.heard_at_ = now;
  }
  user.held_bytes_ += bytes;
  congestion_window_.take(bytes);
}

void FairShare::landed(User& user, std::uint64_t bytes, Instant taken_at, Instant now) {
  const Duration turnaround = now - taken_at;
  // The window is the whole port's, so these bytes stand for the other engines' too.
  bytes = bytes * all_transfers_ / transfers_;
  if (!user.silent_) congestion_window_.measure(bytes, now);
  user.heard_at_ = now;
  user.silent_ = false;
  user.round_trip_ = std::min(user.round_trip_, turnaround);
  user.late_ = congestion_window_.is_late(turnaround, user.round_trip_);
  user.landed_at_ = now;
  user.landed_on_time_ = !user.late_;

  // A queue at this machine's port delays every slice. If any got through, the delay is elsewhere.
  if (!user.late_) {
    on_time_at_ = now;
    overtaken_until_ = std::max(overtaken_until_, taken_at);
  } else if (on_time_at_ > taken_at + turnaround / 2 || is_alone(user)) {
    return;
  }
  congestion_window_.resize(bytes, turnaround, user.round_trip_,
 congestion_window_.window_bytes() - window_bytes());
}

void FairShare::give_back(User& user, std::uint64_t bytes) {
  user.under_way_bytes_ -= bytes;
  if (user.is_idle()) user.silent_ = false;
  // The oldest slices are those that were let go of during a silence.
  if (user.held_bytes_ > user.under_way_bytes_) {
    let_go(user, user.held_bytes_ - user.under_way_bytes_);
  }
}

void FairShare::probed(User& user, Instant now, Duration round_trip) {
  user.round_trip_ = round_trip;
  user.probed_at_ = now;
  user.awaits_answer_ = true;
}

void FairShare::probe_answered(User& user, Instant now) {
  if (!std::exchange(user.awaits_answer_, false) || !user.is_idle()) return;
  user.heard_at_ = user.landed_at_ = now;
  user.landed_on_time_ = !congestion_window_.is_late(now - user.probed_at_, user.round_trip_);
  if (user.landed_on_time_) overtaken_until_ = std::max(overtaken_until_, user.probed_at_);
}

void FairShare::let_go(User& user, std::uint64_t bytes) {
  congestion_window_.give_back(bytes);
  user.held_bytes_ -= bytes;
  if (user.held_bytes_ > 0) return;
  std::erase(holders_, &user);
  tell_siblings();
  if (neediest_ == &user) neediest_ = nullptr;
}

}  // namespace orrery::core
