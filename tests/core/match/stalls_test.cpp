#include <gtest/gtest.h>

#include "core/match/matcher.hpp"

namespace orrery::core {
namespace {

struct SlowHost final : MatcherHost {
  Copy copy_out(const wire::CompletionReport& /*report*/, ByteView /*payload*/,
                std::size_t /*length*/) override {
    return Copy::pending;
  }
  void note_tentative(wire::RequestId /*request*/) override {}
  void complete(const wire::CompletionReport& report) override {
    causes.push_back(report.cause);
    if (report.cause == Cause::none) tags.push_back(report.tag.value);
  }
  void submit(ByteView command) override {
    if (static_cast<wire::CommandKind>(command.front()) == wire::CommandKind::drained) ++drains;
  }

  std::vector<Cause> causes;
  std::vector<std::uint64_t> tags;
  int drains = 0;
};

/// One sender's messages have the tags 1 to 6, and those of `lent` are lent.
struct Loans : testing::Test {
  static constexpr wire::PeerId sender{{1}, {0}};
  static constexpr std::array<std::byte, 1> payload{};
  static constexpr std::array<std::uint32_t, 4> lent{4, 1, 6, 3};

  Loans() {
    matcher.apply(bytes_of(wire::NewsNotice{}));
    for (std::uint64_t tag = 1; tag <= 6; ++tag)
      matcher.arrive({.ticket = {.source = sender, .sequence = {tag}}, .tag = {tag}, .length = 1},
                     payload);
    for (const std::uint32_t tag : lent) receive(tag, 0);
  }
  void receive(std::uint32_t tag, std::uint64_t ignore) {
    matcher.execute(wire::ReceiveCommand{.request = {tag},
                                         .source = sender,
                                         .tag = {tag},
                                         .ignore = ignore,
                                         .buffer = {page_bytes, 1}});
  }
  void tell(Cause quarantine) {
    matcher.apply(bytes_of(
        wire::StandingNotice{.obstacle = quarantine, .quarantine = quarantine, .peer = sender}));
  }
  void fail_copies() {
    for (const std::uint32_t tag : lent) matcher.copied({tag}, false, payload);
  }
  std::vector<std::uint64_t> receive_all() {
    while (matcher.has_message_for({.source = sender, .ignore = UINT64_MAX})) {
      receive(0, UINT64_MAX);
      matcher.copied({}, true, payload);
    }
    return host.tags;
  }

