// The UDP sockets that carry an agent's datagrams.
#pragma once

#include <absl/functional/function_ref.h>

#include "os/datagrams.hpp"

namespace orrery::net {

class UdpPort {
 public:
  using Accept = absl::FunctionRef<void(std::size_t card, ByteView)>;

  /// It takes the sockets for datagrams.
  UdpPort(os::AgentSockets& sockets, const Secret& secret, const wire::AgentId& self);

  /// By card.
  [[nodiscard]] std::vector<const Descriptor*> sockets() const;

  void send(std::size_t card, const wire::NetworkAddress& address, ByteView datagram) const {
    urgent_[card].send(address, datagram);
  }
  void multicast(ByteView datagram) const {
    if (group_) group_->send(group_address_, datagram);
  }

  /// Reads `sockets`. The clock was last read at `round`.
  void receive_urgent(Instant round, Accept accept) { receive(urgent_, round, accept); }
  /// Also reads the sockets that nobody watches.
  void receive_all(Instant round, Accept accept);

 private:
  void receive(const std::vector<os::Datagrams>& from, Instant round, Accept accept);

  std::vector<os::Datagrams> urgent_;
  /// These are not watched, as waking costs more than all else that a heartbeat does.
  std::vector<os::Datagrams> unhurried_;
  /// The multicast group in which the agents that have rejoined a job find each other's addresses.
  /// All other agents are where the job's first table says, so they neither send nor listen.
  std::optional<os::Datagrams> group_;
  wire::NetworkAddress group_address_;
  bool warned_of_version_ = false;
};

}  // namespace orrery::net
