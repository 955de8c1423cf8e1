// What happened in one job, with the indexes that the checks share.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <unordered_map>
#include <vector>

#include "faults/checker/fault_log.hpp"
#include "faults/checker/outages.hpp"
#include "faults/record.hpp"

namespace orrery::faults {

/// A peer event, with what became of it.
struct Notice {
  const Entry* event = nullptr;
  const Entry* answer = nullptr;         ///< Its acknowledgement.
  const Entry* peer_return = nullptr;    ///< The first return, from this event on.
  const Entry* return_answer = nullptr;  ///< The acknowledgement of that.

  [[nodiscard]] PeerChange change() const { return static_cast<PeerChange>(event->tag); }
};

/// One process of a rank.
class Life {
 public:
  /// Ignores the unused room at the end of `all`.
  Life(const Header& the_header, std::span<const Entry> all);

  [[nodiscard]] int rank() const { return header.rank.value; }
  [[nodiscard]] Time start() const {
    return entries.empty() ? header.last_look : entries[0].posted;
  }
  [[nodiscard]] std::uint32_t position(const Entry& entry) const { return &entry - entries.data(); }
  [[nodiscard]] bool limits_envelopes() const { return entries.front().subject != 0; }
  [[nodiscard]] bool mixes_collectives() const { return entries.front().tag != 0; }
  /// Whether its leave has returned, and so has been heard by every machine that was in reach.
  [[nodiscard]] bool has_announced_leave() const {
    return leave != nullptr &&
           (leave->succeeded() || (leave->failed() && leave->cause == Cause::peer_unreachable));
  }
  /// The last time at which `entry` is known not to have ended.
  [[nodiscard]] Time pending_until(const Entry& entry) const;
  [[nodiscard]] std::span<const Notice> notices(Rank peer) const;
  /// Whether it had been told of a loss of `peer`, and had not acknowledged the return.
  [[nodiscard]] bool knew_lost(Rank peer, Time time) const;
  /// The last acknowledgement about `peer` in that time, if any.
  [[nodiscard]] const Entry* answer_between(Rank peer, Time from, Time to) const;
  [[nodiscard]] bool gave_up_between(Rank peer, Time from, Time to) const;
  /// The `withdraw` of the region that was exposed as `name`, if any.
  [[nodiscard]] const Entry* withdrawal_of(Name name) const;

  Header header;
  std::span<const Entry> entries;
  const Entry* leave = nullptr;
  /// The stretches of more than 2 s in which it made no call.
  std::vector<const Entry*> long_computes;
  std::map<Rank, std::vector<Notice>> notices_by_peer;

 private:
  void add_answer(const Entry& answer);

  std::unordered_map<Name, const Entry*> withdrawals_;
};

/// The faults that came between some ranks.
class Weather {
 public:
  explicit Weather(std::vector<const Fault*> the_faults);

  /// The start of the first kill, or silence too long to be harmless, that overlaps that time.
  [[nodiscard]] Time severe_since(Time from, Time to) const;
  /// Whether that allows a loss to be reported in that time.
  [[nodiscard]] bool excuses(Time from, Time to) const {
    return severe_since(from - error_deadline, to) != never;
  }
  /// The end of the last fault that had started by `time`.
  [[nodiscard]] Time clear_since(Time time) const;

  std::vector<const Fault*> faults;

 private:
  std::vector<std::pair<Time, Time>> severe_;
};

struct Tolerances {
  /// The most by which two machines' clocks, or one and the fault log's, may differ.
  Time skew = millisecond;
  /// A transfer between undisturbed peers that takes longer has stalled.
  Time stall = second;
  /// How long after a fault's end the event of the peer's return may come.
  Time reunion = 10 * second;
  /// Whether machines that were killed took their records with them.
  bool lost_records = false;
};

/// How a replacement looks to the processes that were only paused. To all others it is a kill.
struct Exile {
  const Fault* replacement = nullptr;
  Fault pause;
  Fault cut;    ///< From the job, for good.
  Fault doubt;  ///< From other zombies: it allows errors, but owes none.
};

struct Located {
  const Life* life = nullptr;
  const Entry* entry = nullptr;
  explicit operator bool() const { return entry != nullptr; }
};

class History {
 public:
  History(std::vector<Life> the_lives, std::vector<Fault> the_faults, Tolerances the_tolerances);
  History(const History&) = delete;

