// The ring in which one endpoint sends small messages to another of its machine. Only those two map
// it. Each keeps its position in private memory and checks what it loads, so the other may scribble
// on the ring, but can't make it leave the ring. All zeroes is the initial state.
//
// A record starts at a cell, with a word that the writer has cleared beforehand. Both sides change
// that word atomically, so it decides every race between them:
//
//              the reader stops looking           the reader stops for good
//   empty ------------------------------> armed --------------------------> sealed
//     | the writer publishes                | the writer publishes, and       | the writer
//     v                                     v must wake the reader            v has failed
//   record                                record
#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "wire/contexts.hpp"
#include "wire/identity.hpp"

namespace orrery::wire {

enum class PairRecord : std::uint32_t {
  message,
  /// Of a transfer. The tag is that one's serial, and the immediate data is the chunk's offset. An
  /// empty chunk says that no more will come.
  chunk,
  offer,         ///< A message that only a waiting receive may take. See OfferWord.
  pooled_offer,  ///< The same, with a PooledPayload in place of its bytes.
  enquiry,       ///< Asks whether such an offer would be taken.
  read,          ///< Its payload is a ReadRequest, and its tag a serial.
  data,          ///< Answers the read with that serial. Without a payload, it refuses that.
};

struct ReadRequest {
  Key key;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

/// It follows the record's word, and the payload follows it.
struct PairEnvelope {
  Context context;
  PairRecord kind{};
  Tag tag;
  std::uint64_t immediate = 0;
};

/// A place in the writer's send pool.
struct PooledPayload {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

/// Decides an offer or an enquiry, which is known by its record's end. The writer has one open at
/// most, and either side may close it, so neither ever waits for the other.
class OfferWord {
 public:
  enum class Verdict : std::uint8_t { open, accepted, declined, withdrawn };

  [[nodiscard]] Verdict verdict_on(std::uint64_t end) const {
    return verdict_in(word_.load(), end);
  }
  /// Returns the verdict that stands.
  Verdict decide(std::uint64_t end, Verdict verdict) {
    std::uint64_t seen = word_.load();
    if (verdict_in(seen, end) == Verdict::open &&
        word_.compare_exchange_strong(seen, end | static_cast<std::uint64_t>(verdict))) {
      return verdict;
    }
    const Verdict other = verdict_in(seen, end);
    return other != Verdict::open ? other : Verdict::withdrawn;
  }

 private:
  /// A record ends at a whole cell, which leaves the lowest bits free.
  static Verdict verdict_in(std::uint64_t word, std::uint64_t end) {
    if (word <= end) return Verdict::open;
    return word - end < 4 ? static_cast<Verdict>(word - end) : Verdict::withdrawn;
  }

  std::atomic<std::uint64_t> word_;
};

/// Only the reader writes this, except for `offers`.
struct PairHeader {
  /// A set of private contexts has one bit for all those whose numbers are equal modulo its size.
  static constexpr std::size_t context_words = 8;
  static constexpr std::size_t word_of(Context context) {
    return context.value / 64 % context_words;
  }
  static constexpr std::uint64_t bit_of(Context context) {
    return std::uint64_t{1} << context.value % 64;
  }

  /// How many of the writer's messages have come through the agent. The writer uses the ring only
  /// while that is all of them, so no message overtakes one that has taken the other way.
  std::atomic<std::uint64_t> admitted;
  /// The private contexts in which a message might be refused. Only the agent can tell.
  std::array<std::atomic<std::uint64_t>, context_words> doubtful;
  /// Not 0 if the reader has mapped the writer's send pool.
  std::atomic<std::uint64_t> reads_pool;
  /// The reader's position, as far as it has given the room back.
  alignas(2 * cache_line_bytes) std::atomic<std::uint64_t> released;
  /// The end of the last pooled offer whose bytes the reader has done with.
  std::atomic<std::uint64_t> pool_released;
  alignas(2 * cache_line_bytes) OfferWord offers;
};

/// Where a ring lies. Its capacity is a power of two.
class PairRing {
 public:
  /// A record takes whole cells, so a ring's size also limits the envelopes that it holds.
  static constexpr std::uint32_t cell_bytes = 256;
  static constexpr std::uint32_t smallest = 4 * kibibyte;
  static constexpr std::uint32_t largest = 512 * kibibyte;

