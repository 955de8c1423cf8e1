// Pairs that talk enough to get a connection of their own. Each of these needs a job of two
// machines with one rank each to itself.
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

constexpr Tag stream_tag{1};
constexpr Tag word_tag{2};

/// The library's own calls on these race with those of a test, so the latter are raw, and
/// ThreadSanitizer doesn't see them.
template <typename Value>
Value option_of(int socket, int option) {
  Value value{};
  socklen_t length = sizeof(value);
  ::syscall(SYS_getsockopt, socket, SOL_SOCKET, option, &value, &length);
  return value;
}

/// No other TCP socket of this process resets its connection when it is closed.
std::optional<int> direct_socket() {
  for (int file = 0; file < 256; ++file) {
    if (option_of<int>(file, SO_PROTOCOL) == IPPROTO_TCP &&
        option_of<linger>(file, SO_LINGER).l_onoff != 0) {
      return file;
    }
  }
  return std::nullopt;
}

void await_stop(pid_t process) {
  for (std::string line; line.find(") T ") == std::string::npos;)
    std::getline(std::ifstream("/proc/" + std::to_string(process) + "/stat"), line);
}

void stop(pid_t process) {
  ::kill(process, SIGSTOP);
  await_stop(process);
}

class FaultOfDirect : public Conformance {
 protected:
  /// SIGUSR1 ends a rank at whatever instruction it is, with a status that doesn't fail the job.
  FaultOfDirect() {
    std::signal(SIGUSR1, [](int) { ::syscall(SYS_exit_group, 0); });
    other_process = swap(::getpid());
  }
  void TearDown() override {}

  template <typename Value>
  Value swap(Value value) {
    must(group.send_buffered(other, word_tag, one(value)));
    must(group.receive(other, word_tag, one(value)).wait());
    return value;
  }
  bool holds_at_both(bool holds) { return swap(holds) && holds; }
  /// A busy host may close it again at any time, which no test may mind.
  void connect() {
    while (!holds_at_both(direct_socket().has_value())) continue;
    for (int count = 0; count < 4; ++count) swap(count);
  }

  /// Most messages are short, some fill a socket, and a few are too long for the connection.
  static std::size_t length_of(std::uint64_t number) {
    if (number % 131 == 130) return (number % 2 == 0 ? 300 : 600) * kibibyte;
    return number % 17 == 16 ? number * 997 % (129 * kibibyte) : number * 31 % 600;
  }
  /// Both ranks send and receive a burst, which is seldom a long one.
  Cause exchange_burst() {
    const std::uint64_t count = next_ % 499 < 3 ? 40 : 1 + next_ % 7 % 4;
    std::vector<Buffer> buffers;
    std::vector<Request> sends;
    for (std::uint64_t number = next_; number < next_ + count; ++number) {
      const std::span bytes = buffers.emplace_back(filled(length_of(number), number));
      const SendOptions options{.immediate = number};
      if (number % 113 == 112) {
        sends.push_back(group.send_synchronous(other, stream_tag, bytes, options));
      } else if (number % 3 == 0) {
        sends.push_back(group.send(other, stream_tag, bytes, options));
      } else {
        must(group.send_buffered(other, stream_tag, bytes, options));
      }
    }
    for (const std::uint64_t end = next_ + count; next_ < end; ++next_) {
      Buffer bytes(length_of(next_));
      const auto got = group.receive(other, stream_tag, std::span{bytes}).wait();
      if (!got) return got.error().cause;
      EXPECT_EQ(got->immediate, next_);
      EXPECT_TRUE(got->length == bytes.size() && is_filled(bytes, next_));
    }
    return cause_of(wait_all(sends));
  }
  void exchange_bursts(int count) {
    for (; count > 0; --count) ASSERT_EQ(exchange_burst(), Cause::none);
  }
  /// The two do it to their sockets in turn.
  void exchange_despite(const std::function<void(int)>& harm) {
    for (int round = 0; round < 4; ++round) {
      connect();
      exchange_bursts(100);
      if (const auto socket = direct_socket(); socket && round % 2 == self.value) harm(*socket);
      exchange_bursts(20);
    }
    must(job().flush());
  }

