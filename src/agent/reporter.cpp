#include "agent/reporter.hpp"

#include <sys/eventfd.h>

namespace orrery::agent {
namespace {

constexpr std::size_t batch_bytes = 8 * kibibyte;
/// A rank that is away is woken at this much, so that it has made room before the ring is full.
constexpr std::size_t urgent_backlog = transport::Ring::capacity / 2;

}  // namespace

void Reporter::complete(wire::CompletionReport report, ByteView payload) {
  // A small payload needs no system call if it goes through the ring. It never joins the backlog,
  // where no budget would bound it.
  if (payload.size() <= wire::inline_limit && backlog_.empty()) {
    report.unplaced = static_cast<std::uint32_t>(payload.size());
    if (write(bytes_of(report), payload)) return;
    report.unplaced = 0;
  }
  if (!payload.empty() && !memory_.write(report.address, payload)) report.cause = Cause::bad_buffer;
  this->report(bytes_of(report), {});
}

void Reporter::report(ByteView report, ByteView payload) {
  urgent_ |= wire::is_urgent(report);
  if (backlog_.empty() && write(report, payload)) return;
  backlog_.push(report, payload);
}

void Reporter::describe(const wire::RegionReport& report) {
  if (backlog_.empty()) write(bytes_of(report));
}

/// A round's first report goes out at once, as it may be all that the rank waits for.
bool Reporter::write(ByteView report, ByteView payload) {
  if (!writer_.stage_bytes(report, payload)) return false;
  if (!std::exchange(written_, true) || writer_.staged_bytes() >= batch_bytes) writer_.publish();
  return true;
}

void Reporter::catch_up() {
  if (!backlog_.empty()) write_backlog();
  writer_.publish();
  urgent_ |= !backlog_.empty() || !writer_.backlog_below(urgent_backlog);
  wake_rank();
  written_ = urgent_ = false;
}

void Reporter::write_backlog() {
  full_at_ = channel_.reports.released.load(std::memory_order_acquire);
  while (!backlog_.empty() && write(backlog_.front())) backlog_.pop();
}

void Reporter::wake_rank() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (written_ && channel_.rank_asleep.load(std::memory_order_relaxed) != 0) {
    channel_.rank_asleep.store(0);
    transport::wake_all_on(channel_.rank_asleep);
  }
  // A thread of the application reads the reports when it wakes, so a second need not be woken.
  if ((status_.sleep.load() & wire::RankStatus::waiter_asleep) != 0) return;
  if (wake_ups_.should_ring(status_, wire::RankStatus::progress_thread_asleep, urgent_))
    ::eventfd_write(doorbell_.get(), 1);
}

}  // namespace orrery::agent
