// The reports that an endpoint must not get before a peer's store into its memory has landed.
//
// An application that hears of a writer's end may repair the region, and a store that has begun
// can't be taken back. So that news waits, and with it all that must follow it. Operations complete
// in no promised order, and peers are lost in none. What must stay in order is the story of each
// peer: its messages, then its loss, then the errors of that, then its return.
#pragma once

#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "wire/reports.hpp"

namespace orrery::core {

class WithheldReports {
 public:
  struct Entry {
    std::variant<wire::CompletionReport, wire::PeerReport> report;
    std::vector<std::byte> payload;
    bool awaits_store = false;  ///< Of the report's peer.
    /// For a return: the machine that has yet to be told that this endpoint is back.
    std::optional<wire::MachineId> untold;
  };

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  /// Each request has at most one, and each peer's news only grows with its failures.
  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  [[nodiscard]] bool has_event(std::uint32_t serial) const { return events_.contains(serial); }
  /// If not, the engine writes payloads into their buffers, and their reports come without them.
  [[nodiscard]] bool has_room_for_payloads() const { return payload_bytes_ < payload_limit; }

  [[nodiscard]] bool lets_pass(const wire::CompletionReport& report) const {
    return !bars_all_ && !barred_.contains(report.peer) && !(bars_matches_ && report.matched != 0);
  }
  [[nodiscard]] bool lets_pass(const wire::PeerReport& report) const {
    if (bars_all_ || barred_.contains(report.peer)) return false;
    if (report.cause == Cause::self_stopped) return empty();
    return report.change == PeerChange::lost || !unsettled_.contains(report.peer);
  }

  void add(Entry entry) {
    std::visit([this](const auto& report) { note(report); }, entry.report);
    payload_bytes_ += entry.payload.size();
    entries_.push_back(std::move(entry));
  }
  /// In the order in which they were made.
  std::vector<Entry> take_all() { return std::exchange(*this, {}).entries_; }

 private:
  static constexpr std::size_t payload_limit = mebibyte;

  void note(const wire::CompletionReport& report) {
    // It may be a receive, which would seem to wait on while a later one takes its message.
    if (report.matched == 0 && report.cause != Cause::none && !lets_pass(report))
      bars_matches_ = true;
    bars_all_ |= report.cause == Cause::self_stopped;
    const bool has_bytes = report.cause == Cause::none || report.cause == Cause::truncated;
    (report.matched != 0 && has_bytes ? barred_ : unsettled_).insert(report.peer);
  }
  void note(const wire::PeerReport& report) {
    events_.insert(report.serial);
    barred_.insert(report.peer);
    bars_all_ |= report.cause == Cause::self_stopped;
  }

  std::vector<Entry> entries_;
  std::size_t payload_bytes_ = 0;
  std::set<std::uint32_t> events_;    ///< Their serials.
  std::set<wire::PeerId> barred_;     ///< A message or news of these is withheld.
  std::set<wire::PeerId> unsettled_;  ///< The end of some other operation with these is.
  bool bars_matches_ = false;
  bool bars_all_ = false;
};

}  // namespace orrery::core
