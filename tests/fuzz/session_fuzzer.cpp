// A local process against the agent's real sessions: its attach packet and descriptors, and then
// every word of its Channel. An honest neighbour must be served all the same.
#include <fcntl.h>
#include <sys/mman.h>

#include "agent/copy_executor.hpp"
#include "agent/sessions.hpp"
#include "core/silent_network.hpp"
#include "fuzz/input.hpp"
#include "fuzz/pretended_memory.hpp"
#include "fuzz/rig.hpp"
#include "ipc/local_socket.hpp"

namespace orrery::fuzz {
namespace {

using ipc::Channel;

/// The agent's loop, with no network.
class LocalAgent final : core::Host {
 public:
  /// Each has a name of its own, as its predecessor's listener may stay open for a moment.
  LocalAgent()
      : name(fmt::format("orrery-fuzz-{}", random_value<std::uint64_t>())),
        engine_(*this, network_, settings_, Rig::job_table(), Rig::self, now_),
        sessions_(settings_, plan, *Rig::job_table(), ipc::listen_locally(name).value(), poller_,
                  engine_, cores_, lenders_) {}

  void turn(Duration time = {}) {
    if (engine_.advance(now_ += time)) sessions_.tick(now_);
    sessions_.take_commands();
    std::array<epoll_event, 8> events{};
    for (const epoll_event& event : poller_.wait(events, 0ns)) {
      const os::Token token = os::Token::of(event);
      if (token.source != os::Source::doorbell) sessions_.on_event(token);
    }
    make_copies();
    engine_.flush();
    sessions_.flush(now_);
    cores_.set_waiting(sessions_.waiting_cores());
    sessions_.prepare_to_sleep();
    sessions_.wake();
  }

  const std::string name;
  const wire::AgentPlan plan{Secret("a phrase that is too long to be stretched"), Rig::self};

 private:
  using Id = core::SessionId;

  void make_copies() {
    while (sessions_.has_newcomers()) {
      const auto newcomer = sessions_.take_newcomer();
      newcomer->find_way_in();
      sessions_.admit(*newcomer);
    }
    for (engine_.work(); engine_.has_copies(); engine_.work()) {
      core::CopyBatch& batch = *engine_.begin_copies();
      executor_.execute(batch.copies, sessions_[batch.session].memory);
      engine_.copied(batch);
    }
  }

  void complete(Id session, const wire::CompletionReport& report, ByteView payload) override {
    sessions_.reporter_of(session).complete(report, payload);
  }
  void announce(Id session, const wire::PeerReport& report) override {
    sessions_.reporter_of(session).announce(report);
  }
  void notify(Id session, ByteView notice, ByteView payload, bool is_urgent) override {
    sessions_.reporter_of(session).notify(notice, payload, is_urgent);
  }
  const wire::MatcherStatus* status_of(Id session) override {
    return &sessions_[session].channel.matcher;
  }
  ByteView pooled(Id session, wire::Extent memory) override {
    return sessions_[session].memory.pooled(memory);
  }
  void release(Id session) override { sessions_[session].endpoint = nullptr; }
  std::uint64_t random() override { return ++last_key_; }

  const Settings settings_{.cross_memory = false, .allow_stopped = true};
  Instant now_{1h};
  std::uint64_t last_key_ = 0;
  os::Poller poller_;
  test::SilentNetwork network_;
  core::Engine engine_;
  ipc::Cores cores_{wire::CoreLayout::unknown, {}};
  agent::Lenders lenders_{agent::Lenders::create_board().value()};
  agent::Sessions sessions_;
  agent::CopyExecutor executor_;
};

struct Process {
  /// With an empty input, it is honest. True if it was let in.
  bool attach(LocalAgent& agent, wire::Slot slot, Input& input) {
    socket = ipc::connect_locally(agent.name).value();
    agent.turn();
    wire::AttachChallenge challenge;
    ipc::receive_packet(socket, writable_bytes_of(challenge)).value();
    const Proof proof = agent.plan.secret.prove(wire::rank_purpose, {challenge.nonce});
    wire::AttachRequest request{.slot = slot,
                                .guard_address = PretendedMemory::guard_address,
                                .arena_address = PretendedMemory::arena_address,
                                .settings = SharedSettings::of({}),
                                .proof = proof};
    input.spoil(writable_bytes_of(request));
    ByteView packet = bytes_of(request);
    if (input.one_in(32)) packet = input.bytes(input.below(2 * sizeof(request)));

    const Descriptor tiny = create_shared_memory("tiny", 64).value();
    const Descriptor unsealed(::memfd_create("unsealed", MFD_CLOEXEC));
    std::vector files{channel_file.get(), memory.arena.get(), tiny.get(), memory.file.get(),
                      memory.map.get()};
    while (input.one_in(16)) {
      files.resize(1 + input.below(5), tiny.get());
      files[input.below(files.size())] =
          input.among({tiny.get(), unsealed.get(), socket.get(), channel_file.get()});
    }
    require(ipc::send_packet(socket, packet, files).has_value(), "the agent listens");
    agent.turn();
    ::fcntl(socket.get(), F_SETFL, O_NONBLOCK);
    wire::AttachReply reply;
    const bool admitted = ipc::receive_packet(socket, writable_bytes_of(reply)) &&
                          reply.refusal == wire::AttachRefusal::none;
    require(!admitted || request.proof == proof, "only a holder of the secret is let in");
    require(!admitted || files[0] == channel_file.get(), "a channel is whole and can't shrink");
    self = reply.self;
    return admitted;
  }

