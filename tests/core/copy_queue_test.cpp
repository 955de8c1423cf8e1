#include "core/copy_queue.hpp"

#include <gmock/gmock.h>

#include "core/endpoint/endpoint.hpp"

namespace orrery::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr wire::PeerId one{{1}, {0}};
constexpr wire::PeerId other{{2}, {0}};

class Copies : public testing::Test, protected CopyClient {
 protected:
  Copies() {
    rank.session = SessionId{0};
    neighbour.session = SessionId{1};
  }

  void read(wire::PeerId origin, PoolIndex token) {
    queue.read(rank, {this, token, origin, true}, {page_bytes, 8});
  }
  void write(wire::PeerId origin, PoolIndex token) {
    std::ignore = queue.write(rank, {this, token, origin, true}, {page_bytes, 8});
  }
  /// Ends a batch after that time, and gives the tokens of its copies.
  std::vector<PoolIndex> end(CopyBatch* batch, Duration time = {}) {
    queue.end_batch(*batch, now += time);
    return std::exchange(ended, {});
  }
  std::vector<PoolIndex> next_batch(Duration time = {}) {
    return end(queue.begin_batch(now), time);
  }
  void copied(Endpoint& /*endpoint*/, PoolIndex token, const Copy& /*copy*/) override {
    ended.push_back(token);
  }

  Instant now;
  CopyQueue queue;
  Endpoint rank{{{0}, {0}}};
  Endpoint neighbour{{{0}, {1}}};
  std::vector<PoolIndex> ended;
};

TEST_F(Copies, ReadsOfAllOriginsShareABatchAndStoresHaveOneForEachOrigin) {
  read(one, 0);
  write(one, 1);
  write(one, 2);
  read(other, 3);
  write(other, 4);
  EXPECT_THAT(next_batch(), ElementsAre(0, 3));
  CopyBatch* stores = queue.begin_batch(now);
  EXPECT_EQ(rank.copies.writer(), one);
  EXPECT_THAT(end(stores), ElementsAre(1, 2));
  EXPECT_EQ(rank.copies.writer(), std::nullopt);
  EXPECT_THAT(next_batch(), ElementsAre(4));
  EXPECT_TRUE(rank.copies.empty());
}

TEST_F(Copies, ABatchInFlightHoldsUpOnlyItsOwnEndpoint) {
  read(one, 0);
  CopyBatch* stuck = queue.begin_batch(now);
  read(other, 1);
  EXPECT_FALSE(queue.has_batch());
  queue.read(neighbour, {this, 2, one, true}, {page_bytes, 8});
  EXPECT_THAT(next_batch(), ElementsAre(2));
  EXPECT_THAT(end(stuck), ElementsAre(0));
  EXPECT_THAT(next_batch(), ElementsAre(1));
}

TEST_F(Copies, AfterASlowBatchOriginsTakeTurnsCopyByCopyUntilPagesAreQuickAgain) {
  for (PoolIndex token = 0; token < 100; ++token) write(one, token);
  write(other, 100);
  write(other, 101);
  EXPECT_EQ(next_batch(CopyQueue::slow_after).size(), CopyQueue::most_copies_in_a_batch);
  EXPECT_THAT(next_batch(CopyQueue::slow_after), ElementsAre(100));
  EXPECT_THAT(next_batch(CopyQueue::slow_after), ElementsAre(16));
  EXPECT_THAT(next_batch(), ElementsAre(101));
  for (const std::size_t length : {2, 4, 8, 16, 16}) EXPECT_EQ(next_batch().size(), length);
}

TEST_F(Copies, OnlyRemoteReadsFormALongerBatch) {
  for (PoolIndex token = 0; token < 100; ++token) read(one, token);
  for (PoolIndex token = 100; token < 200; ++token) write(one, token);
  EXPECT_EQ(end(queue.begin_batch(now, CopyBatch::largest_size)).size(), 100);
  EXPECT_EQ(end(queue.begin_batch(now, CopyBatch::largest_size)).size(), CopyBatch::usual_size);
}

TEST_F(Copies, OnlyThoseThatHaveNotBegunAreCancelled) {
  write(one, 0);
  CopyBatch* stuck = queue.begin_batch(now);
  write(one, 1);
  read(other, 2);
  read(other, 3);
  EXPECT_THAT(queue.cancel_accesses(rank, *this, one), ElementsAre(1));
  EXPECT_THAT(queue.cancel(rank, *this, [](PoolIndex token) { return token % 2 == 0; }),
              ElementsAre(2));
  EXPECT_THAT(end(stuck), ElementsAre(0));
  EXPECT_THAT(queue.cancel_accesses(rank, *this, one), IsEmpty());
  EXPECT_THAT(queue.cancel_accesses(rank, *this, other), ElementsAre(3));
  EXPECT_EQ(queue.begin_batch(now), nullptr);
}

}  // namespace
}  // namespace orrery::core
