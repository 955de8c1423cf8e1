#include "agent/reporter.hpp"

namespace orrery::agent {
namespace {

/// How long a payload may lie in the ring before the agent places it.
constexpr Duration lying_limit = 2ms;
/// Staged payloads are placed before they outgrow the cache.
constexpr std::size_t staged_limit = 256 * kibibyte;

/// A report that finds the ring full is not ready at the rank's next look. So payloads, which would
/// fill it with a hundred messages, leave this much to reports alone.
constexpr std::size_t kept_for_reports = ipc::Ring::capacity / 2;

constexpr std::size_t batch_bytes = 8 * kibibyte;

/// In the ring, only a completion with a payload is longer than a completion.
static_assert(sizeof(wire::PeerReport) <= sizeof(wire::CompletionReport));

/// Reports are edited where they lie, in the ring or the backlog.
template <typename Edit>
void edit(std::byte* record, Edit change) {
  wire::CompletionReport report;
  std::memcpy(&report, record, sizeof(report));
  change(report);
  std::memcpy(record, &report, sizeof(report));
}

}  // namespace

void Reporter::complete(wire::CompletionReport report, ByteView payload) {
  follow_holdup();
  if (payload.size() > wire::inline_limit) {
    const bool written = memory_.write(report.address, payload);
    if (written || !memory_.is_held_up()) {
      if (!written) report.cause = Cause::bad_buffer;
      payload = {};
    }
  }
  if (follow_holdup()) return offer({report, {payload.begin(), payload.end()}});
  if (payload.empty()) return write_in_order(report);
  if (rank_is_looking() && write_lying(report, payload)) return;
  stage(report, payload);
  if (staged_.size() >= staged_limit) place_staged();
}

void Reporter::announce(const wire::PeerReport& report) {
  follow_holdup() ? offer({report}) : write_in_order(report);
}

std::optional<Instant> Reporter::next_visit(Instant now) const {
  // A rank that made room before the agent said that it sleeps has not rung.
  if (!backlog_.empty() && channel_.reports.released.load() != full_at_) return now;
  if (lying_since_) return std::max(*lying_since_ + lying_limit, now + lying_limit / 2);
  return std::nullopt;
}

/// A round's first report goes out at once, as it may be all that the rank waits for.
template <typename Report>
bool Reporter::write(const Report& report, ByteView payload) {
  if (!writer_.stage(report, payload)) return false;
  if (!std::exchange(written_, true) || writer_.staged_bytes() >= batch_bytes) writer_.publish();
  return true;
}

void Reporter::write_in_order(const wire::CompletionReport& report) {
  if (!backlog_.empty() || !write(report)) backlog_.append(bytes_of(report));
}

void Reporter::write_in_order(const wire::PeerReport& report) {
  if (!backlog_.empty() || !write(report)) backlog_.append(bytes_of(report));
}

/// Leaves the payload in the ring, for the rank to place. False if there is no room for that.
bool Reporter::write_lying(wire::CompletionReport report, ByteView payload) {
  report.unplaced = static_cast<std::uint32_t>(payload.size());
  const std::uint64_t start = writer_.position();
  const bool has_room =
      backlog_.empty() && writer_.backlog_below(ipc::Ring::capacity - kept_for_reports);
  if (!has_room || !write(report, payload)) return false;
  if (lying_start_ == lying_end_) lying_start_ = start;
  lying_end_ = writer_.position();
  return true;
}

void Reporter::stage(wire::CompletionReport report, ByteView payload) {
  report.unplaced = static_cast<std::uint32_t>(payload.size());
  staged_reports_.push_back({backlog_start_ + backlog_.size(), payload.size()});
  backlog_.append(bytes_of(report));
  staged_.append(payload);
}

bool Reporter::rank_is_looking() {
  if (idle_at_ && *idle_at_ != channel_.reports.released.load(std::memory_order_relaxed)) {
    idle_at_.reset();
  }
  return !idle_at_;
}

void Reporter::catch_up(Instant now) {
  follow_holdup();
  if (!backlog_.empty()) {
    place_staged();
    write_backlog();
  }
  writer_.publish();
  if (!lying_since_ && lying_start_ != lying_end_) lying_since_ = now;
  if (lying_since_ && now - *lying_since_ >= lying_limit) place_lying(now);

  if (!std::exchange(written_, false)) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (channel_.rank_asleep.load(std::memory_order_relaxed) != 0) {
    channel_.rank_asleep.store(0);
    ipc::wake_all_on(channel_.rank_asleep);
  }
}

void Reporter::place_staged() {
  if (memory_.is_held_up()) return;
  ByteView rest = staged_.bytes();
  for (const Staged& staged : staged_reports_) {
    piece_reports_.push_back(report_of(staged));
    pieces_.push_back({.bytes = rest.first(staged.length)});
    rest = rest.subspan(staged.length);
  }
  place(Placing::staged);
}

void Reporter::write_backlog() {
  full_at_ = channel_.reports.released.load(std::memory_order_acquire);
  while (!backlog_.empty() &&
         (staged_reports_.empty() || staged_reports_.front().report != backlog_start_)) {
    ByteView rest = backlog_.bytes();
    const bool completion =
        static_cast<wire::ReportKind>(rest.front()) == wire::ReportKind::completion;
    if (!(completion ? write(*take<wire::CompletionReport>(rest))
                     : write(*take<wire::PeerReport>(rest)))) {
      return;
    }
    backlog_start_ += backlog_.size() - rest.size();
    backlog_.drop_front(backlog_.size() - rest.size());
  }
  backlog_.trim(mebibyte);
}

void Reporter::place_lying(Instant now) {
  if (memory_.is_held_up()) return;
  const auto released = [&] { return channel_.reports.released.load(std::memory_order_acquire); };
  if (const std::uint64_t seen = released(); seen > lying_start_) {
    // The rank is taking them itself. What is left gets its own time.
    lying_start_ = std::min(seen, lying_end_);
    lying_since_ = lying_start_ != lying_end_ ? std::optional{now} : std::nullopt;
    return;
  }
  if (!channel_.try_lock_reports()) return;
  idle_at_ = released();
  lying_start_ = std::max(*idle_at_, lying_start_);
  ipc::RingReader reader(channel_.reports, lying_start_);
  // The rank can write to these records, but can only misdirect its own payloads.
  while (reader.position() < lying_end_) {
    const ByteSpan record = reader.read();
    if (record.empty()) break;
    if (record.size() <= sizeof(wire::CompletionReport)) continue;
    piece_reports_.push_back(record.data());
    pieces_.push_back({.bytes = record.subspan(sizeof(wire::CompletionReport))});
  }
  place(Placing::lying);
}

/// Writes each of `pieces_` to where its report says.
void Reporter::place(Placing placing) {
  for (std::size_t index = 0; index < pieces_.size(); ++index) {
    edit(piece_reports_[index], [&](auto& report) { pieces_[index].address = report.address; });
  }
  memory_.write_all(pieces_) ? finish_placing(placing) : begin_holdback(placing);
  pieces_.clear();
  piece_reports_.clear();
}

void Reporter::finish_placing(Placing placing) {
  for (std::size_t index = 0; index < pieces_.size(); ++index)
    edit(piece_reports_[index], [&](auto& report) { note_placed(report, index); });
  if (placing == Placing::lying) return let_go_of_ring();
  staged_reports_.clear();
  staged_.drop_front(staged_.size());
}

void Reporter::note_placed(wire::CompletionReport& report, std::size_t piece) const {
  report.unplaced = 0;
  if (!memory_.was_written(piece)) report.cause = Cause::bad_buffer;
}

/// No payload is lying any more.
void Reporter::let_go_of_ring() {
  channel_.unlock_reports();
  lying_start_ = lying_end_;
  lying_since_.reset();
  written_ = true;  // The rank may have found the lock taken, and gone to sleep.
}

}  // namespace orrery::agent
