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
  void complete(const wire::CompletionReport& report) override { causes.push_back(report.cause); }
  void submit(ByteView /*command*/) override {}

  std::vector<Cause> causes;
};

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
