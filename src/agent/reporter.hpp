// Gets completions, and the small payloads that come with them, into one rank.
#pragma once

#include <deque>
#include <optional>
#include <variant>
#include <vector>

#include "agent/copier.hpp"
#include "base/byte_queue.hpp"
#include "core/holdback.hpp"
#include "ipc/channel.hpp"
#include "wire/reports.hpp"

namespace orrery::agent {

/// A rank that is looking gets a small payload through the ring, with no system call. One that
/// turns out to be computing has its payloads written into its buffers, many to a call, so they
/// are in place whether or not it ever looks.
///
/// When the ring is full, reports wait here until the rank's background thread has made room.
/// There is at most one for each of the rank's requests, and `backlog_limit` bounds the rest.
///
/// While the rank's memory is held up, those that depend on that are kept back, so no copy lands
/// after its completion. The others pass them, as far as a Holdback allows. Their small payloads go
/// through the ring, whether or not the rank is looking.
class Reporter {
 public:
  static constexpr std::size_t backlog_limit =
      2 * sizeof(wire::CompletionReport) * wire::request_limit;

  Reporter(ipc::Channel& channel, Copier& memory)
      : channel_(channel), memory_(memory), writer_(channel.reports) {}

  void complete(wire::CompletionReport report, ByteView payload);
  void announce(const wire::PeerReport& report);
  /// These two are for a holdup only.
  void complete_after_holdup(const wire::CompletionReport& report, ByteView payload);
  void announce_after_holdup(const wire::PeerReport& report);
  /// No report passes another from now on. The end of a leave must be the last.
  void keep_order() { keeps_order_ = true; }

  /// Ends a round of reports, and wakes the rank if it sleeps.
  void flush(Instant now) {
    if (written_ || lying_since_ || !backlog_.empty() || holdback_) catch_up(now);
  }
  /// When `flush` must be called again, though nothing else happens.
  [[nodiscard]] std::optional<Instant> next_visit(Instant now) const;
  /// True once each time that `flush` has filled the ring and has reports left over. Not in a
  /// holdup, as the rank's watchdog must not be left to place payloads that may be slow.
  [[nodiscard]] bool take_ring_full() {
    return !backlog_.empty() && !holdback_ && std::exchange(told_full_at_, full_at_) != full_at_;
  }
  [[nodiscard]] bool overflows() const {
    return backlog_.size() + held_.size() * sizeof(wire::CompletionReport) > backlog_limit;
  }

 private:
  /// A payload that waits for the end of the round. They lie in `staged_` in order.
  struct Staged {
    std::size_t report;  ///< Counted from the first that was ever in the backlog.
    std::size_t length;
  };

  /// Which payloads are on their way.
  enum class Placing : std::uint8_t { none, staged, lying };

  /// A report in a holdup.
  struct Held {
    std::variant<wire::CompletionReport, wire::PeerReport> report;
    std::vector<std::byte> payload;
    /// If its payload is in the copy that is stuck, its place in that.
    std::optional<std::size_t> piece;
  };

  void write_in_order(const wire::CompletionReport& report);
  void write_in_order(const wire::PeerReport& report);
  template <typename Report>
  bool write(const Report& report, ByteView payload = {});
  bool write_lying(wire::CompletionReport report, ByteView payload);
  void stage(wire::CompletionReport report, ByteView payload);
  bool rank_is_looking();
  void catch_up(Instant now);
  void place_staged();
  void write_backlog();
  void place_lying(Instant now);
  void place(Placing placing);
  void finish_placing(Placing placing);
  void let_go_of_ring();
  void note_placed(wire::CompletionReport& report, std::size_t piece) const;
  [[nodiscard]] std::byte* report_of(const Staged& staged) const {
    return backlog_.bytes().data() + (staged.report - backlog_start_);
  }

  // In reporter_holdups.cpp.
  /// Comes before each report. True in a holdup.
  bool follow_holdup() {
    if (memory_.is_held_up() != holdback_.has_value()) [[unlikely]] {
      holdback_ ? end_holdback() : begin_holdback(Placing::none);
    }
    return holdback_.has_value();
  }
  void begin_holdback(Placing stuck);
  void retract_lying(std::deque<Held>& reports);
  void take_backlog(std::deque<Held>& reports, bool is_stuck);
  void offer(Held held);
  bool try_to_pass(const Held& held);
  void hold(Held held);
  void end_holdback();

  ipc::Channel& channel_;
  Copier& memory_;
  ipc::RingWriter writer_;
  bool written_ = false;

  ByteQueue backlog_;
  std::size_t backlog_start_ = 0;
  std::uint64_t full_at_ = 0;  ///< Where the rank stood when the backlog was last tried.
  std::uint64_t told_full_at_ = UINT64_MAX;
  ByteQueue staged_;
  std::vector<Staged> staged_reports_;
  std::vector<ipc::RankMemory::Piece> pieces_;
  std::vector<std::byte*> piece_reports_;

  std::optional<core::Holdback> holdback_;  ///< In a holdup. Nothing is staged then.
  std::deque<Held> held_;
  bool keeps_order_ = false;

  /// The stretch of the ring that may hold payloads which are not in their buffers yet.
  std::uint64_t lying_start_ = 0;
  std::uint64_t lying_end_ = 0;
  std::optional<Instant> lying_since_;
  /// Where the rank stood when it was found not to be looking.
  std::optional<std::uint64_t> idle_at_;
};

}  // namespace orrery::agent
