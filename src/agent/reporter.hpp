// Gets reports, and the payloads that come with them, into one rank's ring, and wakes the rank.
#pragma once

#include "agent/report_backlog.hpp"
#include "base/settings.hpp"
#include "transport/local/channel.hpp"
#include "transport/local/rank_memory.hpp"
#include "wire/rank_status.hpp"
#include "wire/reports.hpp"

namespace orrery::agent {

/// When the ring is full, reports wait here until the rank has made room. The rank's requests and
/// its credit for messages bound them. A rank that lets them pass `backlog_limit` all the same has
/// scribbled on its counts, and is ended.
class Reporter {
 public:
  /// `doorbell` wakes the rank's progress thread.
  Reporter(transport::Channel& channel, const transport::RankMemory& memory,
           const wire::RankStatus& status, const Descriptor& doorbell)
      : channel_(channel),
        memory_(memory),
        status_(status),
        doorbell_(doorbell),
        writer_(channel.reports.view()) {}

  static constexpr std::uint64_t backlog_limit(const Settings& settings) {
    constexpr std::uint64_t report_bytes = 2 * sizeof(wire::ArrivalReport);
    return report_bytes * (wire::request_limit + settings.envelope_limit) +
           settings.unexpected_bytes;
  }

  void complete(wire::CompletionReport report, ByteView payload);
  void report(ByteView report, ByteView payload);
  /// Drops the report if the ring is full. The rank asks again with its next read.
  void describe(const wire::RegionReport& report);

  /// Ends a round of reports, and wakes the rank if it needs that.
  void flush() {
    if (written_ || !backlog_.empty()) catch_up();
  }
  /// Whether the rank has made room for the backlog, perhaps before it could know that the agent
  /// was going to sleep.
  [[nodiscard]] bool can_catch_up() const {
    return !backlog_.empty() && channel_.reports.released.load() != full_at_;
  }
  [[nodiscard]] std::uint64_t backlog_bytes() const { return backlog_.bytes(); }

 private:
  /// False if the ring is full.
  bool write(ByteView report, ByteView payload = {});
  void catch_up();
  void write_backlog();
  void wake_rank();

  transport::Channel& channel_;
  const transport::RankMemory& memory_;
  const wire::RankStatus& status_;
  const Descriptor& doorbell_;
  RingWriter writer_;
  wire::WakeUpFilter wake_ups_;
  bool written_ = false;
  bool urgent_ = false;  ///< Whether this round has a report that can't wait for the rank's timer.

  ReportBacklog backlog_;
  std::uint64_t full_at_ = 0;  ///< Where the rank stood when the backlog was last tried.
};

}  // namespace orrery::agent
