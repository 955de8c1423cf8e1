// TCP connections on their way through the handshake, in either direction.
#pragma once

#include <map>

#include "os/handshake.hpp"
#include "os/poller.hpp"

namespace orrery::net {

class Acceptor {
 public:
  /// Callers that have not proved the secret yet. One more pushes the oldest out, so a flood of
  /// connections can't use up descriptors, or lock out a peer that is prompt.
  static constexpr std::size_t caller_limit = 2048;
  static constexpr Duration caller_patience = 10s;

  /// What a dial was for: the control connection to a machine, one of its bulk lanes, or a direct
  /// connection.
  struct Errand {
    wire::MachineId machine;
    std::optional<std::uint64_t> lane;
    /// If so, it is dialled again at each tick until one try is heard, and that one goes on.
    bool insists = false;
    bool is_direct = false;

    [[nodiscard]] bool is_control() const { return !lane && !is_direct; }
  };

  struct Ended {
    Descriptor socket;             ///< Empty if the handshake failed.
    std::optional<Errand> errand;  ///< Nothing for a caller.
    wire::Greeting greeting;
    std::uint32_t seed = 0;  ///< As in os::Handshake.
  };

  Acceptor(const Secret& secret, Incarnation self, Descriptor listener, const os::Poller& poller);

  /// Where it listens, and so where its dials come from.
  [[nodiscard]] const wire::NetworkAddress& address() const { return address_; }
  /// False if it failed on the spot.
  bool dial(const wire::NetworkAddress& address, const wire::Greeting& greeting, Errand errand);
  void cancel_dials(wire::MachineId machine);
  /// Of the control connection, as in core::Network.
  [[nodiscard]] bool dial_is_unheard(wire::MachineId machine) const;
  /// Whether a caller has found no descriptor since the last tick. One that waits is tried then.
  [[nodiscard]] bool lacks_descriptor() const { return lacks_descriptor_; }

  void take_callers(Instant now);
  /// Something, if that ended the handshake. The socket is no longer watched then.
  std::optional<Ended> advance(std::uint64_t number);
  void tick(Instant now);

 private:
  struct Greeter {
    Descriptor socket;
    os::Handshake handshake;
    std::optional<Errand> errand;
    Instant started_at;
    std::optional<wire::NetworkAddress> insists_on;  ///< In the first try, while none is heard.
    bool is_further_try = false;
  };

  void insist(Instant now);
  void end_other_tries(std::uint64_t number, Greeter& heard);
  void watch(std::uint64_t number, const Greeter& greeter);

  Secret secret_;
  Incarnation self_;
  Descriptor listener_;
  wire::NetworkAddress address_ = os::local_address(listener_).value_or(wire::NetworkAddress{});
  const os::Poller& poller_;
  std::map<std::uint64_t, Greeter> dials_;
  std::map<std::uint64_t, Greeter> callers_;  ///< Oldest first.
  std::uint64_t last_number_ = 0;
  bool lacks_descriptor_ = false;
};

}  // namespace orrery::net
