// Short reads that a thread of the owner answers, if it is in the library anyway. They travel in
// pair rings or on a direct connection.
//
//   read --> queued --> asked --> answered: it succeeds
//              |          | any doubt
//              +----------+--> the agent
//
// A read changes nothing, so it needs no mark and no fence. One that is repeated through the agent
// just ignores its late answer. The owner copies from its own memory, and refuses whatever it can't
// serve at once. The agents then find the cause. journal/reads-that-the-owner-answers.md has the
// alternatives.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "base/reserve.hpp"
#include "core/bypass/backoff.hpp"
#include "core/bypass/pair_host.hpp"
#include "wire/commands.hpp"

namespace orrery::core {

class ShortReads {
 public:
  static constexpr std::size_t longest = 64 * kibibyte;
  /// Writes a record with that serial and payload to the owner. False if there is no room.
  using Ask = absl::FunctionRef<bool(Tag serial, ByteView request)>;

  ShortReads(PairHost& host, PolledWords& words) : host_(host), words_(words) {}
  ShortReads(const ShortReads&) = delete;
  ShortReads& operator=(const ShortReads&) = delete;
  ~ShortReads() { words_.set_has_reads(false); }

  // The reader's side.

  static bool suits(const wire::AccessCommand& command) {
    return command.mode == wire::AccessMode::read && command.buffer.length > 0 &&
           command.buffer.length <= longest && !reserve::is_low();
  }
  /// False if the caller has to submit the command.
  bool read(const wire::AccessCommand& command, Ask ask);
  [[nodiscard]] bool awaits(wire::PeerId owner) const {
    const auto found = lines_.find(owner);
    return found != lines_.end() && !found->second.reads.empty();
  }
  /// Returns whether a read has succeeded.
  bool take_answer(wire::PeerId owner, Incarnation incarnation, Tag serial, ByteView bytes,
                   Ask ask);
  /// Repeats the reads that are late. The host looks for answers between two calls.
  void expire(Instant now);
  /// Comes before any command that must find all requests with the agent.
  void repeat_all();
  /// For a peer that has left.
  void forget(wire::PeerId owner);

  // The owner's side.

  /// The host may list a region once it is exposed, and strikes it off before its withdrawal
  /// returns. One that is not listed is left to the agent.
  std::map<Key, wire::Extent>& readable_regions() { return readable_regions_; }
  /// What to answer with, which is in memory. It is empty for a refusal.
  wire::Extent locate(ByteView request);
  /// A region may change while it is read, so an answer with a checksum is sent from a copy. That
  /// lasts until the next call, and is empty for a refusal.
  ByteView copy(wire::Extent part) {
    const ByteSpan bytes = std::span{copy_}.first(part.length);
    return !bytes.empty() && host_.read_buffer(part.address, bytes) ? bytes : ByteSpan{};
  }
  [[nodiscard]] std::uint64_t requests_seen() const { return requests_seen_; }

 private:
  /// The reads of one owner, which answers them in order.
  struct Line {
    reserve::Vector<wire::AccessCommand> reads;
    std::size_t asked = 0;
    std::uint64_t asked_bytes = 0;
    std::uint64_t first_serial = 0;
    std::optional<Instant> moved_at;
    /// A lap ends once the reads that were in line at its start have ended.
    std::uint64_t first_after_lap = 0;
    Instant lap_began_at;
    bool is_overdue = false;
    Backoff backoff;
  };

  static void ask_more(Line& line, Ask ask);
  void repeat(Line& line);
  void publish();

  PairHost& host_;
  PolledWords& words_;
  reserve::Map<wire::PeerId, Line> lines_;
  reserve::Vector<Line*> busy_;  ///< Those that have reads.
  std::uint64_t reads_so_far_ = 0;
  std::uint64_t requests_seen_ = 0;
  std::map<Key, wire::Extent> readable_regions_;
  std::array<std::byte, longest> copy_;
};

}  // namespace orrery::core
