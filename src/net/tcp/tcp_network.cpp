#include "net/tcp/tcp_network.hpp"

#include <sys/eventfd.h>

#include "os/warnings.hpp"

namespace orrery::net {
namespace {

/// From one machine in one round, so that a flood from one delays no other.
constexpr std::size_t read_bytes = 128 * kibibyte;
/// What a connection keeps of its buffer for the start of a record.
constexpr std::size_t idle_buffer_bytes = 32 * kibibyte;
/// A control stream that carries less in a tick is not held back by its congestion window.
constexpr std::uint64_t busy_bytes = 128 * kibibyte;
/// For so many ticks of a shortage of descriptors, closing one machine's idle lanes may end it.
constexpr int ticks_to_close_idle_lanes = 2;
/// From the last shortage. Each new try that fails costs all transfers a few ticks.
constexpr Duration time_without_lanes = 10s;

}  // namespace

TcpNetwork::TcpNetwork(BackendConfig config, const os::Poller& poller)
    : settings_(config.settings),
      self_(config.self.machine),
      poller_(poller),
      cards_(os::cards_of(config.sockets)),
      udp_(config.sockets, config.secret, config.self),
      paths_(cards_, std::move(config.cards), udp_),
      acceptor_(config.secret, config.self.incarnation, config.sockets, poller),
      knocker_(config.secret, poller),
      replies_(poller),
      spare_(::eventfd(0, EFD_CLOEXEC)) {
  for (const Descriptor* socket : udp_.sockets())
    poller_.watch(*socket, EPOLLIN, {os::Source::datagrams});
}

void TcpNetwork::attach(Listener& listener, Client& client, BulkLanes& lanes) {
  listener_ = &listener;
  client_ = &client;
  lanes_ = &lanes;
  lanes.board().is_on_loopback = os::is_loopback(cards_.first());
}

bool TcpNetwork::on_ready(os::Token token, std::uint32_t events, Instant now) {
  switch (token.source) {
    case os::Source::control:
      on_control({static_cast<std::uint16_t>(token.number)}, events);
      return true;
    case os::Source::datagrams:
      udp_.receive_urgent(now, std::bind_front(&TcpNetwork::take_datagram, this, now));
      break;
    case os::Source::stream_listener: acceptor_.take_callers(token.number, now); break;
    case os::Source::knock: knocker_.advance(token.number, now); break;
    case os::Source::reply: replies_.advance(token.number); break;
    default:
      if (auto ended = acceptor_.advance(token.number)) on_greeted(std::move(*ended));
  }
  return false;
}

void TcpNetwork::tick(Instant now) {
  udp_.receive_all(now, std::bind_front(&TcpNetwork::take_datagram, this, now));
  paths_.tick(now);
  if (std::exchange(dial_lacked_descriptor_, false) || acceptor_.lacks_descriptor()) {
    free_descriptors(now);
  } else {
    ticks_without_descriptors_ = 0;
    if (!spare_) spare_ = Descriptor(::eventfd(0, EFD_CLOEXEC));
    if (has_given_up_lanes() && now >= *lanes_return_at_) lanes_return_at_.reset();
  }
  acceptor_.tick(now);
  knocker_.tick(now);
  // Trimming after each read would have a burst allocate, and fault in, a buffer for every payload.
  for (Control& control : controls_) {
    if (control.checks) control.checks->reader.trim(idle_buffer_bytes);
    if (std::exchange(control.sent_since_tick, 0) >= busy_bytes)
      control.losses.sample(control.socket, os::Flow::of(control.socket));
  }
}

/// Lanes belong to their control connection, so all are replaced if one is on a failed card. Only
/// the end that has chosen a connection's card judges it, so two that disagree can't go on forever.
Duration TcpNetwork::time_stuck_lanes(wire::MachineId machine, Duration elapsed) {
  const Duration longest = lanes_->time_stuck_lanes(machine, elapsed);
  if (!paths_.are_several()) return longest;
  Control& control = control_of(machine);
  const wire::NetworkAddress agent = client_->address_of(machine);
  paths_.note_stall(agent, control.card,
                    control.timer.sample(os::Flow::of(control.socket), elapsed));
  CardSet chosen = CardSet().set(control.card, control.is_dialled);
  lanes_->visit_cards(machine, [&](std::size_t card, Duration stuck_for) {
    chosen.set(card);
    paths_.note_stall(agent, card, stuck_for);
  });
  if ((chosen & ~paths_.choose(agent, false).usable).any()) broken_.push_back(machine);
  return longest;
}

/// Idle lanes end with their control connection, which is then replaced at no harm.
void TcpNetwork::free_descriptors(Instant now) {
  knocker_.stop();
  if (++ticks_without_descriptors_ <= ticks_to_close_idle_lanes) {
    if (const auto idle = lanes_->find_idle_machine(now)) return broken_.push_back(*idle);
  }
  spare_ = {};
  give_up_lanes(now);
  client_->note_lack_of_descriptors();
}

/// Control connections come first, as a machine that has none is lost, and they can carry it all.
void TcpNetwork::give_up_lanes(Instant now) {
  if (!std::exchange(lanes_return_at_, now + time_without_lanes))
    std::ranges::copy(lanes_->users_of_lanes(), std::back_inserter(broken_));
  if (std::exchange(warned_of_descriptors_, true)) return;
  os::warn(
      "the agent has no descriptor left for a connection to another machine, so transfers may "
      "be slow or fail; raise the limit on open files (ulimit -n)");
}

/// Gets other slices past the lanes that are stuck in a rank's memory. Only a new connection gets
/// past a slice in a socket, so that waits until it has paid.
void TcpNetwork::advance(Instant now) {
  constexpr int round_trips_to_reconnect = 8;
  lanes_->workers().pass_by_late_workers(now);
  for (const auto& [lane, time] : lanes_->watch().look(now)) {
    const wire::MachineId machine = lane->machine();
    if (machine == self_) {
      if (const auto slice = lanes_->pass_by(*lane))
        report(Event::Kind::stuck, self_, slice->value);
    } else if (time >= round_trips_to_reconnect * client_->round_trip_to(machine)) {
      broken_.push_back(machine);
    }
  }
}

bool TcpNetwork::poll() {
  if (!has_results()) return false;
  while (!broken_.empty()) {
    const wire::MachineId machine = broken_.back();
    broken_.pop_back();
    report(Event::Kind::broke, machine);
  }
  lanes_->board().take_events(lane_events_);
  for (const Event& event : lane_events_) {
    lanes_->board().note_delivery(event);
    const bool is_of_lane =
        event.kind == Event::Kind::broke || event.kind == Event::Kind::lane_damaged;
    if (!is_of_lane || lanes_->is_open(event.number)) listener_->on_event(event);
  }
  return true;
}

wire::Greeting TcpNetwork::with_settings(wire::Greeting greeting) const {
  greeting.settings = SharedSettings::of(settings_);
  return greeting;
}

/// A dial that fails only leaves the pair without its connection.
void TcpNetwork::dial_directly(wire::MachineId machine, const wire::Greeting& greeting) {
  if (has_given_up_lanes()) return;
  acceptor_.dial(route_to(client_->address_of(machine)), with_settings(greeting),
                 {.machine = machine, .is_direct = true});
}

std::size_t TcpNetwork::transmit(wire::MachineId machine, ByteView bytes) {
  Control& control = control_of(machine);
  if (control.awaits_room) return 0;
  // A broken connection is found out by reading, which keeps this from calling the engine.
  const std::size_t sent = control.send(bytes);
  control.sent_since_tick += sent;
  if (sent < bytes.size() || control.backed_up()) {
    control.awaits_room = true;
    poller_.watch(control.socket, EPOLLIN | EPOLLOUT, {os::Source::control, machine.value});
  }
  return sent;
}

void TcpNetwork::disconnect(wire::MachineId machine) {
  if (machine.value < controls_.size()) controls_[machine.value] = {};
  report(Event::Kind::closed, machine);
  acceptor_.cancel_dials(machine);
  std::erase(broken_, machine);
  lanes_->disconnect(machine);
}

void TcpNetwork::knock(wire::MachineId machine, const core::Knock& knock) {
  if (ticks_without_descriptors_ > 0 || has_given_up_lanes()) return;
  knocker_.knock(machine, route_to(knock.address),
                 {knock.address, with_settings(knock.greeting), knock.at, knock.patience});
}

bool TcpNetwork::large_packets_are_stuck(wire::MachineId machine) {
  os::SendProgress control;
  control.add(control_of(machine).socket);
  return control.large_packets_are_stuck() ||
         lanes_->send_progress(machine).large_packets_are_stuck();
}

bool TcpNetwork::link_is_behind(wire::MachineId machine, std::uint64_t bytes) {
  return os::undelivered_bytes(control_of(machine).socket).value_or(SIZE_MAX) > bytes;
}

bool TcpNetwork::link_is_fast(wire::MachineId machine) {
  // A usual halo then takes less of the link than the 2 us that the deadline allows for it.
  constexpr std::uint64_t least_bytes_per_second = 500'000'000;
  return os::Flow::of(control_of(machine).socket).bytes_per_second >= least_bytes_per_second;
}

core::Carried TcpNetwork::carried_in_stream(wire::MachineId machine) {
  const os::Flow flow = os::Flow::of(control_of(machine).socket);
  return {flow.delivered, flow.received, flow.has_undelivered, flow.is_unheard};
}

void TcpNetwork::open_lanes(wire::MachineId machine) {
  if (has_given_up_lanes()) return;
  const core::SliceJob largest{.memory = {.length = wire::slice_limit}};
  const CardSet cards = paths_.choose(client_->address_of(machine)).usable;
  std::vector<std::uint64_t> lanes;
  // A lane that can't be dialled is forgotten at once, and would be added again without end.
  for (std::size_t card = 0; card < cards.size(); ++card) {
    if (!cards[card]) continue;
    while (const auto lane = lanes_->add_lane(machine, largest, card)) lanes.push_back(*lane);
  }
  for (const std::uint64_t lane : lanes) dial_lane(machine, lane);
}

void TcpNetwork::send_slice(wire::MachineId machine, const core::SliceJob& job) {
  client_->note_queued_slice();
  lanes_->note_use(machine);
  const CardSet cards = paths_.choose(client_->address_of(machine)).usable;
  if (const auto lane = lanes_->send(machine, client_->end_of(job), cards))
    dial_lane(machine, *lane);
}

std::optional<core::Opening> TcpNetwork::expect_slice(wire::MachineId machine,
                                                      const core::SliceJob& job) {
  lanes_->note_use(machine);
  lanes_->board().expect(machine, client_->end_of(job));
  return core::Opening{job.remote_key, job.registered};
}

void TcpNetwork::forget_slice(wire::MachineId machine, wire::SliceId slice) {
  if (lanes_->board().claim(machine, slice)) return;
  // A peer that both refuses a slice and sends it must not get to write after the completion.
  lanes_->disconnect(machine);
  broken_.push_back(machine);
}

/// The engine's time must not be earlier than the datagram's sending. Or else the sender's clock
/// would seem to be ahead: this agent would put the job's age forward, and its pong would make the
/// sender think later that its own clock had stood still. On a crowded host that ends every lease.
void TcpNetwork::take_datagram(Instant round, std::size_t card, ByteView bytes) {
  if (bytes.size() == sizeof(wire::CardProbe))
    return paths_.receive(card, *take<wire::CardProbe>(bytes));
  client_->note_delay(Clock::now() - round);
  listener_->on_datagram(bytes);
}

void TcpNetwork::dial_lane(wire::MachineId machine, std::uint64_t lane) {
  start_dial(client_->address_of(machine), client_->lane_greeting(machine),
             {.machine = machine, .lane = lane, .card = lanes_->card_of(lane)});
}

void TcpNetwork::start_dial(const wire::NetworkAddress& address, const wire::Greeting& greeting,
                            Acceptor::Errand errand) {
  if (acceptor_.dial(paths_.route(address, errand.card), with_settings(greeting), errand)) return;
  const bool lacks_descriptor = errno == EMFILE || errno == ENFILE;
  if (can_do_without(errand)) return;
  dial_lacked_descriptor_ |= lacks_descriptor;
  broken_.push_back(errand.machine);
}

/// For a dial that has failed. A further lane only adds speed.
bool TcpNetwork::can_do_without(const Acceptor::Errand& errand) {
  return errand.lane && lanes_->do_without(errand.machine, *errand.lane);
}

TcpNetwork::Control& TcpNetwork::control_of(wire::MachineId machine) {
  if (machine.value >= controls_.size()) controls_.resize(machine.value + 1);
  return controls_[machine.value];
}

void TcpNetwork::install(wire::MachineId machine, Descriptor socket, std::uint32_t seed,
                         Event::Kind origin) {
  if (origin == Event::Kind::accepted) seed = ~seed;
  poller_.watch(socket, EPOLLIN, {os::Source::control, machine.value});
  const auto host = os::local_address(socket).value_or(cards_.first()).host;
  const auto card = std::ranges::find(cards_.all(), host, &wire::NetworkAddress::host);
  control_of(machine) = {.socket = std::move(socket),
                         .checks = settings_.checksum ? std::make_unique<Checks>(seed) : nullptr,
                         .card = (card - cards_.all().begin()) % cards_.size(),
                         .is_dialled = origin == Event::Kind::dialled};
  paths_.note_connection(client_->address_of(machine));
  report(origin, machine);
}

void TcpNetwork::on_greeted(Acceptor::Ended ended) {
  if (ended.errand ? ended.errand->is_direct : ended.greeting.purpose == wire::Purpose::direct) {
    if (ended.socket) hand_over(ended);
  } else if (!ended.errand) {
    if (ended.socket) on_caller(std::move(ended.socket), ended.seed, ended.greeting);
  } else if (!ended.socket) {
    if (!can_do_without(*ended.errand)) report(Event::Kind::broke, ended.errand->machine);
  } else if (ended.errand->lane) {
    lanes_->dialled(ended.errand->machine, *ended.errand->lane, std::move(ended.socket),
                    ended.seed);
  } else {
    install(ended.errand->machine, std::move(ended.socket), ended.seed, Event::Kind::dialled);
  }
}

/// The agent keeps no copy of the socket, as it fences the connection by its marks.
void TcpNetwork::hand_over(const Acceptor::Ended& ended) {
  const auto dialled = ended.errand ? std::optional{ended.errand->machine} : std::nullopt;
  client_->hand_over(ended.socket, ended.greeting, dialled);
}

void TcpNetwork::on_caller(Descriptor socket, std::uint32_t seed, const wire::Greeting& greeting) {
  if (greeting.purpose == wire::Purpose::table || greeting.purpose == wire::Purpose::snapshot)
    return replies_.start(std::move(socket), client_->answer(greeting.purpose));
  if (greeting.purpose != wire::Purpose::control && greeting.purpose != wire::Purpose::bulk &&
      greeting.purpose != wire::Purpose::knock)
    return;
  if (!has_equal_settings(greeting)) return;
  // No slice has been asked for that could come on it.
  if (greeting.purpose == wire::Purpose::bulk && has_given_up_lanes()) return;
  const auto accepted = client_->accept(greeting);
  if (!accepted) return;
  if (greeting.purpose == wire::Purpose::bulk)
    return lanes_->accepted(accepted->machine, std::move(socket), seed);

  install(accepted->machine, std::move(socket), seed, Event::Kind::accepted);
  Control& control = control_of(accepted->machine);
  if (control.send(bytes_of(accepted->answer)) < sizeof(wire::Hello) || control.backed_up()) {
    report(Event::Kind::broke, accepted->machine);
  }
}

/// Launchers and ranks refuse a difference sooner, and with a better error. This check makes sure
/// that no connection ever goes without the checksums that one of its ends has asked for.
bool TcpNetwork::has_equal_settings(const wire::Greeting& greeting) {
  const auto equal =
      require_equal(greeting.settings, "there", SharedSettings::of(settings_), "here");
  if (!equal && !std::exchange(warned_of_settings_, true)) {
    os::warn(fmt::format("refusing the agent at {}: {}", os::to_string(greeting.dialler.address),
                         equal.error()));
  }
  return equal.has_value();
}

void TcpNetwork::on_control(wire::MachineId machine, std::uint32_t events) {
  Control& control = control_of(machine);
  if (!control.socket) return;
  if (control.backed_up()) control.checks->writer.drain(control.socket);
  if ((events & EPOLLOUT) != 0 && !control.backed_up() &&
      std::exchange(control.awaits_room, false)) {
    poller_.watch(control.socket, EPOLLIN, {os::Source::control, machine.value});
    report(Event::Kind::writable, machine);
  }
  if (events != EPOLLOUT && client_->wants_bytes(machine)) read_control(machine);
}

void TcpNetwork::read_control(wire::MachineId machine) {
  Control& control = control_of(machine);
  ByteQueue& buffer = listener_->stream_buffer(machine);
  const std::size_t checked = buffer.size();
  if (control.checks) buffer.append(control.checks->reader.unfinished());
  const auto count = os::receive_some(control.socket, buffer.extend(read_bytes));
  if (!count) return report(Event::Kind::ended, machine);
  buffer.drop_back(read_bytes - *count);
  if (*count == read_bytes) client_->note_full_read();
  if (control.checks && !control.checks->reader.unwrap(buffer, checked) &&
      !std::exchange(control.checks->found_damage, true)) {
    // What came before the damage counts, or a noisy link might never get anywhere.
    warn_of_damage(machine);
    report(Event::Kind::stream_damaged, machine);
    broken_.push_back(machine);
  }
  report(Event::Kind::received, machine);
}

}  // namespace orrery::net
