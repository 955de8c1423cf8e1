// Both sides of a new TCP connection prove that they hold the secret:
//
//   dialler:   Opening (version, nonce with a short proof over it, aim)
//   acceptor:  Answer  (version, nonce, proof over both openings and the binding)
//   dialler:   Closing (greeting, proof over both openings and the greeting)
//
// A caller without the short proof gets random bytes for a proof, and so nothing to test guesses of
// the secret on. An impostor can still get an answer to the opening that it was sent.
// The binding makes that answer useless. It doesn't travel: each side works it out for itself.
//
// A knock is a handshake that ends with the Answer. Its Closing, whose proof leaves out the Answer,
// comes with the Opening, and they are padded to one packet of full size. It could be replayed, so
// only an agent accepts it, and as nothing but a sign that callers get through.
//
// It reads exactly its own bytes, so the socket can be handed on afterwards.
#pragma once

#include <array>

#include "base/secret.hpp"
#include "os/socket.hpp"
#include "wire/greeting.hpp"

namespace orrery::os {

/// A handshake or a reply that the network has damaged looks like that of a stranger, or of another
/// version. So a dialler gives up only after this many wrong ones.
inline constexpr int tries_against_damage = 4;

class Handshake {
 public:
  static Handshake as_dialler(const Secret& secret, const wire::Greeting& greeting);
  /// Only an agent has an incarnation.
  static Handshake as_acceptor(const Secret& secret, Incarnation self = {});

  /// For an acceptor, before it answers: tells the dialler that another job may soon listen here.
  void refuse_newcomers() { answer_.opening.aim = Aim::no_newcomers; }

  /// For a dialler whose purpose is a knock, once it is connected: sends that. `advance` follows.
  bool knock(const Descriptor& socket);

  /// Does what can be done without blocking. True once the handshake is complete.
  Outcome<bool> advance(const Descriptor& socket);
  /// Runs it to its end.
  Outcome<> complete(const Descriptor& socket, Instant deadline);

  /// Whether `advance` is waiting to write, rather than to read.
  [[nodiscard]] bool wants_to_write() const { return (step_ == Step::answer) != dialler_; }
  /// For a dialler that has failed: whether the answer came and was wrong.
  [[nodiscard]] bool answered_wrongly() const {
    return step_ == Step::answer && moved_ == sizeof(Answer);
  }
  /// For a dialler that has had an answer. Nothing is proved of a wrong one, not even this.
  [[nodiscard]] bool newcomers_are_refused() const {
    return answer_.opening.aim == Aim::no_newcomers;
  }
  /// For an acceptor, valid once complete.
  [[nodiscard]] const wire::Greeting& greeting() const { return closing_.greeting; }
  /// What this connection's checksums start from, so that no other connection's bytes pass for its
  /// own. It is the same at both ends, once complete.
  [[nodiscard]] std::uint32_t seed() const;

 private:
  enum class Step : std::uint8_t { opening, answer, closing, done };

  /// Whom the dialler wants: whoever is at the address, or one start of one agent. The last is
  /// an acceptor's.
  enum class Aim : std::uint8_t { address, agent, no_newcomers };

  /// Its size and first two fields are the same in every version, so that versions can refuse each
  /// other.
  struct Opening {
    std::array<char, 4> magic{'O', 'R', 'R', 'Y'};
    std::uint32_t version = wire::version;
    std::array<std::byte, 10> nonce{};
    std::array<std::byte, 5> voucher{};  ///< The short proof. An acceptor's is random.
    Aim aim{};
  };
  /// An agent holds its address for as long as it lives, so the two together leave no room for an
  /// impostor. A mere address may change hands during the handshake, so that takes both ends.
  struct Binding {
    Incarnation agent;  ///< For Aim::agent only.
    wire::NetworkAddress acceptor;
    wire::NetworkAddress dialler;  ///< For Aim::address only.
    std::uint32_t unused = 0;
  };
  struct Answer {
    Opening opening;
    Proof proof{};
  };
  struct Closing {
    wire::Greeting greeting;
    Proof proof{};
  };

  Handshake(const Secret& secret, bool dialler) : secret_(secret), dialler_(dialler) {}

  [[nodiscard]] decltype(Opening::voucher) voucher_for(const Opening& opening) const;
  [[nodiscard]] bool is_knock() const { return closing_.greeting.purpose == wire::Purpose::knock; }
  [[nodiscard]] bool closing_is_proved() const;
  ByteSpan current_message();
  Outcome<> finish_step(const Descriptor& socket);
  Outcome<> bind_to(const Descriptor& socket);
  static Outcome<> check(const Opening& theirs);

  Secret secret_;
  bool dialler_;
  Step step_ = Step::opening;
  std::size_t moved_ = 0;
  Binding binding_;
  Opening opening_;
  Answer answer_;
  Closing closing_;
};

/// Dials and completes the handshake, for set-up code and tools.
Outcome<Descriptor> dial_and_greet(const wire::NetworkAddress& address, const Secret& secret,
                                   const wire::Greeting& greeting, Instant deadline,
                                   const wire::NetworkAddress& from = {});

}  // namespace orrery::os
