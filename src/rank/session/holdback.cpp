#include "rank/session/holdback.hpp"

#include "rank/api/errors.hpp"

namespace orrery::rank {

bool Holdback::add_payload(const wire::CompletionReport& report, ByteView bytes, std::size_t length,
                           bool is_matchers) {
  return found_memory_for([&] {
    if (spare_.empty()) spare_.emplace_back(Payload{});
    auto& payload = std::get<Payload>(spare_.front());
    payload.bytes.assign(bytes.begin(), bytes.end());
    payload.report = report;
    payload.length = length;
    payload.is_matchers = is_matchers;
    payload.holds_news = true;
    entries_.splice(entries_.end(), spare_);
    if (has_reports()) must_wait(payload);
  });
}

void Holdback::remove_oldest_payload() {
  spare_.clear();
  spare_.splice(spare_.end(), entries_, entries_.begin());
}

bool Holdback::holds(const wire::CompletionReport& report) {
  if (!must_wait(report)) return false;
  add_report(report);
  return true;
}

void Holdback::add_report(const Entry& report) {
  entries_.push_back(report);
  ++reports_;
}

void Holdback::release(absl::FunctionRef<void(const Entry&)> take) {
  if (!has_reports()) return;
  told_of_.clear();
  unsettled_.clear();
  holds_matches_ = holds_all_ = false;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (std::visit([this](const auto& one) { return must_wait(one); }, *entry)) {
      ++entry;
      continue;
    }
    take(*entry);
    entry = entries_.erase(entry);
    --reports_;
  }
}

void Holdback::truncate(std::size_t payloads) {
  while (entries_.size() > payloads) entries_.pop_back();
  reports_ = 0;
}

bool Holdback::must_wait(const Payload& payload) {
  if (payload.holds_news) note(unsettled_, payload.report.peer);
  return true;
}

bool Holdback::must_wait(const wire::CompletionReport& report) {
  if (!holds_all_ && !told_of_.contains(report.peer) && !(holds_matches_ && report.matched != 0))
    return false;
  // It may be a receive, which would seem to wait on while a later one takes its message.
  holds_matches_ |= report.matched == 0 && report.cause != Cause::none;
  note(unsettled_, report.peer);
  return true;
}

bool Holdback::must_wait(const wire::PeerReport& report) {
  const bool concerns_all =
      (report.kind == wire::ReportKind::vacancy && report.peer.slot == wire::no_slot) ||
      report.cause == Cause::self_stopped;
  holds_all_ |= concerns_all && !unsettled_.empty();
  if (!holds_all_ && !told_of_.contains(report.peer) && !unsettled_.contains(report.peer))
    return false;
  note(told_of_, report.peer);
  return true;
}

void Holdback::note(std::set<wire::PeerId>& peers, wire::PeerId peer) {
  if (!found_memory_for([&] { peers.insert(peer); })) holds_all_ = true;
}

}  // namespace orrery::rank
