// The spare connections by which an agent asks whether TCP and its largest packets reach another.
// core/link/knocks.hpp says why.
#pragma once

#include <map>

#include "core/network.hpp"
#include "os/handshake.hpp"
#include "os/poller.hpp"

namespace orrery::net {

class Knocker {
 public:
  Knocker(const Secret& secret, const os::Poller& poller) : secret_(secret), poller_(poller) {}

  /// These two are as in core::Network.
  void knock(wire::MachineId machine, const os::Route& route, const core::Knock& knock);
  std::optional<Instant> take_answer(wire::MachineId machine);

  void advance(std::uint64_t number, Instant now);
  void tick(Instant now);
  /// Frees all descriptors.
  void stop() { tries_.clear(); }

 private:
  struct Try {
    wire::MachineId machine;
    Descriptor socket;
    os::Handshake handshake;
    Instant knocked_at;  ///< By the core's clock.
    Instant dialled_at;
    Duration patience;
    std::optional<Instant> sent_at;
  };

  bool send(Try& sending, Instant now);
  [[nodiscard]] bool waits_for_agent(wire::MachineId machine, Instant now) const;

  Secret secret_;
  const os::Poller& poller_;
  std::map<std::uint64_t, Try> tries_;
  std::map<wire::MachineId, Instant> answers_;
  std::uint64_t last_number_ = 0;
};

}  // namespace orrery::net
