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
#include <atomic>
#include <utility>

#include "base/bytes.hpp"

namespace orrery {

/// Where a ring lies. All zeroes is its initial state.
struct RingView {
  static constexpr std::size_t header_bytes = 8;
  /// The reader puts this in place of the next record's length when it stops reading for good.
  static constexpr std::uint32_t seal = UINT32_MAX;

  static constexpr std::size_t footprint(std::size_t length) {
    return round_up(header_bytes + length, cache_line_bytes);
  }
  /// A record that starts near the end runs on past the capacity, so none is ever split.
  static constexpr std::size_t bytes_for(std::size_t capacity, std::size_t record_limit) {
    return capacity + footprint(record_limit);
  }

  /// Whether a record starts at this word. Meanwhile fetches its second line, and the next word.
  static bool poll(std::uint32_t& length) {
    const auto* line = reinterpret_cast<const std::byte*>(&length);
    __builtin_prefetch(line + cache_line_bytes);
    __builtin_prefetch(line + 2 * cache_line_bytes);
    return std::atomic_ref(length).load(std::memory_order_acquire) != 0;
  }

  [[nodiscard]] std::byte* at(std::uint64_t position) const {
    return bytes + (position & (capacity - 1));
  }
  [[nodiscard]] std::uint32_t& word_at(std::uint64_t position) const {
    return *reinterpret_cast<std::uint32_t*>(at(position));
  }
  [[nodiscard]] std::atomic_ref<std::uint32_t> length_at(std::uint64_t position) const {
    return std::atomic_ref(word_at(position));
  }

  std::atomic<std::uint64_t>* released;  ///< The reader's position, as far as it has let go.
  std::byte* bytes;
  std::size_t capacity;  ///< A power of two.
  std::size_t record_limit;
};

class RingWriter {
 public:
  explicit RingWriter(RingView ring) : ring_(ring) {}

  /// Appends one record made of both parts, within the record limit. False if the ring is full.
  template <Plain Head>
  bool write(const Head& head, ByteView tail = {}) {
    const bool staged = stage(head, tail);
    publish();
    return staged;
  }

  /// As `write`, but the reader sees nothing until `publish`. A reader that keeps up would take
  /// each line from under the writer, and so slow them both to one cache miss after another.
  template <Plain Head>
  bool stage(const Head& head, ByteView tail = {}) {
    return stage_with(sizeof(Head) + tail.size(),
                      [&](std::byte* record) { fill(record, head, tail); });
  }
  bool stage_bytes(ByteView head, ByteView tail = {}) {
    return stage_with(head.size() + tail.size(), [&](std::byte* record) {
      copy_bytes(record + head.size(), tail);
      copy_bytes(record, head);
    });
  }

  void publish() {
    if (position_ == published_) return;
    ring_.length_at(std::exchange(published_, position_))
        .store(first_length_, std::memory_order_release);
    clear_ahead();
  }
  /// For a ring whose reader may seal it. Something must be staged. If this is true, the reader
  /// gets the records, and if not, it never does. It also acts as a full fence.
  [[nodiscard]] bool publish_unless_sealed() {
    if (ring_.length_at(std::exchange(published_, position_)).exchange(first_length_) != 0)
      return false;
    clear_ahead();
    return true;
  }
  [[nodiscard]] std::size_t staged_bytes() const { return position_ - published_; }

  /// Whether the reader has less than this left to read.
  bool backlog_below(std::size_t bytes) { return fits(position_ + ring_.capacity - bytes); }

  /// Whether a record of this length can be written now.
  bool has_room(std::size_t length) { return fits(position_ + RingView::footprint(length)); }

  [[nodiscard]] std::uint64_t position() const { return position_; }

 private:
  static constexpr std::size_t cleared_ahead = 8 * cache_line_bytes;
  static constexpr std::size_t owned_ahead = kibibyte;

  template <typename Fill>
  bool stage_with(std::size_t length, Fill fill_record) {
    const std::uint64_t next = position_ + RingView::footprint(length);
    if (!fits(next)) return false;
    // The reader had these lines last. A store that had to wait for one would hold up all others.
    prefetch_line_for_writing(ring_.at(next + owned_ahead));
    prefetch_line_for_writing(ring_.at(next + owned_ahead + cache_line_bytes));
    if (next >= cleared_) {
      ring_.length_at(next).store(0, std::memory_order_relaxed);
      cleared_ = next + cache_line_bytes;
    }
    fill_record(ring_.at(position_) + RingView::header_bytes);
    if (position_ == published_) {
      first_length_ = static_cast<std::uint32_t>(length);
    } else {
      ring_.length_at(position_).store(static_cast<std::uint32_t>(length),
                                       std::memory_order_relaxed);
    }
    position_ = next;
    return true;
  }

  /// The first line comes last. The reader polls it, and would take it back between two stores.
  template <Plain Head>
  static void fill(std::byte* record, const Head& head, ByteView tail) {
    constexpr std::size_t room =
        cache_line_bytes - std::min(RingView::header_bytes + sizeof(Head), cache_line_bytes);
    if (tail.size() > room) {
      copy_bytes(record + sizeof(Head) + room, tail.subspan(room));
      std::memcpy(record + sizeof(Head), tail.data(), room);
    } else {
      copy_bytes(record + sizeof(Head), tail);
    }
    std::memcpy(record, &head, sizeof(Head));
  }

  void clear_ahead() {
    for (; cleared_ < position_ + cleared_ahead && fits(cleared_); cleared_ += cache_line_bytes)
      ring_.length_at(cleared_).store(0, std::memory_order_relaxed);
  }

  bool fits(std::uint64_t next) {
    if (next - released_ < ring_.capacity) return true;
    released_ = ring_.released->load(std::memory_order_acquire);
    return next - released_ < ring_.capacity;
  }

  RingView ring_;
  std::uint64_t position_ = 0;
  std::uint64_t released_ = 0;
  std::uint64_t published_ = 0;
  /// From `position_` to here, each line starts with a zero or with the reader's seal.
  std::uint64_t cleared_ = cache_line_bytes;
  std::uint32_t first_length_ = 0;
};

class RingReader {
 public:
  explicit RingReader(RingView ring) : ring_(ring) {}

  /// The word that stops being zero when the next record comes.
  [[nodiscard]] std::uint32_t& next_word() const { return ring_.word_at(position_); }
  [[nodiscard]] bool ready() const { return RingView::poll(next_word()); }

  /// The next record, which stays in place until `release`, or nothing. A length that was
  /// scribbled on is cut to the record limit.
  ByteSpan read() {
    const std::size_t stored = ring_.length_at(position_).load(std::memory_order_acquire);
    if (stored == 0) return {};
    const ByteSpan record{ring_.at(position_) + RingView::header_bytes,
                          std::min(stored, ring_.record_limit)};
    position_ += RingView::footprint(record.size());
    prefetch_line(ring_.at(position_));
    return record;
  }

  /// Gives the writer back the room of every record read so far.
  void release() const { ring_.released->store(position_, std::memory_order_release); }

  /// Ends the ring here, unless another record has come. Nothing may be read after a success.
  [[nodiscard]] bool try_to_seal() const {
    std::uint32_t none = 0;
    return ring_.length_at(position_).compare_exchange_strong(none, RingView::seal);
  }

  [[nodiscard]] std::uint64_t position() const { return position_; }

 private:
  RingView ring_;
  std::uint64_t position_ = 0;
};

}  // namespace orrery
