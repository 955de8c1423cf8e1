// Finds out, after a long pause, for how much of it the whole job was suspended.
//
// Nobody has crashed or been cut off in a suspension, so the engine's clock leaves that time out.
// The other machines' clocks tell how long it was: one that has run meanwhile shows so much more
// than when it last answered. One that is yet to wake can't answer, but its kernel still takes
// connections, which that of a machine that has crashed or is cut off doesn't.
//
// The engine gets no input and no time until this has ended. So a machine that was paused alone
// still runs its timers before it reads anything. It mostly finds the proof waiting in its socket.
#pragma once

#include <deque>

#include "core/membership/heartbeat_writer.hpp"

namespace orrery::core {

class Awakening : DetectorPart {
 public:
  /// Null if the pause until `now` is too short, or there is nobody to ask. All times are by the
  /// clock that the host gives to the engine.
  static std::unique_ptr<Awakening> begin(const DetectorPart& common, Instant now);

  /// Takes every datagram, starting with those that have waited.
  void receive(ByteView datagram);
  /// Pings the machines that have not answered, if that is due. Returns the addresses at which the
  /// host is to try a connection.
  std::vector<wire::NetworkAddress> ask(Instant now);
  /// A connection to that address has been taken.
  void note_host(const wire::NetworkAddress& address);
  [[nodiscard]] bool is_settled(Instant now) const;
  /// Returns the time that the host is to leave out of the engine's clock from now on.
  Duration end(Instant now);
  /// These are for the engine, once its timers have run.
  [[nodiscard]] const std::deque<std::vector<std::byte>>& held() const { return held_; }

 private:
  enum class Sign : std::uint8_t { none, host, agent };
  struct Witness {
    Machine* machine = nullptr;
    Sign sign = Sign::none;
  };

  Awakening(const DetectorPart& common, Instant now);
  [[nodiscard]] Duration suspension(Instant now) const { return now - paused_at_ - others_ran_; }

  Instant paused_at_;
  Instant woke_at_;
  std::uint64_t stamp_;
  std::optional<Instant> first_asked_at_;
  Instant next_asking_;
  std::vector<Witness> witnesses_;
  Duration others_ran_{};  ///< The most that any machine is known to have, since the pause began.
  std::deque<std::vector<std::byte>> held_;
};

}  // namespace orrery::core
