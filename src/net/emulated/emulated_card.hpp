// The backend for a network profile: a card that has to register memory, and has the profile's
// latency and rate. docs/profiles.md has the figures.
//
// The card hands out keys under the pin budget, and checks those of every slice: their rights, and
// in the allocator's memory their pages. Other memory it treats as paged on demand. Each slice has
// a remote key, which works until a revocation has ended. TCP moves the bytes underneath, and the
// card holds each step in its queue until the profile's network would have taken it. Copies within
// the machine are never slowed.
#pragma once

#include <set>

#include "net/emulated/completion_queue.hpp"
#include "net/emulated/registrations.hpp"
#include "net/tcp/tcp_network.hpp"

namespace orrery::net {

class EmulatedCard final : public TcpNetwork, Listener {
 public:
  EmulatedCard(BackendConfig config, const os::Poller& poller)
      : TcpNetwork(std::move(config), poller), queue_(poller) {}

  void attach(Listener& listener, Client& client, BulkLanes& lanes) override;
  bool poll() override;
  bool prepare_to_sleep() override;

  /// A direct connection would bypass the card.
  [[nodiscard]] core::NetworkProperties properties() const override {
    return {.profile = profile_, .has_direct_connections = false};
  }

  std::size_t transmit(wire::MachineId machine, ByteView bytes) override;
  void disconnect(wire::MachineId machine) override;

  std::optional<core::MemoryKey> register_memory(core::SessionId session, wire::Extent memory,
                                                 core::MemoryUse use, Access rights) override;
  core::KeyState state_of(core::MemoryKey key, Access needed) override;
  void deregister_memory(core::MemoryKey key) override { registrations_.remove(key); }

  std::optional<core::Opening> expect_slice(wire::MachineId machine,
                                            const core::SliceJob& job) override;
  void send_slice(wire::MachineId machine, const core::SliceJob& job) override;
  void forget_slice(wire::MachineId machine, wire::SliceId slice) override;
  bool is_being_revoked(wire::SliceId slice) override { return revoking_.contains(slice); }
  bool discard_slice(wire::MachineId machine, wire::SliceId slice) override;

  // The sockets know nothing of what the card holds back.
  bool link_is_behind(wire::MachineId /*machine*/, std::uint64_t /*bytes*/) override {
    return true;
  }
  bool link_is_fast(wire::MachineId /*machine*/) override { return false; }

 private:
  // These hear what the sockets have brought.
  void on_event(const Event& event) override;
  void on_datagram(ByteView bytes) override;
  ByteQueue& stream_buffer(wire::MachineId machine) override;

  void start_dial(const wire::NetworkAddress& address, const wire::Greeting& greeting,
                  Acceptor::Errand errand) override;
  std::size_t admit(wire::MachineId machine, std::size_t bytes);
  Instant use_keys(wire::MachineId machine, const core::SliceJob& job, Access needed);
  void revoke(wire::MachineId machine, wire::SliceId slice);
  Instant arrival_of(std::size_t stream_bytes);
  void report_at(Instant due_at, const Event& event);

  const NetworkProfile& profile_ = profile_of(settings_.network);
  Listener* user_ = nullptr;
  CompletionQueue queue_;
  // The lanes share the ports, and may outlive the card.
  const std::shared_ptr<Port> outward_ = std::make_shared<Port>(profile_);
  const std::shared_ptr<Port> inward_ = std::make_shared<Port>(profile_);
  ByteQueue arrived_;
  std::set<wire::MachineId> held_back_;  ///< For each, `writable` is in the queue.

  Registrations registrations_{settings_.pinned_bytes};
  Instant registers_until_;
  wire::RemoteKey last_remote_key_;
  /// The expected slices whose remote key leads straight into a rank's memory.
  std::map<wire::MachineId, std::set<wire::SliceId>> exposed_;
  std::set<wire::SliceId> revoking_;
};

}  // namespace orrery::net
