// The calls that wait for more than one request: for a flush, for cookies and for events.
#include "rank/session/session.hpp"

namespace orrery::rank {

Result<> Session::flush(const Deadline& deadline, Timeout patience) {
  Lock held(lock_);
  FlushLedger::Flush flush{.thread = FlushLedger::this_thread()};
  buffered_.begin(flush);
  reports_.call(&core::DirectConnections::ask_for_answers);
  if (buffered_.take_news_for_agent() && phase() == Phase::attached)
    found_memory_for([&] { write(wire::FlushCommand{}); });
  held.unlock();
  const auto settled = [&] { return buffered_.have_settled(flush); };
  const auto decided = [&] { return settled() || flush.failed.load(std::memory_order_acquire); };
  if (wait_until(decided, deadline) && !settled())
    wait_until(settled, Deadline(std::min<Timeout>(patience, deadline.left())));

  held.lock();
  buffered_.end(flush);
  if (flush.loss) return tl::unexpected(std::move(*flush.loss));
  if (!settled()) return error(Operation::flush, Cause::timed_out);
  return {};
}

void Session::announce(RequestState& request, std::uint64_t cookie) {
  recall_from_stripe(request);
  const Lock held(lock_);
  request.mark = cookie;
  request.announced = true;
  if (!request.finished() || request.listed) return;
  list_finished(request);
  progress_.wake_sleepers();
}

std::size_t Session::take_finished(std::span<std::uint64_t> cookies, const Deadline& deadline) {
  const auto worth_a_look = [&] {
    return has_finished_.load(std::memory_order_relaxed) || phase() == Phase::closed;
  };
  // A short answer is taken for all there is, so those that an earlier call has noticed won't do.
  if (worth_a_look()) progress();
  std::size_t count = 0;
  while (count == 0 && !cookies.empty() && wait_until(worth_a_look, deadline)) {
    const Lock held(lock_);
    for (; count < cookies.size() && finished_.front() != nullptr; ++count) {
      cookies[count] = finished_.front()->mark;
      finished_.remove(*finished_.front());
    }
    has_finished_.store(finished_.front() != nullptr, std::memory_order_relaxed);
    if (phase() == Phase::closed) break;
  }
  return count;
}

std::optional<PeerEvent> Session::next_event(const Deadline& deadline) {
  progress();
  while (wait_until([&] { return has_events_.load() || phase() == Phase::closed; }, deadline)) {
    const Lock held(lock_);
    const auto event = peers_.take_event();
    has_events_ = peers_.has_events();
    if (event || phase() == Phase::closed) return event;
  }
  return std::nullopt;
}

}  // namespace orrery::rank
