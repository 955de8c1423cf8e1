// Whom this machine asks for a slice next, and for how much.
//
// Each source has a window of its own, which finds the rate of the path from there. All but this
// machine itself also share the window of its port.
#pragma once

#include <bit>

#include "core/pacing/fair_share.hpp"

namespace orrery::core {

class IngressScheduler {
 public:
  /// Hundreds of these together make no long queue.
  static constexpr std::uint64_t probe_bytes = kibibyte;
  static constexpr std::uint64_t largest_slice = 2 * mebibyte;

  /// What is kept for each source. It must not move once it has been asked for something.
  class Source {
   public:
    /// Copies within this machine pass no port.
    explicit Source(bool local) : local_(local) {}

    /// At most that of its quickest slice. Zero before the first.
    [[nodiscard]] Duration round_trip() const { return congestion_window_.round_trip(); }
    /// Only damage lowers this, and what lands raises it again.
    [[nodiscard]] std::uint64_t longest_slice() const { return std::bit_floor(longest_slice_); }

   private:
    friend IngressScheduler;

    CongestionWindow congestion_window_{{.least_bytes = 128 * kibibyte,
                                         .first_bytes = 256 * kibibyte,
                                         .most_bytes = 32 * mebibyte,
                                         .queueing = 5ms,
                                         .leeway = 1ms}};
    std::uint64_t longest_slice_ = largest_slice;
    bool local_;
    FairShare::User user_;
  };

  // These two are as in FairShare.
  explicit IngressScheduler(SharedCount* of_all_engines = nullptr) : port_(of_all_engines) {}
  void expire(Instant now, std::size_t waiting = 0) { port_.expire(now, waiting); }

  /// Before a source is asked for a slice. The round trip is the latest measured.
  void wake(Source& source, Instant now, Duration round_trip);
  [[nodiscard]] bool may_ask(const Source& source) const;
  /// For a transfer of one short slice. The window may be full of slices that the source is holding
  /// back, so these have half as much again to themselves.
  [[nodiscard]] bool may_overdraw(const Source& source, std::uint64_t short_bytes_under_way) const;
  /// The port's window may be held by sources that have been cut off. So one that has to wait is
  /// asked for `probe_bytes`, and may pass them if those come first.
  [[nodiscard]] bool may_probe(const Source& source) const {
    return !source.local_ && port_.is_untried(source.user_);
  }
  /// Of those that may be asked, the source with the lowest is next.
  [[nodiscard]] static std::uint64_t place_in_line(const Source& source) {
    return source.user_.place_in_line();
  }
  /// The transfers that take turns are counted for this source, and for all together.
  [[nodiscard]] std::uint64_t slice_bytes(const Source& source, std::size_t own_transfers,
                                          std::size_t all_transfers) const;
  /// What a transfer may have at once however many there are, if it lets shorter turns go first.
  [[nodiscard]] std::uint64_t turn_bytes(const Source& source) const;

  void asked(Source& source, std::uint64_t bytes, std::size_t own_transfers, Instant now);
  /// Before `landed`.
  void note_overload(Source& source, bool host_overloaded) {
    source.congestion_window_.note_overload(host_overloaded);
    port_.note_overload(host_overloaded);
  }
  /// Before `settled`.
  void landed(Source& source, std::uint64_t bytes, Instant asked_at, Instant now);
  /// A damaged slice is fetched again whole, so on a noisy link only short ones get through.
  static void damaged(Source& source);
  /// The slice is no longer under way, for whatever reason.
  void settled(Source& source, std::uint64_t bytes);

 private:
  FairShare port_;
};

}  // namespace orrery::core
