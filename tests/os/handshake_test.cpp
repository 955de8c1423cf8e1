#include "os/handshake.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "os/socket_pair.hpp"

namespace orrery::os {
namespace {

using testing::HasSubstr;

class HandshakeTest : public testing::Test {
 protected:
  /// Moves what one side has said to the other, and keeps a copy.
  std::vector<std::byte> carry(const Descriptor& from, const Descriptor& to) {
    std::vector<std::byte> bytes(512);
    bytes.resize(receive_some(from, bytes).value());
    send_some(to, bytes);
    return bytes;
  }

  const Secret secret{"right"};
  const wire::Greeting greeting{.purpose = wire::Purpose::bulk, .wanted = {77}};
  const Instant deadline = Clock::now() + 1min;
  test::SocketPair sockets;
  Handshake acceptor = Handshake::as_acceptor(secret, greeting.wanted);
};

TEST_F(HandshakeTest, DeliversTheGreetingAndReadsNoFurther) {
  auto dialled = std::async([&] {
    return Handshake::as_dialler(secret, greeting).complete(sockets.far, deadline).and_then([&] {
      return send_all(sockets.far, bytes_of(std::uint32_t{5}), deadline);
    });
  });
  ASSERT_TRUE(acceptor.complete(sockets.near, deadline));
  ASSERT_TRUE(dialled.get());
  EXPECT_EQ(acceptor.greeting().wanted, greeting.wanted);
  std::uint32_t next = 0;
  ASSERT_TRUE(receive_all(sockets.near, writable_bytes_of(next), deadline));
  EXPECT_EQ(next, 5);
}

TEST_F(HandshakeTest, AKnockIsAnsweredAtOnceAndOnlyByTheAgentThatIsWanted) {
  for (const Incarnation listening : {greeting.wanted, Incarnation{78}, Incarnation{}}) {
    const test::SocketPair pair;
    Handshake knocker =
        Handshake::as_dialler(secret, {.purpose = wire::Purpose::knock, .wanted = greeting.wanted});
    ASSERT_TRUE(knocker.knock(pair.far));
    std::ignore = Handshake::as_acceptor(secret, listening).advance(pair.near);
    EXPECT_EQ(knocker.advance(pair.far) == true, listening == greeting.wanted);
  }
}

TEST_F(HandshakeTest, AKnockThatWasNotSentIsNotAnswered) {
  Handshake knocker = Handshake::as_dialler(secret, {.purpose = wire::Purpose::knock});
  EXPECT_FALSE(knocker.advance(sockets.far).has_value());
}

TEST_F(HandshakeTest, OnlyAnAgentAcceptsAKnock) {
  Handshake knocker = Handshake::as_dialler(secret, {.purpose = wire::Purpose::knock});
  ASSERT_TRUE(knocker.knock(sockets.far));
  EXPECT_FALSE(Handshake::as_acceptor(secret).complete(sockets.near, deadline));
}

TEST_F(HandshakeTest, ADiallerTellsNothingToAnAcceptorWithAnotherSecret) {
  Handshake dialler = Handshake::as_dialler(Secret("wrong"), greeting);
  ASSERT_EQ(dialler.advance(sockets.far), false);
  ASSERT_EQ(acceptor.advance(sockets.near), false);
  EXPECT_THAT(dialler.advance(sockets.far).error(), HasSubstr("different secret"));
  std::array<std::byte, 1> more{};
  EXPECT_EQ(receive_some(sockets.near, more), 0);
}

TEST_F(HandshakeTest, ARecordedDiallerCannotBeReplayed) {
  const test::SocketPair tapped;
  Handshake dialler = Handshake::as_dialler(secret, greeting);
  ASSERT_EQ(dialler.advance(tapped.near), false);
  const auto opening = carry(tapped.far, sockets.far);
  ASSERT_EQ(acceptor.advance(sockets.near), false);
  carry(sockets.far, tapped.far);
  ASSERT_EQ(dialler.advance(tapped.near), true);
  const auto closing = carry(tapped.far, sockets.far);
  ASSERT_EQ(acceptor.advance(sockets.near), true);

  const test::SocketPair replay;
  send_some(replay.far, opening);
  send_some(replay.far, closing);
  EXPECT_THAT(Handshake::as_acceptor(secret).complete(replay.near, deadline).error(),
              HasSubstr("different secret"));
}

TEST_F(HandshakeTest, AnotherProgramIsToldApartFromAnotherVersion) {
  send_some(sockets.far, std::as_bytes(std::span{"GET / HTTP/1.1\r\nHost: somewhere\r\n"}));
  EXPECT_THAT(acceptor.complete(sockets.near, deadline).error(), HasSubstr("not Orrery"));
  const test::SocketPair newer;
  send_some(newer.far, std::as_bytes(std::span{"ORRY\xff\0\0\0 sixteen byte nonce"}));
  EXPECT_THAT(Handshake::as_acceptor(secret).complete(newer.near, deadline).error(),
              HasSubstr("version 255"));
}

/// Real connections, since a handshake is bound to their addresses.
class Impostor : public testing::TestWithParam<wire::Purpose> {
 protected:
  static constexpr std::size_t opening_bytes = 24;
  static constexpr std::size_t answer_bytes = 40;
  static constexpr Incarnation wanted{77};

