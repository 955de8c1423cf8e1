// A local process against the agent's real sessions: its attach packet and descriptors, and then
// every word of its Channel and its status page. An honest neighbour must be served all the same.
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include "agent/sessions.hpp"
#include "fuzz/input.hpp"
#include "fuzz/pretended_memory.hpp"
#include "fuzz/rig.hpp"
#include "transport/local/local_socket.hpp"
#include "wire/pair.hpp"

namespace orrery::fuzz {
namespace {

using transport::Channel;

/// The agent's loop, with no network.
class LocalAgent final : core::Host {
 public:
  LocalAgent()
      : name(fmt::format("orrery-fuzz-{}", ::getpid())),
        engine_(*this, settings_, Rig::job_table(), Rig::self, now_),
        sessions_(settings_, plan, *Rig::job_table(), transport::listen_locally(name).value(),
                  poller_, engine_, cores_) {}

  void turn(Duration time = {}) {
    if (engine_.advance(now_ += time)) sessions_.tick(now_);
    sessions_.take_commands();
    std::array<epoll_event, 8> events{};
    for (const epoll_event& event : poller_.wait(events, 0ns)) {
      const agent::Token token = agent::Token::of(event);
      if (token.source != agent::Source::doorbell) sessions_.on_event(token);
    }
    engine_.flush();
    sessions_.flush();
    cores_.set_waiting(sessions_.waiting_cores());
    sessions_.prepare_to_sleep();
    sessions_.wake();
  }

  const std::string name;
  const wire::AgentPlan plan{Secret("fuzz"), Rig::self};

 private:
  using Id = core::SessionId;
  void complete(Id session, const wire::CompletionReport& report, ByteView payload) override {
    sessions_[session].reporter.complete(report, payload);
  }
  void report(Id session, ByteView report, ByteView payload) override {
    sessions_[session].reporter.report(report, payload);
  }
  const wire::Usage& usage(Id session) override { return sessions_[session].channel.usage; }
  core::PairHandOver share_pair(Id sender, Id receiver, std::uint32_t capacity) override {
    return sessions_.share_pair(sender, receiver, capacity);
  }
  bool read(Id session, std::uint64_t address, ByteSpan into) override {
    return sessions_[session].memory.read(address, into);
  }
  bool write(Id session, std::uint64_t address, ByteView bytes) override {
    return sessions_[session].memory.write(address, bytes);
  }
  void release(Id session) override { sessions_[session].endpoint = nullptr; }
  void send_datagram(const wire::NetworkAddress&, ByteView) override {}
  void dial(wire::MachineId, const wire::NetworkAddress&, const wire::Greeting&) override {}
  std::size_t transmit(wire::MachineId, ByteView) override { return 0; }
  void disconnect(wire::MachineId) override {}
  void send_slice(wire::MachineId, const core::SliceJob&) override {}
  void expect_slice(wire::MachineId, const core::SliceJob&) override {}
  void forget_slice(wire::MachineId, wire::SliceId) override {}
  std::uint64_t random() override { return ++last_key_; }

  const Settings settings_{.cross_memory = false, .allow_stopped = true};
  Instant now_{1h};
  std::uint64_t last_key_ = 0;
  agent::Poller poller_;
  core::Engine engine_;
  agent::Cores cores_{wire::CoreLayout::unknown, {}};
  agent::Sessions sessions_;
};

struct Process {
  /// With an empty input, it is honest. True if it was let in.
  bool attach(LocalAgent& agent, wire::Slot slot, Input& input) {
    socket = transport::connect_locally(agent.name).value();
    agent.turn();
    wire::AttachChallenge challenge;
    transport::receive_packet(socket, writable_bytes_of(challenge)).value();
    const Proof proof = agent.plan.secret.prove(wire::rank_purpose, {challenge.nonce});
    wire::AttachRequest request{.slot = slot,
                                .guard_address = PretendedMemory::guard_address,
                                .arena_address = PretendedMemory::arena_address,
                                .proof = proof};
    input.spoil(writable_bytes_of(request));
    ByteView packet = bytes_of(request);
    if (input.one_in(32)) packet = input.bytes(input.below(2 * sizeof(request)));

    const Descriptor tiny = create_shared_memory("tiny", 64).value();
    const Descriptor unsealed(::memfd_create("unsealed", MFD_CLOEXEC));
    std::vector files{channel_file.get(), memory.arena.get(), status_file.get(), doorbell.get(),
                      memory.file.get()};
    while (input.one_in(16)) {
      files.resize(1 + input.below(6), tiny.get());
      files[input.below(files.size())] =
          input.among({tiny.get(), unsealed.get(), socket.get(), channel_file.get()});
    }
    require(transport::send_packet(socket, packet, files).has_value(), "the agent listens");
    agent.turn();
    ::fcntl(socket.get(), F_SETFL, O_NONBLOCK);
    wire::AttachReply reply;
    const bool admitted = transport::receive_packet(socket, writable_bytes_of(reply)) &&
                          reply.refusal == wire::AttachRefusal::none;
    require(!admitted || request.proof == proof, "only a holder of the secret is let in");
    require(!admitted || files[0] == channel_file.get(), "a channel is whole and can't shrink");
    require(!admitted || (files[2] != tiny.get() && files[2] != unsealed.get()),
            "a status page is whole and can't shrink");
    self = reply.self;
    return admitted;
  }

