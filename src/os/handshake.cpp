#include "os/handshake.hpp"

#include <algorithm>

#include <poll.h>
#include <sodium.h>

#include "base/checksum.hpp"

namespace orrery::os {
namespace {

constexpr std::string_view opening_purpose = "handshake: opening";
constexpr std::string_view acceptor_purpose = "handshake: acceptor";
constexpr std::string_view dialler_purpose = "handshake: dialler";
constexpr std::string_view knock_purpose = "handshake: knock";

}  // namespace

Handshake Handshake::as_dialler(const Secret& secret, const wire::Greeting& greeting) {
  Handshake handshake(secret, true);
  fill_randomly(handshake.opening_.nonce);
  handshake.opening_.voucher = handshake.voucher_for(handshake.opening_);
  if (greeting.purpose == wire::Purpose::control || greeting.purpose == wire::Purpose::bulk ||
      greeting.purpose == wire::Purpose::knock) {
    handshake.opening_.aim = Aim::agent;
    handshake.binding_.agent = greeting.wanted;
  }
  handshake.closing_.greeting = greeting;
  return handshake;
}

Handshake Handshake::as_acceptor(const Secret& secret, Incarnation self) {
  Handshake handshake(secret, false);
  fill_randomly(handshake.answer_.opening.nonce);
  fill_randomly(handshake.answer_.opening.voucher);
  fill_randomly(handshake.answer_.proof);
  handshake.binding_.agent = self;
  return handshake;
}

bool Handshake::knock(const Descriptor& socket) {
  if (!bind_to(socket)) return false;
  closing_.proof = secret_.prove(knock_purpose, {bytes_of(opening_), bytes_of(closing_.greeting)});
  std::vector<std::byte> packet(std::max(segment_size(socket), sizeof(Opening) + sizeof(Closing)));
  std::ranges::copy(bytes_of(closing_), std::ranges::copy(bytes_of(opening_), packet.begin()).out);
  if (send_some(socket, packet) != packet.size()) return false;
  step_ = Step::answer;
  return true;
}

Outcome<bool> Handshake::advance(const Descriptor& socket) {
  if (dialler_ && is_knock() && step_ == Step::opening) return failure("the knock was not sent");
  while (step_ != Step::done) {
    const ByteSpan rest = current_message().subspan(moved_);
    const auto count = wants_to_write() ? send_some(socket, rest) : receive_some(socket, rest);
    if (!count) return failure("the connection was refused or closed");
    moved_ += *count;
    if (*count < rest.size()) return false;
    if (const auto finished = finish_step(socket); !finished)
      return tl::unexpected(finished.error());
    step_ = static_cast<Step>(static_cast<int>(step_) + 1);
    if (dialler_ && is_knock()) step_ = Step::done;
    moved_ = 0;
  }
  return true;
}

Outcome<> Handshake::complete(const Descriptor& socket, Instant deadline) {
  while (true) {
    const auto done = advance(socket);
    if (!done) return tl::unexpected(done.error());
    if (*done) return {};
    if (auto ready = await(socket, wants_to_write() ? POLLOUT : POLLIN, deadline); !ready) {
      return ready;
    }
  }
}

std::uint32_t Handshake::seed() const {
  return checksum(answer_.opening.nonce, checksum(opening_.nonce));
}

decltype(Handshake::Opening::voucher) Handshake::voucher_for(const Opening& opening) const {
  const Proof proof = secret_.prove(opening_purpose, {opening.nonce});
  decltype(Opening::voucher) voucher{};
  std::copy_n(proof.begin(), voucher.size(), voucher.begin());
  return voucher;
}

bool Handshake::closing_is_proved() const {
  const ByteView opening = bytes_of(opening_);
  const ByteView greeting = bytes_of(closing_.greeting);
  if (!is_knock()) {
    return secret_.verify(closing_.proof, dialler_purpose,
                          {opening, bytes_of(answer_.opening), greeting});
  }
  return binding_.agent != Incarnation{} &&
         secret_.verify(closing_.proof, knock_purpose, {opening, greeting});
}

ByteSpan Handshake::current_message() {
  if (step_ == Step::opening) return writable_bytes_of(opening_);
  if (step_ == Step::answer) return writable_bytes_of(answer_);
  return writable_bytes_of(closing_);
}

Outcome<> Handshake::finish_step(const Descriptor& socket) {
  const ByteView opening = bytes_of(opening_);
  const ByteView answer = bytes_of(answer_.opening);
  const ByteView greeting = bytes_of(closing_.greeting);
  const ByteView binding = bytes_of(binding_);
  if (step_ == Step::opening) {
    if (auto bound = bind_to(socket); !bound) return bound;
    const auto due = voucher_for(opening_);
    if (!dialler_ && sodium_memcmp(opening_.voucher.data(), due.data(), due.size()) == 0)
      answer_.proof = secret_.prove(acceptor_purpose, {opening, answer, binding});
  } else if (step_ == Step::answer && !dialler_) {
    // Only now, so that a dialler of another version has learnt ours.
    return check(opening_);
  } else if (step_ == Step::answer) {
    if (auto checked = check(answer_.opening); !checked) return checked;
    if (!secret_.verify(answer_.proof, acceptor_purpose, {opening, answer, binding})) {
      return failure(
          "the other side holds a different secret, or a relay or a translation of addresses is in "
          "between");
    }
    closing_.proof = secret_.prove(dialler_purpose, {opening, answer, greeting});
  } else if (step_ == Step::closing && !dialler_ && !closing_is_proved()) {
    return failure("the other side holds a different secret");
  }
  return {};
}

Outcome<> Handshake::bind_to(const Descriptor& socket) {
  const auto near = local_address(socket);
  const auto far = remote_address(socket);
  if (!near || !far) return failure("the connection was refused or closed");
  binding_.acceptor = dialler_ ? *far : *near;
  if (opening_.aim != Aim::agent) {
    binding_.agent = {};
    binding_.dialler = dialler_ ? *near : *far;
  }
  return {};
}

Outcome<> Handshake::check(const Opening& theirs) {
  if (theirs.magic != Opening{}.magic) return failure("the other side is not Orrery");
  if (theirs.version != wire::version) {
    return failure("the other side speaks wire version {}, and this one {}", theirs.version,
                   wire::version);
  }
  return {};
}

Outcome<Descriptor> dial_and_greet(const wire::NetworkAddress& address, const Secret& secret,
                                   const wire::Greeting& greeting, Instant deadline,
                                   const wire::NetworkAddress& from) {
  auto socket = dial_from(from, address);
  if (!socket) return socket;
  const auto greeted = Handshake::as_dialler(secret, greeting).complete(*socket, deadline);
  if (!greeted) return failure("cannot greet {}: {}", to_string(address), greeted.error());
  return socket;
}

}  // namespace orrery::os
