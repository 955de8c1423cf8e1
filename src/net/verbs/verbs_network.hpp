// The backend for `--network verbs`. A card moves the slices between machines, and all else stays
// on sockets.
#pragma once

#include "net/tcp/tcp_network.hpp"
#include "net/verbs/card_lanes.hpp"

namespace orrery::net {

class VerbsNetwork final : public TcpNetwork {
 public:
  VerbsNetwork(BackendConfig config, const os::Poller& poller, std::shared_ptr<CardMemory> memory)
      : TcpNetwork(std::move(config), poller), memory_(std::move(memory)) {}

  void attach(Listener& listener, Client& client, BulkLanes& lanes) override {
    lanes.make_lanes_as<OfferingLane, ReadingLane>(memory_);
    TcpNetwork::attach(listener, client, lanes);
  }

  /// A rank that leaves may give up gigabytes at once, which must not hold up the engine.
  void tick(Instant now) override {
    TcpNetwork::tick(now);
    for (const Instant end = Clock::now() + 1ms; memory_->unpin_removed() && Clock::now() < end;)
      continue;
  }

  /// Memory outside the allocator gets a key too, since ranks of one machine need one to help with
  /// a copy. Lanes never pin it.
  std::optional<core::MemoryKey> register_memory(core::SessionId session, wire::Extent memory,
                                                 core::MemoryUse /*use*/,
                                                 Access /*rights*/) override {
    return memory_->add({session, memory, client_->page_changes(session, memory)});
  }
  core::KeyState state_of(core::MemoryKey key, Access /*needed*/) override {
    const CardMemory::Range range = memory_->range_of(key);
    const bool has_its_pages =
        range.page_changes == client_->page_changes(range.session, range.memory);
    return has_its_pages ? core::KeyState::ready : core::KeyState::unusable;
  }
  void deregister_memory(core::MemoryKey key) override { memory_->remove(key); }

  /// A card that carries nothing beside sockets that work is a black hole to the core. Knocks go
  /// by TCP, so their answers don't count then.
  bool large_packets_are_stuck(wire::MachineId machine) override {
    if (!lanes_->send_progress(machine).large_packets_are_stuck())
      return TcpNetwork::large_packets_are_stuck(machine);
    doubted_until_[machine] = Clock::now() + 1s;
    return true;
  }
  std::optional<Instant> take_answered_knock(wire::MachineId machine) override {
    const std::optional<Instant> answered = TcpNetwork::take_answered_knock(machine);
    return answered && *answered >= doubted_until_[machine] ? answered : std::nullopt;
  }

 private:
  const std::shared_ptr<CardMemory> memory_;
  std::map<wire::MachineId, Instant> doubted_until_;
};

}  // namespace orrery::net
