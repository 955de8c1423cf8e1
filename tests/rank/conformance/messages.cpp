// Sends and receives of every kind.
#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

using Messages = Conformance;
using FaultyProgram = Conformance;

constexpr std::array<std::size_t, 13> sizes{
    0, 1, 7, 256, 4096, 8191, 8192, 8193, 65536, 65537, 300'001, mebibyte, 5 * mebibyte + 3};
constexpr std::array protocols{Protocol::automatic, Protocol::eager, Protocol::pull,
                               Protocol::pipeline};

TEST_F(Messages, ArriveExactlyWhateverTheSizeProtocolAndWhoIsFirst) {
  for (const Protocol protocol : protocols) {
    for (const std::size_t size : sizes) {
      for (const bool receive_first : {true, false}) {
        const Tag tag{~std::uint64_t{size}};
        const std::uint64_t immediate = 0xfedc'ba98'7654'3210 + size;
        play(
            [&] {
              const Buffer data = filled(size, size);
              if (receive_first) meet();
              Request request = group.send(receiver, tag, std::span{data}, {immediate, protocol});
              if (!receive_first) meet();
              EXPECT_EQ(must(request.wait()).peer, receiver);
              meet(job().incarnation().value);
            },
            [&] {
              Buffer buffer(size + 64);
              if (!receive_first) meet();
              Request request = group.receive(sender, tag, std::span{buffer});
              if (receive_first) meet();
              const Completion done = must(request.wait());
              EXPECT_EQ(done.peer, sender);
              EXPECT_EQ(done.tag, tag);
              EXPECT_EQ(done.length, size);
              EXPECT_EQ(done.immediate, immediate);
              EXPECT_TRUE(is_filled(std::span{buffer}.first(size), size)) << size;
              EXPECT_TRUE(is_zero(std::span{buffer}.subspan(size)));
              EXPECT_EQ(done.incarnation.value, meet());
            });
      }
    }
  }
}

/// Programs do this with messages that they throw away. To a checksum it looks like damage.
TEST_F(FaultyProgram, ReceivesThatShareOneBufferAllEnd) {
  constexpr std::size_t size = 4 * mebibyte;
  constexpr std::uint64_t count = 8;
  play(
      [&] {
        std::vector<Buffer> blocks;
        for (std::uint64_t index = 0; index < count; ++index) blocks.push_back(filled(size, index));
        std::vector<Request> sends;
        meet();
        for (const Buffer& block : blocks)
          sends.push_back(group.send(receiver, Tag{1}, std::span{block}));
        for (Request& request : sends) must(request.wait());
      },
      [&] {
        Buffer buffer(size);
        std::vector<Request> receives;
        while (receives.size() < count)
          receives.push_back(group.receive(sender, Tag{1}, std::span{buffer}));
        meet();
        for (Request& request : receives) must(request.wait());
      });
}

TEST_F(Messages, SayWhichProtocolCarriedThem) {
  const auto expect = [&](std::size_t size, Protocol proposed, Protocol carrier) {
    if (carrier == Protocol::pull && !can_pin()) carrier = Protocol::pipeline;
    // A receiver with no budget has told its senders by now to keep their payloads.
    const bool declines = setting("ORRERY_UNEXPECTED_BYTES") == "0" && carrier == Protocol::eager;
    const auto is_carrier = testing::AnyOf(carrier, declines ? Protocol::pipeline : carrier);
    Buffer out(size);
    Buffer in(size);
    play(
        [&] {
          meet();
          Request request = group.send(receiver, Tag{1}, std::span{out}, {.protocol = proposed});
          EXPECT_THAT(must(request.wait()).protocol, is_carrier) << size;
        },
        [&] {
          Request request = group.receive(sender, Tag{1}, std::span{in});
          meet();
          EXPECT_THAT(must(request.wait()).protocol, is_carrier) << size;
        });
  };
  const std::string forced = setting("ORRERY_PROTOCOL");
  for (const Protocol protocol : {Protocol::eager, Protocol::pull, Protocol::pipeline}) {
    if (forced.empty()) expect(4096, protocol, protocol);
    if (forced == name(protocol)) expect(4096, Protocol::automatic, protocol);
  }
  if (!forced.empty()) return;
  expect(256, Protocol::automatic, Protocol::eager);
  expect(4 * mebibyte, Protocol::pull, Protocol::pull);
  expect(4 * mebibyte, Protocol::pipeline, Protocol::pipeline);
}

TEST_F(Messages, TruncationFillsTheBufferAndNoMore) {
  for (const std::size_t size : {std::size_t{100}, 20 * kibibyte, 2 * mebibyte}) {
    for (const std::size_t room : {std::size_t{0}, std::size_t{10}, size - 1}) {
      play(
          [&] {
            const Buffer data = filled(size, 3);
            must(group.send(receiver, Tag{5}, std::span{data}, {.immediate = 77}).wait());
          },
          [&] {
            Buffer buffer(size);
            const auto done = group.receive(any_source, any_tag, {buffer.data(), room}).wait();
            ASSERT_EQ(cause_of(done), Cause::truncated);
            EXPECT_EQ(done.error().peer, sender);
            EXPECT_EQ(done.error().matched.length, size);
            EXPECT_EQ(done.error().matched.tag, Tag{5});
            EXPECT_EQ(done.error().matched.immediate, 77);
            EXPECT_TRUE(is_filled(std::span{buffer}.first(room), 3));
            EXPECT_TRUE(is_zero(std::span{buffer}.subspan(room)));
          });
    }
  }
}

TEST_F(Messages, ContextsAreSeparate) {
  const Group other = must(group.with_context(fresh_context()));
  play(
      [&] {
        std::array requests{other.send(receiver, Tag{1}, {}, {.immediate = 1}),
                            group.send(receiver, Tag{1}, {}, {.immediate = 2})};
        must(wait_all(requests));
      },
      [&] {
        EXPECT_EQ(must(group.receive(any_source, any_tag, {}).wait()).immediate, 2);
        EXPECT_EQ(must(other.receive(any_source, any_tag, {}).wait()).immediate, 1);
      });
}

TEST_F(Messages, ASynchronousSendWaitsForItsReceive) {
  play(
      [&] {
        int value = 9;
        Request request = group.send_synchronous(receiver, Tag{1}, one(value));
        meet();
        EXPECT_EQ(cause_of(request.wait(30ms)), Cause::timed_out);
        meet();
        must(request.wait());
      },
      [&] {
        must(group.probe(sender, Tag{1}, forever));
        meet();
        meet();
        int value = 0;
        must(group.receive(sender, Tag{1}, one(value)).wait());
        EXPECT_EQ(value, 9);
      });
}

TEST_F(Messages, ABufferOnlySendFreesItsBufferAtOnce) {
  play(
      [&] {
        for (const std::size_t size : sizes) {
          Buffer data = filled(size, size);
          must(group.send_buffered(receiver, Tag{1}, std::span{data}, {.immediate = size}));
          fill(data, 0);
        }
        meet();
        must(job().flush());
      },
      [&] {
        meet();
        for (const std::size_t size : sizes) {
          Buffer buffer(size);
          EXPECT_EQ(must(group.receive(sender, Tag{1}, std::span{buffer}).wait()).immediate, size);
          EXPECT_TRUE(is_filled(buffer, size));
        }
      });
}

TEST_F(Messages, BufferOnlySendsStopAtTheirBudgetUntilSomeAreReceived) {
  // One peer may have seven eighths of the 64 MB.
  constexpr std::size_t size = 14 * mebibyte;
  play(
      [&] {
        const Buffer data = filled(size, 1);
        for (int count = 0; count < 4; ++count) {
          must(group.send_buffered(receiver, Tag{1}, std::span{data}));
        }
        const auto refused = group.send_buffered(receiver, Tag{1}, {});
        ASSERT_EQ(cause_of(refused), Cause::try_again);
        EXPECT_THAT(refused.error().message(), testing::HasSubstr("ORRERY_BUFFERED_BYTES"));
        EXPECT_EQ(cause_of(job().flush(1ms)), Cause::timed_out);
        meet();
        must(job().flush());
        must(group.send_buffered(receiver, Tag{1}, std::span{data}));
        must(job().flush());
      },
      [&] {
        Buffer buffer(size);
        meet();
        for (int count = 0; count < 5; ++count) {
          must(group.receive(sender, Tag{1}, std::span{buffer}).wait());
          EXPECT_TRUE(is_filled(buffer, 1));
        }
      });
}

TEST_F(Messages, ABufferOnlySendMayBeAsLongAsTheBudget) {
  constexpr std::size_t budget = 64 * mebibyte;
  play(
      [&] {
        const Buffer data = filled(budget + 1, 1);
        const auto refused = group.send_buffered(receiver, Tag{1}, std::span{data});
        ASSERT_EQ(cause_of(refused), Cause::try_again);
        EXPECT_THAT(refused.error().message(),
                    testing::HasSubstr("longer than ORRERY_BUFFERED_BYTES"));
        must(group.send_buffered(receiver, Tag{1}, std::span{data}.first(budget)));
        must(job().flush());
      },
      [&] {
        Buffer buffer(budget);
        must(group.receive(sender, Tag{1}, std::span{buffer}).wait());
        EXPECT_TRUE(is_filled(buffer, 1));
      });
}

TEST_F(Messages, AProbeIsWaitedForAndCancelledLikeAReceive) {
  play(
      [&] {
        const Buffer data(40);
        meet();
        must(group.send(receiver, Tag{2}, std::span{data}).wait());
      },
      [&] {
        std::array probes{group.start_probe(sender, Tag{1}), group.start_probe(any_source, Tag{2})};
        EXPECT_FALSE(probes[1].test());
        meet();
        ASSERT_EQ(must(wait_any(probes)), 1);
        const Completion found = must(probes[1].wait());
        EXPECT_EQ(found.peer, sender);
        Buffer buffer(found.length);
        EXPECT_EQ(must(group.receive(sender, Tag{2}, std::span{buffer}).wait()).length, 40);
        probes[0].cancel();
        EXPECT_EQ(cause_of(probes[0].wait()), Cause::cancelled);
      });
}

TEST_F(Messages, AProbeDescribesAMessageAndLeavesIt) {
  play(
      [&] {
        const Buffer data = filled(100'000, 1);
        meet();
        must(group.send(receiver, Tag{0x1234}, std::span{data}, {.immediate = 5}).wait());
      },
      [&] {
        EXPECT_EQ(cause_of(group.probe(any_source, any_tag)), Cause::no_message);
        EXPECT_EQ(cause_of(group.probe(sender, any_tag, 2ms)), Cause::no_message);
        meet();
        for (const Timeout timeout : {forever, Timeout{}}) {
          const Completion found = must(group.probe(any_source, {Tag{0x1200}, 0xff}, timeout));
          EXPECT_EQ(found.peer, sender);
          EXPECT_EQ(found.tag, Tag{0x1234});
          EXPECT_EQ(found.length, 100'000);
          EXPECT_EQ(found.immediate, 5);
        }
        Buffer buffer(100'000);
        must(group.receive(sender, Tag{0x1234}, std::span{buffer}).wait());
        EXPECT_TRUE(is_filled(buffer, 1));
      });
}

TEST_F(Messages, AClaimTakesAMessageOutOfMatching) {
  for (const std::size_t size : {std::size_t{8}, mebibyte}) {
    play(
        [&] {
          const std::array data{filled(size, 0), filled(size, 1), filled(size, 2)};
          std::vector<Request> requests;
          for (const Buffer& each : data) {
            requests.push_back(group.send(receiver, Tag{1}, std::span{each}));
          }
          must(wait_all(requests));
          meet();
        },
        [&] {
          Claim first = must(group.claim(any_source, Tag{1}, forever));
          EXPECT_EQ(first.message().length, size);
          must(group.claim(sender, Tag{1}, forever));  // Dropped, and so discarded.
          Buffer buffer(size);
          must(group.receive(sender, Tag{1}, std::span{buffer}).wait());
          EXPECT_TRUE(is_filled(buffer, 2));
          EXPECT_EQ(cause_of(group.claim(sender, Tag{1}, 1ms)), Cause::no_message);
          EXPECT_EQ(must(std::move(first).receive(std::span{buffer}).wait()).peer, sender);
          EXPECT_TRUE(is_filled(buffer, 0));
          meet();
        });
  }
}

TEST_F(Messages, ACancelledOrDroppedReceiveTakesNothing) {
  play(
      [&] {
        const int value = 4;
        meet();
        must(group.send(receiver, Tag{1}, one(value)).wait());
      },
      [&] {
        std::array<int, 3> values{};
        Request cancelled = group.receive(sender, Tag{1}, one(values[0]));
        Request dropped = group.receive(any_source, any_tag, one(values[1]));
        Request kept = group.receive(sender, Tag{1}, one(values[2]));
        cancelled.cancel();
        dropped = {};
        EXPECT_EQ(cause_of(cancelled.wait()), Cause::cancelled);
        meet();
        must(kept.wait());
        kept.cancel();
        must(kept.wait());
        EXPECT_THAT(values, testing::ElementsAre(0, 0, 4));
      });
}

TEST_F(Messages, DroppingASendFailsTheReceiveThatMatchesIt) {
  Buffer out(16 * mebibyte);
  Buffer in(out.size());
  play(
      [&] {
        Request request = group.send(receiver, Tag{1}, std::span{out});
        meet();
        request = {};
        meet();
      },
      [&] {
        must(group.probe(sender, Tag{1}, forever));
        meet();
        meet();
        EXPECT_EQ(cause_of(group.receive(sender, Tag{1}, std::span{in}).wait()),
                  Cause::message_withdrawn);
      });
}

TEST_F(Messages, BurstsFarBeyondTheRingsArriveInOrder) {
  constexpr std::size_t count = 20'000;
  constexpr std::size_t size = 200;
  const auto part = [](Buffer& all, std::size_t index) {
    return std::span{all}.subspan(index * size, size);
  };
  for (const bool receive_first : {true, false}) {
    play(
        [&] {
          Buffer data = filled(count * size, 6);
          std::vector<Request> requests(count);
          if (receive_first) meet();
          for (std::size_t index = 0; index < count; ++index) {
            requests[index] = group.send(receiver, Tag{index % 3}, part(data, index));
          }
          if (!receive_first) meet();
          must(wait_all(requests));
        },
        [&] {
          Buffer buffer(count * size);
          std::vector<Request> requests(count);
          if (!receive_first) meet();
          for (std::size_t index = 0; index < count; ++index) {
            requests[index] = group.receive(sender, any_tag, part(buffer, index));
          }
          if (receive_first) meet();
          std::this_thread::sleep_for(20ms);  // The report ring overflows meanwhile.
          must(wait_all(requests));
          EXPECT_TRUE(is_filled(buffer, 6));
        });
  }
}

}  // namespace
}  // namespace orrery::conformance