  /// Does what a matcher would if a receive into `address` waited for each message.
  void take_report(std::uint64_t address) {
    ByteView record = reports.read();
    const auto arrival = take<wire::ArrivalReport>(record);
    if (!arrival || arrival->kind != wire::ReportKind::arrival) return;
    channel.usage.released_envelopes.add(1);
    channel.usage.released_bytes.add(wire::charge_for(record.size()));
    if (arrival->sender == wire::ArrivalReport::Sender::finished) return;
    commands.write(wire::PullCommand{
        .request = {++last_request},
        .send = {arrival->source, arrival->context, arrival->incarnation, arrival->ticket},
        .length = arrival->length,
        .buffer = {address, arrival->length}});
  }
  void send(wire::PeerId peer, std::uint64_t length, bool synchronous) {
    commands.write(wire::SendCommand{.synchronous = synchronous,
                                     .request = {++last_request},
                                     .peer = peer,
                                     .buffer = {0, length}});
  }

  PretendedMemory memory;
  Descriptor channel_file = create_shared_memory("channel", sizeof(Channel)).value();
  Mapping mapping = Mapping::of_shared_memory(channel_file).value();
  Channel& channel = *reinterpret_cast<Channel*>(mapping.bytes().data());
  Descriptor status_file = create_shared_memory("status", sizeof(wire::RankStatus)).value();
  Mapping status = Mapping::of_shared_memory(status_file).value();
  Descriptor doorbell{::eventfd(0, EFD_CLOEXEC)};
  RingWriter commands{channel.commands.view()};
  RingReader reports{channel.reports.view()};
  std::uint32_t last_request = 0;
  Descriptor socket;
  wire::PeerId self;
};

/// Favours the control words, and the records that each side is about to read.
void scribble(Input& input, Process& process) {
  Channel& channel = process.channel;
  const std::size_t ahead = input.below(8) * cache_line_bytes + input.below(16) * 4;
  auto* place = static_cast<std::byte*>(input.among<void*>(
      {&channel.reports.released, &channel.usage.released_envelopes, &channel.usage.released_bytes,
       &channel.usage.ring_envelopes, process.status.bytes().data(), &channel.commands.released,
       &channel.rank_asleep, &channel.agent_state, &channel.rank_pulse,
       channel.reports.view().at(process.reports.position()) + ahead,
       channel.reports.view().at(process.reports.position()) + ahead,
       channel.commands.view().at(process.commands.position()) + ahead,
       &process.mapping.bytes()[input.any<std::uint32_t>() % (sizeof(Channel) - 8)]}));
  copy_bytes(place, input.bytes(1 + input.below(8)));
}

void misbehave(Input& input, LocalAgent& agent, Process& process, wire::PeerId neighbour) {
  while (!input.empty() && process.last_request < 1000) {
    switch (input.below(9)) {
      case 0:
      case 1:
        for (int count = input.among({1, 1, 1, 160}); count > 0; --count) {
          process.send(input.among({process.self, process.self, neighbour}),
                       input.among({8, 300, 8192, 0, 9000}), input.one_in(2));
        }
        break;
      case 2: agent.turn(input.among<Duration>({0ms, 1ms, 3ms, 60ms})); break;
      case 3:
        for (std::size_t count = input.below(8); count > 0; --count)
          process.take_report(input.among({page_bytes, PretendedMemory::bytes, gibibyte}));
        process.reports.release();
        break;
      case 4:
        if (input.one_in(4)) process.commands.write(input.below<std::uint8_t>(20), input.bytes(80));
        break;
      case 5:
        process.commands.write(wire::PairCommand{.larger = input.one_in(2),
                                                 .receiver = {input.below<std::uint16_t>(3)}});
        break;
      default: scribble(input, process);
    }
    if (input.one_in(2)) agent.turn();
  }
}

/// Reads all that the neighbour has been told, and returns how many of its requests have succeeded.
int serve(Process& neighbour) {
  int successes = 0;
  for (RingReader ahead = neighbour.reports; ahead.ready(); neighbour.reports = ahead) {
    ByteView record = ahead.read();
    const auto kind = static_cast<wire::ReportKind>(record.front());
    if (kind == wire::ReportKind::completion) {
      successes += take<wire::CompletionReport>(record)->cause == Cause::none;
    } else if (kind == wire::ReportKind::pair) {
      wire::PairDescriptors packet;
      const auto files = transport::receive_packet(neighbour.socket, writable_bytes_of(packet));
      require(files && files->size() == wire::PairDescriptors::count &&
                  Mapping::of_shared_memory(files->front())->bytes().size() ==
                      wire::PairMemory::bytes_for(take<wire::PairReport>(record)->capacity),
              "each ring that is reported has come with its own descriptors");
    } else if (kind == wire::ReportKind::arrival &&
               take<wire::ArrivalReport>(record)->source == neighbour.self) {
      neighbour.take_report(page_bytes);
    }
  }
  neighbour.reports.release();
  return successes;
}

}  // namespace

void run(Input input) {
  LocalAgent agent;
  Input nothing({});
  Process neighbour;
  require(neighbour.attach(agent, wire::Slot{0}, nothing), "an honest rank is let in");
  Process process;
  if (process.attach(agent, input.among({wire::Slot{1}, wire::no_slot}), input))
    misbehave(input, agent, process, neighbour.self);

  neighbour.send(neighbour.self, 8, true);
  int successes = 0;
  for (int turn = 0; turn < 30 && successes < 2; ++turn) {
    agent.turn(3ms);
    successes += serve(neighbour);
  }
  require(successes == 2, "the neighbour's send and receive succeed");
}

}  // namespace orrery::fuzz
