// The payloads that wait for the progress thread, and the reports that must not overtake them.
//
// That thread copies without the session's lock, for as long as a page takes to come in, and other
// threads go on taking reports. Operations complete in no promised order, and peers are lost in
// none. What must stay in order is each peer's messages, then its loss, then the errors of that,
// then its return.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <variant>
#include <vector>

#include "base/reserve.hpp"
#include "wire/reports.hpp"

namespace orrery::rank {

/// It is used under the session's lock.
class Holdback {
 public:
  struct Payload {
    wire::CompletionReport report;
    std::size_t length = 0;  ///< How many of the bytes go to `report.address`.
    bool is_matchers = false;
    bool holds_news = true;  ///< Of its sender.
    std::vector<std::byte> bytes;
  };
  using Entry = std::variant<Payload, wire::CompletionReport, wire::PeerReport>;

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] bool has_reports() const { return reports_ > 0; }

  /// False if there is no memory for it.
  bool add_payload(const wire::CompletionReport& report, ByteView bytes, std::size_t length,
                   bool is_matchers);
  /// After `release`, the oldest entry is a payload. It stays where it is until it is removed.
  Payload& oldest_payload() { return std::get<Payload>(entries_.front()); }
  Payload& newest_payload() { return std::get<Payload>(entries_.back()); }
  void remove_oldest_payload();

  /// Keeps the report if it must wait behind those that `release` has kept.
  bool holds(const wire::CompletionReport& report);
  /// Keeps a report in any case, for `release` to judge.
  void add_report(const Entry& report);
  /// Hands over, in their order, the reports that need wait no longer.
  void release(absl::FunctionRef<void(const Entry&)> take);
  /// Drops all but so many of the oldest entries, which are payloads.
  void truncate(std::size_t payloads);

 private:
  bool must_wait(const Payload& payload);
  bool must_wait(const wire::CompletionReport& report);
  bool must_wait(const wire::PeerReport& report);
  void note(std::set<wire::PeerId>& peers, wire::PeerId peer);

  reserve::List<Entry> entries_;
  std::size_t reports_ = 0;
  reserve::List<Entry> spare_;  ///< The last payload's memory, for the next.

  // What the entries imply for later reports. It is kept up only while some report is held.
  std::set<wire::PeerId> told_of_;    ///< News of these is held, so all else about them is too.
  std::set<wire::PeerId> unsettled_;  ///< A completion with these is held, so news of them is too.
  bool holds_matches_ = false;
  bool holds_all_ = false;
};

}  // namespace orrery::rank