  const Rank other = self == sender ? receiver : sender;
  pid_t other_process = 0;

 private:
  std::uint64_t next_ = 0;
};

TEST_F(FaultOfDirect, PausedAgentsAreNotNeeded) {
  const auto agent = static_cast<pid_t>(must(job().statistics()).agent_process);
  for (bool has_come = false; !holds_at_both(has_come);) {
    connect();
    stop(agent);
    std::array requests{group.send(other, stream_tag, {}), group.receive(other, stream_tag, {})};
    has_come = wait_all(requests, 300ms).has_value();
    ::kill(agent, SIGCONT);
    must(wait_all(requests));
  }
}

/// Bursts that end in a wait have the later messages of the next one held. Its sender then makes no
/// call, or is stopped, until they have all arrived.
TEST_F(FaultOfDirect, HeldMessagesLeaveThoughTheirSenderGoesAway) {
  static std::atomic<bool> is_called;
  std::signal(SIGCONT, [](int) { is_called = true; });
  const auto send_burst = [&] {
    for (std::uint64_t number = 0; number < 100; ++number)
      must(group.send_buffered(other, stream_tag, one(number)));
  };
  const auto receive_burst = [&] {
    for (std::uint64_t number = 0, got = 0; number < 100; ++number) {
      must(group.receive(other, stream_tag, one(got)).wait());
      EXPECT_EQ(got, number);
    }
  };
  for (const bool stops : {false, true}) {
    connect();
    for (int round = 0; round < 100; ++round) {
      self == sender ? send_burst() : receive_burst();
      self == sender ? receive_burst() : send_burst();
    }
    if (self == sender) {
      send_burst();
      if (stops) ::raise(SIGSTOP);
      while (!is_called.exchange(false)) std::this_thread::sleep_for(1ms);
    } else {
      receive_burst();
      if (stops) await_stop(other_process);
      ::kill(other_process, SIGCONT);
    }
  }
}

TEST_F(FaultOfDirect, DamageLosesNothing) {
  exchange_despite([](int socket) { ::syscall(SYS_sendto, socket, "?", 1, MSG_NOSIGNAL, 0, 0); });
}

TEST_F(FaultOfDirect, ResetLosesNothing) {
  exchange_despite([](int socket) {
    const sockaddr nobody{.sa_family = AF_UNSPEC};
    ::syscall(SYS_connect, socket, &nobody, sizeof(nobody));
  });
}

/// Long steps have no copy in the send pool, so they are repeated from the caller's buffer.
TEST_F(FaultOfDirect, LongStepsOutlastDamage) {
  constexpr std::size_t block = 200 * kibibyte;
  Buffer outgoing(2 * block);
  Buffer incoming(2 * block);
  for (int call = 0; call < 160; ++call) {
    if (call % 40 == 0) connect();
    if (const auto socket = direct_socket(); socket && call % 80 == 35 + 40 * self.value)
      ::syscall(SYS_sendto, *socket, "?", 1, MSG_NOSIGNAL, 0, 0);
    fill(std::span{outgoing}.subspan(other.value * block, block), call);
    must(group.start_alltoall(std::span{outgoing}, std::span{incoming}).wait());
    ASSERT_TRUE(is_filled(std::span{incoming}.subspan(other.value * block, block), call));
  }
}

/// No packet has so many hops left, so all are dropped, and neither end is told.
void drop_incoming_packets(int socket) {
  const int hops = 255;
  ::syscall(SYS_setsockopt, socket, IPPROTO_IP, IP_MINTTL, &hops, sizeof(hops));
}

TEST_F(FaultOfDirect, CutOfTheConnectionAloneLosesNothing) {
  exchange_despite(drop_incoming_packets);
}

TEST_F(FaultOfDirect, LastBarrierOfALeaverSucceedsThoughItsMessageIsDropped) {
  connect();
  if (const auto socket = direct_socket(); socket && self == receiver)
    drop_incoming_packets(*socket);
  if (self == receiver) must(group.send_buffered(other, word_tag, {}));
  if (self == sender) must(group.receive(other, word_tag, {}).wait());
  must(group.barrier());
  if (self == sender) must(job().leave());
}

