// Histories written by hand, for the checker's own tests.
#pragma once

#include <deque>
#include <sstream>
#include <string>

#include "faults/checker/checks.hpp"
#include "faults/checker/progress.hpp"
#include "orrery/orrery.hpp"

namespace orrery::faults {

/// Three machines of one rank each, which join at 0 s and leave at 100 s. Times are in seconds.
/// Everything it adds is well-behaved, until a test doctors the entry that it got back.
class Story {
 public:
  /// The position of a process in the story. The first three are ranks 0 to 2.
  using Process = std::size_t;

  Story() {
    for (int rank = 0; rank < 3; ++rank) start(rank, 0);
  }

  Process start(int rank, double time) {
    const Process process = scripts_.size();
    scripts_.push_back({.header = {.life = static_cast<std::uint32_t>(process + 1),
                                   .rank = Rank{rank},
                                   .size = 3,
                                   .ranks_per_machine = 1,
                                   .last_look = 100 * second}});
    add(process, {.value = process >= 3, .kind = Kind::join}, time, time);
    return process;
  }

  void end_without_leaving(Process process, double time) {
    scripts_[process].leaves = false;
    scripts_[process].header.last_look = from_seconds(time);
  }

  void limit_envelopes() {
    for (Script& script : scripts_) script.entries.front().subject = 1;
  }

  void mix_collectives() {
    for (Script& script : scripts_) script.entries.front().tag = 1;
  }

  void fault(const std::string& line) { log_ += line + "\n"; }

  Entry& add(Process process, Entry entry, double posted, double finished) {
    entry.posted = from_seconds(posted);
    entry.still_unfinished = entry.finished = from_seconds(finished);
    entry.state = State::finished;
    entry.own = incarnation(process);
    return scripts_[process].entries.emplace_back(entry);
  }

  /// An operation of `process` that names the process `peer`.
  Entry& call(Process process, Kind kind, Process peer, double posted, double finished,
              Cause cause = Cause::none) {
    const bool message = kind >= Kind::send && kind <= Kind::probe;
    return add(process,
               {.incarnation = cause == Cause::none ? incarnation(peer) : Incarnation{},
                .length = 8,
                .peer = rank(peer),
                .reported_peer = rank(peer),
                .kind = kind,
                .lane = message ? Lane::mail : Lane::none,
                .cause = cause},
               posted, finished);
  }

  Entry& send(Process from, Process to, double time, Kind kind = Kind::send) {
    return call(from, kind, to, time, time + 0.01);
  }

  Entry& receive(Process by, const Entry& sent, double time) {
    const Name message = name(sent);
    Entry& entry = call(by, Kind::receive, life_of(message) - 1, time, time + 0.01);
    entry.value = message;
    entry.reported_length = sent.length;
    return entry;
  }

  Entry& access(Process visitor, Kind kind, const Entry& exposed, double time,
                std::uint64_t value = 0) {
    Entry& entry = call(visitor, kind, life_of(name(exposed)) - 1, time, time + 0.01);
    entry.subject = name(exposed);
    entry.value = value;
    return entry;
  }

  Entry& wildcard(Process process, Process lost, double posted, double finished) {
    Entry& entry = call(process, Kind::receive, lost, posted, finished, Cause::peer_unreachable);
    entry.peer = any_source;
    entry.lane = Lane::silence;
    return entry;
  }

  /// An event, and its acknowledgement a tenth of a second later, which is returned.
  Entry& tell(Process process, PeerChange change, Process peer, double time) {
    Entry& event = call(process, Kind::event, peer, time, time);
    event.tag = static_cast<std::uint32_t>(change);
    Entry& answer = call(process, Kind::acknowledge, peer, time + 0.1, time + 0.1);
    answer.subject = position_of(name(event));
    return answer;
  }

  /// Machines 0 and 1 are cut from 10 s to 20 s. Both are told at 13 s and again at 21 s.
  /// Returns rank 1's acknowledgement of the loss.
  Entry& cut() {
    fault("10 20 cut 0 1");
    tell(0, PeerChange::lost, 1, 13);
    Entry& answer = tell(1, PeerChange::lost, 0, 13);
    tell(0, PeerChange::resumed, 1, 21);
    tell(1, PeerChange::resumed, 0, 21);
    return answer;
  }

  /// Rank 0 is killed at 10 s, and rank 1 is told of that and of the successor, which is returned.
  Process restart() {
    fault("10 10 kill-rank 0");
    end_without_leaving(0, 10);
    const Process successor = start(0, 11);
    tell(1, PeerChange::lost, 0, 10.1);
    tell(1, PeerChange::restarted, successor, 11.1);
    return successor;
  }

  Entry& barrier(Process process, double posted, double finished, Cause cause = Cause::none) {
    return add(process,
               {.subject = 22,
                .tag = static_cast<std::uint32_t>(Operation::barrier),
                .reported_peer = Rank{0},
                .kind = Kind::collective,
                .cause = cause},
               posted, finished);
  }

  [[nodiscard]] Name name(const Entry& entry) const {
    for (const Script& script : scripts_) {
      for (std::uint32_t position = 0; position < script.entries.size(); ++position) {
        if (&script.entries[position] == &entry) return name_of(script.header.life, position);
      }
    }
    return 0;
  }

  [[nodiscard]] static Incarnation incarnation(Process process) { return {100 + process}; }

  [[nodiscard]] Verdict verdict(Tolerances tolerances = {}) const {
    Verdict verdict;
    with_history(tolerances, [&](const History& history) { check_all(history, verdict); });
    return verdict;
  }

  /// On links of 100 MB/s with a round trip of 1 ms, and with any further lines of the host log.
  [[nodiscard]] Punctuality punctuality(const std::string& more = "") const {
    std::istringstream log("network-rate 1e8\ncopy-rate 1e9\nround-trip 0.001\n" + more);
    Punctuality result;
    with_history({.skew = 0}, [&](const History& history) {
      result = check_progress(history, read_host_log(log));
    });
    return result;
  }

  /// The names of the checks that fail, in order and with spaces between.
  [[nodiscard]] std::string failures(Tolerances tolerances = {}) const {
    std::string names;
    const Verdict result = verdict(tolerances);
    for (const auto& [check, violations] : result.by_check()) {
      names += (names.empty() ? "" : " ") + check;
    }
    return names;
  }

 private:
  struct Script {
    Header header;
    std::deque<Entry> entries;
    bool leaves = true;
  };

  template <typename Action>
  void with_history(Tolerances tolerances, Action action) const {
    std::deque<std::vector<Entry>> records;
    std::vector<Life> lives;
    for (const Script& script : scripts_) {
      auto& record = records.emplace_back(script.entries.begin(), script.entries.end());
      if (script.leaves) {
        const Time end = script.header.last_look;
        record.push_back({.posted = end,
                          .still_unfinished = end,
                          .finished = end,
                          .kind = Kind::leave,
                          .state = State::finished});
      }
      lives.emplace_back(script.header, record);
    }
    std::istringstream log(log_);
    action(History(std::move(lives), read_fault_log(log), tolerances));
  }

  [[nodiscard]] Rank rank(Process process) const { return scripts_[process].header.rank; }

  std::deque<Script> scripts_;
  std::string log_;
};

inline void end_at(Entry& entry, double time) {
  entry.still_unfinished = entry.finished = from_seconds(time);
}

}  // namespace orrery::faults
