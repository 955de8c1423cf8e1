#include "launch/uplink.hpp"

#include "launch/thread.hpp"
#include "os/send_progress.hpp"

namespace orrery::launch {
namespace {

/// A connection that has missed two pulses is replaced. A firewall may have forgotten it without a
/// word, and after a cut a new one is quicker than TCP's next try.
constexpr TimeLimit doubtful_silence = 2 * Link::pulse_interval + 100ms;
/// TCP's own repeats can miss every lull between harmless cuts, so dials overlap.
constexpr TimeLimit dial_interval = at_most(200ms);
constexpr Duration dial_patience = 2s;

}  // namespace

wire::Greeting Uplink::first_greeting() {
  return {.purpose = wire::Purpose::meeting,
          .dialler = {.incarnation = random_value<Incarnation>()}};
}

Outcome<std::unique_ptr<Uplink>> Uplink::open(const JobPlan& plan, Descriptor socket,
                                              const std::optional<wire::Greeting>& greeting) {
  auto uplink = std::make_unique<Uplink>(plan, greeting);
  os::Route& route = uplink->routes_.emplace_back();
  if (greeting) route.to = os::remote_address(socket).value_or(plan.contacts.front());
  const auto own = os::local_address(socket);
  if (own && plan.listen && own->host == plan.listen->first().host) route.from = *own;
  uplink->link_.connect(std::move(socket));
  if (const auto& health = uplink->loop_.health(); !health) return tl::unexpected(health.error());
  auto thread = start_thread([self = uplink.get()] { self->run(); });
  if (!thread) return tl::unexpected(thread.error());
  uplink->thread_ = std::move(*thread);
  return uplink;
}

Uplink::Uplink(const JobPlan& plan, const std::optional<wire::Greeting>& greeting)
    : plan_(plan),
      greeting_(greeting),
      link_(loop_, greeting ? Link::Peer::remote : Link::Peer::parent,
            [this](std::optional<Message> message) { hear(std::move(message)); }) {}

void Uplink::close() {
  if (!thread_.joinable()) return;
  loop_.post([this] { over_ = true; });
  thread_.join();
}

void Uplink::send(const Message& message) {
  loop_.post([this, frame = encode(message)] { link_.send(frame); });
}

void Uplink::add_routes(const wire::Cards& own, const wire::Cards& hub) {
  loop_.post([this, own, hub] {
    for (std::size_t card = 0; card < std::min(own.size(), hub.size()); ++card)
      routes_.push_back({own.addresses[card], {hub.addresses[card].host, routes_[0].to.port}});
  });
}

Outcome<Message> Uplink::await(Instant deadline) {
  std::unique_lock lock(mutex_);
  if (!arrived_.wait_until(lock, deadline, [this] { return !heard_.empty(); })) {
    return failure("the other side did not answer in time");
  }
  std::optional<Message> message = std::move(heard_.front());
  heard_.pop_front();
  if (!message || message->kind == Message::Kind::goodbye) return failure("machine 0 is gone");
  return std::move(*message);
}

void Uplink::listen(EventLoop& loop, Link::Listener listener) {
  const std::scoped_lock lock(mutex_);
  listener_ = [&loop, listener = std::move(listener)](std::optional<Message> message) {
    loop.post([listener, message = std::move(message)]() mutable { listener(std::move(message)); });
  };
  for (auto& message : std::exchange(heard_, {})) listener_(std::move(message));
}

void Uplink::say_goodbye(Duration patience) {
  loop_.post([this, patience] {
    link_.send({Message::Kind::goodbye});
    patience_ = patience;
    loop_.after(patience, [this] { over_ = true; });
  });
}

void Uplink::run() {
  if (greeting_) keep_connected();
  loop_.run_until([this] {
    const bool has_left = patience_ && (link_.flushed() || link_.silence() >= *patience_);
    return over_ || link_.ended() || has_left;
  });
  link_.end();
}

void Uplink::hear(std::optional<Message> message) {
  over_ |= message && message->kind == Message::Kind::goodbye;
  const std::scoped_lock lock(mutex_);
  if (listener_) return listener_(std::move(message));
  heard_.push_back(std::move(message));
  arrived_.notify_one();
}

void Uplink::keep_connected() {
  loop_.after(redial_pause, [this] { keep_connected(); });
  const Instant now = Clock::now();
  if (works_both_ways(now)) return end_dials_begun_by(now);
  end_dials_begun_by(now - dial_patience);
  if (dials_.empty() || now - dials_.back().begun_at >= dial_interval) dial();
}

/// Each way of a connection backs off by itself. So after a silence, hearing the hub doesn't show
/// that the hub will hear this machine in time.
bool Uplink::works_both_ways(Instant now) {
  if (!link_.socket()) return false;
  const bool is_silent = now - link_.heard_at() >= doubtful_silence;
  if (!is_silent && !delivered_at_silence_) return true;
  const os::Flow flow = os::Flow::of(link_.socket());
  if (is_silent) {
    delivered_at_silence_ = flow.delivered;
  } else if (!flow.has_undelivered || flow.delivered != delivered_at_silence_) {
    delivered_at_silence_.reset();
  }
  return !delivered_at_silence_;
}

void Uplink::dial() {
  std::ranges::rotate(routes_, routes_.begin() + 1);
  const auto [from, contact] = routes_.front();
  auto socket = os::dial_from(from, contact);
  // A socket can connect to itself, when the kernel picks the very port that it dials.
  if (!socket || os::local_address(*socket) == contact) return;
  ++greeting_->hello.connection;
  const auto added = dials_.insert(
      dials_.end(), {std::move(*socket), os::Handshake::as_dialler(plan_.secret, *greeting_)});
  loop_.watch(added->socket, [this, added] { advance(added); });
  advance(added);
}

void Uplink::advance(Dials::iterator dial) {
  const auto done = dial->handshake.advance(dial->socket);
  if (done && !*done) {
    return loop_.watch_writability(dial->socket, dial->handshake.wants_to_write());
  }
  Descriptor socket = end(dial);
  if (!done) return;
  // The dialler has the last word in a handshake, so the hub takes up none of the others.
  end_dials_begun_by(Instant::max());
  delivered_at_silence_.reset();
  link_.connect(std::move(socket));
}

Descriptor Uplink::end(Dials::iterator dial) {
  loop_.forget(dial->socket);
  Descriptor socket = std::move(dial->socket);
  dials_.erase(dial);
  return socket;
}

void Uplink::end_dials_begun_by(Instant limit) {
  while (!dials_.empty() && dials_.front().begun_at <= limit) end(dials_.begin());
}

}  // namespace orrery::launch
