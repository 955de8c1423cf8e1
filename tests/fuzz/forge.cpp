#include "fuzz/forge.hpp"

#include "wire/contexts.hpp"

namespace orrery::fuzz {
namespace {

using namespace wire;

template <Plain Head>
Record record_of(const Head& head, std::uint64_t following = 0) {
  Record record(sizeof(head) + (following <= payload_limit ? following : 0));
  copy_bytes(record.data(), bytes_of(head));
  return record;
}

template <Plain Frame>
Record frame_of(const Frame& frame) {
  return record_of(frame, payload_length(frame));
}

/// Removes the frame at the front, if it is of one of these kinds and whole.
template <typename... Frames, typename Hear>
bool take_frame(ByteView& bytes, Hear hear) {
  const auto attempt = [&]<typename Frame>(Frame blank) {
    ByteView rest = bytes;
    const auto frame = take<Frame>(rest);
    if (!frame || frame->kind != blank.kind || payload_length(*frame) > rest.size()) return false;
    bytes = rest.subspan(payload_length(*frame));
    hear(*frame);
    return true;
  };
  return (attempt(Frames{}) || ...);
}

}  // namespace

template <typename Value>
Value Forge::recent(const std::vector<Value>& values) {
  return values.empty() ? Value{} : values.rbegin()[input_.below(4) % values.size()];
}

Record Forge::command(const CheckingHost::Session& session) {
  switch (input_.below(32)) {
    case 24:
    case 25:
      return record_of(CancelCommand{.abandon = input_.below<std::uint8_t>(2),
                                     .request = {input_.below<std::uint32_t>(8)}});
    case 26:
    case 27:
      return record_of(AcknowledgeCommand{
          .give_up = input_.one_in(4), .peer = peer(), .serial = session.last_news.serial});
    case 28:
      if (input_.one_in(8)) {
        return record_of(
            CloseContextsCommand{.first = {private_contexts + input_.below<std::uint32_t>(4)},
                                 .last = {private_contexts + input_.below<std::uint32_t>(4)}});
      }
      return record_of(EnrollCommand{.change = input_.below<Enrolment>(3),
                                     .peer = peer(),
                                     .context = {input_.below<std::uint32_t>(2)}});
    case 29:
      if (input_.one_in(3)) {
        return record_of(PairCommand{.request = input_.below<PairRequest>(4),
                                     .peer = peer(),
                                     .number = input_.below(4),
                                     .bytes = input_.any<std::uint64_t>(),
                                     .receive = {input_.below<std::uint32_t>(8)}});
      }
      if (input_.one_in(2))
        return input_.one_in(2) ? record_of(EchoCommand{.at_tick = 1}) : record_of(FlushCommand{});
      return input_.one_in(2) ? record_of(WatchCommand{.peer = peer()})
                              : record_of(DrainedCommand{.peer = peer()});
    case 30:
      if (input_.one_in(2)) return record_of(StopReceivingCommand{});
      return record_of(LeaveCommand{.request = new_request(session)});
    case 23:
      return record_of(DirectCommand{
          .request = input_.one_in(8) ? DirectRequest::closed : DirectRequest::connect,
          .peer = peer()});
    default: return request(session);
  }
}

void Forge::call(MatchingRank& rank, const CheckingHost::Session& session) {
  switch (input_.below(12)) {
    case 7: return rank.receive_claimed(buffer(), input_.one_in(2));
    case 8:
      return rank.matcher.execute(
          CancelCommand{.abandon = input_.below<std::uint8_t>(2),
                        .request = {rank.last_request.value - input_.below<std::uint32_t>(4)}});
    case 9:
      return rank.matcher.execute(AcknowledgeCommand{.give_up = input_.one_in(4),
                                                     .peer = session.last_news.peer,
                                                     .serial = session.last_news.serial});
    case 10: rank.outcome_of_copies = input_.below<core::MatcherHost::Copy>(3); return;
    case 11: return rank.end_copy(!input_.one_in(3));
    default:
      return rank.post({.mode = input_.one_in(3) ? input_.below<ReceiveMode>(3) : ReceiveMode::take,
                        .waits = !input_.one_in(8),
                        .source = input_.one_in(3) ? any_peer : peer(),
                        .context = {input_.one_in(8)},
                        .tag = {input_.below(2)},
                        .ignore = input_.below(2),
                        .buffer = buffer()});
  }
}

Record Forge::request(const CheckingHost::Session& session) {
  const RequestId id = new_request(session);
  switch (input_.below(13)) {
    case 0:
    case 1:
    case 5:
    case 6:
    case 7: {
      const SendCommand send{
          .protocol = input_.below<Protocol>(4),
          .synchronous = input_.one_in(4),
          .buffered = id.value % 2 == 0,
          .request = id,
          .peer = peer(),
          .context = {input_.one_in(8)},
          .tag = {input_.below(2)},
          .buffer = buffer(),
          .direct = {.count = input_.one_in(16) ? input_.below<std::uint32_t>(4) : 0,
                     .is_repeat = 1}};
      return record_of(send, send.buffer.length <= inline_limit ? send.buffer.length : 0);
    }
    case 2:
      return record_of(
          ExposeCommand{.access = input_.among({Access::read_write, Access::read, Access::write}),
                        .request = id,
                        .memory = buffer()});
    case 4: return record_of(WithdrawCommand{.request = id, .key = key()});
    case 9:
      return record_of(ResolveCommand{.request = id,
                                      .address = {.agent = agent_id(),
                                                  .slot = {input_.below<std::uint16_t>(4)},
                                                  .generation = input_.below<std::uint16_t>(3)}});
    case 10:
      return record_of(
          StatisticsCommand{.request = id, .buffer = buffer().part(0, sizeof(Statistics))});
    case 12:
      return record_of(
          AccessCommand{.mode = input_.among({AccessMode::close_context, AccessMode::try_context}),
                        .request = id,
                        .peer = peer(),
                        .key = {private_contexts + input_.below<std::uint32_t>(4)},
                        .operand = input_.below(4),
                        .expected = input_.below(2)});
    default:
      return record_of(AccessCommand{.mode = input_.below<AccessMode>(5),
                                     .request = id,
                                     .peer = peer(),
                                     .key = key(),
                                     .offset = input_.one_in(4) ? length() : 0,
                                     .buffer = buffer()});
  }
}

Record Forge::frame(MachineId machine) {
  return input_.one_in(2) ? answer(machine) : question(machine);
}

Record Forge::question(MachineId machine) {
  const Slot source{input_.below<std::uint16_t>(2)};
  const Slot target{input_.below<std::uint16_t>(3)};
  switch (input_.below(12)) {
    case 11:
    case 10:
      return frame_of(DirectFrame{.step = input_.below<DirectStep>(6),
                                  .source = source,
                                  .target = target,
                                  .life = life_of(target),
                                  .connection = 2 + input_.below<std::uint32_t>(3),
                                  .count = input_.below<std::uint32_t>(4)});
    case 9:
      return frame_of(RecallFrame{
          .source = source, .target = target, .sequence = {rig_.link(machine).received}});
    case 8:
      return frame_of(
          LastWordFrame{.slot = target,
                        .context = {private_contexts + input_.below<std::uint32_t>(4)},
                        .leaver = incarnation_of(rig_.engine.directory()[machine].agent_id, target,
                                                 input_.below<std::uint16_t>(2)),
                        .blame = input_.below(4)});
    case 6:
      return frame_of(SearchFrame{.step = input_.below<SearchStep>(3),
                                  .with_payload = input_.one_in(2),
                                  .source = input_.one_in(2) ? no_slot : target,
                                  .target = source,
                                  .context = {input_.one_in(8)},
                                  .tag = {input_.below(2)},
                                  .ignore = input_.below(4),
                                  .serial = input_.below(8)});
    case 7:
      return frame_of(PassFrame{.resumes = input_.one_in(2),
                                .asks_for_series = input_.one_in(8),
                                .ends = input_.one_in(8),
                                .target = target,
                                .series = input_.below(4),
                                .covers = input_.below(32)});
    case 1:
      return frame_of(AccessFrame{.mode = input_.below<AccessMode>(5),
                                  .proposal = input_.below<Protocol>(4),
                                  .source = source,
                                  .target = target,
                                  .life = life_of(target),
                                  .key = key(),
                                  .offset = input_.one_in(4) ? length() : 0,
                                  .length = length()});
    case 2:
    case 3: {
      const bool of_region = input_.one_in(2);
      const std::uint64_t wanted = length();
      return frame_of(FetchFrame{
          .protocol = input_.below<Protocol>(4),
          .owner = of_region ? target : no_slot,
          .life = life_of(target),
          .source = of_region ? key().value : recent(overhear(machine).sequences).first.value,
          .offset = input_.one_in(4) ? length() : 0,
          .length = static_cast<std::uint32_t>(wanted),
          .reach = wanted});
    }
    case 4:
      return frame_of(MemberFrame{.state = input_.among({MemberState::present, MemberState::stopped,
                                                         MemberState::dead, MemberState::left}),
                                  .slot = target,
                                  .generation = input_.below<std::uint16_t>(2),
                                  .life = {input_.below<std::uint16_t>(2)}});
    default:
      return frame_of(EnvelopeFrame{
          .proposal = input_.among({Protocol::eager, Protocol::pull, Protocol::pipeline}),
          .synchronous = input_.one_in(4),
          .pick = input_.one_in(4) ? input_.below<Pick>(3) : Pick::none,
          .source = source,
          .target = target,
          .life = life_of(target),
          .collectable = input_.one_in(3),
          .context = {input_.one_in(8)},
          .tag = {input_.below(2)},
          .length = length()});
  }
}

Record Forge::answer(MachineId machine) {
  const Asked& asked = overhear(machine);
  const auto [sequence, sequence_length] = recent(asked.sequences);
  switch (input_.below(5)) {
    case 0: return frame_of(AcknowledgementFrame{.position = asked.position});
    case 1: return frame_of(NackFrame{.nack = input_.below<Nack>(7), .sequence = sequence});
    case 2:
      return frame_of(ResumeFrame{.resume = input_.below<Resume>(2),
                                  .target = {input_.below<std::uint16_t>(2)}});
    case 3: {
      const FetchFrame fetch = recent(asked.fetches);
      const Cause refusal = cause();
      return frame_of(
          DataFrame{.cause = refusal,
                    .length = refusal == Cause::none ? static_cast<std::uint32_t>(fetch.length) : 0,
                    .slice = fetch.slice});
    }
    default:
      return frame_of(
          FinishFrame{.cause = cause(),
                      .protocol = input_.below<Protocol>(4),
                      .length = input_.one_in(2) ? static_cast<std::uint32_t>(sequence_length) : 0,
                      .sequence = sequence});
  }
}

/// Of a machine of another job, which the engine may know from an address.
Record Forge::departures() {
  AgentId stranger = agent_id();
  stranger.job = Rig::agent_id_of(Rig::self).job + 1;
  Record record =
      record_of(Heartbeat{.sender = stranger, .wanted = Rig::agent_id_of(Rig::self).incarnation});
  const Notice notice{.kind = NoticeKind::departures,
                      .overdue = input_.one_in(8),
                      .version = input_.among<std::uint32_t>({0xf, 1, 2, 0x1000f}),
                      .subject = stranger};
  record.insert(record.end(), bytes_of(notice).begin(), bytes_of(notice).end());
  return record;
}

Record Forge::datagram(MachineId machine) {
  if (input_.one_in(8)) return departures();
  Heartbeat heartbeat = rig_.heartbeat_from(machine);
  if (input_.one_in(4)) {
    if (input_.one_in(2)) heartbeat.sender = agent_id();
    heartbeat.stamp = input_.below(2);
    heartbeat.epoch += input_.one_in(4);
    heartbeat.roster_changed = input_.one_in(2);
    heartbeat.failures = input_.below<std::uint8_t>(3);
    heartbeat.more_parts = input_.one_in(8);
    heartbeat.part = input_.one_in(8);
    heartbeat.uptime_ms = input_.below<std::uint32_t>(4) * 1500;
    heartbeat.silence_ms = input_.below<std::uint16_t>(4) * 800;
    heartbeat.finished = input_.below<std::uint16_t>(4);
    heartbeat.wants_connection = input_.one_in(2);
  }
  Record record = record_of(heartbeat);
  for (std::size_t index = 0; index < heartbeat.failures; ++index) {
    const Failure failure{.slot = {input_.below<std::uint16_t>(4)},
                          .generation = input_.below<std::uint16_t>(2),
                          .life = {input_.below<std::uint16_t>(2)},
                          .age_ms = input_.among<std::uint16_t>({0, 2200, 4400}),
                          .state = input_.below<MemberState>(6)};
    record.insert(record.end(), bytes_of(failure).begin(), bytes_of(failure).end());
  }
  while (record.size() + sizeof(Notice) <= heartbeat_limit && input_.one_in(4)) {
    const Notice notice{.kind = input_.below<NoticeKind>(6),
                        .hops_left = input_.below<std::uint8_t>(3),
                        .overdue = input_.one_in(2),
                        .version = input_.below<std::uint32_t>(3),
                        .subject = agent_id()};
    record.insert(record.end(), bytes_of(notice).begin(), bytes_of(notice).end());
  }
  return record;
}

Forge::Asked& Forge::overhear(MachineId machine) {
  Asked& asked = asked_[machine];
  ByteQueue& transmitted = rig_.host.connections[machine].transmitted;
  const core::Stream& stream = rig_.link(machine).stream;
  asked.position = stream.end() - stream.unsent().size();
  ByteView bytes = transmitted.bytes();
  const auto hear = [&]<typename Frame>(const Frame& frame) {
    if constexpr (std::is_same_v<Frame, FetchFrame>) {
      asked.fetches.push_back(frame);
    } else if constexpr (requires { frame.proposal; }) {
      asked.sequences.emplace_back(SequenceNumber{asked.position - bytes.size()}, frame.length);
    }
  };
  while (take_frame<AcknowledgementFrame, EnvelopeFrame, NackFrame, ResumeFrame, AccessFrame,
                    FetchFrame, SliceAckFrame, DataFrame, FinishFrame, MemberFrame, RosterFrame,
                    DeathNoticeFrame, RecallFrame, SearchFrame, PassFrame, LastWordFrame,
                    AckRequestFrame, DirectFrame>(bytes, hear)) {
  }
  transmitted.drop_front(transmitted.size() - bytes.size());
  return asked;
}

/// May be one that a claim still holds, which is a mistake worth trying too.
RequestId Forge::new_request(const CheckingHost::Session& session) {
  RequestId id{input_.below<std::uint32_t>(8)};
  while (session.requests.contains(id)) ++id.value;
  return id;
}

/// No two overlap, or one request's grant would hide a stray access for another.
Extent Forge::buffer() {
  return {last_address_ += gibibyte, length()};
}

std::uint64_t Forge::length() {
  return input_.among<std::uint64_t>({8, 100, 3 * mebibyte, 4, 0, 8, 100, 2000, 9000,
                                      64 * kibibyte + 1, 300 * kibibyte, 20 * mebibyte});
}

PeerId Forge::peer() {
  return {{input_.among<std::uint16_t>({0, 1, 2, 0, 1, 0, 1, 3})},
          {input_.among<std::uint16_t>({0, 1, 0, 1, 0, 1, 0, 2})}};
}

Life Forge::life_of(Slot slot) {
  const auto& seats = rig_.engine.endpoints().seats();
  return slot.value < seats.size() ? seats[slot].member.life : Life{};
}

/// Of a machine of the job, a successor of one, or a stranger.
AgentId Forge::agent_id() {
  AgentId agent_id = Rig::agent_id_of({input_.below<std::uint16_t>(3)});
  agent_id.replacements = input_.below<std::uint32_t>(3);
  agent_id.incarnation.value += agent_id.replacements * (std::uint64_t{3} << 38);
  agent_id.job += input_.one_in(3);
  return agent_id;
}

Key Forge::key() {
  return {rig_.host.last_key - input_.below(3)};
}

Cause Forge::cause() {
  return input_.one_in(4) ? input_.below<Cause>(static_cast<std::size_t>(Cause::system) + 1)
                          : Cause::none;
}

}  // namespace orrery::fuzz