  [[nodiscard]] Place place(int rank) const { return {rank, rank / ranks_per_machine}; }
  [[nodiscard]] int machines() const { return (size + ranks_per_machine - 1) / ranks_per_machine; }
  /// When the first process started.
  [[nodiscard]] Time origin() const { return origin_; }
  /// In the order in which they started.
  [[nodiscard]] std::span<const Life> lives_of(int rank) const;
  [[nodiscard]] Located find(Rank rank, Name name) const;
  /// Whether its machine was killed, and so may have taken a record with it.
  [[nodiscard]] bool may_lack_records(int rank) const;
  /// Whether it had begun to leave, and no successor had had the time to become known.
  [[nodiscard]] bool has_left(Rank rank, Time by) const;
  /// Null unless `life` is a zombie.
  [[nodiscard]] const Exile* exile_of(const Life& life) const;
  /// Whether the two ran in the same machine's place, one as a zombie and one after it.
  [[nodiscard]] bool are_rivals(const Life& one, const Life& other) const;
  [[nodiscard]] const Weather& between(const Life& life, Rank peer) const;
  /// The faults between the two, and the times at which either had yet to acknowledge the other.
  [[nodiscard]] const Outages& outages(const Life& life, Rank peer) const;
  /// When an error is due whose clock starts at `from`: 5 s later, or 0.5 s after `life` wakes if
  /// it is paused then.
  [[nodiscard]] Time deadline(const Life& life, Time from) const;

  std::vector<Life> lives;
  std::vector<Fault> faults;
  Tolerances tolerances;
  int size = 0;
  int ranks_per_machine = 1;

 private:
  void add_exiles(const Fault& replacement);
  void add_unacknowledged(const Life& life, Rank peer, std::vector<Span>& spans) const;

  Time origin_ = never;
  std::unordered_map<const Life*, Exile> exiles_;
  mutable std::unordered_map<std::uint64_t, Weather> weather_;
  mutable std::unordered_map<std::uint64_t, Outages> outages_;
};

inline bool is_send(const Entry& entry) {
  return entry.kind >= Kind::send && entry.kind <= Kind::send_buffered;
}
inline bool is_access(const Entry& entry) {
  return entry.kind >= Kind::read && entry.kind <= Kind::trespass;
}
/// Whether it is a request that names a peer, and ends only with that peer's help.
inline bool needs_peer(const Entry& entry) {
  return entry.peer.value >= 0 &&
         (entry.kind == Kind::send || entry.kind == Kind::send_synchronous ||
          entry.kind == Kind::receive || is_access(entry));
}
inline bool is_delivery(const Entry& entry) {
  return entry.kind == Kind::receive && entry.state == State::finished &&
         (entry.cause == Cause::none || entry.cause == Cause::truncated);
}
/// Whether it may have matched a message without any way to say so.
inline bool is_blind(const Entry& entry) {
  return entry.kind == Kind::receive &&
         (entry.state != State::finished || (entry.cause == Cause::agent_lost && entry.value == 0));
}
/// Whether `blind` was still there when the message was sent.
inline bool could_have_taken(const Entry& blind, const Entry& send, Time skew) {
  return blind.state == State::unfinished || blind.finished + skew >= send.posted;
}
/// Whether the tag of `send` passes the filter of `receive`, in the same lane.
inline bool accepts(const Entry& receive, const Entry& send) {
  return receive.lane == send.lane &&
         (send.lane != Lane::pile ||
          ((send.tag ^ wanted_by(receive.subject)) & ~ignored_by(receive.subject)) == 0);
}
inline bool reports_a_loss(const Entry& entry) {
  return entry.failed() && entry.cause >= Cause::peer_died && entry.cause <= Cause::group_broken;
}
/// Whether both are known, and are not the same.
inline bool differ(Incarnation one, Incarnation other) {
  return one != other && one != Incarnation{} && other != Incarnation{};
}

}  // namespace orrery::faults
