// One rank's end of a local pair: the real ring, offers and status page, in plain memory.
#pragma once

#include "core/local/pair_link.hpp"
#include "sim/world/load.hpp"

namespace orrery::sim {

class Process;
class World;

/// What an agent creates for a pair. It lasts for as long as either rank has it.
class PairPages {
 public:
  explicit PairPages(std::uint32_t capacity)
      : capacity_(capacity), pages_(wire::PairMemory::bytes_for(capacity) / sizeof(Page) + 1) {}

  wire::PairMemory memory() { return {pages_.front().bytes.data(), capacity_}; }

 private:
  struct alignas(wire::PairHeader) Page {
    std::array<std::byte, page_bytes> bytes;
  };

  std::uint32_t capacity_;
  std::vector<Page> pages_;
};

class PairEnd final : public core::PairLink {
 public:
  /// It is in `ends` for as long as it lasts.
  PairEnd(World& world, Process& owner, Process& peer, std::shared_ptr<PairPages> pages,
          std::vector<PairEnd*>& ends);
  PairEnd(const PairEnd&) = delete;
  PairEnd& operator=(const PairEnd&) = delete;
  ~PairEnd() override;

  [[nodiscard]] bool receives() const { return watched_ != nullptr; }
  [[nodiscard]] bool has_record() const { return receives() && is_record(*watched_); }
  /// What the sender has published and this end, if it receives, has not read.
  [[nodiscard]] Load unread() const;
  /// Whether the receiver has made room or answered an offer since the last `note_answers`.
  [[nodiscard]] bool has_answers() const { return !receives() && answers() != answers_seen_; }
  void note_answers() { answers_seen_ = answers(); }
  /// Its owner has run the engine, and may have written to the pair.
  void note_writes();
  /// Its owner has decided to use a ring, and has not published yet.
  void maybe_interrupt_write();

 private:
  static bool is_record(std::uint32_t length) { return length != 0 && length != RingView::seal; }

  bool can_read_peer() override;
  Cause read_peer(std::uint64_t from, wire::Extent into) override;
  void watch(std::uint32_t& word) override { watched_ = &word; }
  void ring_doorbell() override;

  /// Changes whenever the receiver writes to the header.
  [[nodiscard]] std::uint64_t answers() const;
  /// Has the sender abandon the send that this address is in. False if it can't do that now.
  bool interrupt_copy(std::uint64_t address);

  World& world_;
  Process& owner_;
  Process& peer_;
  std::shared_ptr<PairPages> pages_;
  std::vector<PairEnd*>& ends_;
  const std::uint32_t* watched_ = nullptr;
  std::uint64_t answers_seen_ = 0;
  bool was_full_ = false;
};

}  // namespace orrery::sim
