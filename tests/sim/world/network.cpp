#include "sim/world/network.hpp"

namespace orrery::sim {
namespace {

/// Linux's first timeouts. Each retransmission doubles them.
constexpr Duration first_back_off = 200ms;
constexpr Duration first_dial_back_off = 1s;
constexpr std::size_t full_packet_bytes = 8948;

SocketHandle other_end(const SocketHandle& socket) {
  return {socket, socket->other};
}

}  // namespace

Network::Network(Timeline& timeline, const Outages& outages, NetworkShape initial,
                 std::size_t sites)
    : shape(initial), timeline_(timeline), outages_(outages), sites_(sites) {}

wire::NetworkAddress Network::new_address(Site site) {
  ports_.push_back({site});
  return {.port = static_cast<std::uint16_t>(ports_.size() - 1)};
}

void Network::listen(const wire::NetworkAddress& address, Station& station) {
  ports_[address.port].station = &station;
  ports_[address.port].powered = true;
}

void Network::unlisten(const wire::NetworkAddress& address, bool powered) {
  ports_[address.port].station = nullptr;
  ports_[address.port].powered = powered;
}

void Network::send_datagram(Site from, const wire::NetworkAddress& to, ByteView bytes) {
  Random& random = timeline_.random;
  ++sites_[from].traffic.datagrams;
  sites_[from].traffic.datagram_bytes += bytes.size();
  const Site site = ports_[to.port].site;
  const Duration wait = charge_for_datagram(from) + hold(from, site);
  if (!outages_.passes(from, site)) return;
  if (random.percent(shape.loss))
    return note_absence(from, site, shape.latency + shape.jitter, true);
  for (int copy = random.percent(shape.duplication) ? 1 : 0; copy >= 0; --copy) {
    // A repeat may be very late, as when somebody replays it.
    Duration delay = flight_time() + (copy > 0 ? random.between(0s, random.up_to(16s)) : 0s);
    if (random.percent(shape.reordering)) {
      delay += random.up_to(100ms);
      if (copy == 0) note_absence(from, site, delay, false);
    }
    Datagram datagram{to.port, {bytes.begin(), bytes.end()}};
    timeline_.after(wait + delay,
                    [this, kept = std::move(datagram)]() mutable { arrive(std::move(kept)); });
  }
}

/// Returns how long a packet that is sent now has to wait for its path.
Duration Network::hold(Site from, Site to) {
  if (!shape.longest_hold) return {};
  const Instant now = timeline_.now();
  Path& path = paths_[{from, to}];
  if (now - std::exchange(path.used_at, now) >= 30s)
    path.opens_at = now + timeline_.random.between(0s, *shape.longest_hold);
  return std::max(path.opens_at - now, Duration{});
}

/// Returns how long it takes until the site's processor has dealt with this datagram.
Duration Network::charge_for_datagram(Site site) {
  Instant& until = sites_[site].processor_busy_until;
  until = std::max(until, timeline_.now()) + shape.datagram_cost;
  return until - timeline_.now();
}

/// An overflow is the agents' own doing, so it is not noted as an absence, which excuses a loss.
void Network::arrive(Datagram datagram) {
  if (shape.datagram_cost == 0ns) return hand_over(datagram);
  const Site site = ports_[datagram.port].site;
  Interface& interface = sites_[site];
  if (interface.receive_queue.size() == shape.receive_queue) {
    ++interface.traffic.overflows;
    return;
  }
  interface.receive_queue.push_back(std::move(datagram));
  if (interface.receive_queue.size() == 1) serve_receive_queue(site);
}

void Network::serve_receive_queue(Site site) {
  timeline_.after(charge_for_datagram(site), [this, site] {
    std::deque<Datagram>& queue = sites_[site].receive_queue;
    hand_over(queue.front());
    queue.pop_front();
    if (!queue.empty()) serve_receive_queue(site);
  });
}

void Network::hand_over(const Datagram& datagram) {
  if (Station* station = ports_[datagram.port].station) station->on_datagram(datagram.bytes);
}

bool Network::lost_a_datagram(Site one, Site other, Instant from, Instant until) const {
  const auto found = absences_.find(std::minmax(one, other));
  return found != absences_.end() && std::ranges::any_of(found->second, [&](Absence absence) {
           return absence.start <= until && absence.end >= from;
         });
}

bool Network::dropped_a_datagram(Site one, Site other, Instant from, Instant until) const {
  const auto found = absences_.find(std::minmax(one, other));
  return found != absences_.end() && std::ranges::any_of(found->second, [&](Absence absence) {
           return absence.dropped && absence.start >= from && absence.start <= until;
         });
}

void Network::note_absence(Site from, Site to, Duration length, bool dropped) {
  absences_[std::minmax(from, to)].push_back({timeline_.now(), timeline_.now() + length, dropped});
}

SocketHandle Network::make_sockets(const wire::NetworkAddress& from,
                                   const wire::NetworkAddress& to) {
  const auto ends = std::make_shared<std::array<Socket, 2>>();
  auto& [near, far] = *ends;
  near.port = from.port;
  far.port = to.port;
  near.site = ports_[from.port].site;
  far.site = ports_[to.port].site;
  near.other = &far;
  far.other = &near;
  return {ends, &near};
}

void Network::carry_once(const SocketHandle& socket, Segment segment, Action arrived) {
  const Duration delay = shape.latency + hold(socket->site, socket->other->site);
  timeline_.after(delay, [=, this, kept = std::move(segment), then = std::move(arrived)] {
    if (outages_.passes(socket->site, socket->other->site) && !(drops && drops(*socket, kept)))
      then();
  });
}

void Network::knock(const wire::NetworkAddress& from, const wire::NetworkAddress& to,
                    const wire::Greeting& greeting, Action answered) {
  const SocketHandle near = make_sockets(from, to);
  const SocketHandle far = other_end(near);
  ++sites_[near->site].traffic.knocks;
  const Action arrive = [=, this, then = std::move(answered)] {
    Station* station = ports_[far->port].station;
    if (station == nullptr) return;
    station->when_awake([=, this] {
      if (station->on_knock(greeting)) carry_once(far, {Segment::Kind::hello}, then);
    });
  };
  carry_once(near, {Segment::Kind::greeting}, [=, this] {
    carry_once(far, {Segment::Kind::greeting}, [=, this] {
      carry_once(near, {Segment::Kind::frames, std::vector<std::byte>(full_packet_bytes)}, arrive);
    });
  });
}

void Network::call_host(const wire::NetworkAddress& from, const wire::NetworkAddress& to,
                        Action answered) {
  const SocketHandle near = make_sockets(from, to);
  const SocketHandle far = other_end(near);
  carry_once(near, {Segment::Kind::greeting}, [=, this, then = std::move(answered)] {
    if (ports_[far->port].station != nullptr) carry_once(far, {Segment::Kind::greeting}, then);
  });
}

SocketHandle Network::dial(Station& station, const wire::NetworkAddress& from,
                           const wire::NetworkAddress& to, const wire::Greeting& greeting) {
  SocketHandle socket = make_sockets(from, to);
  socket->station = &station;
  ++sites_[socket->site].traffic.dials;
  const ByteView bytes = bytes_of(greeting);
  send(socket, {Segment::Kind::greeting, {bytes.begin(), bytes.end()}});
  return socket;
}

void Network::send(const SocketHandle& socket, Segment segment) {
  Interface& interface = sites_[socket->site];
  const std::size_t length = segment.bytes.size();
  const bool bulk = segment.kind == Segment::Kind::piece;
  (bulk ? interface.traffic.bulk_bytes : interface.traffic.control_bytes) += length;
  interface.busy_until = std::max(interface.busy_until, timeline_.now()) +
                         Duration(1000 * length / shape.bytes_per_microsecond);
  segment.due = interface.busy_until + flight_time() + hold(socket->site, socket->other->site);
  if (shape.inward_bytes_per_microsecond != 0) {
    Instant& busy_until = sites_[socket->other->site].inward_busy_until;
    busy_until = std::max(busy_until, timeline_.now()) +
                 Duration(1000 * length / shape.inward_bytes_per_microsecond);
    segment.due = std::max(segment.due, busy_until + shape.latency);
  }
  // TCP's handshake, and the acceptor's ping.
  if (segment.kind == Segment::Kind::greeting) segment.due += 4 * shape.latency;
  if (socket->outgoing.empty()) schedule(socket, segment.due);
  socket->outgoing_bytes += length;
  socket->outgoing.push_back(std::move(segment));
}

void Network::close(const SocketHandle& socket, bool tells) {
  if (!std::exchange(socket->open, false)) return;
  // The first segment stays in its place, as an attempt to deliver it is scheduled.
  std::deque<Segment>& outgoing = socket->outgoing;
  if (!outgoing.empty()) outgoing.resize(timeline_.random.between(1, outgoing.size()));
  if (tells) send(socket, {Segment::Kind::close});
}

Duration Network::flight_time() {
  return shape.latency + timeline_.random.between(0s, shape.jitter);
}

void Network::schedule(const SocketHandle& socket, Instant when) {
  timeline_.at(when, [this, socket] { attempt(socket); });
}

void Network::attempt(const SocketHandle& socket) {
  Socket& far = *socket->other;
  const bool dialling = socket->outgoing.front().kind == Segment::Kind::greeting;
  // With only the way back cut, some data still arrives before the sender's window closes.
  const bool acknowledged = outages_.passes(far.site, socket->site) ||
                            (!dialling && socket->back_off == 0s && !timeline_.random.one_in(3));
  if (!outages_.passes(socket->site, far.site) || !acknowledged || !ports_[far.port].powered ||
      (drops && drops(*socket, socket->outgoing.front()))) {
    if (!socket->open && (dialling || socket->back_off > 10s)) return;
    socket->back_off =
        std::max(2 * socket->back_off, dialling ? first_dial_back_off : first_back_off);
    return schedule(socket, timeline_.now() + socket->back_off);
  }
  socket->back_off = {};
  if (dialling) far.station = ports_[far.port].station;
  if (far.station == nullptr || !far.open) return refuse(socket);
  if (far.station->takes_while_paused(far, socket->outgoing.front())) return deliver(socket);
  far.station->when_awake([this, socket] { deliver(socket); });
}

void Network::deliver(const SocketHandle& socket) {
  if (!socket->other->open) return refuse(socket);
  Segment segment = std::move(socket->outgoing.front());
  if (segment.read_again) segment.read_again(segment.bytes);
  socket->outgoing.pop_front();
  socket->outgoing_bytes -= segment.bytes.size();
  socket->delivered_bytes += segment.bytes.size();
  if (outages_.passes(socket->other->site, socket->site))
    socket->acknowledged_bytes = socket->delivered_bytes;
  if (!socket->outgoing.empty()) schedule(socket, socket->outgoing.front().due);
  if (socket->open && std::exchange(socket->awaits_room, false)) {
    timeline_.after(0s, [socket] {
      socket->station->when_awake([socket] {
        if (socket->open) socket->station->on_room(socket);
      });
    });
  }
  socket->other->station->on_segment(other_end(socket), segment);
}

/// Data for a socket that is gone is answered with a reset. Nothing more is ever delivered.
void Network::refuse(const SocketHandle& socket) {
  if (!socket->open) return;
  if (!outages_.passes(socket->other->site, socket->site)) {
    return schedule(socket, timeline_.now() + first_back_off);
  }
  timeline_.after(flight_time(), [socket] {
    socket->station->when_awake([socket] {
      if (socket->open) socket->station->on_segment(socket, {Segment::Kind::close});
    });
  });
}

}  // namespace orrery::sim