  SlowHost host;
  wire::MatcherStatus status{};
  Matcher matcher{host, status, mebibyte};
};

TEST_F(Loans, LetThoseThatWaitForThemMatchBeforeALoss) {
  receive(7, UINT64_MAX);
  tell(Cause::peer_unreachable);
  for (const std::uint32_t request : {4, 1, 6, 3, 7}) matcher.copied({request}, true, payload);
  tell(Cause::none);
  EXPECT_EQ(receive_all(), (std::vector<std::uint64_t>{4, 1, 6, 3, 2, 5}));
}

TEST_F(Loans, AreSetAsideInTheirPlacesAndWithTheirFollowers) {
  receive(7, UINT64_MAX);
  tell(Cause::peer_unreachable);
  fail_copies();
  matcher.copied({7}, true, payload);
  EXPECT_TRUE(host.causes.back() == Cause::peer_unreachable);
  EXPECT_TRUE(receive_all().empty());
  tell(Cause::none);
  EXPECT_EQ(receive_all(), (std::vector<std::uint64_t>{1, 2, 3, 4, 5, 6}));
}

TEST_F(Loans, AreDiscardedLikeOthersThatAreSetAside) {
  tell(Cause::peer_unreachable);
  matcher.apply(bytes_of(wire::DiscardNotice{.peer = sender, .first = {4}}));
  fail_copies();
  tell(Cause::none);
  EXPECT_EQ(receive_all(), (std::vector<std::uint64_t>{1, 2, 3}));
}

TEST_F(Loans, OfALeaverOutlastItsSuccessor) {
  matcher.apply(bytes_of(wire::OrphanNotice{.peer = sender}));
  tell(Cause::peer_died);
  matcher.apply(bytes_of(wire::DiscardNotice{.peer = sender}));
  fail_copies();
  EXPECT_EQ(receive_all(), (std::vector<std::uint64_t>{1, 2, 3, 4, 5, 6}));
}

TEST_F(Loans, KeepALeaversNameInUse) {
  for (const std::uint32_t tag : {2, 5}) {
    receive(tag, 0);
    matcher.copied({tag}, true, payload);
  }
  matcher.apply(bytes_of(wire::StandingNotice{.peer = sender, .has_left = 1}));
  fail_copies();
  EXPECT_EQ(host.drains, 0);
  EXPECT_EQ(receive_all(), (std::vector<std::uint64_t>{2, 5, 1, 3, 4, 6}));
  EXPECT_EQ(host.drains, 1);
}

TEST(Stalls, AReceiveFailsIfItsSenderIsLostAndForgottenDuringItsCopy) {
  constexpr wire::PeerId sender{{1}, {0}};
  constexpr std::size_t length = 2 * wire::inline_limit;
  SlowHost host;
  wire::MatcherStatus status{};
  Matcher matcher(host, status, mebibyte);
  matcher.apply(bytes_of(wire::NewsNotice{}));
  matcher.execute(wire::ReceiveCommand{.source = sender, .buffer = {page_bytes, length}});
  const std::vector<std::byte> payload(length);
  matcher.arrive({.ticket = {.source = sender}, .length = length}, payload);

  matcher.apply(
      bytes_of(wire::StandingNotice{.quarantine = Cause::peer_unreachable, .peer = sender}));
  matcher.apply(bytes_of(wire::DiscardNotice{.peer = sender}));
  matcher.apply(bytes_of(wire::StandingNotice{.peer = sender, .is_forgotten = 1}));
  matcher.copied({}, true, payload);
  EXPECT_TRUE(host.causes == std::vector{Cause::peer_unreachable});
}

TEST(Stalls, ShortMessagesWhoseCopiesFailGoBackToTheirPlaces) {
  constexpr wire::PeerId sender{{1}, {0}};
  const std::array<std::byte, 1> payload{};
  SlowHost host;
  wire::MatcherStatus status{};
  Matcher matcher(host, status, mebibyte);
  matcher.apply(bytes_of(wire::NewsNotice{}));
  const auto receive = [&](std::uint32_t tag, std::uint64_t ignore) {
    matcher.execute(wire::ReceiveCommand{.request = {tag},
                                         .source = sender,
                                         .tag = {tag},
                                         .ignore = ignore,
                                         .buffer = {page_bytes, 1}});
  };
  for (const std::uint32_t tag : {1, 5, 8}) receive(tag, 0);
  const std::vector<std::uint64_t> tags{1, 2, 3, 4, 5, 6, 7, 8};
  for (const std::uint64_t tag : tags)
    matcher.arrive({.ticket = {.source = sender}, .tag = {tag}, .length = 1}, payload);
  for (const std::uint32_t tag : {6, 4, 3}) receive(tag, 0);
  for (const std::uint32_t tag : {1, 5, 8, 6, 4, 3}) matcher.copied({tag}, false, payload);
  EXPECT_TRUE(host.causes == std::vector(6, Cause::bad_buffer));
  ASSERT_EQ(matcher.contexts().at({}).unexpected.size(), tags.size());

  for (std::size_t count = 0; count < tags.size(); ++count) {
    receive(0, UINT64_MAX);
    matcher.copied({}, true, payload);
  }
  EXPECT_EQ(host.tags, tags);
}

TEST(Stalls, NoMessagePassesOneThatIsLentToAReceiveWhichAcceptsBoth) {
  constexpr wire::PeerId sender{{1}, {0}};
  const std::array<std::byte, 1> payload{};
  for (const bool posts_ahead : {true, false}) {
    SlowHost host;
    wire::MatcherStatus status{};
    Matcher matcher(host, status, mebibyte);
    matcher.apply(bytes_of(wire::NewsNotice{}));
    const auto receive = [&](std::uint32_t request) {
      matcher.execute(wire::ReceiveCommand{
          .request = {request}, .source = sender, .ignore = 3, .buffer = {page_bytes, 1}});
    };
    const auto send_all = [&] {
      for (const std::uint64_t tag : {1, 2, 3})
        matcher.arrive({.ticket = {.source = sender}, .tag = {tag}, .length = 1}, payload);
    };
    if (!posts_ahead) send_all();
    for (const std::uint32_t request : {1, 2, 3, 4}) receive(request);
    if (posts_ahead) send_all();
    matcher.copied({1}, false, payload);
    for (const std::uint32_t request : {2, 3}) matcher.copied({request}, true, payload);
    ASSERT_EQ(host.tags, (std::vector<std::uint64_t>{1, 2}));
    matcher.copied({4}, true, payload);
    EXPECT_EQ(host.tags.back(), 3U);
  }
}

TEST(Stalls, AReaderThatHasStoppedLeavesNoProbeOrCancelWaitingForANotice) {
  SlowHost host;
  wire::MatcherStatus status{};
  Matcher matcher(host, status, mebibyte);
  matcher.apply(bytes_of(wire::NewsNotice{}));
  matcher.apply(bytes_of(wire::SearchNotice{.event = wire::SearchEvent::begin, .machine = {1}}));
  matcher.execute(wire::ReceiveCommand{.request = {1}, .source = wire::any_peer});
  matcher.execute(wire::CancelCommand{.request = {1}});
  matcher.execute(wire::ReceiveCommand{
      .mode = wire::ReceiveMode::peek, .waits = 0, .request = {2}, .source = wire::any_peer});
  matcher.execute(wire::ReceiveCommand{.request = {3}, .source = wire::any_peer});
  matcher.execute(wire::ReceiveCommand{.request = {4}, .source = wire::any_peer});
  matcher.execute(wire::CancelCommand{.request = {3}});
  ASSERT_TRUE(host.causes.empty());
  matcher.do_without_notices();
  const std::vector expected{Cause::cancelled, Cause::envelope_limit, Cause::cancelled};
  EXPECT_TRUE(host.causes == expected);
}

}  // namespace
}  // namespace orrery::core
