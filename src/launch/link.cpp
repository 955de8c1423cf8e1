#include "launch/link.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "os/socket.hpp"
#include "wire/records.hpp"

namespace orrery::launch {
namespace {

/// Each message is one checked record, of this and the body.
struct Header {
  Message::Kind kind{};
  std::int32_t status = 0;
  Instant at;
};

/// Comes first on every connection.
struct Pulse {
  std::uint64_t next = 0;      ///< The number of the message that follows.
  std::uint64_t received = 0;  ///< How many the speaker has had.
};

constexpr std::size_t read_bytes = 64 * kibibyte;
/// Enough to include a pulse that was not delayed, and too few for the clocks to drift apart.
constexpr std::size_t compared_pulses = 8;

struct Arrival {
  ssize_t count = 0;  ///< As `recv` gives it.
  int error = 0;
  Instant at;  ///< No earlier than the last of the bytes.
};

Arrival receive(const Descriptor& socket, ByteSpan buffer) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t count = TEMP_FAILURE_RETRY(::recvmsg(socket.get(), &header, 0));
  if (count < 0) return {count, errno};
  const Duration calendar = std::chrono::system_clock::now().time_since_epoch();
  Arrival arrival{.count = count, .at = Clock::now()};
  if (const cmsghdr* note = CMSG_FIRSTHDR(&header); note && note->cmsg_type == SCM_TIMESTAMPNS) {
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(note), sizeof(stamp));
    arrival.at -= std::max<Duration>(calendar - (stamp.tv_sec * 1s + stamp.tv_nsec * 1ns), 0s);
  }
  return arrival;
}

}  // namespace

void stamp_arrivals(const Descriptor& socket) {
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof(on));
}

Message Message::of(Kind kind, const Failure& failure) {
  const ByteView reason = std::as_bytes(std::span{failure.reason});
  return {kind, failure.status, {reason.begin(), reason.end()}, failure.at};
}

Failure Message::as_failure() const {
  return {status, std::string(reinterpret_cast<const char*>(body.data()), body.size()), at};
}

Message Message::of(const wire::TeamNews& news) {
  const ByteView bytes = bytes_of(news);
  return {.kind = Kind::team_news, .body = {bytes.begin(), bytes.end()}};
}

wire::TeamNews Message::as_team_news() const {
  ByteView bytes = body;
  const auto news = take<wire::TeamNews>(bytes);
  return news && news->fate <= wire::TeamFate::finished ? *news : wire::TeamNews{};
}

std::optional<wire::NetworkAddress> Join::address_in(bool ipv4) const {
  if (os::is_ipv4(agent_id.address) == ipv4) return agent_id.address;
  return alternative.port != 0 ? std::optional{alternative} : std::nullopt;
}

Frame encode(const Message& message) {
  const Header header{message.kind, message.status, message.at};
  auto frame = std::make_shared<std::vector<std::byte>>(sizeof(wire::RecordHeader) +
                                                        sizeof(header) + message.body.size());
  const ByteSpan content = ByteSpan{*frame}.subspan(sizeof(wire::RecordHeader));
  copy_bytes(content.data(), bytes_of(header));
  copy_bytes(content.data() + sizeof(header), message.body);
  copy_bytes(frame->data(), bytes_of(wire::RecordHeader::of(content)));
  return frame;
}

Duration patience_for_last_words(const JobPlan& plan, bool in_a_hurry) {
  // Stewards know the job's status without the hub.
  if (plan.runs_stewards()) return exit_patience;
  return in_a_hurry ? Link::patience_after_reset : Link::silence_limit;
}

Link::Link(EventLoop& loop, Peer peer, Listener listener)
    : loop_(loop), peer_(peer), listener_(std::move(listener)) {
  loop_.after(pulse_interval, [this] { tick(); });
}

void Link::connect(Descriptor socket) {
  if (ended_) return;
  // An orderly close would say that this process has ended.
  if (socket_) os::abort_on_close(socket_);
  disconnect();
  socket_ = std::move(socket);
  loop_.watch(socket_, [this] {
    if (!outgoing_.empty()) write_some();
    read_some();
  });
  queue_pulse(acknowledged_);
  outgoing_.insert(outgoing_.end(), unacknowledged_.begin(), unacknowledged_.end());
  write_some();
}

void Link::send(Frame frame) {
  if (ended_) return;
  unacknowledged_.push_back(frame);
  if (!socket_) return;
  outgoing_.push_back(std::move(frame));
  write_some();
}

void Link::end() {
  if (std::exchange(ended_, true)) return;
  disconnect();
  unacknowledged_.clear();
  listener_(std::nullopt);
}

