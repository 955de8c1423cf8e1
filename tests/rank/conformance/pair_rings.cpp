// Pairs that send enough to get a ring of their own. Each fault needs a job of one machine with
// three ranks to itself.
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <random>

#include "rank/conformance/harness.hpp"

/// Each of the library's threads begins by naming itself, so a job can have one start late.
extern "C" [[gnu::visibility("default")]] int pthread_setname_np(pthread_t /*thread*/,
                                                                 const char* name) noexcept {
  if (orrery::conformance::setting("LATE_THREAD") == name)
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  return ::prctl(PR_SET_NAME, name);
}

namespace orrery::conformance {
namespace {

constexpr Tag stream_tag{1};
constexpr Tag answer_tag{2};

std::vector<std::span<std::uint32_t>> mapped_rings() {
  std::vector<std::span<std::uint32_t>> rings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("orrery-pair") == std::string::npos) continue;
    const std::uintptr_t start = std::stoull(line, nullptr, 16);
    const std::uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    rings.emplace_back(reinterpret_cast<std::uint32_t*>(start), (end - start) / 4);
  }
  return rings;
}

// These two race with the library on purpose.
[[gnu::no_sanitize_thread, gnu::noinline]] std::uint32_t peek(const volatile std::uint32_t& word) {
  return word;
}
[[gnu::no_sanitize_thread, gnu::noinline]] void poke(volatile std::uint32_t& word,
                                                     std::uint32_t value) {
  word = value;
}

class PairRings : public Conformance {
 protected:
  /// Most messages are short, some make the ring grow, and a few are too long for any ring.
  static std::size_t length_of(std::uint64_t number) {
    if (number % 331 == 330) return 200 * kibibyte;
    if (number % 199 == 198) return mebibyte + number % 4096;
    return number % 37 == 36 ? number * 997 % (100 * kibibyte) : number * 31 % 600;
  }

  Request send_number(Rank to, std::uint64_t number, Buffer& bytes) {
    bytes = filled(length_of(number), number);
    const SendOptions options{.immediate = number};
    return number % 113 == 112 ? group.send_synchronous(to, stream_tag, std::span{bytes}, options)
                               : group.send(to, stream_tag, std::span{bytes}, options);
  }
  void send_numbers(Rank to, std::uint64_t count) {
    std::array<Buffer, 200> buffers;
    std::array<Request, 200> requests;
    for (std::uint64_t number = 0; number < count; ++number) {
      const std::size_t place = number % requests.size();
      if (requests[place].valid()) must(requests[place].wait());
      requests[place] = send_number(to, number, buffers[place]);
      // A pause lets the pair return to its ring.
      if (number % 50 == 0) must(wait_all(requests));
    }
    must(wait_all(requests));
  }
  /// Returns the cause of the first failure.
  Cause receive_numbers(Rank from, std::uint64_t first, std::uint64_t end) {
    for (std::uint64_t number = first; number < end; ++number) {
      Buffer bytes(length_of(number));
      const auto got = group.receive(from, stream_tag, std::span{bytes}).wait();
      if (!got) return got.error().cause;
      EXPECT_EQ(got->immediate, number);
      EXPECT_TRUE(got->length == bytes.size() && is_filled(bytes, number));
    }
    return Cause::none;
  }

  /// Afterwards the sender's next short message takes the ring, if the two can have one. The agent
  /// answers the receiver's second question only after it has reopened the ring.
  void open_ring(bool sends) {
    for (int count = 0; count < 40; ++count) {
      if (sends) {
        must(group.send(receiver, stream_tag, {}).wait());
        must(group.receive(receiver, answer_tag, {}).wait());
      } else {
        must(group.receive(sender, stream_tag, {}).wait());
        must(job().statistics());
        must(job().statistics());
        must(group.send(sender, answer_tag, {}).wait());
      }
    }
  }
};

TEST_F(PairRings, MessagesKeepTheirOrderWhicheverWayTheyTake) {
  play([&] { send_numbers(receiver, 2000); },
       [&] { EXPECT_EQ(receive_numbers(sender, 0, 2000), Cause::none); });
}

