#include "rank/memory/pager.hpp"

#include "ipc/channel.hpp"
#include "rank/memory/page_check.hpp"

namespace orrery::rank {

void Pager::Disown::operator()(Pager* pager) const {
  pager->close();
  if (pager->state_.exchange(State::disowned) == State::faulting) return;
  pager->thread_.join();
  delete pager;
}

void Pager::start_if_asked() {
  const std::uint32_t asked = request_.asked;
  if (thread_.started() || asked == request_.answered) return;
  if (!thread_.start("orrery-pager", [this] { run(); })) answer(asked, false);
}

void Pager::close() {
  request_.open = 0;
  ++request_.asked;
  ipc::wake_all_on(request_.asked);
}

void Pager::run() {
  while (true) {
    const std::uint32_t asked = request_.asked;
    if (request_.open == 0) return;
    if (asked == request_.answered) {
      ipc::sleep_on(request_.asked, asked, 1h);
      continue;
    }
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* start = reinterpret_cast<const std::byte*>(request_.address.load());
    const Use use = request_.for_writing != 0 ? Use::write : Use::read;
    const ByteView bytes{start, request_.length.load()};
    if (!change_state(State::idle, State::faulting)) return;
    const bool succeeded = is_usable(bytes, use);
    if (!change_state(State::faulting, State::idle)) break;
    answer(asked, succeeded);
  }
  // It was disowned during the fault, so the channel may be gone and nobody will join this thread.
  thread_.detach();
  delete this;
}

bool Pager::change_state(State from, State to) {
  return state_.compare_exchange_strong(from, to);
}

void Pager::answer(std::uint32_t number, bool succeeded) {
  request_.succeeded = succeeded ? 1 : 0;
  request_.answered = number;
  ipc::wake_all_on(request_.answered);
}

}  // namespace orrery::rank