/// Only the receiver ends the stop, so a message that waits for its sender ends in an error.
TEST_F(FaultOfDirect, StoppedSendersMessagesArriveThoughTheirPacketsAreDropped) {
  for (int round = 0; round < 3; ++round) {
    connect();
    if (self == receiver) {
      if (const auto socket = direct_socket()) drop_incoming_packets(*socket);
      must(group.send_buffered(other, word_tag, {}));
      await_stop(other_process);
      for (int number = 0; number < 3; ++number) {
        int value = -1;
        EXPECT_EQ(cause_of(group.receive(other, Tag{3}, one(value)).wait()), Cause::none);
        EXPECT_EQ(value, number);
      }
      ::kill(other_process, SIGCONT);
    } else {
      must(group.receive(other, word_tag, {}).wait());
      for (int number = 0; number < 3; ++number)
        must(group.send_buffered(other, Tag{3}, one(number)));
      std::raise(SIGSTOP);
    }
    exchange_bursts(20);
    EXPECT_FALSE(group.probe(other, Tag{3}, 0s));
  }
  must(job().flush());
}

TEST_F(FaultOfDirect, StoppedReceiverGetsSmallSendsOnce) {
  for (int round = 0; round < 5; ++round) {
    connect();
    if (self == sender) stop(other_process);
    for (int number = 0; number < 3; ++number) {
      int value = number;
      must((self == sender ? group.send(other, Tag{3}, one(value))
                           : group.receive(other, Tag{3}, one(value)))
               .wait());
      EXPECT_EQ(value, number);
    }
    if (self == sender) ::kill(other_process, SIGCONT);
    exchange_bursts(100);
  }
}

TEST_F(FaultOfDirect, DyingPeerLeavesWholeMessagesAndNoHole) {
  connect();
  exchange_bursts(300);
  if (self == receiver) ::kill(other_process, SIGUSR1);
  Cause cause = Cause::none;
  while (cause == Cause::none) cause = exchange_burst();
  EXPECT_EQ(cause, Cause::peer_died);
  EXPECT_EQ(cause_of(group.send(other, stream_tag, {}).wait()), Cause::peer_died);
  EXPECT_FALSE(direct_socket());
  std::ignore = job().flush();
}

/// Nothing has acknowledged the last message by then.
TEST_F(FaultOfDirect, LeaveOfTheReceiverFailsNoFlush) {
  connect();
  if (self == receiver) {
    must(group.receive(other, stream_tag, {}).wait());
    return;
  }
  must(group.send_buffered(other, stream_tag, {}));
  EXPECT_EQ(cause_of(group.receive(other, stream_tag, {}).wait()), Cause::peer_left);
  must(job().flush());
}

/// The receiver has taken the messages, but the sender stops before it reads the acknowledgements.
TEST_F(FaultOfDirect, LongStopFencesJustTheSendsThatFail) {
  connect();
  std::array<Request, 3> sends;
  if (self == sender) {
    for (Request& send : sends) send = group.send(other, stream_tag, {});
    std::raise(SIGSTOP);
  }
  for (bool is_back = false; !is_back;) {
    const PeerEvent event = job().next_event(forever).value();
    if (self == receiver) ::kill(other_process, SIGCONT);
    is_back = event.rank == other && event.change == PeerChange::resumed;
    job().acknowledge(event);
  }
  int count = 0;
  if (self == sender) {
    for (Request& send : sends) count += send.wait() ? 1 : 0;
  }
  const int successes = swap(count);
  if (self == sender) return;
  for (; group.probe(other, stream_tag, 0s); ++count)
    must(group.receive(other, stream_tag, {}).wait());
  EXPECT_EQ(count, successes);
}

TEST_F(FaultOfDirect, ShortageOfDescriptorsLeavesTheLastToTheApplication) {
  if (self == receiver) {
    while (::dup(STDERR_FILENO) < 128) continue;
    const rlimit few_left{140, 140};
    ::setrlimit(RLIMIT_NOFILE, &few_left);
  }
  exchange_bursts(300);
  EXPECT_TRUE(self == sender || !direct_socket());
}

}  // namespace
}  // namespace orrery::conformance
