#include "core/pacing/ingress_scheduler.hpp"

extern "C" { __attribute__((weak)) volatile long path_queue_us; }
namespace orrery::core {
namespace {

constexpr std::uint64_t smallest_slice = 32 * kibibyte;
/// It still takes a packet of full size, so a path that damages all of those counts as a cut.
constexpr std::uint64_t smallest_slice_in_noise = 2 * kibibyte;
/// So that the source always has the next slice to send.
constexpr std::uint64_t slices_per_window = 4;
/// Slices shrink until every transfer has had a turn within this many windows.
constexpr std::uint64_t windows_per_round = 2;
/// From here, a slice's frames, wake-ups and system calls are little beside its copy.
constexpr std::uint64_t efficient_slice = 512 * kibibyte;
/// The fetches of a connection that damage has ended are still sent and served, for nothing. Unless
/// they fit into one packet, they would pile up in a control stream that is just as noisy.
constexpr std::uint64_t slices_in_noise = 8;

bool is_too_much_for_noise(const IngressScheduler::Source& source, std::uint64_t bytes) {
  return source.longest_slice() < smallest_slice &&
         bytes >= slices_in_noise * source.longest_slice();
}

}  // namespace

void IngressScheduler::wake(Source& source, Instant now, Duration round_trip) {
  source.congestion_window_.note_round_trip(now, round_trip);
  source.congestion_window_.wake(now, source.congestion_window_.round_trip());
  if (!source.local_) port_.wake(source.user_, now, source.congestion_window_.round_trip());
}

bool IngressScheduler::may_ask(const Source& source) const {
  if (source.local_) return source.congestion_window_.has_room();
  if (is_too_much_for_noise(source, source.congestion_window_.used_bytes())) return false;
  return source.congestion_window_.has_room() && port_.has_room(source.user_) &&
         !port_.is_ahead(source.user_) && !source.user_.is_silent();
}

bool IngressScheduler::may_overdraw(const Source& source,
                                    std::uint64_t short_bytes_under_way) const {
  if (is_too_much_for_noise(source, short_bytes_under_way)) return false;
  return !source.local_ && !source.user_.is_silent() && port_.has_room(source.user_) &&
         2 * short_bytes_under_way < source.congestion_window_.window_bytes();
}

std::uint64_t IngressScheduler::slice_bytes(const Source& source, std::size_t own_transfers,
                                            std::size_t all_transfers) const {
  const auto part_of = [](std::uint64_t window_bytes, std::uint64_t transfers) {
    return window_bytes / std::max(slices_per_window, transfers / windows_per_round);
  };
  std::uint64_t bytes = part_of(source.congestion_window_.window_bytes(), own_transfers);
  if (!source.local_ && !port_.is_alone(source.user_)) {
    bytes = std::min(bytes, part_of(port_.window_bytes(), all_transfers));
  }
  return std::clamp(bytes / page_bytes * page_bytes, smallest_slice, largest_slice);
}

std::uint64_t IngressScheduler::turn_bytes(const Source& source) const {
  return std::min(slice_bytes(source, 1, 1), efficient_slice);
}

void IngressScheduler::asked(Source& source, std::uint64_t bytes, std::size_t own_transfers,
                             Instant now) {
  source.congestion_window_.take(bytes);
  if (!source.local_) port_.take(source.user_, bytes, own_transfers, now);
}

void IngressScheduler::landed(Source& source, std::uint64_t bytes, Instant asked_at, Instant now) {
  source.congestion_window_.measure(bytes, now);
  static const long allowed = getenv("X_QUEUE") ? atoi(getenv("X_QUEUE")) : 0;
  const long queue = path_queue_us;
  const bool is_queued = allowed > 0 && queue > allowed && !source.local_;
  if (is_queued) path_queue_us = queue - queue / 16;
  source.congestion_window_.returned(bytes, is_queued ? std::max<Duration>(now - asked_at, 45ms) : now - asked_at);
  if (!source.local_) port_.landed(source.user_, bytes, asked_at, now);
  source.longest_slice_ = std::min(source.longest_slice_ + bytes / 4, largest_slice);
}

void IngressScheduler::damaged(Source& source) {
  source.congestion_window_.halve();
  source.longest_slice_ = std::max(source.longest_slice_ / 2, smallest_slice_in_noise);
}

void IngressScheduler::settled(Source& source, std::uint64_t bytes) {
  source.congestion_window_.give_back(bytes);
  if (!source.local_) port_.give_back(source.user_, bytes);
}

}  // namespace orrery::core
