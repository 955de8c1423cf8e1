// What a rank's host has mapped and opened for one direction between two ranks of a machine.
#pragma once

#include <memory>

#include "wire/pair.hpp"
#include "wire/rank_status.hpp"
#include "wire/reports.hpp"

namespace orrery::core {

class PairLink {
 public:
  PairLink(wire::PairMemory memory, const wire::RankStatus& peer) : memory_(memory), peer_(peer) {}
  virtual ~PairLink() = default;

  [[nodiscard]] const wire::PairMemory& memory() const { return memory_; }
  [[nodiscard]] wire::PairHeader& header() const { return memory_.header(); }
  [[nodiscard]] const wire::RankStatus& peer_status() const { return peer_; }
  [[nodiscard]] bool peer_is_alive() const { return peer_.live_thread() != 0; }

  /// After a write and a fence. Rings if the peer sleeps, or if this is `urgent` and it is away.
  void wake_peer(bool urgent) {
    constexpr auto sleepers =
        wire::RankStatus::progress_thread_asleep | wire::RankStatus::waiter_asleep;
    if (wake_ups_.should_ring(peer_, sleepers, urgent)) ring_doorbell();
  }

  // The rest is for the receiver.
  /// Whether the kernel lets this process read the peer's memory.
  virtual bool can_read_peer() = 0;
  /// Copies from the peer's memory. Fails with `bad_buffer` if `into` isn't there, with
  /// `message_withdrawn` if the source isn't, and with `system` if the kernel refuses.
  virtual Cause read_peer(std::uint64_t from, wire::Extent into) = 0;
  /// The engine has a record to read once this word is not zero.
  virtual void watch(std::uint32_t& word) = 0;

 private:
  virtual void ring_doorbell() = 0;

  wire::PairMemory memory_;
  const wire::RankStatus& peer_;
  wire::WakeUpFilter wake_ups_;
};

class PairOpener {
 public:
  virtual ~PairOpener() = default;
  /// Null if the memory can't be mapped. The pair's messages then go through the agent.
  virtual std::unique_ptr<PairLink> open(const wire::PairReport& report) = 0;
};

}  // namespace orrery::core
