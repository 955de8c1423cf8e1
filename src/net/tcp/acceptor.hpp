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
    std::size_t card = 0;

    [[nodiscard]] bool is_control() const { return !lane && !is_direct; }
  };

  struct Ended {
    Descriptor socket;             ///< Empty if the handshake failed.
    std::optional<Errand> errand;  ///< Nothing for a caller.
    wire::Greeting greeting;
    std::uint32_t seed = 0;  ///< As in os::Handshake.
  };

  /// It takes the sockets for streams.
  Acceptor(const Secret& secret, Incarnation self, os::AgentSockets& sockets,
           const os::Poller& poller);

  /// False if it failed on the spot.
  bool dial(const os::Route& route, const wire::Greeting& greeting, Errand errand);
  void cancel_dials(wire::MachineId machine);
  /// Of the control connection, as in core::Network.
  [[nodiscard]] bool dial_is_unheard(wire::MachineId machine) const;
  /// Whether a caller has found no descriptor since the last tick. One that waits is tried then.
  [[nodiscard]] bool lacks_descriptor() const { return lacks_descriptor_; }

  void take_callers(std::size_t card, Instant now);
  /// Something, if that ended the handshake. The socket is no longer watched then.
  std::optional<Ended> advance(std::uint64_t number);
  void tick(Instant now);

 private:
  struct Greeter {
    Descriptor socket;
    os::Handshake handshake;
    std::optional<Errand> errand;
    Instant started_at;
    std::optional<os::Route> insists_on;  ///< In the first try, while none is heard.
    bool is_further_try = false;
  };

  void watch_listeners();
  void insist(Instant now);
  void end_other_tries(std::uint64_t number, Greeter& heard);
  void watch(std::uint64_t number, const Greeter& greeter);

  Secret secret_;
  Incarnation self_;
  std::vector<Descriptor> listeners_;  ///< By card.
  const os::Poller& poller_;
  std::map<std::uint64_t, Greeter> dials_;
  std::map<std::uint64_t, Greeter> callers_;  ///< Oldest first.
  std::uint64_t last_number_ = 0;
  bool lacks_descriptor_ = false;
};

}  // namespace orrery::net
