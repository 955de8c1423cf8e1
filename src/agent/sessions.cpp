#include "agent/sessions.hpp"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "base/control_groups.hpp"
#include "base/prefetch.hpp"
#include "ipc/local_socket.hpp"

namespace orrery::agent {
namespace {

/// The descriptors that the agent can't do without, rounded up. A machine has lanes beside its
/// stream.
constexpr std::size_t files_per_rank = 5;
constexpr std::size_t files_per_machine = 3;
constexpr std::size_t own_files = 64;
/// Couriers leave room for this many more endpoints of each rank, as for windows and teams.
constexpr std::size_t further_endpoints = 2;
/// What a rank and its share of the agent need, with room for the same.
constexpr std::size_t threads_per_rank = 16;
/// In bytes of the ring.
constexpr std::size_t commands_looked_ahead = 384;
/// The cores on which dormant ranks wait are known only so recently.
constexpr Duration dormant_look_interval = 400us;

Descriptor take_file(std::vector<Descriptor>& files, wire::AttachDescriptor which) {
  const auto index = static_cast<std::size_t>(which);
  return index < files.size() ? std::move(files[index]) : Descriptor{};
}

bool has_descriptor_left() {
  return static_cast<bool>(os::make_doorbell());
}

/// By `ulimit -u`, or by a control group.
std::size_t thread_limit() {
  rlimit of_user{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_NPROC, &of_user);
  return std::min<std::uint64_t>(of_user.rlim_cur, GroupLimits::of_this_process().tasks);
}

/// The limit counts the threads of other machines and jobs of the host too, so most are left alone.
std::size_t threads_for_couriers(std::size_t ranks) {
  static const std::size_t limit = thread_limit();
  return (limit - std::min(limit, threads_per_rank * ranks)) / 4;
}

/// The kernel charges a short packet with over 512 bytes, so this errs upwards.
std::size_t unread_packets(const Descriptor& socket) {
  int bytes = 0;
  return ::ioctl(socket.get(), SIOCOUTQ, &bytes) == 0 ? static_cast<std::size_t>(bytes) / 512 : 0;
}

bool has_address_space_limit() {
  return address_space_limit() != UINT64_MAX;
}

}  // namespace

Session::Session(Descriptor local_socket, Descriptor process_handle, Mapping channel_memory,
                 ipc::RankMemory rank_memory)
    : socket(std::move(local_socket)),
      process(std::move(process_handle)),
      mapping(std::make_shared<Mapping>(std::move(channel_memory))),
      channel(*reinterpret_cast<ipc::Channel*>(mapping->bytes().data())),
      memory(std::move(rank_memory)),
      commands(channel.commands),
      reporter(channel) {}

/// The sender comes first, so that one which never reads its socket can't fill the receiver's.
bool Session::share_ring_to(const Session& receiver, const wire::PairNotice& notice) const {
  if (!receiver.pair_files || !pair_files || !receiver.takes_hand_over()) return false;
  const auto ring = create_shared_memory("orrery-pair", wire::PairRing::bytes_for(notice.capacity));
  if (!ring) return false;
  std::array first{ring->get(), receiver.pair_files->channel.get()};
  std::array second{ring->get(), pair_files->pool.get()};
  // An endpoint that sends to itself reads the receiver's notice first.
  if (&receiver == this) first.swap(second);
  return hand_over(notice.number, first) && receiver.hand_over(notice.number, second);
}

bool Session::hand_over(std::uint64_t serial, std::span<const int> files) const {
  return takes_hand_over() &&
         ipc::send_packet(socket, bytes_of(wire::PairPacket{serial}), files).has_value();
}

bool Session::takes_hand_over() const {
  return unread_packets(socket) <= unread_limit;
}

Sessions::Sessions(const Settings& settings, const wire::AgentPlan& plan,
                   const wire::JobTable& table, Descriptor listener, const os::Poller& poller,
                   core::Engine& engine, ipc::Cores& cores, Lenders& lenders)
    : settings_(settings),
      plan_(plan),
      listener_(std::move(listener)),
      poller_(poller),
      engine_(engine),
      cores_(cores),
      lenders_(lenders),
      own_process_(open_process(::getpid()).value_or(Descriptor{})),
      table_file_(create_memory_file("orrery-table", table.encode()).value_or(Descriptor{})) {
  poller_.watch(listener_, EPOLLIN, {os::Source::rank_listener});
}

void Sessions::on_event(os::Token token) {
  if (token.source == os::Source::rank_listener) return greet_applicant();
  if (token.source == os::Source::applicant) {
    if (auto applicant = applicants_.extract(token.number))
      hear_applicant(std::move(applicant.mapped()));
    if (!spare_) spare_ = os::make_doorbell();
  } else if (const auto found = by_id_.find(token.number); found != by_id_.end()) {
    // A rank sends nothing after attaching, so any other event means that the rank is gone.
    token.source == os::Source::session_doorbell ? note_use(*found->second) : end(*found->second);
  }
}

void Sessions::alert(Session& session) {
  session.is_alert = true;
  session.channel.agent_state.store(ipc::AgentState::awake, std::memory_order_relaxed);
  alert_.push_back(&session);
}

void Sessions::alert_those_with_commands() {
  for (const auto& [id, session] : by_id_) {
    if (session->has_commands()) note_use(*session);
  }
}

void Sessions::review_alertness() {
  if (active_.size() <= most_always_alert) {
    for (const auto& [id, session] : by_id_) note_use(*session);
    return;
  }
  std::erase_if(alert_, [](Session* session) {
    session->is_alert = std::exchange(session->was_used, false) || session->reporter.has_work();
    if (!session->is_alert) session->channel.agent_state.store(ipc::AgentState::asleep);
    return !session->is_alert;
  });
  // A rank may have written before it saw that.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  alert_those_with_commands();
  looked_at_dormant_at_ = {};
}

void Sessions::look_at_dormant_waiters(Instant now) {
  looked_at_dormant_at_ = now;
  dormant_waiters_.reset();
  for (const auto& [id, session] : by_id_) {
    if (!session->is_alert) session->channel.waiting_cores.add_to(dormant_waiters_);
  }
}

std::size_t Sessions::take_commands() {
  // Where no core is lent the flag stays raised, so that nobody writes it.
  if (plan_.cores == wire::CoreLayout::full) lenders_.command_flag().lower();
  if (has_lost_events_.load(std::memory_order_relaxed) && has_lost_events_.exchange(false))
    alert_those_with_commands();
  std::size_t count = 0;
  core::BatchLimit batch_limit = engine_.batch_limit();
  for (std::ptrdiff_t next = 0; next < std::ssize(alert_); ++next) {
    Session& session = *alert_[next];
    if (!session.has_commands()) continue;
    if (count > 0 && !batch_limit.admits_long_item()) {
      // Those that have had no turn come first in the next round.
      std::rotate(alert_.begin(), alert_.begin() + next, alert_.end());
      lenders_.command_flag().raise();
      break;
    }
    session.was_used = true;
    count += take_commands(session);
    if (session.commands.ready()) lenders_.command_flag().raise();
  }
  return count;
}

bool Sessions::has_commands() const {
  return std::ranges::any_of(alert_, &Session::has_commands);
}

std::size_t Sessions::take_commands(Session& session) {
  if (session.endpoint == nullptr) {
    end(session);
    return 1;
  }
  std::size_t count = 0;
  core::CommandBatch turn = engine_.command_batch();
  while (session.endpoint != nullptr && !session.ended) {
    ipc::RingReader reader = session.commands;
    const ByteView record = reader.read();
    if (record.empty() || !turn.admits(record)) break;
    session.commands = reader;
    // The rank may still be writing the lines behind a lone command.
    if (count > 0) {
      prefetch_bytes(
          {session.channel.commands.at(reader.position() + commands_looked_ahead), record.size()});
    }
    ++count;
    if (!execute(*session.endpoint, record)) end(session);
  }
  session.commands.release();
  // A turn that only prepared for its first command is work too.
  return std::max<std::size_t>(count, 1);
}

bool Sessions::execute(core::Endpoint& endpoint, ByteView record) {
  const auto kind = static_cast<wire::CommandKind>(record.front());
  if (kind != wire::CommandKind::pair) ++operations_;
  if (kind != wire::CommandKind::trace) return engine_.command(endpoint, record);
  const auto command = take<wire::TraceCommand>(record);
  return command && engine_.tracer().relay(endpoint.id, command->event);
}

void Sessions::flush(Instant now) {
  for (Session* session : alert_) session->reporter.flush(now);
  const bool has_dormant = alert_.size() < active_.size() || dormant_waiters_.any();
  if (has_dormant && now - looked_at_dormant_at_ >= dormant_look_interval)
    look_at_dormant_waiters(now);
  if (any_ended_) remove_ended();
}

void Sessions::tick(Instant now) {
  heartbeat(now);
  review_alertness();
  if (settings_.give_way && starvation_guard_.is_starved(now)) {
    for (const core::SessionId id : active_)
      StarvationGuard::make_give_way((*this)[id].memory.process());
  }
  for (auto& session : std::exchange(lingering_, {})) destroy(std::move(session));
  for (const core::SessionId id : active_) {
    Session& session = (*this)[id];
    session.couriers.trim();
    if (session.reporter.overflows(settings_.unexpected_bytes) || session.is_exiting())
      end(session);
    if (session.ended || session.endpoint == nullptr) continue;
    session.channel.dropped_sends.store(engine_.dropped_sends(*session.endpoint),
                                        std::memory_order_relaxed);

    if (settings_.allow_stopped) continue;
    const pid_t watchdog = ipc::DeathMark::thread_of(session.channel.rank_death);
    engine_.rank_watched(*session.endpoint,
                         session.pulse.feel(session.channel.rank_pulse, now, watchdog));
  }
}

void Sessions::heartbeat(Instant now) {
  for (const core::SessionId id : active_) ipc::heartbeat((*this)[id].channel.agent_pulse, now);
}

void Sessions::leave_out(Duration suspension) {
  for (const core::SessionId id : active_) (*this)[id].pulse.leave_out(suspension);
}

bool Sessions::prepare_to_sleep() {
  announce(ipc::AgentState::asleep);
  return !has_commands();
}

bool Sessions::prepare_to_batch() {
  announce(ipc::AgentState::batching);
  return waiting_cores().none();
}

void Sessions::announce(ipc::AgentState state) {
  for (Session* session : alert_)
    session->channel.agent_state.store(state, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

Instant Sessions::next_visit(Instant now, Instant at_the_latest) const {
  Instant earliest = at_the_latest;
  for (const Session* session : alert_)
    earliest = std::min(earliest, session->reporter.next_visit(now).value_or(earliest));
  return earliest;
}

ipc::CoreSet Sessions::waiting_cores() const {
  ipc::CoreSet cores = dormant_waiters_;
  for (const Session* session : alert_) session->channel.waiting_cores.add_to(cores);
  return cores;
}

void Sessions::stop_listening() {
  poller_.ignore(listener_);
  listener_ = {};
}

void Sessions::greet_applicant() {
  // A caller that can't even be accepted would wait in vain, and wake this thread without end.
  if (!has_descriptor_left()) spare_ = {};
  auto [socket, process] = ipc::accept_past_strangers(listener_);
  if (!socket) return;
  const wire::AttachChallenge challenge{.agent_process = ::getpid(),
                                        .nonce = random_value<Nonce>()};
  if (!ipc::send_packet(socket, bytes_of(challenge))) return;
  if (applicants_.size() == applicant_limit) applicants_.erase(applicants_.begin());
  poller_.watch(socket, EPOLLIN, {os::Source::applicant, ++last_applicant_});
  applicants_.emplace(last_applicant_, Applicant{std::move(socket), process, challenge.nonce});
}

std::size_t Sessions::expected_ranks() const {
  return std::max<std::size_t>(engine_.directory().ranks_on(plan_.machine), active_.size());
}

std::size_t Sessions::needed_files() const {
  return files_per_rank * expected_ranks() + files_per_machine * engine_.directory().job_size() +
         own_files;
}

std::size_t Sessions::couriers_per_rank() const {
  if (!settings_.couriers) return 0;
  // The copy workers that the kernel places seldom serve one rank at once.
  const std::size_t useful = plan_.cores == wire::CoreLayout::unknown ? 1 : ipc::courier_limit;
  // They only save a copy, so they leave ranks and connections what those need, and at least half.
  const std::size_t ranks = expected_ranks();
  const std::size_t limit = share_of(open_file_limit());
  const std::size_t launched = engine_.directory().ranks_on(plan_.machine);
  const std::size_t to_come = std::max(ranks, (1 + further_endpoints) * launched) - ranks;
  const std::size_t others = needed_files() + files_per_rank * to_come +
                             (affords_pair_rings() ? 2 * ranks : 0) +
                             (affords_evening() ? Evener::descriptors_per_rank * ranks : 0);
  const std::size_t allowed =
      std::min(std::min(limit / 2, limit - std::min(limit, others)) / ipc::CourierLine::descriptors,
               share_of(threads_for_couriers(ranks * engine_.directory().engines().per_machine())));
  std::size_t left = allowed;
  for (const core::SessionId id : active_)
    left -= std::min(left, by_id_.at(id.value)->couriers.size());
  return std::min({useful, allowed / ranks, left});
}

void Sessions::hear_applicant(Applicant applicant) {
  wire::AttachRequest request;
  auto files = ipc::receive_packet(applicant.socket, writable_bytes_of(request));
  if (!files) return;
  auto session = open_session(applicant, request, std::move(*files));
  if (!session) return refuse(applicant.socket, session.error());
  newcomers_.push_back(std::make_shared<Newcomer>(Newcomer{std::move(*session), request}));
}

void Sessions::refuse(const Descriptor& socket, wire::AttachRefusal refusal) const {
  const wire::AttachReply reply{.refusal = refusal,
                                .address = {.settings = SharedSettings::of(settings_)}};
  std::ignore = ipc::send_packet(socket, bytes_of(reply));
}

std::shared_ptr<Newcomer> Sessions::take_newcomer() {
  auto newcomer = std::move(newcomers_.front());
  newcomers_.pop_front();
  return newcomer;
}

/// Its session has `next_id_`. Any time may have passed since it applied.
tl::expected<core::Engine::Attached, wire::AttachRefusal> Sessions::attach(
    const Newcomer& newcomer) {
  const Session& session = (*this)[next_id_];
  if (!listener_) return tl::unexpected(wire::AttachRefusal::agent_finished);
  // The launcher may already have reported the exit of this process, and started its successor.
  pollfd exit{session.process.get(), POLLIN};
  if (!newcomer.has_way_in || ::poll(&exit, 1, 0) > 0)
    return tl::unexpected(wire::AttachRefusal::bad_memory);
  const wire::AttachRequest& request = newcomer.request;
  const bool returns = request.survivor != 0 &&
                       request.former.agent.shares_ledger_with(engine_.directory().self().agent_id);
  const wire::EngineMap engines = engine_.directory().engines();
  const wire::PeerId place = engines.by_engine({engines.machine_of(plan_.machine), request.slot});
  if (place.slot != wire::no_slot && place.machine != plan_.machine)
    return tl::unexpected(wire::AttachRefusal::no_such_rank);
  return engine_.attach(next_id_, returns ? request.former.slot : place.slot, request.survivor != 0,
                        {session.memory.process(), request.launched_as},
                        request.stopped_receiving == 0);
}

const Session* Sessions::admit(Newcomer& newcomer) {
  const core::SessionId id = next_id_;
  Session* session = by_id_.emplace(id.value, std::move(newcomer.session)).first->second.get();
  const auto attached = attach(newcomer);
  if (!attached) {
    refuse(session->socket, attached.error());
    destroy(std::move(by_id_.extract(id.value).mapped()));
    return nullptr;
  }
  ++next_id_.value;

  const pid_t process = session->memory.process();
  session->endpoint = attached->endpoint;
  const wire::EndpointAddress& own = attached->address;
  session->incarnation = wire::incarnation_of(own.agent, own.slot, own.generation);
  active_.push_back(id);
  note_use(*session);
  // Once a user has more descriptors in flight than a process may open, that process can send
  // none, and so can't attach. A hand-over has two, and all ranks together get a quarter.
  session->unread_limit = share_of(open_file_limit()) / 8 / expected_ranks();
  poller_.watch(session->socket, EPOLLIN, {os::Source::session, id.value});
  poller_.watch(session->process, EPOLLIN, {os::Source::session, id.value});
  poller_.watch(session->doorbell, EPOLLIN | EPOLLET, {os::Source::session_doorbell, id.value});
  doorbells_.watch(session->doorbell, EPOLLIN | EPOLLET, {os::Source::doorbell});
  cores_.add_rank(ipc::cores_of(process));
  // The matcher starts no receive before it has read what the engine has just written.
  session->reporter.flush(Clock::now());
  lenders_.add(session->mapping);
  if (affords_evening()) evener_.add(process, session->process, session->mapping);
  const wire::AttachReply reply{
      .restarted = attached->restarted,
      .cores = plan_.cores,
      .traces = engine_.tracer().recording(),
      .self = attached->id,
      .unexpected_bytes = settings_.unexpected_bytes,
      .address = attached->address,
      .engines = engine_.directory().engines(),
      .proof = plan_.secret.prove(wire::agent_purpose, {newcomer.request.nonce})};
  std::vector handed{session->doorbell.get(),    own_process_.get(),
                     table_file_.get(),          lenders_.board_file().get(),
                     lenders_.flag_file().get(), lenders_.work_bell().get()};
  session->couriers.open(couriers_per_rank(), session->channel, process, session->memory);
  session->memory.use_packer(std::bind_front(&ipc::Couriers::copy_packed, &session->couriers));
  session->memory.use_storer(std::bind_front(&ipc::Couriers::store, &session->couriers));
  std::ranges::copy(session->couriers.rank_ends(), std::back_inserter(handed));
  if (!ipc::send_packet(session->socket, bytes_of(reply), handed)) end(*session);
  return session;
}

/// The mapping only saves system calls. So arenas and send pools get at most half of the address
/// space, and none of a small one. One that doesn't fit is reached like any other memory.
Outcome<Mapping> Sessions::map_if_it_fits(const Descriptor& file) const {
  std::uint64_t wanted = length_of(file).value_or(0);
  for (const core::SessionId id : active_) wanted += by_id_.at(id.value)->memory.mapped_bytes();
  for (const auto& newcomer : newcomers_) wanted += newcomer->session->memory.mapped_bytes();
  constexpr std::uint64_t kept_for_the_agent = 256 * mebibyte;
  if (wanted + std::max(wanted, kept_for_the_agent) > share_of(address_space_limit()))
    return Mapping{};
  auto mapping = Mapping::of_shared_memory(file);
  if (!mapping && has_address_space_limit()) return Mapping{};
  return mapping;
}

/// To map or unmap a file, the kernel waits for any process that is freeing its pages, and keeps
/// this one's address space locked meanwhile. So an arena is mapped once for all endpoints of a
/// process.
Outcome<std::shared_ptr<Mapping>> Sessions::map_arena(pid_t process, std::uint64_t inode,
                                                      const Descriptor& file) const {
  for (const core::SessionId id : active_) {
    const ipc::RankMemory& memory = by_id_.at(id.value)->memory;
    if (memory.process() == process && memory.arena_file() == inode) return memory.arena();
  }
  return map_if_it_fits(file).map(
      [](Mapping mapping) { return std::make_shared<Mapping>(std::move(mapping)); });
}

tl::expected<std::unique_ptr<Session>, wire::AttachRefusal> Sessions::open_session(
    Applicant& applicant, const wire::AttachRequest& request, std::vector<Descriptor> files) {
  using wire::AttachDescriptor;
  using wire::AttachRefusal;
  if (request.wire_version != wire::version) return tl::unexpected(AttachRefusal::wrong_version);
  if (!plan_.secret.verify(request.proof, wire::rank_purpose, {applicant.nonce})) {
    return tl::unexpected(AttachRefusal::wrong_secret);
  }
  if (!listener_) return tl::unexpected(AttachRefusal::agent_finished);
  if (request.settings != SharedSettings::of(settings_))
    return tl::unexpected(AttachRefusal::other_settings);

  // The kernel drops the descriptors that there is no room for.
  if (files.size() <= static_cast<std::size_t>(AttachDescriptor::send_pool) &&
      !has_descriptor_left())
    return tl::unexpected(AttachRefusal::agent_at_limit);
  Descriptor channel_file = take_file(files, AttachDescriptor::channel);
  auto channel = Mapping::of_shared_memory(channel_file);
  Descriptor pool_file = take_file(files, AttachDescriptor::send_pool);
  auto send_pool = map_if_it_fits(pool_file);
  auto pair_files =
      std::make_shared<PairFiles>(PairFiles{std::move(channel_file), std::move(pool_file)});
  if (!affords_pair_rings()) pair_files.reset();
  Descriptor arena_file = take_file(files, AttachDescriptor::arena);
  const auto shared_arena = ipc::SharedFile::at(request.arena_address, arena_file);
  // It is closed at once, since the next descriptor may need its place.
  auto arena = map_arena(applicant.process, shared_arena.inode, std::exchange(arena_file, {}));
  auto process = open_process(applicant.process);
  if (!channel && has_address_space_limit()) return tl::unexpected(AttachRefusal::agent_at_limit);
  if (!channel || channel->bytes().size() < sizeof(ipc::Channel) || !arena || !send_pool ||
      !process) {
    return tl::unexpected(AttachRefusal::bad_memory);
  }
  auto& shared = *reinterpret_cast<ipc::Channel*>(channel->bytes().data());
  ipc::RankMemory memory({.process = applicant.process,
                          .guard_address = request.guard_address,
                          .arena = std::move(*arena),
                          .arena_file = shared_arena,
                          .send_pool = std::move(*send_pool),
                          .pool_address = request.pool_address,
                          .layout_directory = request.layout_directory,
                          .memory_file = take_file(files, AttachDescriptor::memory),
                          .map = ipc::MemoryMap(take_file(files, AttachDescriptor::map)),
                          .death_mark = &shared.rank_death,
                          .pager = ipc::PagerLine(&shared.page_request)},
                         settings_.cross_memory);
  auto session = std::make_unique<Session>(std::move(applicant.socket), std::move(*process),
                                           std::move(*channel), std::move(memory));
  session->pair_files = std::move(pair_files);
  return session;
}

void Sessions::end(Session& session) {
  if (std::exchange(session.ended, true)) return;
  any_ended_ = true;
  poller_.ignore(session.socket);
  poller_.ignore(session.process);
  poller_.ignore(session.doorbell);
  doorbells_.ignore(session.doorbell);
  lenders_.remove(session.channel);
  evener_.remove(session.memory.process(), session.channel);
  if (session.endpoint != nullptr) engine_.rank_died(*session.endpoint);
}

/// Closing the socket tells a rank that is still there that its memory is left alone from now on.
void Sessions::remove_ended() {
  any_ended_ = false;
  std::erase_if(active_, [&](core::SessionId id) {
    const Session& session = (*this)[id];
    if (!session.ended) return false;
    if (session.endpoint != nullptr) {
      any_ended_ = true;
      return false;
    }
    destroy(std::move(by_id_.extract(id.value).mapped()));
    return true;
  });
}

void Sessions::destroy(std::unique_ptr<Session> session) {
  std::erase(alert_, session.get());
  if (session->late_users > 0) return lingering_.push_back(std::move(session));
  unmapper_.unmap(session->memory.take_arena());
  unmapper_.unmap(session->memory.take_send_pool());
}

}  // namespace orrery::agent
