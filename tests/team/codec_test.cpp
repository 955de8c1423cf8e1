#include "team/protocol/codec.hpp"

#include <gmock/gmock.h>

#include <cstring>
#include <random>

namespace orrery::team {
namespace {

constexpr int rank_count = 3;

SharedView founding() {
  return View::founding({0, 1, 2});
}

View small_view() {
  View view = *founding();
  view.number = 1;
  view.holders = {{{0}, {1}}, {{1}, {2}}};
  view.transfers = {{1, {0}, {2}}};
  return view;
}

Message reply_with_a_view() {
  const Promise promise{
      .rank = {2}, .accepted = pack(small_view()), .held = {{{1, 2}, 1}}, .suspects = {{1}}};
  return {7, SweepReply{.path = {{{1}, 5}}, .promises = {promise, promise}, .acks = {{0}}}};
}

TEST(TeamCodec, SendsASharedViewOnce) {
  const auto decoded = decode(encode(reply_with_a_view()), rank_count);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encode(reply_with_a_view()));
  const auto& promises = std::get<SweepReply>(decoded->body).promises;
  EXPECT_EQ(promises.at(0).accepted, promises.at(1).accepted);
  EXPECT_EQ(unpack(promises.at(0).accepted, *founding())->participants.size(), 3);
}

TEST(TeamCodec, SendsOnlyWhatAViewHasChanged) {
  constexpr int size = 1000;
  std::mt19937_64 random(size);
  View view = *View::founding(std::vector<int>(size));
  view.number = 1;
  for (View::Entry& entry : view.entries) {
    entry.token = {random()};
    std::ranges::generate(entry.address.bytes, [&] { return static_cast<std::byte>(random()); });
    view.holders.push_back({{static_cast<int>(random() % size)}});
  }
  View next = view;
  next.number = 2;
  next.entries[7].token = {random()};
  next.holders[9].push_back({7});
  next.holders.pop_back();

  const PackedView change = pack(next, &view);
  EXPECT_LT(change->size(), 100);
  const SharedView unpacked = unpack(change, view);
  ASSERT_TRUE(unpacked);
  EXPECT_EQ(unpacked->holders, next.holders);
  EXPECT_EQ(std::memcmp(unpacked->entries.data(), next.entries.data(), size * sizeof(View::Entry)),
            0);
  EXPECT_FALSE(unpack(change, next));
}

TEST(TeamCodec, CarriesPacesOfAnyShape) {
  const wire::Pace pace{7, {{.waiting = 300}, {.stolen = 600}}, {{.bytes_per_second = 1ULL << 40}}};
  const auto bytes = encode({1, Paces{{{{0}, {}}, {{2}, pace}}, {{{1}, 40}}}});
  const Paces paces = std::get<Paces>(decode(bytes, rank_count).value().body);
  EXPECT_EQ(paces.machines.at(1).pace.ranks.at(1).stolen, 600);
  EXPECT_EQ(paces.machines.at(1).pace.links.at(0).bytes_per_second, 1ULL << 40);
  EXPECT_EQ(paces.trials.at(0).lost, 40);
  EXPECT_FALSE(decode(bytes, rank_count - 1));
}

TEST(TeamCodec, KeepsAProbeLong) {
  const Probe probe{.padding = std::make_shared<std::vector<std::byte>>(20'000)};
  EXPECT_GT(encode({1, probe}).size(), 20'000);
}

TEST(TeamCodec, RefusesAMessageThatIsCutShortOrFromALargerJob) {
  const std::vector<std::byte> bytes = encode(reply_with_a_view());
  for (std::size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(decode(std::span(bytes).first(length), rank_count)) << length;
  }
  EXPECT_FALSE(decode(bytes, rank_count - 1));
}

/// Each has one byte changed.
std::vector<std::vector<std::byte>> damaged_copies_of(const std::vector<std::byte>& bytes) {
  std::vector<std::vector<std::byte>> copies;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    for (const int value : {0x00, 0x11, 0x7e, 0xf0}) {
      copies.emplace_back(bytes)[index] = static_cast<std::byte>(value);
    }
  }
  return copies;
}

const auto is_in_the_job =
    testing::Field(&Rank::value, testing::AllOf(testing::Ge(0), testing::Lt(rank_count)));

TEST(TeamCodec, ADamagedMessageNamesNoRankOutsideTheJob) {
  for (const auto& damaged : damaged_copies_of(encode(reply_with_a_view()))) {
    const auto decoded = decode(damaged, rank_count);
    const auto* reply = decoded ? std::get_if<SweepReply>(&decoded->body) : nullptr;
    if (reply == nullptr) continue;
    EXPECT_THAT(reply->acks, testing::Each(is_in_the_job));
    for (const Promise& promise : reply->promises) {
      EXPECT_THAT(promise.rank, is_in_the_job);
      EXPECT_THAT(promise.suspects, testing::Each(is_in_the_job));
    }
  }
}

TEST(TeamCodec, ADamagedViewNamesNoRankOutsideTheJob) {
  for (const auto& damaged : damaged_copies_of(*pack(small_view()))) {
    const auto view = unpack(std::make_shared<std::vector<std::byte>>(damaged), *founding());
    if (!view) continue;
    EXPECT_EQ(view->entries.size(), rank_count);
    EXPECT_THAT(view->holders, testing::Each(testing::Each(is_in_the_job)));
  }
}

}  // namespace
}  // namespace orrery::team
