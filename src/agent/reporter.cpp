#include "agent/reporter.hpp"

namespace orrery::agent {
namespace {

constexpr std::size_t batch_bytes = 8 * kibibyte;

}  // namespace

void Reporter::complete(wire::CompletionReport report, ByteView payload) {
  report.unplaced = static_cast<std::uint32_t>(payload.size());
  write_in_order(report, payload);
}

void Reporter::announce(const wire::PeerReport& report) {
  write_in_order(report);
}

std::optional<Instant> Reporter::next_visit(Instant now) const {
  // A rank that made room before the agent said that it sleeps has not rung.
  if (!backlog_.empty() && channel_.reports.released.load() != full_at_) return now;
  return lying_ ? std::optional{lying_->due} : std::nullopt;
}

template <typename Report>
void Reporter::write_in_order(const Report& report, ByteView payload) {
  if (backlog_.empty() && write(report, payload)) return;
  backlog_.append(bytes_of(report));
  backlog_.append(payload);
  backlog_payload_bytes_ += payload.size();
}

/// A round's first report goes out at once, as it may be all that the rank waits for.
template <typename Report>
bool Reporter::write(const Report& report, ByteView payload) {
  if (!writer_.stage(report, payload)) return false;
  if (!payload.empty()) fresh_end_ = writer_.position();
  if (!std::exchange(written_, true) || writer_.staged_bytes() >= batch_bytes) writer_.publish();
  return true;
}

void Reporter::catch_up(Instant now) {
  if (!backlog_.empty()) write_backlog();
  writer_.publish();
  if (!backlog_.empty() && std::exchange(called_at_, full_at_) != full_at_)
    channel_.call_progress_thread();
  watch_payloads(now);

  if (!std::exchange(written_, false)) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (channel_.rank_asleep.load(std::memory_order_relaxed) != 0) {
    ipc::wake_rank(channel_.rank_asleep);
  } else if (channel_.has_tasks.load(std::memory_order_relaxed) != 0 &&
             channel_.is_waiting.load(std::memory_order_relaxed) == 0) {
    channel_.call_progress_thread();
  }
}

void Reporter::write_backlog() {
  full_at_ = released();
  while (!backlog_.empty()) {
    ByteView rest = backlog_.bytes();
    if (static_cast<wire::ReportKind>(rest.front()) == wire::ReportKind::completion) {
      const auto report = take<wire::CompletionReport>(rest).value();
      if (!write(report, rest.first(report.unplaced))) return;
      rest = rest.subspan(report.unplaced);
      backlog_payload_bytes_ -= report.unplaced;
    } else if (!write(take<wire::PeerReport>(rest).value())) {
      return;
    }
    backlog_.drop_front(backlog_.size() - rest.size());
  }
  backlog_.trim(mebibyte);
}

/// The rank's position is read only when payloads are due, as that takes its cache line.
void Reporter::watch_payloads(Instant now) {
  if (lying_ && now >= lying_->due) {
    if (released() < lying_->end) {
      channel_.call_progress_thread();
      fresh_end_ = 0;
    }
    lying_.reset();
  }
  if (!lying_ && fresh_end_ != 0) lying_ = Lying{std::exchange(fresh_end_, 0), now + lying_limit};
}

}  // namespace orrery::agent
