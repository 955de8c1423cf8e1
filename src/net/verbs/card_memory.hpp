// The memory that a card can reach: the agent's own view of the ranks' arenas, and staging buffers.
//
// Pinning takes time and may wait for a page, so a key only notes its range. The lane that first
// needs a megabyte of it pins that. Peers may read what is pinned, but can never write to it.
#pragma once

#include <sys/mman.h>

#include "net/bulk/lane.hpp"
#include "net/verbs/card_port.hpp"

namespace orrery::net {

/// The bytes stay pinned for as long as this lasts.
struct Pinned {
  ByteSpan bytes;
  std::shared_ptr<const ibv_mr> registration;
  bool is_staged = false;
};

/// Any thread may call. It must outlive all that it has pinned.
class CardMemory {
 public:
  static constexpr std::size_t piece_bytes = 256 * kibibyte;

  struct Range {
    core::SessionId session;
    wire::Extent memory;
    std::uint64_t page_changes = 0;  ///< The rank's count of them, from before any pinning.
  };

  static Outcome<std::shared_ptr<CardMemory>> open(const wire::NetworkAddress& address,
                                                   std::uint64_t pin_budget) {
    const auto found = find_port(address);
    if (!found) return tl::unexpected(found.error());
    // The kernel judges this as it does a registration, and brings in no page that has no rights.
    const std::uint64_t bytes = pin_budget + bytes_beside_budget;
    void* trial =
        ::mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
    if (trial == MAP_FAILED ? errno != ENOMEM : ::munmap(trial, bytes) != 0)
      return failure("raise `ulimit -l` to {} MB, or lower ORRERY_PINNED_BYTES", bytes / mebibyte);
    auto memory = std::make_shared<CardMemory>(*found);
    if (!memory->domain) return system_failure("make a protection domain");
    return memory;
  }
  explicit CardMemory(const CardPort& found) : port(found) {}

  core::MemoryKey add(const Range& range) {
    const std::lock_guard lock(mutex_);
    entries_.emplace(++last_key_.value, Entry{range});
    return last_key_;
  }
  Range range_of(core::MemoryKey key) {
    const std::lock_guard lock(mutex_);
    return entries_.at(key.value).range;
  }
  /// Its pages stay pinned until `unpin_removed` has come to them.
  void remove(core::MemoryKey key) {
    const std::lock_guard lock(mutex_);
    give_up_pins(entries_.at(key.value));
    entries_.erase(key.value);
  }
  /// For a slice that is copied as its lanes keep breaking. They do if the rank has replaced pinned
  /// pages behind the allocator's back, so later slices pin anew.
  void distrust(const core::SliceJob& job) {
    const std::lock_guard lock(mutex_);
    for (const core::MemoryKey key : job.keys) {
      if (const auto entry = entries_.find(key.value); entry != entries_.end())
        give_up_pins(entry->second);
    }
  }
  /// Unpins one megabyte, and returns false if none was left.
  bool unpin_removed() { return take_last(removed_) != nullptr; }

  /// For a lane: the start of that part of a slice, up to the end of its megabyte. Nothing if the
  /// slice has no direct way into an arena, or the card refuses.
  std::optional<Pinned> pin(const SliceEnd& end, std::uint64_t offset, std::uint64_t length) {
    const core::SliceJob& job = end.job;
    if (end.direct == nullptr || job.keys.empty() || !end.memory->is_in_arena(job.memory))
      return std::nullopt;
    const std::uint64_t address = job.memory.address + offset;
    const std::uint64_t megabyte = address / mebibyte;
    const ByteSpan bytes{end.direct + offset, std::min(length, mebibyte - address % mebibyte)};
    // A slice has one key for all of it, or one for each megabyte. A stranded one's may be gone.
    const core::MemoryKey key =
        job.keys.at(job.keys.size() == 1 ? 0 : megabyte - job.memory.address / mebibyte);
    std::unique_lock lock(mutex_);
    auto entry = entries_.find(key.value);
    if (entry == entries_.end()) return std::nullopt;
    if (const auto known = entry->second.by_megabyte.find(megabyte);
        known != entry->second.by_megabyte.end())
      return Pinned{bytes, known->second};
    const wire::Extent range = entry->second.range.memory;
    lock.unlock();

    // The core has given the room of the removed keys to others already.
    unpin_removed();
    const std::uint64_t start = end.memory->arena_address();
    const ByteSpan arena = end.memory->arena()->bytes();
    const std::uint64_t first = std::max({megabyte * mebibyte, range.address, start});
    const std::uint64_t last =
        std::min({(megabyte + 1) * mebibyte, range.address + range.length, start + arena.size()});
    const Pinned made{bytes, register_bytes(arena.subspan(first - start, last - first))};
    if (!made.registration) return std::nullopt;
    lock.lock();
    if (entry = entries_.find(key.value); entry != entries_.end())
      entry->second.by_megabyte.emplace(megabyte, made.registration);
    return made;
  }

  /// A buffer of at most `piece_bytes`. The lanes' windows bound how many are in use.
  std::optional<Pinned> stage(std::size_t length) {
    std::shared_ptr<Buffer> buffer = take_last(idle_buffers_);
    if (!buffer) buffer = std::make_shared<Buffer>();
    if (!buffer->registration) buffer->registration = register_bytes(buffer->bytes);
    if (!buffer->registration) return std::nullopt;
    const auto give_back = [this, buffer](const ibv_mr* /*registration*/) {
      const std::lock_guard lock(mutex_);
      if (idle_buffers_.size() < most_idle_buffers) idle_buffers_.push_back(buffer);
    };
    return Pinned{
        ByteSpan{buffer->bytes}.first(length), {buffer->registration.get(), give_back}, true};
  }

  /// Null if the card refuses.
  [[nodiscard]] Owned<ibv_mr> register_bytes(ByteSpan bytes) const {
    constexpr int rights = IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_REMOTE_READ;
    return {VERB(ibv_reg_mr)(domain.get(), bytes.data(), bytes.size(), rights), VERB(ibv_dereg_mr)};
  }

  const CardPort port;
  const Owned<ibv_pd> domain{VERB(ibv_alloc_pd)(port.device), VERB(ibv_dealloc_pd)};

 private:
  /// For the staging buffers and the queues.
  static constexpr std::uint64_t bytes_beside_budget = 256 * mebibyte;
  static constexpr std::size_t most_idle_buffers = 256;

  struct Entry {
    Range range;
    absl::flat_hash_map<std::uint64_t, std::shared_ptr<const ibv_mr>> by_megabyte;
  };
  struct Buffer {
    std::array<std::byte, piece_bytes> bytes;
    Owned<ibv_mr> registration;
  };

  void give_up_pins(Entry& entry) {
    for (auto& pinned : std::exchange(entry.by_megabyte, {}))
      removed_.push_back(std::move(pinned.second));
  }
  template <typename Pointer>
  Pointer take_last(std::vector<Pointer>& list) {
    const std::lock_guard lock(mutex_);
    if (list.empty()) return nullptr;
    Pointer last = std::move(list.back());
    list.pop_back();
    return last;
  }

  std::mutex mutex_;                                   ///< Never held in a call to the card.
  absl::flat_hash_map<std::uint64_t, Entry> entries_;  ///< By key.
  core::MemoryKey last_key_;
  std::vector<std::shared_ptr<const ibv_mr>> removed_;
  std::vector<std::shared_ptr<Buffer>> idle_buffers_;
};

}  // namespace orrery::net
