// Gets completions, and the small payloads that come with them, into one rank's report ring.
#pragma once

#include <optional>

#include "base/byte_queue.hpp"
#include "ipc/channel.hpp"
#include "wire/reports.hpp"

namespace orrery::agent {

/// The rank copies each payload from the ring to its buffer. If its application doesn't come for
/// them soon, its progress thread is called, so they are in place whether or not it ever looks.
///
/// When the ring is full, reports wait here until that thread has made room. There is at most one
/// for each of the rank's requests, and `backlog_limit` bounds the rest.
class Reporter {
 public:
  static constexpr std::size_t backlog_limit =
      2 * sizeof(wire::CompletionReport) * wire::request_limit;
  /// How long a payload may lie in the ring before the progress thread is called.
  static constexpr Duration lying_limit = 4ms;

  explicit Reporter(ipc::Channel& channel) : channel_(channel), writer_(channel.reports) {}

  /// False while so many payloads wait for room that the next is better written to its buffer.
  [[nodiscard]] bool takes_payload() const { return backlog_payload_bytes_ < 4 * mebibyte; }
  void complete(wire::CompletionReport report, ByteView payload);
  void announce(const wire::PeerReport& report);

  /// Ends a round of reports, and wakes the rank if it sleeps.
  void flush(Instant now) {
    if (written_ || lying_ || !backlog_.empty()) catch_up(now);
  }
  /// When `flush` must be called again, though nothing else happens.
  [[nodiscard]] std::optional<Instant> next_visit(Instant now) const;
  [[nodiscard]] bool overflows() const { return backlog_.size() > backlog_limit; }

 private:
  /// Payloads that the rank may not have taken yet.
  struct Lying {
    std::uint64_t end;  ///< In the ring.
    Instant due;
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

  ipc::Channel& channel_;
  ipc::RingWriter writer_;
  bool written_ = false;

  ByteQueue backlog_;  ///< Reports, each followed by its payload.
  std::size_t backlog_payload_bytes_ = 0;
  std::uint64_t full_at_ = 0;             ///< Where the rank stood when the backlog was last tried.
  std::uint64_t called_at_ = UINT64_MAX;  ///< Where it stood when a full ring last had it called.

  std::optional<Lying> lying_;
  std::uint64_t fresh_end_ = 0;  ///< The end of the last payload that is not in `lying_`, or 0.
};

}  // namespace orrery::agent
