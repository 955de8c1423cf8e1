// Gets completions, notices and their payloads into one rank's report ring, and has them read.
#pragma once

#include <optional>

#include "ipc/channel.hpp"
#include "ipc/ring_backlog.hpp"
#include "wire/reports.hpp"

namespace orrery::agent {

/// The rank matches each message and copies each payload itself. If its application doesn't come
/// for them soon, its progress thread is called, so they are in place whether or not it ever looks.
///
/// When the ring is full, records wait here until that thread has made room. There is at most one
/// completion for each of the rank's requests, the engine's credit bounds the messages, and
/// `backlog_limit` bounds the rest.
class Reporter {
 public:
  /// Four times the budget for unexpected payloads takes its place, if that is more.
  static constexpr std::size_t backlog_limit =
      2 * sizeof(wire::CompletionReport) * wire::request_limit;
  /// How long a payload or a notice may lie in the ring before the progress thread is called.
  static constexpr Duration lying_limit = 4ms;
  /// The same for what another rank or a task waits for, if the application has looked lately. If
  /// it hasn't, the thread is called at once.
  static constexpr Duration urgent_lying_limit = 200us;

  explicit Reporter(ipc::Channel& channel)
      : channel_(channel), writer_(channel.reports), previews_(channel.previews) {}

  /// False while so much waits for room that a read's payload is better written to its buffer.
  [[nodiscard]] bool takes_payload() const { return backlog_.bytes() < 4 * mebibyte; }
  void complete(wire::CompletionReport report, ByteView payload);
  void announce(const wire::PeerReport& report);
  void notify(ByteView notice, ByteView payload, bool is_urgent);

  /// Ends a round of reports, and wakes the rank if it sleeps.
  void flush(Instant now) {
    if (has_work()) catch_up(now);
  }
  [[nodiscard]] bool has_work() const { return written_ || lying_ || !backlog_.empty(); }
  /// When `flush` must be called again, though nothing else happens.
  [[nodiscard]] std::optional<Instant> next_visit(Instant now) const;
  [[nodiscard]] bool overflows(std::uint64_t unexpected_bytes) const {
    return backlog_.bytes() > backlog_limit && backlog_.bytes() / 4 > unexpected_bytes;
  }

 private:
  /// Records that the rank may not have taken yet.
  struct Lying {
    std::uint64_t end;  ///< In the ring.
    Instant due;
    bool is_urgent = false;
  };

  /// A watched record must be read even if the application makes no call.
  void write(ByteView head, ByteView payload, bool is_watched);
  void catch_up(Instant now);
  void write_backlog();
  void write_previews();
  void wake_rank(Instant now);
  void watch_records(Instant now);
  void call_progress_thread();
  [[nodiscard]] std::uint64_t released() const {
    return channel_.reports.released.load(std::memory_order_acquire);
  }

  ipc::Channel& channel_;
  ipc::RingWriter writer_;
  bool written_ = false;
  bool is_urgent_ = false;  ///< An urgent notice is among those written, or in the backlog.

  ipc::RingBacklog backlog_;
  ipc::RingWriter previews_;
  std::uint64_t full_at_ = 0;             ///< Where the rank stood when the backlog was last tried.
  std::uint64_t called_at_ = UINT64_MAX;  ///< Where it stood when a full ring last had it called.

  std::optional<Lying> lying_;
  std::uint64_t fresh_end_ = 0;  ///< The end of the last watched record not in `lying_`, or 0.
};

}  // namespace orrery::agent