  /// Sends itself a message, and has the agent write to that address.
  void exchange(std::uint32_t request, std::uint64_t address, std::uint64_t length) {
    const Context context{7};
    commands.write(
        wire::StatisticsCommand{.request = {request}, .buffer = {address, sizeof(Statistics)}});
    commands.write(wire::SendCommand{
        .request = {request + 1}, .peer = self, .context = context, .buffer = {0, length}});
  }

  PretendedMemory memory;
  Descriptor channel_file = create_shared_memory("channel", sizeof(Channel)).value();
  Mapping mapping = Mapping::of_shared_memory(channel_file).value();
  Channel& channel = *reinterpret_cast<Channel*>(mapping.bytes().data());
  ipc::RingWriter commands{channel.commands};
  ipc::RingReader reports{channel.reports};
  Descriptor socket;
  wire::PeerId self;
};

/// Favours the control words, and the records that each side is about to read.
void scribble(Input& input, Process& process) {
  Channel& channel = process.channel;
  const std::size_t ahead = input.below(8) * cache_line_bytes + input.below(16) * 4;
  auto* place = static_cast<std::byte*>(input.among<void*>(
      {&channel.reports.released, &channel.progress_wanted, &channel.commands.released,
       &channel.rank_asleep, &channel.agent_state, &channel.rank_pulse,
       &channel.matcher.envelopes_read, &channel.matcher.envelopes_freed,
       &channel.matcher.bytes_freed, channel.reports.at(process.reports.position()) + ahead,
       channel.reports.at(process.reports.position()) + ahead,
       channel.commands.at(process.commands.position()) + ahead,
       &process.mapping.bytes()[input.any<std::uint32_t>() % (sizeof(Channel) - 8)]}));
  copy_bytes(place, input.bytes(1 + input.below(8)));
}

void misbehave(Input& input, LocalAgent& agent, Process& process) {
  for (std::uint32_t request = 0; !input.empty() && request < 1000;) {
    switch (input.below(8)) {
      case 0:
      case 1:
        for (int count = input.among({1, 1, 1, 80}); count > 0; --count) {
          process.exchange(request += 2,
                           input.among({page_bytes, PretendedMemory::bytes, gibibyte}),
                           input.among({8, 300, 8192, 0, 9000}));
        }
        break;
      case 2: agent.turn(input.among<Duration>({0ms, 1ms, 3ms, 60ms})); break;
      case 3:
        for (std::size_t count = input.below(8); count > 0; --count) process.reports.read();
        process.reports.release();
        break;
      case 4:
        if (input.one_in(4)) process.commands.write(input.below<std::uint8_t>(16), input.bytes(80));
        break;
      default: scribble(input, process);
    }
    if (input.one_in(2)) agent.turn();
  }
}

}  // namespace

void run(Input input) {
  LocalAgent agent;
  Input nothing({});
  Process neighbour;
  require(neighbour.attach(agent, wire::Slot{0}, nothing), "an honest rank is let in");
  Process process;
  if (process.attach(agent, input.among({wire::Slot{1}, wire::no_slot}), input)) {
    misbehave(input, agent, process);
  }

  neighbour.exchange(0, page_bytes, 8);
  for (int turn = 0; turn < 3; ++turn) {
    agent.turn(3ms);
  }
  int successes = 0;
  int arrivals = 0;
  for (ByteView record; !(record = neighbour.reports.read()).empty();) {
    if (static_cast<wire::ReportKind>(record.front()) == wire::ReportKind::arrival) ++arrivals;
    const auto report = take<wire::CompletionReport>(record);
    if (report && report->kind == wire::ReportKind::completion && report->cause == Cause::none) {
      ++successes;
    }
  }
  require(successes == 2 && arrivals == 1,
          "the neighbour's commands succeed, and its message comes");
}

}  // namespace orrery::fuzz
