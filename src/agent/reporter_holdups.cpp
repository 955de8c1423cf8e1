// What a Reporter does while its rank is held up.
#include "agent/reporter.hpp"

namespace orrery::agent {

void Reporter::complete_after_holdup(const wire::CompletionReport& report, ByteView payload) {
  follow_holdup();
  hold({report, {payload.begin(), payload.end()}});
}

void Reporter::announce_after_holdup(const wire::PeerReport& report) {
  follow_holdup();
  hold({report});
}

/// All that waited for other reasons is looked at again, so that none of it waits for the copy.
void Reporter::begin_holdback(Placing stuck) {
  holdback_.emplace();
  if (keeps_order_) holdback_->bar_all();
  std::deque<Held> reports;
  if (stuck == Placing::lying) retract_lying(reports);
  take_backlog(reports, stuck == Placing::staged);
  for (Held& held : reports) offer(std::move(held));
  writer_.publish();
}

/// The rank can read nothing while the ring is locked. So the reports with the stuck payloads come
/// out of it again, and so do the later ones, which may have to follow them.
void Reporter::retract_lying(std::deque<Held>& reports) {
  ipc::RingReader reader(channel_.reports, lying_start_);
  // The rank can write to these records, so nothing is taken on trust.
  for (std::size_t piece = 0; reader.position() < writer_.position();) {
    const ByteSpan record = reader.read();
    if (record.empty()) break;
    ByteView bytes = record;
    if (const auto completion = take<wire::CompletionReport>(bytes)) {
      Held held{*completion};
      if (piece < piece_reports_.size() && piece_reports_[piece] == record.data())
        held.piece = piece++;
      if (completion->kind == wire::ReportKind::completion) reports.push_back(std::move(held));
    } else if (const auto news = take<wire::PeerReport>(bytes)) {
      if (news->kind != wire::ReportKind::completion) reports.push_back({*news});
    }
    record.front() = static_cast<std::byte>(wire::ReportKind::retracted);
  }
  let_go_of_ring();
}

void Reporter::take_backlog(std::deque<Held>& reports, bool is_stuck) {
  ByteView rest = backlog_.bytes();
  ByteView payloads = staged_.bytes();
  for (std::size_t next = 0; !rest.empty();) {
    if (static_cast<wire::ReportKind>(rest.front()) != wire::ReportKind::completion) {
      reports.push_back({take<wire::PeerReport>(rest).value()});
      continue;
    }
    const bool is_staged =
        next < staged_reports_.size() && report_of(staged_reports_[next]) == rest.data();
    Held& held = reports.emplace_back(Held{take<wire::CompletionReport>(rest).value()});
    if (!is_staged) continue;
    const ByteView payload = payloads.first(staged_reports_[next].length);
    payloads = payloads.subspan(payload.size());
    if (is_stuck) {
      held.piece = next;
    } else {
      held.payload.assign(payload.begin(), payload.end());
    }
    ++next;
  }
  backlog_.clear();
  staged_.clear();
  staged_reports_.clear();
}

void Reporter::offer(Held held) {
  if (!try_to_pass(held)) hold(std::move(held));
}

bool Reporter::try_to_pass(const Held& held) {
  const auto may_pass = [&](const auto& report) { return holdback_->lets_pass(report); };
  if (held.piece || !std::visit(may_pass, held.report)) return false;
  if (held.payload.empty()) {
    std::visit([&](const auto& report) { write_in_order(report); }, held.report);
    return true;
  }
  // The rank would wait for a stuck page as it placed the payload, and take no other report.
  const auto& report = std::get<wire::CompletionReport>(held.report);
  return held.payload.size() <= wire::inline_limit &&
         !memory_.holdup().covered().shares_a_page_with({report.address, held.payload.size()}) &&
         write_lying(report, held.payload);
}

void Reporter::hold(Held held) {
  std::visit([&](const auto& report) { holdback_->note(report); }, held.report);
  held_.push_back(std::move(held));
}

/// This makes no copy, so all are on their way before the next holdup can begin.
void Reporter::end_holdback() {
  holdback_.reset();
  for (Held& held : std::exchange(held_, {})) {
    if (held.piece) note_placed(std::get<wire::CompletionReport>(held.report), *held.piece);
    if (held.payload.empty()) {
      std::visit([&](const auto& report) { write_in_order(report); }, held.report);
    } else {
      stage(std::get<wire::CompletionReport>(held.report), held.payload);
    }
  }
}

}  // namespace orrery::agent
