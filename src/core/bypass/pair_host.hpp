// What an endpoint's pair rings need of the world. The library implements this, and so does the
// simulation.
#pragma once

#include <memory>

#include "wire/commands.hpp"
#include "wire/pair_protocol.hpp"

namespace orrery::core {

/// One end's hold on the memory of a ring.
class PairMemory {
 public:
  virtual ~PairMemory() = default;
  [[nodiscard]] virtual std::byte* start() const = 0;
  /// For the sender. It is false from the moment that the receiver's process begins to die.
  [[nodiscard]] virtual bool peer_is_alive() const { return true; }
  /// For the sender. Whether the receiver seems to be waiting or testing.
  [[nodiscard]] virtual bool peer_is_attentive() const { return false; }
};

class PairHost {
 public:
  /// For `granted` or `opened`. Null if the memory can't be had, and the pair then does without.
  virtual std::unique_ptr<PairMemory> map_ring(const wire::PairNotice& notice) = 0;
  /// As `MatcherHost::submit`.
  virtual void submit(ByteView command) = 0;
  /// From now on the host polls and calls `PairReceiver::tick` at its interval, until that returns
  /// false.
  virtual void start_ticking() = 0;
  /// Comes before each batch of messages. After a no, those stay where they are.
  virtual bool finds_memory() { return true; }
  /// The receive has waited in a stripe, and the matcher is about to get it.
  virtual void note_recalled(const wire::ReceiveCommand& /*receive*/) {}

  /// Copies the bytes to the report's address, and then completes the request.
  virtual void complete_read(const wire::CompletionReport& report, ByteView bytes) = 0;

  // These are for a region, or the buffer of an unfinished request. Any may fail, which leaves that
  // to the agent.
  /// Whether it can be copied without waiting for a page.
  virtual bool is_resident(wire::Extent buffer) = 0;
  virtual bool read_buffer(std::uint64_t address, ByteSpan into) = 0;
  virtual bool write_buffer(std::uint64_t address, ByteView bytes) = 0;

  // These two are for offers, which a no declines.
  /// Whether the present caller could copy into the buffer at once, and would succeed.
  virtual bool can_fill(wire::Extent buffer) = 0;
  /// Empty if it can't be read.
  virtual ByteView view_pool(wire::PeerId source, wire::PooledPayload payload) = 0;

 protected:
  ~PairHost() = default;
};

/// The words at which the next records will appear in the rings that are polled. Any thread may
/// look at them without a lock, so the host keeps the addresses of a ring readable after its end.
class PolledWords {
 public:
  static constexpr std::size_t limit = 512;

  [[nodiscard]] bool empty() const { return count_.load(std::memory_order_relaxed) == 0; }
  [[nodiscard]] bool has_record() const {
    const std::size_t count = count_.load(std::memory_order_acquire);
    for (std::size_t place = 0; place < count; ++place) {
      if (wire::PairRing::poll(*words_[place].load(std::memory_order_acquire))) return true;
    }
    return false;
  }
  /// Whether several messages have come through rings since the agent last had any other business
  /// with this endpoint. The next is then likely to come that way too.
  [[nodiscard]] bool carry_all_traffic() const {
    return streak_.load(std::memory_order_relaxed) >= 3;
  }
  /// Whether `PairRings::advance` has anything to do.
  [[nodiscard]] bool has_transfers() const {
    return has_transfers_.load(std::memory_order_relaxed) ||
           has_reads_.load(std::memory_order_relaxed);
  }

  void set_has_transfers(bool has) { has_transfers_.store(has, std::memory_order_relaxed); }
  void set_has_reads(bool has) { has_reads_.store(has, std::memory_order_relaxed); }
  /// Any thread may call this. It then takes a longer streak to carry all traffic.
  void note_vain_wait() { streak_.store(-32, std::memory_order_relaxed); }
  void note_message() {
    if (!carry_all_traffic())
      streak_.store(streak_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  void note_business_with_agent() {
    if (streak_.load(std::memory_order_relaxed) > 0) streak_.store(0, std::memory_order_relaxed);
  }
  void set(std::size_t place, std::uint32_t& word) {
    words_[place].store(&word, std::memory_order_release);
  }
  void resize(std::size_t count) { count_.store(count, std::memory_order_release); }

 private:
  std::atomic<std::size_t> count_ = 0;
  std::atomic<int> streak_ = 0;
  std::atomic<bool> has_transfers_ = false;
  std::atomic<bool> has_reads_ = false;
  std::array<std::atomic<std::uint32_t*>, limit> words_{};
};

}  // namespace orrery::core
