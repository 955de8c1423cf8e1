// Reads a control stream, and hands each frame to the part that it is for.
#include "core/engine.hpp"

namespace orrery::core {
namespace {

/// Acknowledgements are acknowledged only by the pageful, or two idle agents would never stop.
constexpr std::uint64_t idle_acknowledgement_bytes = 4 * kibibyte;
/// Nobody waits for a reply to be acknowledged, but its sender has to keep it until then.
constexpr std::uint64_t prompt_acknowledgement_bytes = 256 * kibibyte;

/// These fields are handed on to applications, which may index tables with them.
template <typename Frame>
bool has_known_outcome(const Frame& frame) {
  if constexpr (std::is_same_v<Frame, wire::FinishFrame>) {
    return frame.cause <= Cause::system && frame.protocol <= Protocol::pipeline;
  } else if constexpr (std::is_same_v<Frame, wire::DataFrame>) {
    return frame.cause <= Cause::system;
  } else {
    return true;
  }
}

bool is_of_roster(wire::FrameKind kind) {
  using enum wire::FrameKind;
  return kind == member || kind == death_notice || kind == last_word || kind == direct ||
         kind == roster;
}

}  // namespace

std::size_t Engine::receive(wire::MachineId machine, ByteView bytes) {
  require_lock();
  left_frames_unread_ = false;
  Machine& sender = directory_[machine];
  if (sender.link.connection != ConnectionState::up) return 0;
  const std::size_t offered = bytes.size();
  if (sender.link.evictions.awaits_peer() && !read_evictions(sender, bytes))
    return offered - bytes.size();
  if (!bytes.empty()) sender.link.evictions.note_heard();
  Reading reading = Reading::taken;
  BatchLimit batch_limit(environment_.host);
  Link& link = sender.link;
  if (link.unfinished.size() > 0) reading = read_unfinished_frame(sender, bytes);
  // A frame may cost the link its connection. The next hello then asks for the rest again.
  while (reading == Reading::taken && link.connection == ConnectionState::up && !bytes.empty() &&
         admits_frame(batch_limit, bytes)) {
    reading = read_frame(sender, bytes);
  }
  if (reading == Reading::incomplete && !bytes.empty() &&
      link.unfinished.offer(link.received, link.connection_number, bytes)) {
    bytes = {};
  }
  if (reading == Reading::malformed) links_.give_up(sender);
  left_frames_unread_ = batch_limit.is_over();
  return offered - bytes.size();
}

Engine::Reading Engine::read_unfinished_frame(Machine& machine, ByteView& bytes) {
  ByteQueue joined = machine.link.unfinished.take();
  joined.append(bytes);
  ByteView rest = joined.bytes();
  const Reading reading = read_frame(machine, rest);
  bytes = reading == Reading::taken ? bytes.last(rest.size()) : ByteView{};
  if (reading == Reading::incomplete) machine.link.unfinished.put_back(std::move(joined));
  return reading;
}

/// News of a member has every endpoint and operation here looked at.
bool Engine::admits_frame(BatchLimit& batch_limit, ByteView bytes) {
  const auto kind = static_cast<wire::FrameKind>(bytes.front());
  return kind == wire::FrameKind::member ? batch_limit.admits_long_item() : batch_limit.admits();
}

/// Reads which endpoints here the machine has evicted. True if that list is complete.
bool Engine::read_evictions(Machine& machine, ByteView& bytes) {
  Evictions& evictions = machine.link.evictions;
  while (const auto slot = evictions.take_from(bytes)) {
    if (endpoints_.in(*slot) == nullptr) continue;
    Endpoint& endpoint = *endpoints_.seats()[*slot].endpoint;
    lifecycle_.stop_if_was_overdue(endpoint);
    quarantines_.fence(endpoint, machine, evictions.peer_acknowledged());
  }
  links_.list(machine);
  return !evictions.awaits_peer();
}

template <typename Frame, typename Handle>
Engine::Reading Engine::read(Machine& machine, ByteView& bytes, Urgency urgency, Handle handle) {
  ByteView rest = bytes;
  const auto frame = take<Frame>(rest);
  if (!frame) return Reading::incomplete;
  const std::uint64_t length = wire::payload_length(*frame);
  if (length > wire::payload_limit || !has_known_outcome(*frame)) return Reading::malformed;
  if (length > rest.size()) return Reading::incomplete;
  bytes = rest.subspan(length);

  // From here on, `received` is the frame's sequence number.
  Link& link = machine.link;
  link.received += sizeof(Frame) + length;
  const std::uint64_t unreported = link.received - link.reported;
  if constexpr (std::is_same_v<Frame, wire::EnvelopeFrame>) {
    if (frame->buffered != 0) urgency = Urgency::soon;
  }
  if (unreported > idle_acknowledgement_bytes) urgency = std::max(urgency, Urgency::idle);
  if (unreported > prompt_acknowledgement_bytes) urgency = Urgency::awaited;
  links_.owe_acknowledgement(machine, urgency);
  return handle(*frame, rest.first(length)) ? Reading::taken : Reading::malformed;
}

Engine::Reading Engine::read_frame(Machine& machine, ByteView& bytes) {
  using namespace wire;
  const auto kind = static_cast<FrameKind>(bytes.front());
  const bool opening = machine.link.state == LinkState::opening;
  if (opening && !is_of_roster(kind)) return Reading::malformed;

  const auto to = [&](auto& part) {
    return [&](const auto& frame, ByteView payload) {
      if constexpr (requires { part.receive(machine, frame, payload); }) {
        return part.receive(machine, frame, payload);
      } else {
        return part.receive(machine, frame);
      }
    };
  };
  const auto acknowledge = [&](const AcknowledgementFrame& frame, ByteView) {
    if (!sender_.receive(machine, frame)) return false;
    if (frame.parks != 0) links_.follow_parking(machine, frame.parks);
    return true;
  };
  switch (kind) {
    case FrameKind::acknowledgement:
      return read<AcknowledgementFrame>(machine, bytes, Urgency::none, acknowledge);
    case FrameKind::ack_request:
      return read<AckRequestFrame>(machine, bytes, Urgency::awaited,
                                   [](AckRequestFrame, ByteView) { return true; });
    case FrameKind::envelope:
      if (machine.link.next_number.connection != 0)
        return read<EnvelopeFrame>(machine, bytes, Urgency::awaited, to(direct_broker_));
      return read<EnvelopeFrame>(machine, bytes, Urgency::awaited, to(receiver_));
    case FrameKind::nack: return read<NackFrame>(machine, bytes, Urgency::idle, to(sender_));
    case FrameKind::recall:
      return read<RecallFrame>(machine, bytes, Urgency::awaited, to(rendezvous_));
    case FrameKind::resume:
      return read<ResumeFrame>(machine, bytes, Urgency::idle,
                               [&](const ResumeFrame& frame, ByteView) {
                                 if (frame.resume != Resume::retries)
                                   return sender_.receive(machine, frame);
                                 ask_again();
                                 return true;
                               });
    case FrameKind::search: return read<SearchFrame>(machine, bytes, Urgency::idle, to(sender_));
    case FrameKind::pass: return read<PassFrame>(machine, bytes, Urgency::idle, to(backpressure_));
    case FrameKind::access: return read<AccessFrame>(machine, bytes, Urgency::idle, to(accesses_));
    case FrameKind::fetch: return read<FetchFrame>(machine, bytes, Urgency::idle, to(responder_));
    case FrameKind::slice_ack:
      return read<SliceAckFrame>(machine, bytes, Urgency::idle, to(egress_));
    case FrameKind::data:
      return read<DataFrame>(
          machine, bytes, Urgency::idle, [&](const DataFrame& frame, ByteView payload) {
            return Collector::is_own(frame.slice) ? to(collector_)(frame, payload)
                                                  : to(puller_)(frame, payload);
          });
    case FrameKind::finish: return read<FinishFrame>(machine, bytes, Urgency::idle, to(sender_));
    case FrameKind::member:
      return read<MemberFrame>(machine, bytes, Urgency::awaited, to(peer_failures_));
    case FrameKind::death_notice:
      return read<DeathNoticeFrame>(machine, bytes, Urgency::awaited, to(peer_failures_));
    case FrameKind::last_word:
      return read<LastWordFrame>(machine, bytes, Urgency::idle, to(peer_failures_));
    case FrameKind::direct:
      return read<DirectFrame>(machine, bytes, Urgency::soon, to(direct_broker_));
    case FrameKind::pair: return read<PairFrame>(machine, bytes, Urgency::idle, to(pair_broker_));
    case FrameKind::roster:
      return read<RosterFrame>(machine, bytes, Urgency::awaited, [&](RosterFrame, ByteView) {
        machine.link.state = LinkState::open;
        if (opening) direct_broker_.note_roster(machine);
        return opening;
      });
  }
  return Reading::malformed;
}

}  // namespace orrery::core
