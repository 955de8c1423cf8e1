// Gets completions, and the small payloads that come with them, into one rank's report ring.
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

/// The rank copies each payload from the ring to its buffer. If its application doesn't come for
/// them soon, its progress thread is called, so they are in place whether or not it ever looks.
///
/// When the ring is full, reports wait here until that thread has made room. There is at most one
/// for each of the rank's requests, and `backlog_limit` bounds the rest.
///
/// While the rank's memory is held up, those that depend on that are kept back, so no copy lands
/// after its completion. The others pass them, as far as a Holdback allows.
class Reporter {
 public:
  static constexpr std::size_t backlog_limit =
      2 * sizeof(wire::CompletionReport) * wire::request_limit;
  /// How long a payload may lie in the ring before the progress thread is called.
  static constexpr Duration lying_limit = 4ms;

  Reporter(ipc::Channel& channel, Copier& memory)
      : channel_(channel), memory_(memory), writer_(channel.reports) {}

  /// False while so many payloads wait for room that the next is better written to its buffer.
  [[nodiscard]] bool takes_payload() const { return backlog_payload_bytes_ < 4 * mebibyte; }
  void complete(wire::CompletionReport report, ByteView payload);
  void announce(const wire::PeerReport& report);
  /// These two are for a holdup only.
  void complete_after_holdup(const wire::CompletionReport& report, ByteView payload);
  void announce_after_holdup(const wire::PeerReport& report);
  /// No report passes another from now on. The end of a leave must be the last.
  void keep_order() { keeps_order_ = true; }

  /// Ends a round of reports, and wakes the rank if it sleeps.
  void flush(Instant now) {
    if (written_ || lying_ || !backlog_.empty() || holdback_) catch_up(now);
  }
  /// When `flush` must be called again, though nothing else happens.
  [[nodiscard]] std::optional<Instant> next_visit(Instant now) const;
  [[nodiscard]] bool overflows() const {
    return backlog_.size() + held_.size() * sizeof(wire::CompletionReport) > backlog_limit;
  }

 private:
  /// Payloads that the rank may not have taken yet.
  struct Lying {
    std::uint64_t end;  ///< In the ring.
    Instant due;
  };

  /// A report in a holdup.
  struct Held {
    std::variant<wire::CompletionReport, wire::PeerReport> report;
    std::vector<std::byte> payload;
  };

  template <typename Report>
  void write_in_order(const Report& report, ByteView payload = {});
  template <typename Report>
  bool write(const Report& report, ByteView payload = {});
  void catch_up(Instant now);
  void write_backlog();
  void watch_payloads(Instant now);
  [[nodiscard]] std::uint64_t released() const {
    return channel_.reports.released.load(std::memory_order_acquire);
  }

  /// Comes before each report. True in a holdup.
  bool follow_holdup() {
    if (memory_.is_held_up() != holdback_.has_value()) [[unlikely]] {
      holdback_ ? end_holdback() : begin_holdback();
    }
    return holdback_.has_value();
  }
  void begin_holdback();
  void end_holdback();
  [[nodiscard]] bool may_pass(const wire::CompletionReport& report, ByteView payload) const;

  ipc::Channel& channel_;
  Copier& memory_;
  ipc::RingWriter writer_;
  bool written_ = false;

  ByteQueue backlog_;  ///< Reports, each followed by its payload.
  std::size_t backlog_payload_bytes_ = 0;
  std::uint64_t full_at_ = 0;             ///< Where the rank stood when the backlog was last tried.
  std::uint64_t called_at_ = UINT64_MAX;  ///< Where it stood when a full ring last had it called.

  std::optional<Lying> lying_;
  std::uint64_t fresh_end_ = 0;  ///< The end of the last payload that is not in `lying_`, or 0.

  std::optional<core::Holdback> holdback_;  ///< In a holdup.
  std::deque<Held> held_;
  bool keeps_order_ = false;
};

}  // namespace orrery::agent
