#include "core/bypass/direct_connections.hpp"

#include <bit>

#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

/// A peer that is alive may go on writing.
constexpr std::size_t most_records_at_closing = 1024;

void put(DirectPlaces& places, std::size_t place, bool is_in) {
  places = (places & ~(1U << place)) | static_cast<DirectPlaces>(is_in) << place;
}

/// The receivers of a collective's synchronous messages probe for them.
bool suits(const wire::SendCommand& command) {
  return (command.synchronous == 0 || command.context.value < wire::private_contexts) &&
         command.protocol == Protocol::automatic &&
         command.buffer.length <= wire::direct_payload_limit;
}

}  // namespace

template <typename Visit>
void DirectConnections::for_each(DirectPlaces places, Visit visit) {
  for (; (places &= open_) != 0; places &= places - 1) {
    const std::size_t place = std::countr_zero(places);
    visit(*connections_[place], place);
    connections_[place]->is_spent() ? close(place) : review(place);
  }
}

/// It closes no connection, since the command that it counts has yet to be submitted.
bool DirectConnections::send_to_other_machine(wire::SendCommand& command, ByteView payload,
                                              Instant now) {
  const std::uint64_t length = command.buffer.length;
  const DirectPolicy::Place place_in_burst = policy_.count_send(command.peer, length, now);
  const bool is_short_burst = place_in_burst != DirectPolicy::Place::too_late;
  const bool is_suited =
      is_short_burst && suits(command) && !policy_.prefers_agent(length, command.buffered == 0);
  if (const auto place = place_of(command.peer)) {
    DirectConnection& connection = *connections_[*place];
    const bool is_sent = is_suited && payload.size() == length &&
                         connection.try_to_send(command, payload, place_in_burst);
    is_sent ? note_use() : connection.send_through_agent(command, is_short_burst);
    if (connection.is_spent()) note_use();
    review(*place);
    return is_sent;
  }
  // In a collective, all of a machine's members would queue for their agent's copies at once.
  const std::uint64_t weight = command.context.value >= wire::private_contexts ? 4 : 1;
  if (is_suited) ask_if_worthwhile(command.peer, weight * length);
  return false;
}

bool DirectConnections::read(const wire::AccessCommand& command) {
  if (parts_.receiver.is_neighbour(command.peer)) return false;
  const auto place = place_of(command.peer);
  if (!place) ask_if_worthwhile(command.peer, command.buffer.length);
  if (!place || !connections_[*place]->try_to_read(command)) return false;
  note_use();
  review(*place);
  return true;
}

void DirectConnections::ask_if_worthwhile(wire::PeerId peer, std::uint64_t bytes) {
  if (is_closed_ || !policy_.should_ask(peer, bytes)) return;
  parts_.host.submit(
      bytes_of(wire::DirectCommand{.request = wire::DirectRequest::connect, .peer = peer}));
}

std::optional<std::size_t> DirectConnections::place_of(wire::PeerId peer) const {
  for (DirectPlaces places = open_; places != 0; places &= places - 1) {
    if (const std::size_t place = std::countr_zero(places); peers_[place] == peer) return place;
  }
  return std::nullopt;
}

void DirectConnections::write_held() {
  for_each(unwritten_, [](DirectConnection& connection, std::size_t) { connection.write_held(); });
}

void DirectConnections::ask_for_answers() {
  for_each(open_, [](DirectConnection& connection, std::size_t) { connection.ask_for_answer(); });
}

void DirectConnections::apply(const wire::DirectNotice& notice) {
  if (notice.event == wire::DirectEvent::opened) return open(notice);
  // The agent gives a place to another connection only once it has heard of this one's closing.
  if (!connections_[notice.place]) return;
  if (notice.event == wire::DirectEvent::closed) {
    // A receive is not to fail for a death if its message had been written before.
    connections_[notice.place]->note_arrival();
    connections_[notice.place]->poll(polled_at_, most_records_at_closing);
    return close(notice.place);
  }
  connections_[notice.place]->note_passed(notice.count);
  put(unread_, notice.place, true);
  note_use();
}

std::size_t DirectConnections::poll(Instant now, std::size_t most) {
  if (open_ == 0) return 0;
  polled_at_ = now;
  const DirectPlaces arrivals = parts_.sockets.take_arrivals();
  if (arrivals != 0) note_use();
  std::size_t total = 0;
  for_each(arrivals | unread_ | busy_, [&](DirectConnection& connection, std::size_t place) {
    if ((arrivals >> place & 1) != 0) {
      connection.note_arrival();
      // The buffer that was read into last is still in the cache.
      if (const auto& last = connections_[std::exchange(last_read_, place)])
        connection.swap_incoming_buffers(*last);
    }
    const std::size_t count = connection.poll(now, most);
    put(unread_, place, count == most);
    total += count;
  });
  return total;
}

void DirectConnections::answer() {
  for_each(owing_, [](DirectConnection& connection, std::size_t) { connection.answer(); });
}

bool DirectConnections::tick() {
  for_each(open_, [&](DirectConnection& connection, std::size_t place) {
    if (!connection.tick()) return;
    idle_ticks_ = 0;
    // There may be room by now for a message that was declined.
    put(unread_, place, true);
  });
  is_ticking_ = has_unread() || ++idle_ticks_ <= PairReceiver::idle_ticks_until_dormant;
  return is_ticking_;
}

/// Only the agent can tell whether the message can still be taken back.
void DirectConnections::note_cancel(wire::RequestId request) {
  for_each(open_,
           [&](DirectConnection& connection, std::size_t) { connection.repeat_if_kept(request); });
}

void DirectConnections::end_repeat(wire::RequestId request) {
  for_each(repeating_,
           [&](DirectConnection& connection, std::size_t) { connection.note_completion(request); });
}

void DirectConnections::open(const wire::DirectNotice& notice) {
  const std::size_t place = notice.place;
  if (parts_.sockets.open(notice) && !is_closed_) {
    connections_[place].reset(new (std::nothrow)
                                  DirectConnection(parts_, status_.direct_marks[place], notice));
  }
  if (!connections_[place]) return close(place);
  parts_.receiver.set_direct_allowance(notice.capacity);
  if (open_ != 0) policy_.note_opening();
  peers_[place] = notice.peer;
  put(open_, place, true);
  put(unread_, place, true);
  note_use();
}

void DirectConnections::close(std::size_t place) {
  if (const auto connection = std::move(connections_[place])) connection->close();
  for (DirectPlaces* places : {&open_, &unread_, &busy_, &unwritten_, &owing_, &repeating_})
    put(*places, place, false);
  if (open_ == 0) parts_.receiver.set_direct_allowance(0);
  parts_.sockets.close(place);
  parts_.host.submit(bytes_of(wire::DirectCommand{.request = wire::DirectRequest::closed,
                                                  .place = static_cast<std::uint16_t>(place)}));
}

void DirectConnections::close_all() {
  is_closed_ = true;
  while (open_ != 0) close(std::countr_zero(open_));
}

void DirectConnections::review(std::size_t place) {
  const DirectConnection& connection = *connections_[place];
  put(busy_, place, connection.is_busy());
  put(unwritten_, place, connection.has_unwritten());
  put(owing_, place, connection.owes_answer());
  put(repeating_, place, connection.has_repeats());
}

void DirectConnections::note_use() {
  idle_ticks_ = 0;
  if (!std::exchange(is_ticking_, true)) parts_.host.start_polling();
}

}  // namespace orrery::core
