// Two ranks of one machine, the memory between them, and just enough of an agent.
#pragma once

#include "core/fake_rank.hpp"

namespace orrery::core {

/// What a test can see and change of one rank's end of its rings.
struct LinkProbe {
  int doorbell_rings = 0;
  bool may_read = true;
  Cause read_outcome = Cause::none;
  std::uint64_t bytes_read = 0;
  std::function<void()> during_read;  ///< Runs when half of the bytes have been copied.
};

class PairPages {
 public:
  explicit PairPages(std::size_t capacity)
      : capacity_(capacity), blocks_(wire::PairMemory::bytes_for(capacity) / sizeof(Block) + 1) {}

  ByteSpan bytes() { return std::as_writable_bytes(std::span{blocks_}); }
  wire::PairMemory memory() { return {bytes().data(), capacity_}; }

 private:
  struct alignas(wire::PairHeader) Block {
    std::array<std::byte, alignof(wire::PairHeader)> bytes;
  };

  std::size_t capacity_;
  std::vector<Block> blocks_;
};

class FakeLink final : public PairLink {
 public:
  FakeLink(PairPages& pages, const wire::RankStatus& peer, LinkProbe& probe)
      : PairLink(pages.memory(), peer), probe_(probe) {}

  bool can_read_peer() override { return probe_.may_read; }
  Cause read_peer(std::uint64_t from, wire::Extent into) override {
    if (probe_.read_outcome != Cause::none) return probe_.read_outcome;
    const ByteView source{reinterpret_cast<const std::byte*>(from), into.length};
    auto* target = reinterpret_cast<std::byte*>(into.address);
    const std::size_t half = source.size() / 2;
    copy_bytes(target, source.first(half));
    if (probe_.during_read) probe_.during_read();
    copy_bytes(target + half, source.subspan(half));
    probe_.bytes_read += source.size();
    return Cause::none;
  }
  void watch(std::uint32_t&) override {}

 private:
  void ring_doorbell() override { ++probe_.doorbell_rings; }

  LinkProbe& probe_;
};

/// Starts with the smallest ring open, and nothing under way.
class FakePair : public testing::Test {
 protected:
  static constexpr std::uint32_t capacity = wire::smallest_pair_ring;
  /// How many short messages that ring holds.
  static constexpr int ring_messages = capacity / cache_line_bytes - 1;
  static constexpr Incarnation receiver_incarnation{300};

  FakePair() { connect(); }

  /// The sender must be about to ask for a ring.
  void connect() {
    send("hello");
    grant();
    relay();
    EXPECT_THAT(received(), testing::ElementsAre("hello"));
    receiver.history.clear();
  }
  /// Answers the sender's request for a ring.
  void grant(std::uint32_t size = capacity, bool may_grow = false) {
    ASSERT_EQ(sender.take_commands<wire::PairCommand>().size(), 1);
    PairPages& granted = pages.emplace_back(size);
    wire::PairReport report{.may_grow = may_grow, .capacity = size, .offer_limit = 2 * mebibyte};
    report.peer = sender.self;
    receiver.next_link = std::make_unique<FakeLink>(granted, sender.status, receiver_end);
    receiver.report(report);
    report.sends = 1;
    report.peer = receiver.self;
    report.incarnation = receiver_incarnation;
    sender.next_link = std::make_unique<FakeLink>(granted, receiver.status, sender_end);
    sender.report(report);
  }
  /// Starts over with another ring, by way of a stop that both have got over.
  void reconnect(std::uint32_t size, bool may_grow) {
    sender.lose(receiver.self);
    sender.acknowledge(sender.bring_back(receiver.self));
    send("hello");
    grant(size, may_grow);
    relay();
    EXPECT_THAT(received(), testing::ElementsAre("hello"));
  }

  Request& send(std::string text, const wire::SendCommand& command = {}) {
    return sender.send(receiver.self, std::move(text), command);
  }
  Request& offer(std::string text) { return send(std::move(text), {.synchronous = 1}); }
  /// Sends the numbers from `first` as texts, and returns those.
  std::vector<std::string> send_numbers(int count, int first = 0) {
    std::vector<std::string> texts;
    for (int number = first; number < first + count; ++number)
      send(texts.emplace_back(std::to_string(number)));
    return texts;
  }

  /// Passes on up to `most` sends that have gone to the agent, all as eager ones. Returns how many.
  std::size_t relay(std::size_t most = SIZE_MAX) {
    for (const auto& command : sender.take_commands<wire::SendCommand>())
      at_agent_.push_back(command);
    std::size_t count = 0;
    for (; count < most && !at_agent_.empty(); ++count, at_agent_.pop_front()) {
      const wire::SendCommand& command = at_agent_.front();
      receiver.arrive(
          sender.self, sender.requests[command.request.value].buffer,
          {.context = command.context, .sequence = command.sequence, .tag = command.tag});
      sender.report(wire::CompletionReport{.request = command.request});
    }
    return count;
  }
  /// All that the receiver can get without the agent's help or the sender's.
  std::vector<std::string> received(std::size_t length = 64) {
    receiver.engine->poll();
    return receiver.take_all(sender.self, length);
  }
  wire::PairHeader& header() { return pages.back().memory().header(); }

  std::deque<PairPages> pages;
  LinkProbe sender_end;
  LinkProbe receiver_end;
  FakeRank sender{{.self = {{0}, {0}}, .first_ring_after = 0}};
  FakeRank receiver{{.self = {{0}, {1}}}};

 private:
  std::deque<wire::SendCommand> at_agent_;
};

}  // namespace orrery::core