  struct Connection {
    Descriptor dialled;
    Descriptor accepted;
  };

  [[nodiscard]] Connection connect_to(const Descriptor& listener) const {
    Descriptor dialled = local_address(listener).and_then(dial).value();
    EXPECT_TRUE(await(listener, POLLIN, deadline));
    EXPECT_TRUE(await(dialled, POLLOUT, deadline));
    return {std::move(dialled), accept_from(listener)};
  }

  void carry(const Descriptor& from, const Descriptor& to, std::size_t length) const {
    std::vector<std::byte> bytes(length);
    EXPECT_TRUE(receive_all(from, bytes, deadline));
    EXPECT_TRUE(send_all(to, bytes, deadline));
  }

  /// Has a genuine acceptor answer the victim's opening, over a connection of the impostor's own.
  Outcome<> relay(const Connection& victim, const Descriptor& genuine, Incarnation incarnation) {
    const Connection oracle = connect_to(genuine);
    Handshake acceptor = Handshake::as_acceptor(secret, incarnation);
    EXPECT_EQ(dialler.advance(victim.dialled), false);
    carry(victim.accepted, oracle.dialled, opening_bytes);
    EXPECT_TRUE(await(oracle.accepted, POLLIN, deadline));
    EXPECT_EQ(acceptor.advance(oracle.accepted), false);
    carry(oracle.dialled, victim.accepted, answer_bytes);
    return dialler.complete(victim.dialled, deadline);
  }

  const Secret secret{"right"};
  const Instant deadline = Clock::now() + 1min;
  Handshake dialler = Handshake::as_dialler(secret, {.purpose = GetParam(), .wanted = wanted});
  Descriptor door = resolve("127.0.0.1").and_then(listen_at).value();
};

TEST_P(Impostor, IsNotSuspectedOnADirectConnection) {
  const Connection direct = connect_to(door);
  auto dialled = std::async([&] { return dialler.complete(direct.dialled, deadline); });
  EXPECT_TRUE(Handshake::as_acceptor(secret, wanted).complete(direct.accepted, deadline));
  EXPECT_TRUE(dialled.get());
}

TEST_P(Impostor, CannotPassOnTheAnswerOfAnotherMember) {
  const Descriptor genuine = resolve("127.0.0.1").and_then(listen_at).value();
  EXPECT_FALSE(relay(connect_to(door), genuine, {78}));
  EXPECT_TRUE(dialler.answered_wrongly());
}

TEST_P(Impostor, CannotPassOnTheAnswerOfTheWantedMemberAtAnotherAddress) {
  const Descriptor genuine = resolve("127.0.0.1").and_then(listen_at).value();
  EXPECT_FALSE(relay(connect_to(door), genuine, wanted));
  EXPECT_TRUE(dialler.answered_wrongly());
}

/// The impostor takes the call, and then leaves its port to a member that is only now starting.
TEST_P(Impostor, CannotPassOnTheAnswerOfTheNextHolderOfItsPort) {
  EXPECT_FALSE(relay(connect_to(door), door, {78}));
  EXPECT_TRUE(dialler.answered_wrongly());
}

INSTANTIATE_TEST_SUITE_P(EveryPurpose, Impostor,
                         testing::Values(wire::Purpose::control, wire::Purpose::bulk,
                                         wire::Purpose::table, wire::Purpose::meeting,
                                         wire::Purpose::snapshot),
                         [](const auto& run) { return std::to_string(run.index); });

}  // namespace
}  // namespace orrery::os
