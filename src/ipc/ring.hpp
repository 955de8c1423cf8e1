// A queue of records in shared memory, from one writer to one reader.
//
// Each record starts on a cache line with a word that gives its length. The writer stores that
// word last, having cleared the word after the record, so the reader polls the very line that
// brings the data, and never sees half a record. Each side keeps its position in private memory
// and checks what it loads: the other side may scribble, but can't make it leave the ring.
//
// A hand-over costs as much as the cache misses that follow one another in it. So the writer clears
// its words well beforehand, and a polling reader asks for a short record's lines all at once.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "base/bytes.hpp"

namespace orrery::ipc {

struct Ring {
  static constexpr std::size_t capacity = mebibyte;
  static constexpr std::size_t record_limit = 257 * kibibyte;
  static constexpr std::size_t header_bytes = 8;

  static constexpr std::size_t footprint(std::size_t length) {
    return round_up(header_bytes + length, cache_line_bytes);
  }
  std::byte* at(std::uint64_t position) { return bytes.data() + position % capacity; }
  std::uint32_t& word_at(std::uint64_t position) {
    return *reinterpret_cast<std::uint32_t*>(at(position));
  }
  std::atomic_ref<std::uint32_t> length_at(std::uint64_t position) {
    return std::atomic_ref(word_at(position));
  }

  /// Whether a record starts at this word. Meanwhile fetches its second line, and the next word.
  static bool poll(std::uint32_t& length) {
    const auto* line = reinterpret_cast<const std::byte*>(&length);
    __builtin_prefetch(line + cache_line_bytes);
    __builtin_prefetch(line + 2 * cache_line_bytes);
    return std::atomic_ref(length).load(std::memory_order_acquire) != 0;
  }

  /// The reader's position, as far as it has let go.
  alignas(2 * cache_line_bytes) std::atomic<std::uint64_t> released;
  /// A record that starts near the end runs on into the excess, so none is ever split.
  alignas(2 * cache_line_bytes) std::array<std::byte, capacity + record_limit + header_bytes> bytes;
};

class RingWriter {
 public:
  explicit RingWriter(Ring& ring) : ring_(&ring) {}

  /// Appends one record made of both parts, within `record_limit`. False if the ring is full.
  template <Plain Head>
  bool write(const Head& head, ByteView tail = {}) {
    return write_bytes(bytes_of(head), tail);
  }
  [[gnu::always_inline]] bool write_bytes(ByteView head, ByteView tail) {
    const bool staged = stage_bytes(head, tail);
    publish();
    return staged;
  }

  /// As `write`, but the reader sees nothing until `publish`. A reader that keeps up would take
  /// each line from under the writer, and so slow them both to one cache miss after another.
  template <Plain Head>
  bool stage(const Head& head, ByteView tail = {}) {
    return stage_bytes(bytes_of(head), tail);
  }
  /// It is inlined, as most callers know the head's length when they are compiled.
  [[gnu::always_inline]] bool stage_bytes(ByteView head, ByteView tail) {
    const std::size_t length = head.size() + tail.size();
    const std::uint64_t next = position_ + Ring::footprint(length);
    if (!fits(next)) return false;
    // The reader had these lines last. A store that had to wait for one would hold up all others.
    prefetch_line_for_writing(ring_->at(next + owned_ahead));
    prefetch_line_for_writing(ring_->at(next + owned_ahead + cache_line_bytes));
    if (next >= cleared_) {
      ring_->length_at(next).store(0, std::memory_order_relaxed);
      cleared_ = next + cache_line_bytes;
    }
    fill(ring_->at(position_) + Ring::header_bytes, head, tail);
    if (position_ == published_) {
      first_length_ = static_cast<std::uint32_t>(length);
    } else {
      ring_->length_at(position_).store(static_cast<std::uint32_t>(length),
                                        std::memory_order_relaxed);
    }
    position_ = next;
    return true;
  }

  void publish() {
    if (position_ == published_) return;
    ring_->length_at(std::exchange(published_, position_))
        .store(first_length_, std::memory_order_release);
    for (; cleared_ < position_ + cleared_ahead && fits(cleared_); cleared_ += cache_line_bytes) {
      ring_->length_at(cleared_).store(0, std::memory_order_relaxed);
    }
  }
  [[nodiscard]] std::size_t staged_bytes() const { return position_ - published_; }

  /// Whether the reader has less than this left to read.
  bool backlog_below(std::size_t bytes) { return fits(position_ + Ring::capacity - bytes); }

  /// Whether a record of this length can be written now.
  bool has_room(std::size_t length) { return fits(position_ + Ring::footprint(length)); }

  [[nodiscard]] std::uint64_t position() const { return position_; }

 private:
  static constexpr std::size_t cleared_ahead = 8 * cache_line_bytes;

  /// The first line comes last. The reader polls it, and would take it back between two stores.
  [[gnu::always_inline]] static void fill(std::byte* record, ByteView head, ByteView tail) {
    const std::size_t room =
        cache_line_bytes - std::min(Ring::header_bytes + head.size(), cache_line_bytes);
    if (tail.size() > room) {
      copy_bytes(record + head.size() + room, tail.subspan(room));
      std::memcpy(record + head.size(), tail.data(), room);
    } else {
      copy_bytes(record + head.size(), tail);
    }
    if (!head.empty()) std::memcpy(record, head.data(), head.size());
  }

  static constexpr std::size_t owned_ahead = kibibyte;

  bool fits(std::uint64_t next) {
    if (next - released_ < Ring::capacity) return true;
    released_ = ring_->released.load(std::memory_order_acquire);
    return next - released_ < Ring::capacity;
  }

  Ring* ring_;
  std::uint64_t position_ = 0;
  std::uint64_t released_ = 0;
  std::uint64_t published_ = 0;
  std::uint64_t cleared_ = 0;  ///< From `position_` to here, each line starts with a zero.
  std::uint32_t first_length_ = 0;
};

class RingReader {
 public:
  explicit RingReader(Ring& ring, std::uint64_t position = 0)
      : ring_(&ring), position_(position / cache_line_bytes * cache_line_bytes) {}

  [[nodiscard]] bool ready() const { return Ring::poll(ring_->word_at(position_)); }

  /// The next record, which stays in place until `release`, or nothing. A length that was
  /// scribbled on is cut to `record_limit`.
  ByteSpan read() {
    const std::size_t stored = ring_->length_at(position_).load(std::memory_order_acquire);
    if (stored == 0) return {};
    const ByteSpan record{ring_->at(position_) + Ring::header_bytes,
                          stored < Ring::record_limit ? stored : Ring::record_limit};
    position_ += Ring::footprint(record.size());
    return record;
  }

  /// Gives the writer back the room of every record read so far.
  void release() { ring_->released.store(position_, std::memory_order_release); }

  [[nodiscard]] std::uint64_t position() const { return position_; }

 private:
  Ring* ring_;
  std::uint64_t position_;
};

}  // namespace orrery::ipc
