// Gets payloads into their buffers, and passes reports on once that can't put them out of order.
//
// An application's thread copies at once, under the session's lock, unless it may meet a slow page.
// So does the progress thread for a short message, since later ones may pass that while its copy
// is pending. All other payloads are left to that thread, and copied without the lock.
#pragma once

#include <mutex>

#include "core/match/matcher_host.hpp"
#include "ipc/memory_map.hpp"
#include "rank/session/holdback.hpp"
#include "rank/session/session_lock.hpp"

namespace orrery::rank {

/// Where reports end up. It is called under the session's lock.
class ReportSink {
 public:
  /// Any payload is in its buffer.
  virtual void take_completion(const wire::CompletionReport& report) = 0;
  virtual void take_peer_report(const wire::PeerReport& report) = 0;
  /// The report may be held back for a while, and `take_peer_report` follows.
  virtual void foresee(const wire::PeerReport& report) = 0;
  /// As the PairHost's.
  virtual void note_recalled(wire::RequestId /*request*/) {}
  /// As `MatcherHost::prefetch`. The address is 0 if nothing is going to be copied.
  virtual void prefetch(wire::RequestId /*request*/, std::uint64_t /*address*/) {}

 protected:
  ~ReportSink() = default;
};

/// Whose thread holds the session's lock. The watchdog must never wait, so it leaves every payload
/// and every report to the others.
enum class Caller : std::uint8_t { application, progress_thread, watchdog };

/// It is used under the session's lock.
class Placer {
 public:
  using Copy = core::MatcherHost::Copy;
  /// It passes the outcome of one of the matcher's copies on to that.
  using Copied = absl::FunctionRef<void(wire::RequestId, bool succeeded, ByteView payload)>;

  Placer(ReportSink& sink, const ipc::MemoryMap& memory_map)
      : sink_(sink), memory_map_(memory_map) {}

  /// It is the application, except between two calls of this.
  void set_caller(Caller caller) {
    caller_ = caller;
    resident_ = {};
  }
  [[nodiscard]] Caller caller() const { return caller_; }

  // As `PairHost::is_resident` and `write_buffer`. Both fail for the watchdog.
  [[nodiscard]] bool is_resident(wire::Extent buffer) const;
  [[nodiscard]] bool place_chunk(std::uint64_t address, ByteView bytes) const;
  /// As the PairHost's. Only a thread of the application is quick enough for an offer.
  [[nodiscard]] bool can_fill(wire::Extent buffer);

  /// As `MatcherHost::copy_out`.
  Copy place(const wire::CompletionReport& report, ByteView payload, std::size_t length,
             bool is_matchers = true);
  /// As `MatcherHost::queue_copy`.
  Copy queue(const wire::CompletionReport& report, ByteView payload, std::size_t length);
  /// The matcher still has the message of the payload that has just been left pending, so no report
  /// need wait for that.
  void note_tentative() {
    holdback_.newest_payload().holds_news = false;
    has_unjudged_ |= holdback_.has_reports();
  }
  void pass_on(const wire::CompletionReport& report) {
    if ((holdback_.has_reports() || caller_ == Caller::watchdog) && holds(report)) return;
    sink_.take_completion(report);
  }
  /// For a completion of the agent's that brings its payload.
  void pass_on(wire::CompletionReport report, ByteView payload);
  void pass_on(const wire::PeerReport& report);

  /// Whether reports have been kept that `release` has yet to judge.
  [[nodiscard]] bool has_unjudged_reports() const { return has_unjudged_; }
  /// Passes on the reports that need wait no longer. The watchdog must not call it.
  void release();

  /// Whether the progress thread has work here.
  [[nodiscard]] bool has_work() const { return !holdback_.empty(); }
  /// For that thread. It puts the lock down while it copies the oldest payload.
  void place_next(std::unique_lock<SessionLock>& held, Copied copied);
  /// The request whose payload it is copying. Nothing else may finish that.
  [[nodiscard]] std::optional<wire::RequestId> placing() const { return placing_; }
  /// Counts the copies that it has begun.
  [[nodiscard]] std::uint64_t copies() const { return copies_; }

  /// For an agent that is lost. What waits here is dropped, as if it had never been written, and
  /// the request of a copy that is under way fails at its end.
  void abandon();

 private:
  [[nodiscard]] bool may_be_slow(wire::Extent buffer);
  bool may_wait(wire::Extent buffer, bool is_final);
  bool is_quick(wire::Extent buffer);
  bool holds(const wire::CompletionReport& report);

  ReportSink& sink_;
  const ipc::MemoryMap& memory_map_;
  wire::Extent resident_;  ///< Pages that the present caller has found to be so.
  Caller caller_ = Caller::application;
  bool has_unjudged_ = false;
  bool places_in_vain_ = false;
  std::optional<wire::RequestId> placing_;
  std::uint64_t copies_ = 0;
  Holdback holdback_;
};

}  // namespace orrery::rank