  // Any other word is one more than the length of a payload.
  static constexpr std::uint32_t empty = 0;
  static constexpr std::uint32_t armed = UINT32_MAX - 1;
  static constexpr std::uint32_t sealed = UINT32_MAX;

  static constexpr std::size_t envelope_offset = 8;
  static constexpr std::size_t payload_offset = envelope_offset + sizeof(PairEnvelope);

  static constexpr std::uint32_t payloads_in_a_ring = 4;
  static constexpr std::size_t longest_payload = largest / payloads_in_a_ring;
  static constexpr std::size_t footprint(std::size_t length) {
    return round_up(payload_offset + length, cell_bytes);
  }
  /// A record that starts near the end runs on past the capacity, so none is ever split.
  static constexpr std::size_t bytes_for(std::uint32_t capacity) {
    return sizeof(PairHeader) + capacity + capacity / payloads_in_a_ring;
  }

  /// Whether the reader has anything to do at this word. Meanwhile it fetches the lines that it
  /// needs next for a short record, so that their misses don't follow one another.
  static bool poll(std::uint32_t& word) {
    prefetch_line(reinterpret_cast<const std::byte*>(&word) + cache_line_bytes);
    prefetch_line(reinterpret_cast<const std::byte*>(&word) + cell_bytes);
    const std::uint32_t value = std::atomic_ref(word).load(std::memory_order_relaxed);
    return value != empty && value != armed;
  }

  PairRing(std::byte* start, std::uint32_t capacity) : start_(start), capacity_(capacity) {}

  [[nodiscard]] PairHeader& header() const { return *reinterpret_cast<PairHeader*>(start_); }
  [[nodiscard]] std::uint32_t capacity() const { return capacity_; }
  [[nodiscard]] std::size_t payload_limit() const { return capacity_ / payloads_in_a_ring; }
  [[nodiscard]] std::byte* at(std::uint64_t position) const {
    return start_ + sizeof(PairHeader) + (position & (capacity_ - 1));
  }
  [[nodiscard]] std::uint32_t& word_at(std::uint64_t position) const {
    return *reinterpret_cast<std::uint32_t*>(at(position));
  }

 private:
  std::byte* start_;
  std::uint32_t capacity_;
};

class PairWriter {
 public:
  enum class Outcome : std::uint8_t { published, must_wake, sealed, bad_buffer };

  explicit PairWriter(PairRing ring) : ring_(ring) {}

  [[nodiscard]] const PairRing& ring() const { return ring_; }
  [[nodiscard]] std::uint64_t position() const { return position_; }
  bool has_room(std::size_t length) { return fits(position_ + PairRing::footprint(length)); }
  bool is_empty() { return fits(position_ + ring_.capacity() - 1); }

  /// The payload must be within the ring's limit, and have room. `copy(target, source)` returns
  /// false if the source is bad. Nothing more may be written after `sealed`.
  template <typename Copy>
  Outcome write(const PairEnvelope& envelope, ByteView payload, Copy copy) {
    return fill(envelope, payload.size(), [&](ByteSpan part, std::size_t offset) {
      return copy(part.data(), payload.subspan(offset, part.size()));
    });
  }
  /// The same, where `read(part, offset)` gets each part of the payload. None is empty.
  template <typename Read>
  Outcome fill(const PairEnvelope& envelope, std::size_t length, Read read) {
    std::byte* record = ring_.at(position_);
    // The first line comes last. The reader polls it, and would take it back between two stores.
    constexpr std::size_t in_first_line = cache_line_bytes - PairRing::payload_offset;
    const std::size_t front = std::min(length, in_first_line);
    if ((length > front && !read({record + cache_line_bytes, length - front}, front)) ||
        (front > 0 && !read({record + PairRing::payload_offset, front}, 0))) [[unlikely]] {
      cleared_ = position_ + PairRing::cell_bytes;
      return Outcome::bad_buffer;
    }
    *reinterpret_cast<PairEnvelope*>(record + PairRing::envelope_offset) = envelope;
    const std::uint64_t next = position_ + PairRing::footprint(length);
    if (next >= cleared_) {
      cleared_ = next;
      clear_next();
    }
    const std::uint32_t found =
        std::atomic_ref(ring_.word_at(position_)).exchange(static_cast<std::uint32_t>(length + 1));
    if (found != PairRing::empty && found != PairRing::armed) return Outcome::sealed;
    position_ = next;
    while (cleared_ < next + cleared_ahead && cleared_ - released_ < ring_.capacity()) clear_next();
    return found == PairRing::armed ? Outcome::must_wake : Outcome::published;
  }