TEST_F(PairRings, AComputingReceiverGetsMessagesFromBusyAndIdleRings) {
  play(
      [&] {
        open_ring(true);
        for (std::uint32_t value = 1; value <= 3; ++value) {
          must(group.send(receiver, Tag{3}, one(value)).wait());
          std::this_thread::sleep_for(value == 2 ? 100ms : 1ms);
        }
      },
      [&] {
        std::array<std::uint32_t, 3> values{};
        std::vector<Request> requests;
        requests.reserve(values.size());
        for (std::uint32_t& value : values)
          requests.push_back(group.receive(sender, Tag{3}, one(value)));
        open_ring(false);
        for (const auto end = std::chrono::steady_clock::now() + 60s; peek(values.back()) != 3;) {
          ASSERT_LT(std::chrono::steady_clock::now(), end);
          std::this_thread::sleep_for(1ms);
        }
        must(wait_all(requests));
        EXPECT_THAT(values, testing::ElementsAre(1, 2, 3));
      });
}

/// Each end waits for a moment, and then makes no call until the block is in place.
TEST_F(PairRings, ABlockArrivesWheneverItsEndsGoToCompute) {
  constexpr std::size_t length = 4 * mebibyte;
  constexpr std::array<Timeout, 4> waits{0us, 100us, 300us, forever};
  play(
      [&] {
        open_ring(true);
        for (std::uint32_t round = 0; round < 16; ++round) {
          const Buffer block = filled(length, round);
          meet();
          Request send = group.send(receiver, Tag{3}, std::span{block});
          std::ignore = send.wait(waits.at(round / 4));
          std::this_thread::sleep_for(2ms);
          must(send.wait());
        }
      },
      [&] {
        open_ring(false);
        for (std::uint32_t round = 0; round < 16; ++round) {
          std::uint32_t last = 0;
          std::memcpy(&last, &filled(length, round)[length - 4], 4);
          std::vector<std::uint32_t> block(length / 4, ~last);
          Request receive = group.receive(sender, Tag{3}, std::span{block});
          meet();
          std::ignore = receive.wait(waits.at(round % 4));
          for (const auto end = std::chrono::steady_clock::now() + 60s;
               peek(block.back()) != last;) {
            ASSERT_LT(std::chrono::steady_clock::now(), end);
            std::this_thread::sleep_for(1ms);
          }
          must(receive.wait());
          EXPECT_TRUE(is_filled(std::as_bytes(std::span{block}), round));
        }
      });
}

/// The receiver waits, and most of its receives come first, so most of these are offered.
TEST_F(PairRings, SynchronousAndLongMessagesArriveWholeAndInOrder) {
  constexpr std::array<std::size_t, 7> lengths{0, 8, 5000, 9000, 70'000, 300'000, 512 * kibibyte};
  constexpr std::uint64_t count = 20 * lengths.size();
  std::array<Buffer, lengths.size()> messages;
  for (std::size_t place = 0; place < lengths.size(); ++place)
    messages.at(place) = filled(lengths.at(place), place);
  play(
      [&] {
        open_ring(true);
        for (std::uint64_t number = 0; number < count; ++number) {
          const std::span bytes = messages.at(number % lengths.size());
          const SendOptions options{.immediate = number};
          must(group.receive(receiver, answer_tag, {}).wait());
          must((number % 2 == 0 ? group.send_synchronous(receiver, stream_tag, bytes, options)
                                : group.send(receiver, stream_tag, bytes, options))
                   .wait());
        }
      },
      [&] {
        open_ring(false);
        for (std::uint64_t number = 0; number < count; ++number) {
          const Buffer& expected = messages.at(number % lengths.size());
          Buffer bytes(expected.size());
          Request receive = group.receive(any_source, stream_tag, std::span{bytes});
          must(group.send(sender, answer_tag, {}).wait());
          EXPECT_EQ(must(receive.wait()).immediate, number);
          EXPECT_TRUE(bytes == expected);
        }
      });
}

/// A receiver that is looking declines the offer, as it has no receive for it.
TEST_F(PairRings, ASynchronousSendNeedsItsReceiveThoughTheReceiverWaits) {
  play(
      [&] {
        open_ring(true);
        Request send = group.send_synchronous(receiver, Tag{3}, {});
        must(group.send(receiver, stream_tag, {}).wait());
        must(group.receive(receiver, answer_tag, {}).wait());
        EXPECT_FALSE(send.test());
        must(group.send(receiver, stream_tag, {}).wait());
        must(send.wait());
      },
      [&] {
        open_ring(false);
        must(group.receive(sender, stream_tag, {}).wait());
        must(group.send(sender, answer_tag, {}).wait());
        must(group.receive(sender, stream_tag, {}).wait());
        must(group.receive(sender, Tag{3}, {}).wait());
      });
}

