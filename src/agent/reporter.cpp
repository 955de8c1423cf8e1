#include "agent/reporter.hpp"

#include "base/prefetch.hpp"
#include "wire/previews.hpp"

namespace orrery::agent {
namespace {

constexpr std::size_t batch_bytes = 8 * kibibyte;

}  // namespace

/// A round's first record goes out at once, as it may be all that the rank waits for.
inline void Reporter::write(ByteView head, ByteView payload, bool is_watched) {
  // The rank has had the ring's lines last, and the writer asks ahead only for a short record's.
  prefetch_ahead_of_writer(channel_.reports.at(writer_.position()), payload.size());
  if (!backlog_.empty() || !writer_.stage_bytes(head, payload)) {
    // A sender may hear of this message's success before the round ends.
    if (backlog_.empty()) channel_.reports_wait.store(1);
    return backlog_.append(head, payload);
  }
  if (is_watched) fresh_end_ = writer_.position();
  if (!std::exchange(written_, true) || writer_.staged_bytes() >= batch_bytes) writer_.publish();
}

void Reporter::complete(wire::CompletionReport report, ByteView payload) {
  report.unplaced = static_cast<std::uint32_t>(payload.size());
  write(bytes_of(report), payload, !payload.empty());
}

void Reporter::announce(const wire::PeerReport& report) {
  write(bytes_of(report), {}, true);
}

/// It goes out at once. A neighbour may hear of its send's success before the round ends, and a
/// probe must then find the message.
void Reporter::notify(ByteView notice, ByteView payload, bool is_urgent) {
  is_urgent_ |= is_urgent;
  write(notice, payload, true);
  writer_.publish();
}

std::optional<Instant> Reporter::next_visit(Instant now) const {
  // A rank that made room before the agent said that it sleeps has not rung.
  if (!backlog_.empty() && channel_.reports.released.load() != full_at_) return now;
  return lying_ ? std::optional{lying_->due} : std::nullopt;
}

void Reporter::catch_up(Instant now) {
  if (!backlog_.empty()) write_backlog();
  writer_.publish();
  watch_records(now);
  if (std::exchange(written_, false)) wake_rank(now);
}

void Reporter::write_backlog() {
  full_at_ = released();
  if (backlog_.move_into(writer_)) {
    written_ = true;
    fresh_end_ = writer_.position();
  }
  channel_.reports_wait.store(backlog_.empty() ? 0 : 1, std::memory_order_release);
  if (channel_.wants_previews.load() != 0) write_previews();
  if (!backlog_.empty() && channel_.is_waiting.load() == 0 &&
      std::exchange(called_at_, full_at_) != full_at_) {
    call_progress_thread();
  }
}

void Reporter::write_previews() {
  const std::uint64_t before = previews_.position();
  backlog_.show_new([this](ByteView record, std::uint64_t offset) {
    return !wire::has_preview(record) ||
           previews_.write(wire::Preview{writer_.position() + offset}, record);
  });
  if (previews_.position() == before) return;
  written_ = true;
  call_progress_thread();
}

void Reporter::wake_rank(Instant now) {
  const bool is_urgent = std::exchange(is_urgent_, is_urgent_ && !backlog_.empty());
  std::atomic_thread_fence(std::memory_order_seq_cst);
  ipc::wake_rank(channel_.rank_asleep);
  if (!is_urgent && channel_.has_tasks.load(std::memory_order_relaxed) == 0) return;
  if (channel_.is_waiting.load(std::memory_order_relaxed) != 0) return;
  // An application that polls would only lose its core to the progress thread.
  const bool is_given_time = lying_ && lying_->is_urgent;
  if (channel_.has_looked.exchange(0) == 0 && !is_given_time) return call_progress_thread();
  const Instant due = now + urgent_lying_limit;
  lying_ = Lying{writer_.position(), lying_ ? std::min(lying_->due, due) : due, true};
  fresh_end_ = 0;
}

/// The rank's position is seldom read, as that takes its cache line.
void Reporter::watch_records(Instant now) {
  if (lying_ && (now >= lying_->due || lying_->is_urgent)) {
    if (released() >= lying_->end) {
      lying_.reset();
    } else if (now >= lying_->due) {
      call_progress_thread();
    }
  }
  if (!lying_ && fresh_end_ != 0) lying_ = Lying{std::exchange(fresh_end_, 0), now + lying_limit};
}

/// That thread reads all that has been published.
void Reporter::call_progress_thread() {
  channel_.call_progress_thread();
  lying_.reset();
  fresh_end_ = 0;
}

}  // namespace orrery::agent
