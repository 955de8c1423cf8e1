#include "team/protocol/codec.hpp"

#include <gmock/gmock.h>

namespace orrery::team {
namespace {

constexpr int rank_count = 3;

Message reply_with_a_view() {
  auto view = std::make_shared<View>(*View::founding(rank_count));
  view->holders = {{{0}, {1}}, {{1}, {2}}};
  view->transfers = {{1, {0}, {2}}};
  const Promise promise{.rank = {2}, .accepted = view, .held = {{{1, 2}, 1}}, .suspects = {{1}}};
  return {7, SweepReply{.path = {{{1}, 5}}, .promises = {promise, promise}, .acks = {{0}}}};
}

TEST(TeamCodec, SendsASharedViewOnce) {
  const auto decoded = decode(encode(reply_with_a_view()), rank_count);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encode(reply_with_a_view()));
  const auto& promises = std::get<SweepReply>(decoded->body).promises;
  EXPECT_EQ(promises.at(0).accepted, promises.at(1).accepted);
  EXPECT_EQ(promises.at(0).accepted->participants.size(), 3);
}

TEST(TeamCodec, RefusesAMessageThatIsCutShortOrFromALargerJob) {
  const std::vector<std::byte> bytes = encode(reply_with_a_view());
  for (std::size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(decode(std::span(bytes).first(length), rank_count)) << length;
  }
  EXPECT_FALSE(decode(bytes, rank_count - 1));
}

TEST(TeamCodec, ADamagedMessageNamesNoRankOutsideTheJob) {
  const std::vector<std::byte> bytes = encode(reply_with_a_view());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::vector<std::byte> damaged = bytes;
    damaged[index] = std::byte{0xf0};
    const auto decoded = decode(damaged, rank_count);
    if (!decoded) continue;
    for (const Promise& promise : std::get<SweepReply>(decoded->body).promises) {
      EXPECT_EQ(promise.rank, Rank{2});
      EXPECT_EQ(promise.accepted->holders.at(1).at(1), Rank{2});
    }
  }
}

}  // namespace
}  // namespace orrery::team