/// Whichever way it takes, a send that succeeds has reached a good buffer.
TEST_F(PairRings, ABufferThatHasGoneBadLetsNoSynchronousSendSucceed) {
  for (const std::size_t length : {std::size_t{100}, 64 * kibibyte}) {
    play(
        [&] {
          open_ring(true);
          const Buffer bytes = filled(length, 1);
          meet();
          Request send = group.send_synchronous(receiver, Tag{3}, std::span{bytes});
          meet();
          meet(send.test() && send.wait() ? 1 : 0);
        },
        [&] {
          open_ring(false);
          const auto pages = fresh_pages(length, PROT_READ | PROT_WRITE);
          fill(pages, 2);
          Request receive = group.receive(sender, Tag{3}, pages);
          EXPECT_EQ(::mprotect(pages.data(), length, PROT_READ), 0);
          meet();
          EXPECT_EQ(cause_of(receive.wait()), Cause::bad_buffer);
          meet();
          EXPECT_EQ(meet(), 0);
          Buffer bytes(length);
          std::ignore = group.receive(sender, Tag{3}, std::span{bytes}).wait(100ms);
        });
  }
}

class FaultOfPair : public PairRings {
 protected:
  /// SIGUSR1 ends a rank at whatever instruction it is, with a status that doesn't fail the job.
  FaultOfPair() {
    std::signal(SIGUSR1, [](int) { ::syscall(SYS_exit_group, 0); });
    std::signal(SIGUSR2, [](int) { is_called = true; });
    const pid_t own = ::getpid();
    must(group.allgather(one(own), std::span{processes}));
    if (self != bystander) open_ring(self == sender);
  }
  void TearDown() override {}

  void signal(Rank rank, int number) const { ::kill(processes.at(rank.value), number); }
  void send_blocks_through_stops(std::size_t length);

  /// By SIGUSR2, which needs no agent.
  static inline std::atomic<bool> is_called = false;
  const Rank bystander{1};
  std::vector<pid_t> processes = std::vector<pid_t>(3);
};

TEST_F(FaultOfPair, DeadReceiverGetsNoSendThoughTheAgentIsPaused) {
  if (self == bystander) return;
  if (self == receiver) std::this_thread::sleep_for(1h);
  const auto agent = static_cast<pid_t>(must(job().statistics()).agent_process);
  pollfd end{static_cast<int>(::syscall(SYS_pidfd_open, processes.back(), 0)), POLLIN};
  ::kill(agent, SIGSTOP);
  EXPECT_TRUE(group.send(receiver, stream_tag, {}).wait(0s));
  signal(receiver, SIGUSR1);
  ASSERT_EQ(::poll(&end, 1, -1), 1);
  Request send = group.send(receiver, stream_tag, {});
  EXPECT_FALSE(send.wait(0s));
  ::kill(agent, SIGCONT);
  EXPECT_FALSE(send.wait());
}

/// A paused agent later finds the commands of both, and takes the sender's first.
TEST_F(FaultOfPair, NoSendSucceedsOnceTheReceiverHasStoppedReceiving) {
  if (self == bystander) return;
  const auto await_call = [] {
    while (!is_called) std::this_thread::sleep_for(1ms);
  };
  if (self == sender) {
    must(group.send_synchronous(receiver, Tag{3}, {}).wait());
    signal(receiver, SIGUSR2);
    await_call();
    EXPECT_EQ(cause_of(group.send(receiver, stream_tag, {}).wait()), Cause::peer_left);
    return signal(receiver, SIGUSR2);
  }
  const auto agent = static_cast<pid_t>(must(job().statistics()).agent_process);
  must(group.receive(sender, Tag{3}, {}).wait());
  await_call();
  is_called = false;
  ::kill(agent, SIGSTOP);
  const std::jthread waker([=] {
    std::this_thread::sleep_for(300ms);
    ::kill(agent, SIGCONT);
  });
  must(job().stop_receiving());
  signal(sender, SIGUSR2);
  await_call();
}

TEST_F(FaultOfPair, DyingSenderLeavesWholeMessagesAndNoHole) {
  if (self == sender) send_numbers(receiver, UINT64_MAX);
  if (self == bystander) return;
  ASSERT_EQ(receive_numbers(sender, 0, 3000), Cause::none);
  signal(sender, SIGUSR1);
  EXPECT_EQ(receive_numbers(sender, 3000, UINT64_MAX), Cause::peer_died);
  EXPECT_THAT(mapped_rings(), testing::IsEmpty());
}

