#include "rank/collective/request_slots.hpp"

namespace orrery::rank {
namespace {

std::optional<collective::Ending> ending_of(const RequestState& request) {
  if (!request.finished()) return std::nullopt;
  const Completion& done = request.completion;
  const Rank peer = request.peer == any_source ? done.peer : request.peer;
  return {{request.cause, peer.value, done.length, done.immediate, request.detail}};
}

}  // namespace

/// A short message that the kernel has is left to end alone. A long one would fill the connections'
/// window if its acknowledgement came late, and one for the agent may not even have been read.
void RequestSlots::send(Slot slot, const collective::Envelope& envelope, ByteView data) {
  using enum collective::SendEnd;
  const bool may_go_on_alone = envelope.end == left && data.size() <= 2 * wire::inline_limit;
  requests_[slot] = group_.send_step(Rank{envelope.peer},
                                     {.synchronous = envelope.end == matched,
                                      .context = group_.collective_context(),
                                      .tag = tag_of(envelope.stream),
                                      .immediate = envelope.signature.value},
                                     data, may_go_on_alone);
  const RequestState& request = *Handles::state(requests_[slot]);
  may_go_on_alone_[slot] = may_go_on_alone;
  is_with_agent_[slot] = !request.finished() && !request.has_left();
  if (may_go_on_alone && !request.finished() && request.has_left())
    group_.session().detach(*Handles::release(std::move(requests_[slot])), Owner::step);
}

void RequestSlots::receive(Slot slot, const collective::Envelope& envelope, ByteSpan buffer) {
  requests_[slot] = group_.receive_step(Rank{envelope.peer},
                                        {tag_of(envelope.stream), collective::kind_mask}, buffer);
  may_go_on_alone_[slot] = false;
  is_with_agent_[slot] = buffer.size() > wire::direct_payload_limit && !is_beside(envelope.peer);
}

bool RequestSlots::needs_agent() {
  for (Slot slot = 0; slot < is_with_agent_.size(); ++slot) {
    if (is_with_agent_[slot] && !ending(slot)) return true;
  }
  return false;
}

bool RequestSlots::is_beside(int peer) const {
  return group_.topology().machine_of(peer) == group_.topology().own_machine();
}

std::optional<collective::Ending> RequestSlots::ending(Slot slot) {
  const RequestState* request = Handles::state(requests_[slot]);
  if (request == nullptr) return collective::Ending{};
  std::optional<collective::Ending> ended = ending_of(*request);
  // The news that its receiver has finished and exited can pass a message's acknowledgement.
  if (ended && ended->cause == Cause::peer_died && may_go_on_alone_[slot])
    ended->cause = Cause::none;
  return ended;
}

bool RequestSlots::detach(Slot slot, collective::Signature expected) {
  // Of two members that have sent to each other, at least one must see the other's message.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  group_.session().check_idle_rings();
  group_.session().progress();
  // A receive that has failed has shown nothing, so it is kept for the next collective to see.
  const std::optional<collective::Ending> ended = ending(slot);
  if (ended && (ended->cause == Cause::none || ended->cause == Cause::truncated)) return false;
  DetachedRequest request(Handles::release(std::move(requests_[slot])));
  if (request->operation == Operation::receive)
    group_.queue().add_detached({std::move(request), expected});
  return true;
}

std::optional<collective::Detached> RequestSlots::oldest_detached() {
  const auto detached = group_.queue().detached();
  if (detached.empty()) return std::nullopt;
  const auto& [request, expected] = detached.front();
  const collective::Detached oldest{request->peer.value, expected, ending_of(*request),
                                    detached.size() - 1};
  if (oldest.ending) group_.queue().settle_oldest_detached();
  has_met_detached_ = !oldest.ending;
  return oldest;
}

void RequestSlots::await_detached() {
  const auto detached = group_.queue().detached();
  if (std::exchange(has_met_detached_, false) && !detached.empty())
    group_.session().wake_task_after(*detached.front().receive);
}

/// A send that has a copy of its bytes is left to end alone, as its link may be stalled.
void RequestSlots::cancel(Slot slot) {
  if (ending(slot)) return;
  RequestState& request = *Handles::state(requests_[slot]);
  group_.session().cancel(request, true);
  if (!request.finished() && !request.copy.empty())
    group_.session().detach(*Handles::release(std::move(requests_[slot])));
}

bool RequestSlots::shares_memory_with(int peer) {
  return is_beside(peer) &&
         group_.session().shares_pool_with(group_.step_intent(Operation::send, Rank{peer}));
}

collective::SharedBlock RequestSlots::take_block(std::size_t length) {
  const Session::Lock held = group_.session().lock();
  SendPool& pool = group_.session().send_pool();
  const ByteSpan bytes = pool.take_for_neighbours(length);
  if (bytes.empty()) return {};
  return {bytes, pool.offset_of(bytes.data()), pool.fresh_stamp()};
}

void RequestSlots::give_back(const collective::SharedBlock& block) {
  const Session::Lock held = group_.session().lock();
  group_.session().send_pool().give_back_from_neighbours(block.bytes);
}

bool RequestSlots::read_block(int peer, std::uint64_t offset, std::size_t length,
                              absl::FunctionRef<bool(ByteView)> read) {
  const auto pool = group_.session().pool_of(group_.step_intent(Operation::receive, Rank{peer}));
  const ByteView block = pool ? pool->view(offset, length) : ByteView{};
  return !block.empty() && read(block);
}

void RequestSlots::wake(int peer) {
  group_.session().wake_neighbour(group_.step_intent(Operation::send, Rank{peer}));
}

}  // namespace orrery::rank
