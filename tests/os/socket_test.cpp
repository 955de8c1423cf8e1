#include "os/socket.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <thread>

#include "os/send_progress.hpp"

namespace orrery::os {
namespace {

std::optional<Duration> least_retransmission_time(const Descriptor& socket) {
  constexpr int tcp_rto_min_us = 45;
  int microseconds = 0;
  socklen_t length = sizeof(microseconds);
  if (::getsockopt(socket.get(), IPPROTO_TCP, tcp_rto_min_us, &microseconds, &length) != 0) {
    return std::nullopt;
  }
  return microseconds * 1us;
}

class Socket : public testing::Test {
 protected:
  void SetUp() override {
    const AgentSockets listener = resolve("127.0.0.1").and_then(open_agent_sockets).value();
    near = dial(listener.address).value();
    ASSERT_TRUE(await(listener.streams, POLLIN, Clock::now() + 1min));
    far = accept_from(listener.streams);
  }

  Descriptor near;
  Descriptor far;
};

TEST_F(Socket, BothEndsResendALostSegmentWithinTheDeadlinesAllowance) {
  if (!least_retransmission_time(near)) GTEST_SKIP() << "this kernel has no such timer to set";
  EXPECT_LT(least_retransmission_time(near).value(), 25ms);
  EXPECT_LT(least_retransmission_time(far).value(), 25ms);
}

TEST(Lane, KeepsTheUsualTimerSoThatItsWindowOutlastsARest) {
  const AgentSockets listener = resolve("127.0.0.1").and_then(open_agent_sockets).value();
  const Descriptor lane = dial_from({}, listener.address, Traffic::slices).value();
  const Descriptor plain(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  EXPECT_EQ(least_retransmission_time(lane), least_retransmission_time(plain));
}

std::string congestion_control(const Descriptor& socket) {
  std::array<char, 16> name{};
  socklen_t length = name.size() - 1;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &length);
  return name.data();
}

TEST_F(Socket, OnlyLossesWithoutAQueueMakeAPathLossyAndOnlyForAWhile) {
  const std::string usual = congestion_control(near);
  const bool has_bbr = ::setsockopt(far.get(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) == 0;
  LossWatch watch;
  watch.sample(near, {.is_cramped = true});
  watch.sample(near, {.repeated_packets = 1});
  watch.sample(near, {.is_cramped = true, .repeated_packets = 1});
  EXPECT_FALSE(watch.is_lossy());
  EXPECT_EQ(congestion_control(near), usual);

  watch.sample(near, {.is_cramped = true, .repeated_packets = 2});
  for (std::uint32_t count = 3; count <= 100; ++count)
    watch.sample(near, {.repeated_packets = count});
  EXPECT_TRUE(watch.is_lossy());
  EXPECT_EQ(congestion_control(near), has_bbr ? "bbr" : usual);

  for (int count = 0; count < 100; ++count) watch.sample(near, {.repeated_packets = 100});
  EXPECT_FALSE(watch.is_lossy());
  EXPECT_EQ(congestion_control(near), usual);
}

TEST_F(Socket, ALowWaterMarkHoldsBackBytesButNotTheEnd) {
  set_low_water_mark(far, 100);
  const std::array<std::byte, 99> bytes{};
  ASSERT_EQ(send_some(near, bytes), bytes.size());
  EXPECT_FALSE(await(far, POLLIN, Clock::now() + 20ms));
  near = {};
  EXPECT_TRUE(await(far, POLLIN, Clock::now() + 1min));
}

/// Has the socket drop the segments that are longer than a few hundred bytes.
void drop_long_segments(const Descriptor& socket) {
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                    BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, 500, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, ~0U)}};
  const sock_fprog program{steps.size(), steps.data()};
  ASSERT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
}

/// Sends a segment that is lost and one that is not. Says whether both ends soon count something.
bool counts_behind_a_gap(const Descriptor& near, const Descriptor& far) {
  drop_long_segments(far);
  const std::uint64_t delivered = Flow::of(near).delivered;
  const std::uint64_t received = Flow::of(far).received;
  const std::vector<std::byte> bytes(1000);
  EXPECT_EQ(send_some(near, bytes, MSG_EOR), bytes.size());
  EXPECT_EQ(send_some(near, std::span{bytes}.first(10), MSG_EOR), 10);
  for (int look = 0; look < 100; ++look) {
    if (Flow::of(near).delivered > delivered && Flow::of(far).received > received) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

TEST_F(Socket, ASegmentThatArrivesBehindAGapIsProgressAtBothEnds) {
  // If TCP's timer goes off between the two, it holds the second back. That takes a new connection.
  for (int attempt = 0; !counts_behind_a_gap(near, far); ++attempt) {
    ASSERT_LT(attempt, 50);
    SetUp();
  }
  EXPECT_FALSE(await(far, POLLIN, Clock::now() + 1ms));
}

TEST_F(Socket, LargePacketsAreNotStuckOnAConnectionThatTheOtherEndHasClosed) {
  far = {};
  const std::vector<std::byte> slice(8 * kibibyte);
  ASSERT_EQ(send_some(near, slice), slice.size());
  pollfd reset{.fd = near.get()};
  ASSERT_EQ(::poll(&reset, 1, 60'000), 1);

  SendProgress progress;
  progress.add(near);
  EXPECT_FALSE(progress.large_packets_are_stuck());
}

/// A connection that begins under BBR keeps its pacing timers after a switch, so the choice must be
/// the listener's already.
TEST(Listener, HasChosenTheCongestionControlBeforeAnybodyCalls) {
  const Descriptor listener = resolve("127.0.0.1").and_then(listen_at).value();
  std::array<char, 16> name{};
  socklen_t length = name.size() - 1;
  ASSERT_EQ(::getsockopt(listener.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &length), 0);
  const std::string_view chosen = name.data();
  EXPECT_TRUE(chosen == "cubic" || chosen == "reno") << chosen;
}

TEST_F(Socket, AWidenedWindowHasRoomForASliceAndStillWakesForOneByte) {
  widen_receive_window(far);

  int room = 0;
  socklen_t length = sizeof(room);
  ASSERT_EQ(::getsockopt(far.get(), SOL_SOCKET, SO_RCVBUF, &room, &length), 0);
  EXPECT_GE(room, 2 * mebibyte);
  ASSERT_TRUE(send_all(near, bytes_of('x'), Clock::now() + 1min));
  EXPECT_TRUE(await(far, POLLIN, Clock::now() + 1min));
}

}  // namespace
}  // namespace orrery::os
