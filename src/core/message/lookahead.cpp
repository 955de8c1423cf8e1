#include "core/message/lookahead.hpp"

namespace orrery::core {
namespace {

void prefetch_record(const Endpoint& endpoint, wire::RequestId request) {
  if (request.value < endpoint.requests.size()) prefetch(endpoint.requests[request.value]);
}

}  // namespace

std::size_t Lookahead::at_frames(wire::MachineId machine, ByteView bytes) {
  while (count_ < batch && note_frame(machine, bytes)) continue;
  return prefetch_noted();
}

bool Lookahead::note_command(const Endpoint& endpoint, ByteView record) {
  if (record.empty()) return false;
  const auto kind = static_cast<wire::CommandKind>(record.front());
  if (kind == wire::CommandKind::receive) {
    const auto receive = take<wire::ReceiveCommand>(record);
    if (!receive) return false;
    prefetch_record(endpoint, receive->request);
    return note(&endpoint, receive->context, {receive->source, receive->tag, receive->ignore},
                Among::messages);
  }
  // A send within the machine is matched as its command is read.
  const auto send =
      kind == wire::CommandKind::send ? take<wire::SendCommand>(record) : std::nullopt;
  if (!send || send->peer.machine != directory_.self().id) return false;
  prefetch_record(endpoint, send->request);
  return note(endpoints_.in(send->peer.slot), send->context, {endpoint.id, send->tag},
              Among::receives);
}

bool Lookahead::note_frame(wire::MachineId machine, ByteView& bytes) {
  const auto frame = take<wire::EnvelopeFrame>(bytes);
  if (!frame || frame->kind != wire::FrameKind::envelope) return false;
  bytes = bytes.subspan(std::min<std::uint64_t>(wire::payload_length(*frame), bytes.size()));
  return note(endpoints_.in(frame->target), frame->context, {{machine, frame->source}, frame->tag},
              Among::receives);
}

bool Lookahead::note(const Endpoint* endpoint, Context context, const Pattern& pattern,
                     Among among) {
  // The endpoint's counts are at hand, and no queue of its is longer.
  if (endpoint == nullptr || endpoint->envelopes + endpoint->unfinished < deep) return false;
  const auto queues = endpoint->contexts.find(context);
  if (queues == endpoint->contexts.end()) return false;
  searches_[count_++] = {endpoint, &queues->second, pattern, among};
  return true;
}

std::size_t Lookahead::prefetch_noted() {
  if (count_ == 0) return batch;
  const std::span noted = std::span{searches_}.first(count_);
  // What finds no match will wait in the other queue.
  for (const auto& [endpoint, queues, pattern, among] : noted) {
    if (among == Among::messages) {
      queues->posted.prefetch_for_push(pattern);
    } else {
      queues->unexpected.prefetch_for_push(pattern.source, pattern.tag);
    }
  }
  for (const Reach reach : reaches) {
    for (const auto& [endpoint, queues, pattern, among] : noted) {
      if (among == Among::messages) {
        const Envelope* likely = queues->unexpected.prefetch(pattern, reach);
        if (likely != nullptr) endpoint->payloads.prefetch(likely->payload);
      } else {
        const PostedReceive* likely = queues->posted.prefetch(pattern.source, pattern.tag, reach);
        if (likely != nullptr) prefetch_record(*endpoint, likely->request);
      }
    }
  }
  return std::exchange(count_, 0);
}

}  // namespace orrery::core
