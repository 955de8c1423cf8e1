// The record that one process of the client leaves behind: a header, then an array of entries.
//
// An entry is appended before its call is made and filled in as the call goes on, in a shared
// mapping of the file, so SIGKILL loses nothing. Its position in the array is its name: a message
// carries the name of its send, by which the checker finds that send without a search.
#pragma once

#include <cstdint>
#include <limits>

#include "orrery/types.hpp"

namespace orrery::faults {

/// Nanoseconds: of the wall clock since 1970, or between two such times.
using Time = std::int64_t;
inline constexpr Time microsecond = 1000;
inline constexpr Time millisecond = 1000 * microsecond;
inline constexpr Time second = 1000 * millisecond;
inline constexpr Time never = std::numeric_limits<Time>::max() / 2;

constexpr Time from_seconds(double seconds) {
  return static_cast<Time>(seconds * second);
}
constexpr double to_seconds(Time time) {
  return static_cast<double>(time) / second;
}
constexpr double to_ms(Time time) {
  return static_cast<double>(time) / millisecond;
}

struct Span {
  Time start = 0;
  Time end = 0;
};

/// An entry of some record of a given rank: the record's `life`, then the entry's position.
using Name = std::uint64_t;
constexpr Name name_of(std::uint32_t life, std::uint32_t position) {
  return Name{life} << 32 | position;
}
constexpr std::uint32_t life_of(Name name) {
  return static_cast<std::uint32_t>(name >> 32);
}
constexpr std::uint32_t position_of(Name name) {
  return static_cast<std::uint32_t>(name);
}

enum class Kind : std::uint8_t {
  none,  ///< Room that was never used.
  /// `value` is whether it was restarted, `subject` whether envelopes were limited, and `tag`
  /// whether its collectives are mixed.
  join,
  leave,
  send,
  send_synchronous,
  send_buffered,  ///< `subject` is the budget for such sends.
  flush,
  receive,  ///< `value` is the name of the send that it matched, if any.
  probe,    ///< Likewise.
  expose,
  withdraw,      ///< `value` and `tag` are the window's counter and written word afterwards.
  read,          ///< These five give the name of the region's `expose` in `subject`.
  write,         ///< `value` is the first word written.
  count,         ///< An atomic increment of the window's counter. `value` is what it found.
  count_shared,  ///< The same, of the counter that all of the owner's neighbours share.
  trespass,      ///< An access that is forged, out of bounds or without the right.
  /// `subject` is the round, `tag` the `Operation`, and `reported_length` the group's age in ms.
  /// In a mixed round, `length` is the turn, and `value` any digest that all members must share.
  collective,
  event,        ///< `tag` is the `PeerChange`.
  acknowledge,  ///< These two give the position of their event in `subject`.
  give_up,
  step,  ///< One exchange with one neighbour.
  compute,
  budget,  ///< `value` is a peak that the agent reports, and `subject` its limit.
};

/// Except in a pile, every receive in a lane accepts every tag of that lane, so each lane from one
/// sender to one receiver is a queue.
enum class Lane : std::uint8_t {
  none,
  halo,      ///< Small. Received by source and exact tag.
  block,     ///< Any size and protocol. Received by source, with part of the tag ignored.
  mail,      ///< Received by source, by wildcard and by claim. Strangers send it too.
  farewell,  ///< Sent last. Odd ranks receive it after even ranks have left.
  silence,   ///< Never sent, so that only a loss can end its wildcard receive.
  pile,      ///< Received out of order. Each receive and probe has its filter in `subject`.
};

constexpr std::uint64_t filter_from(std::uint32_t wanted, std::uint32_t ignored) {
  return std::uint64_t{ignored} << 32 | wanted;
}
constexpr std::uint32_t wanted_by(std::uint64_t filter) {
  return static_cast<std::uint32_t>(filter);
}
constexpr std::uint32_t ignored_by(std::uint64_t filter) {
  return static_cast<std::uint32_t>(filter >> 32);
}

enum class State : std::uint8_t { unfinished, finished, dropped };

/// What the client saw in memory. The bytes themselves are not recorded.
enum Finding : std::uint8_t {
  wrong_bytes = 1,    ///< Not those sent, exposed or reduced.
  overrun = 2,        ///< Bytes changed that the operation had no right to.
  touched_later = 4,  ///< The buffer changed after the completion.
  stale_read = 8,     ///< Older than a store which the owner had told the reader of.
  unsteady = 16,      ///< Not what the only writer last wrote or read there.
  vague_error = 32,   ///< The error of a budget didn't name its setting.
  blanked = 64,       ///< A window holds a word of zeros, which no write carries.
};

struct Entry {
  Time posted = 0;
  /// It ended between these two times. Checks use whichever gives Orrery the benefit of the doubt.
  Time still_unfinished = 0;
  Time finished = 0;
  Incarnation own;          ///< When posted. Zero if it changed during the post.
  Incarnation addressed;    ///< The peer's, as far as the client knew. Otherwise zero.
  Incarnation incarnation;  ///< From the completion or the event.
  std::uint64_t value = 0;
  std::uint64_t subject = 0;
  std::uint32_t tag = 0;
  std::uint32_t length = 0;  ///< Of the buffer.
  std::uint32_t reported_length = 0;
  std::uint32_t collective_bytes = 0;
  /// How long after `posted` the call was made. The client fills the buffer in between.
  std::uint32_t preparation_us = 0;
  Rank peer = no_rank;
  Rank reported_peer = no_rank;
  Kind kind = Kind::none;
  Lane lane = Lane::none;
  State state = State::unfinished;
  Cause cause = Cause::none;
  Protocol protocol = Protocol::automatic;  ///< As proposed, and after a success as reported.
  std::uint8_t findings = 0;
  bool after_computing = false;  ///< The client was not looking when it ended.
  bool cancel_asked = false;
  bool impatient = false;  ///< A probe that doesn't wait, or such a claim that got nothing.

  [[nodiscard]] Time called() const { return posted + preparation_us * microsecond; }
  [[nodiscard]] bool succeeded() const { return state == State::finished && cause == Cause::none; }
  [[nodiscard]] bool failed() const { return state == State::finished && cause != Cause::none; }
};
static_assert(sizeof(Entry) == 104);

struct Header {
  static constexpr std::uint64_t this_format = 0x3230'6463'6572'726f;  // "orrecd02"

  std::uint64_t format = this_format;
  std::uint32_t life = 0;  ///< Random: tells the processes of one rank apart.
  Rank rank;
  std::int32_t size = 0;
  std::int32_t ranks_per_machine = 0;
  /// The last time at which the client found every unfinished request to be so.
  Time last_look = 0;
};

/// Collectives run in teams of this many neighbouring machines, whatever the size of the job.
inline constexpr int machines_per_team = 3;
/// A round of collectives starts this often, in a group that was made this long before.
inline constexpr Time round_period = 500 * millisecond;
inline constexpr Time round_notice = 5 * round_period;

}  // namespace orrery::faults
