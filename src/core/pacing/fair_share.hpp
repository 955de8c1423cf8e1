// Shares one direction of this machine's port among the machines that slices pass to or from.
//
// A window for the whole port keeps many of them from filling the queue in front of it. They are
// served in proportion to their transfers, so each transfer gets an equal share wherever its other
// end is. A machine that has the port to itself is not held back here: the port may be the
// bottleneck at its own end, and the window there can share it out only if this one stands aside.
//
// Each engine of an agent has such a window, and uses the part that its transfers are of all.
#pragma once

#include <vector>

#include "core/budgets.hpp"
#include "core/pacing/congestion_window.hpp"

namespace orrery::core {

class FairShare {
 public:
  /// What is kept for each other machine. It must not move while it has slices under way.
  class User {
   public:
    [[nodiscard]] bool is_silent() const { return silent_; }
    [[nodiscard]] std::uint64_t under_way_bytes() const { return under_way_bytes_; }
    [[nodiscard]] bool is_idle() const { return under_way_bytes_ == 0; }
    /// Of those that have room, the one with the lowest is next.
    [[nodiscard]] std::uint64_t place_in_line() const { return served_; }

   private:
    friend FairShare;

    [[nodiscard]] std::uint64_t bytes_per_transfer() const { return under_way_bytes_ / transfers_; }

    bool silent_ = false;
    bool late_ = false;
    std::uint64_t transfers_ = 1;
    std::uint64_t under_way_bytes_ = 0;
    std::uint64_t held_bytes_ = 0;  ///< Of the window.
    std::uint64_t served_ = 0;      ///< Bytes per transfer, on the port's scale.
    Duration round_trip_{};
    Instant heard_at_;
    Instant landed_at_{-1h};
    bool landed_on_time_ = false;
    Instant probed_at_{-1h};
    bool awaits_answer_ = false;  ///< To that probe.
  };

  explicit FairShare(SharedCount* of_all_engines = nullptr) : of_all_engines_(of_all_engines) {}

  /// Before each round of turns, for which so many transfers wait. Takes back what silent users
  /// hold, so that a dead or paused peer delays nobody for long.
  void expire(Instant now, std::size_t waiting = 0);

  [[nodiscard]] bool is_alone(const User& user) const;
  [[nodiscard]] bool has_room(const User& user) const;
  /// Whether it has nothing under way, and has had nothing of late.
  [[nodiscard]] bool is_untried(const User& user) const;
  /// Whether it has more under way for each transfer than a user whose slices are late.
  [[nodiscard]] bool is_ahead(const User& user) const;
  /// Whether it is that late user, and others share the port.
  [[nodiscard]] bool is_behind(const User& user) const;
  /// For the sending port, which can't cut a probe from a slice: whether a user that has to wait
  /// should show that it is alive, since a holder may not be.
  [[nodiscard]] bool needs_probe(const User& user) const;
  /// Whether others have been heard on time, while its probe has had no answer.
  [[nodiscard]] bool is_unheard(const User& user) const {
    return user.awaits_answer_ && user.probed_at_ <= overtaken_until_;
  }
  [[nodiscard]] std::uint64_t window_bytes() const {
    return congestion_window_.window_bytes() * transfers_ / all_transfers_;
  }

  void note_overload(bool host_overloaded) { congestion_window_.note_overload(host_overloaded); }
  /// Before `take`.
  void wake(User& user, Instant now, Duration round_trip);
  void take(User& user, std::uint64_t bytes, std::size_t transfers, Instant now);
  /// Before `give_back`.
  void landed(User& user, std::uint64_t bytes, Instant taken_at, Instant now);
  /// The slice is no longer under way, for whatever reason.
  void give_back(User& user, std::uint64_t bytes);
  /// Such a probe takes nothing of the window.
  static void probed(User& user, Instant now, Duration round_trip);
  void probe_answered(User& user, Instant now);

 private:
  [[nodiscard]] bool has_just_landed(const User& user) const;
  void let_go(User& user, std::uint64_t bytes);
  void tell_siblings();

  CongestionWindow congestion_window_{{.least_bytes = 256 * kibibyte,
                                       .first_bytes = mebibyte,
                                       .most_bytes = 32 * mebibyte,
                                       .queueing = 3500us,
                                       .leeway = 400us}};
  SharedCount* of_all_engines_;
  std::uint64_t transfers_ = 1;
  std::uint64_t all_transfers_ = 1;  ///< With those of the other engines.
  std::uint64_t told_ = 0;           ///< This engine's part of the shared count.
  std::vector<User*> holders_;
  const User* neediest_ = nullptr;  ///< A holder.
  std::uint64_t served_ = 0;
  Instant now_;  ///< Of this round of turns.
  Instant on_time_at_;
  /// A slice that was taken then has landed on time. So what holders have that have been quiet
  /// since is not in this port's queue, and a user whose slices do land need not wait for it.
  Instant overtaken_until_{-1h};
  std::uint64_t overtaken_bytes_ = 0;
  Instant doubted_at_{-1h};  ///< When a holder last became overdue.
  Instant shared_at_{-1h};
  bool shared_ = false;
};

}  // namespace orrery::core