void Link::tick() {
  if (ended_) return;
  loop_.after(pulse_interval, [this] { tick(); });
  if (socket_ && outgoing_.empty()) {
    queue_pulse(acknowledged_ + unacknowledged_.size());
    write_some();
  }
  if (peer_ == Peer::parent) return;
  silence_ += pulse_interval;
  if (peer_ == Peer::remote && clock_leads_.empty()) return;
  if (patience_) *patience_ -= pulse_interval;
  if (silence_ >= silence_limit && on_long_silence_) return on_long_silence_();
  if (silence_ >= silence_limit || (patience_ && *patience_ <= 0s)) end();
}

void Link::queue_pulse(std::uint64_t next) {
  const Pulse pulse{next, received_};
  const ByteView body = bytes_of(pulse);
  outgoing_.push_back(encode(
      {.kind = Message::Kind::pulse, .body = {body.begin(), body.end()}, .at = Clock::now()}));
}

void Link::write_some() {
  while (!outgoing_.empty()) {
    const ByteView rest = ByteView(*outgoing_.front()).subspan(sent_);
    // Only reading ends a connection, so that the other side's last words are heard.
    const auto count = os::send_some(socket_, rest);
    write_failed_ |= !count && errno != EPIPE;
    sent_ += count.value_or(rest.size());
    if (count && *count < rest.size()) break;
    outgoing_.pop_front();
    sent_ = 0;
  }
  loop_.watch_writability(socket_, !outgoing_.empty());
}

void Link::read_some() {
  std::array<std::byte, read_bytes> buffer;
  const Arrival arrival = receive(socket_, buffer);
  if (arrival.error == EAGAIN) return;
  if (arrival.count <= 0) {
    // An orderly close is that of its process, unless it came before the connection was taken up.
    const bool closed = arrival.count == 0 && !write_failed_ && has_spoken_;
    return closed ? end() : lose_connection();
  }
  has_spoken_ = true;
  silence_ = {};
  heard_at_ = Clock::now();
  patience_.reset();
  incoming_.insert(incoming_.end(), buffer.begin(), buffer.begin() + arrival.count);

  while (auto message = take_message()) {
    if (message->kind == Message::Kind::pulse) {
      hear_pulse(*message, arrival.at);
    } else if (arriving_++ == received_) {
      ++received_;
      queue_pulse(acknowledged_ + unacknowledged_.size());
      write_some();
      // The least lead includes the shortest trip, so what a failure causes elsewhere stays later.
      if (peer_ == Peer::remote && !clock_leads_.empty())
        message->at += std::ranges::min(clock_leads_);
      listener_(std::move(message));
    }
  }
}

std::optional<Message> Link::take_message() {
  ByteView rest = incoming_;
  const auto record = take<wire::RecordHeader>(rest);
  if (!record) return std::nullopt;
  if (!record->has_sound_length()) return reset_after_damage();
  if (record->length < sizeof(Header) || record->length > sizeof(Header) + body_limit) {
    end();
    return std::nullopt;
  }
  if (rest.size() < record->length) return std::nullopt;
  ByteView body = rest.first(record->length);
  if (!record->matches(body)) return reset_after_damage();
  const Header header = *take<Header>(body);
  Message message{header.kind, header.status, {body.begin(), body.end()}, header.at};
  rest = rest.subspan(record->length);
  incoming_ = std::vector(rest.begin(), rest.end());
  return message;
}

/// The next connection repeats the message. An orderly close would say that this process has ended.
std::nullopt_t Link::reset_after_damage() {
  os::abort_on_close(socket_);
  lose_connection();
  return std::nullopt;
}

void Link::lose_connection() {
  if (peer_ != Peer::remote) return end();
  if (!patience_) patience_ = patience_after_reset;
  disconnect();
}

void Link::hear_pulse(const Message& message, Instant arrived_at) {
  ByteView body = message.body;
  const auto pulse = take<Pulse>(body);
  // Counts that don't fit are those of another job's launcher, at the same address.
  if (!pulse || pulse->next > received_ || pulse->received < acknowledged_ ||
      pulse->received - acknowledged_ > unacknowledged_.size()) {
    return end();
  }
  arriving_ = pulse->next;
  for (; acknowledged_ < pulse->received; ++acknowledged_) unacknowledged_.pop_front();
  if (clock_leads_.size() == compared_pulses) clock_leads_.pop_front();
  clock_leads_.push_back(arrived_at - message.at);
}

void Link::disconnect() {
  loop_.forget(socket_);
  socket_ = {};
  outgoing_.clear();
  sent_ = 0;
  write_failed_ = has_spoken_ = false;
  incoming_.clear();
}

}  // namespace orrery::launch