 private:
  static constexpr std::size_t cleared_ahead = std::size_t{4} * PairRing::cell_bytes;

  /// The reader had these lines last, and a store that waited for one would hold up all others.
  void clear_next() {
    prefetch_line_for_writing(ring_.at(cleared_ + cleared_ahead));
    std::atomic_ref(ring_.word_at(cleared_)).store(PairRing::empty, std::memory_order_relaxed);
    cleared_ += PairRing::cell_bytes;
  }
  bool fits(std::uint64_t next) {
    if (next - released_ < ring_.capacity()) return true;
    released_ = ring_.header().released.load(std::memory_order_acquire);
    return next - released_ < ring_.capacity();
  }

  PairRing ring_;
  std::uint64_t position_ = 0;
  std::uint64_t released_ = 0;
  /// The words from `position_` to here have been cleared, and the reader may have changed the
  /// first.
  std::uint64_t cleared_ = PairRing::cell_bytes;
};

class PairReader {
 public:
  /// It lies in the ring until `release`. The writer may still scribble on it, so each field is to
  /// be read once.
  struct Record {
    const PairEnvelope& envelope;
    ByteView payload;
  };

  explicit PairReader(PairRing ring) : ring_(ring) {}

  [[nodiscard]] const PairRing& ring() const { return ring_; }
  [[nodiscard]] std::uint64_t position() const { return position_; }
  [[nodiscard]] std::uint32_t& next_word() const { return ring_.word_at(position_); }
  /// Whether `read` has met a record that no writer would have made.
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }

  /// Between two releases it gives a ring's worth at most, whatever the writer does.
  std::optional<Record> read() {
    const std::uint32_t word = std::atomic_ref(next_word()).load(std::memory_order_acquire);
    if (word == PairRing::empty || word == PairRing::armed) return std::nullopt;
    const std::size_t length = word - 1;
    const std::uint64_t next = position_ + PairRing::footprint(length);
    is_damaged_ |= length > ring_.payload_limit() || next - released_ >= ring_.capacity();
    if (is_damaged_) return std::nullopt;
    const std::byte* start = ring_.at(std::exchange(position_, next));
    prefetch_line(ring_.at(next));
    return Record{*reinterpret_cast<const PairEnvelope*>(start + PairRing::envelope_offset),
                  {start + PairRing::payload_offset, length}};
  }

  /// For a reader that has found several records in a row, the last of that length. The writer is
  /// then likely to be well ahead, and a line takes as long to come as several records take to
  /// match.
  void prefetch_burst(std::size_t length) const {
    for (const std::size_t ahead : {2, 6})
      prefetch_line(ring_.at(position_ + ahead * PairRing::footprint(length)));
  }

  /// Gives the writer back the room of every record read so far.
  void release() {
    ring_.header().released.store(released_ = position_, std::memory_order_release);
  }

  // These two are false if there is something to read first.
  [[nodiscard]] bool try_to_arm() const { return try_to_mark(PairRing::armed); }
  /// Nothing may be read after a success.
  [[nodiscard]] bool try_to_seal() const { return try_to_mark(PairRing::sealed); }

 private:
  [[nodiscard]] bool try_to_mark(std::uint32_t mark) const {
    const std::atomic_ref word(next_word());
    std::uint32_t found = word.load(std::memory_order_relaxed);
    if (found != PairRing::empty && found != PairRing::armed) return false;
    return found == mark || word.compare_exchange_strong(found, mark);
  }

  PairRing ring_;
  std::uint64_t position_ = 0;
  std::uint64_t released_ = 0;
  bool is_damaged_ = false;
};

}  // namespace orrery::wire
