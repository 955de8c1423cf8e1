#include "sim/world/direct.hpp"

#include "base/checksum.hpp"
#include "sim/world/world.hpp"

namespace orrery::sim {

void Direct::adopt(std::uint64_t serial, const SocketHandle& socket) {
  socket->station = this;
  ends_[serial].socket = socket;
}

bool Direct::send(wire::SendCommand& command, Operation& operation) {
  if (!world_.messages_before_connection) return false;
  if (!has_bad_luck(3)) {
    connections().write_held();
    // The application may have waited straight after its last send.
    connections().end_burst(has_bad_luck(8) ? world_.now() : Instant{});
  }
  command.buffered = world_.random().one_in(2) && command.synchronous == 0 ? 1 : 0;
  if (!connections().send(command, process_.pooled(command.buffer), world_.now())) return false;
  operation.has_gone_directly = true;
  world_.timeline.trace("{} has gone directly", operation);
  if (world_.random().one_in(20)) connections().ask_for_answers();
  return true;
}

bool Direct::read(const wire::AccessCommand& command) {
  if (!world_.messages_before_connection) return false;
  connections().end_burst(has_bad_luck(4) ? Instant::max() : Instant{});
  if (!connections().is_worth_asking_owner() || !connections().read(command)) return false;
  if (!has_bad_luck(3)) connections().write_held();
  return true;
}

bool Direct::take_report(ByteView record) {
  if (!world_.messages_before_connection || process_.is_attaching()) return false;
  switch (static_cast<wire::ReportKind>(record.front())) {
    case wire::ReportKind::completion:
      connections().note_completion(take<wire::CompletionReport>(record)->request);
      return false;
    case wire::ReportKind::discard:
      return world_.direct_bug == Bug::ignores_fence &&
             take<wire::DiscardNotice>(record)->which == wire::Discarded::direct;
    case wire::ReportKind::direct: {
      auto notice = take<wire::DirectNotice>(record).value();
      if (world_.direct_bug == Bug::passes_early) ++notice.count;
      connections().apply(notice);
      return true;
    }
    default: return false;
  }
}

void Direct::poll() {
  if (!connections_) return;
  connections_->poll(world_.now(), has_bad_luck(4) ? 1 : SIZE_MAX);
  connections_->answer();
  if (std::exchange(tick_is_due_, false) && connections_->tick()) start_polling();
  hide_marks();
  // As for a thread that waits.
  if (connections_->has_unread() || (connections_->is_busy() && !world_.random().one_in(8)))
    world_.timeline.after(100us, [this] { process_.library().read_soon(); });
}

core::DirectConnections& Direct::connections() {
  if (!connections_) {
    Library& library = process_.library();
    connections_.emplace(static_cast<DirectHost&>(*this), static_cast<DirectSockets&>(*this),
                         library.pairs().rings().receiver(), library.status,
                         world_.messages_before_connection.value_or(0));
  }
  return *connections_;
}

void Direct::submit(ByteView command) {
  if (static_cast<wire::CommandKind>(command.front()) != wire::CommandKind::send)
    return process_.library().submit(command);
  auto repeat = take<wire::SendCommand>(command).value();
  world_.timeline.trace("{} is repeated", *process_.pending.at(repeat.request));
  if (world_.direct_bug == Bug::hides_repeat) repeat.direct.is_repeat = 0;
  if (world_.direct_bug != Bug::loses_repeat) process_.library().submit(bytes_of(repeat));
}

void Direct::complete(const wire::CompletionReport& report) {
  ++successes_;
  process_.library().complete(report);
}

wire::KeptSends& Direct::kept_sends(std::size_t place) {
  return shared_sends(world_.direct_bug == Bug::none ? place : wire::direct_limit);
}

void Direct::start_polling() {
  if (world_.direct_bug == Bug::never_ticks) return;
  world_.timeline.after(core::DirectConnections::tick_interval, [this] {
    tick_is_due_ = true;
    process_.library().read_soon();
  });
}

bool Direct::open(const wire::DirectNotice& notice) {
  world_.timeline.trace("{} opens connection {} to {} in place {}", process_, notice.connection,
                        notice.peer, notice.place);
  places_[notice.place] = &ends_.at(notice.serial);
  return !has_bad_luck(20);
}

void Direct::close(std::size_t place) {
  world_.timeline.trace("{} closes place {}", process_, place);
  world_.network.close(places_.extract(place).mapped()->socket, !has_bad_luck(4));
}

std::optional<std::size_t> Direct::send(std::size_t place, ByteView head, ByteView tail) {
  End& end = *places_.at(place);
  end.has_ended |= has_bad_luck(300);
  if (end.has_ended) return std::nullopt;
  std::vector bytes(head.begin(), head.end());
  bytes.insert(bytes.end(), tail.begin(), tail.end());
  if (has_bad_luck(200)) damage(bytes, head);
  bytes.resize(std::min(bytes.size(), world_.network.room(*end.socket)));
  if (has_bad_luck(30)) bytes.resize(world_.random().between(0, bytes.size()));
  const std::size_t length = bytes.size();
  if (length > 0) world_.network.send(end.socket, {Segment::Kind::frames, std::move(bytes)});
  return length;
}

std::optional<std::size_t> Direct::receive(std::size_t place, ByteSpan room) {
  End& end = *places_.at(place);
  if (end.has_ended && end.unread.empty()) return std::nullopt;
  const std::size_t length = std::min(room.size(), end.unread.size());
  copy_bytes(room.data(), ByteView{end.unread}.first(length));
  end.unread.erase(end.unread.begin(), end.unread.begin() + static_cast<std::ptrdiff_t>(length));
  return length;
}

bool Direct::is_behind(std::size_t place) {
  constexpr std::size_t packet_bytes = 1448;
  return places_.at(place)->socket->outgoing_bytes > packet_bytes;
}

core::DirectPlaces Direct::take_arrivals() {
  core::DirectPlaces arrivals = 0;
  for (const auto& [place, end] : places_) {
    if (std::exchange(end->has_news, false)) arrivals |= 1U << place;
  }
  return arrivals;
}

void Direct::when_awake(Action action) {
  process_.agent().when_awake(std::move(action));
}

void Direct::on_segment(const SocketHandle& socket, const Segment& segment) {
  for (auto& [serial, end] : ends_) {
    if (end.socket != socket) continue;
    end.unread.insert(end.unread.end(), segment.bytes.begin(), segment.bytes.end());
    end.has_ended |= segment.kind == Segment::Kind::close;
    end.has_news = true;
  }
  process_.library().read_soon(false);
}

void Direct::damage(std::vector<std::byte>& bytes, ByteView head) {
  bytes[world_.random().below(bytes.size())] ^= std::byte{1} << world_.random().below(8);
  if (head.size() < sizeof(wire::DirectRecord)) return;
  const bool is_gathered = head.size() > sizeof(wire::DirectRecord);
  if (world_.direct_bug != (is_gathered ? Bug::skips_gathered_checksum : Bug::skips_checksum))
    return;
  auto record = take<wire::DirectRecord>(head).value();
  if (record.length > bytes.size() - sizeof(record)) return;
  // A CRC changes by the same bits whatever it has started from.
  const auto sum = [&] { return checksum(bytes_of(record).subspan(sizeof(record.checksum))); };
  record.checksum ^= sum();
  record.payload_checksum = checksum(ByteView{bytes}.subspan(sizeof(record), record.length));
  record.checksum ^= sum();
  copy_bytes(bytes.data(), bytes_of(record));
}

void Direct::hide_marks() {
  for (wire::DirectMarks& marks : process_.library().status.direct_marks) {
    if (world_.direct_bug == Bug::hides_taken && world_.random().one_in(4)) marks.taken.reset();
    if (world_.direct_bug == Bug::hides_confirmed) marks.confirmed.reset();
  }
}

bool Direct::has_bad_luck(std::uint64_t one_in) {
  return world_.messages_before_connection && world_.rank_delay > 0ns &&
         world_.random().one_in(one_in);
}

}  // namespace orrery::sim