/// Nearly all their time goes to copying chunks, so that is where the signals find them.
void FaultOfPair::send_blocks_through_stops(std::size_t length) {
  if (self == bystander) {
    must(group.receive(receiver, Tag{3}, {}).wait());
    for (int stop = 0; stop < 100; ++stop) {
      for (const int number : {SIGSTOP, SIGCONT}) {
        signal(stop % 2 == 0 ? sender : receiver, number);
        std::this_thread::sleep_for(stop * 10us);
      }
    }
    return signal(sender, SIGUSR1);
  }
  const std::array blocks{filled(length, 0), filled(length, 1)};
  Buffer bytes(length);
  for (std::uint64_t number = 0;; ++number) {
    const Buffer& block = blocks.at(number % 2);
    if (self == sender) {
      must(group.send(receiver, stream_tag, std::span{block}).wait());
    } else if (const auto got = group.receive(sender, stream_tag, std::span{bytes}).wait()) {
      ASSERT_EQ(std::memcmp(bytes.data(), block.data(), length), 0);
      if (number == 4) must(group.send(bystander, Tag{3}, {}).wait());
    } else {
      EXPECT_EQ(got.error().cause, Cause::peer_died);
      return;
    }
  }
}

TEST_F(FaultOfPair, BlocksAreWholeThroughStopsAndFailAtADeath) {
  send_blocks_through_stops(2 * mebibyte);
}

TEST_F(FaultOfPair, OffersAreWholeThroughStopsAndFailAtADeath) {
  send_blocks_through_stops(200 * kibibyte);
}

TEST_F(FaultOfPair, StoppedEndDelaysNobodyElseAndLosesNothing) {
  constexpr int stops = 100;
  const auto talk_to = [&](Rank other) {
    must(group.send(other, Tag{3}, {}).wait());
    must(group.receive(other, Tag{3}, {}).wait());
  };
  if (self == bystander) {
    // Neither is stopped before both answer, as the other might still need it to get that far.
    talk_to(sender);
    talk_to(receiver);
    for (int stop = 0; stop < 2 * stops; ++stop) {
      const Rank stopped = stop % 2 == 0 ? sender : receiver;
      signal(stopped, SIGSTOP);
      for (int count = 0; count < 2; ++count) talk_to(stopped == sender ? receiver : sender);
      signal(stopped, SIGCONT);
      std::this_thread::sleep_for(500us);
    }
    return;
  }
  std::atomic<bool> is_over = false;
  const std::jthread talker([&] {
    for (int count = 0; count < 2 * stops + 1; ++count) talk_to(bystander);
    is_over = true;
  });
  for (bool goes_on = true; goes_on;) {
    if (self == sender) {
      send_numbers(receiver, 400);
      must(group.receive(receiver, answer_tag, one(goes_on)).wait());
    } else {
      ASSERT_EQ(receive_numbers(sender, 0, 400), Cause::none);
      goes_on = !is_over;
      must(group.send(sender, answer_tag, one(goes_on)).wait());
    }
  }
  // Its signals must not meet a process that has ended.
  EXPECT_EQ(cause_of(group.receive(bystander, answer_tag, {}).wait()), Cause::peer_left);
}

/// The scribbler keeps mappings of its own, since the library drops a ring that has been closed.
TEST_F(FaultOfPair, ScribblerHarmsNoOtherPair) {
  if (self == bystander) return send_numbers(receiver, 3000);
  if (self == receiver) {
    must(group.receive(sender, Tag{3}, {}).wait());
    EXPECT_EQ(receive_numbers(bystander, 0, 3000), Cause::none);
    must(group.send_synchronous(sender, answer_tag, {}).wait());
    return;
  }
  std::vector<std::span<std::uint32_t>> rings = mapped_rings();
  ASSERT_EQ(rings.size(), 2);
  for (auto& ring : rings) {
    void* copy = ::mremap(ring.data(), 0, ring.size_bytes(), MREMAP_MAYMOVE);
    ASSERT_NE(copy, MAP_FAILED);
    ring = {static_cast<std::uint32_t*>(copy), ring.size()};
  }
  must(group.send_synchronous(receiver, Tag{3}, {}).wait());
  std::minstd_rand random;
  Request end = group.receive(receiver, answer_tag, {});
  do {
    for (const auto ring : rings) {
      for (std::uint32_t& word : ring)
        poke(word, random() % 8 == 0 ? random() : 4 + random() % 200);
    }
  } while (!end.test());
  must(end.wait());
}

}  // namespace
}  // namespace orrery::conformance
