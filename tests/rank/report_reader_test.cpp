#include "rank/session/report_reader.hpp"

#include <gmock/gmock.h>

namespace orrery::rank {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr wire::PeerId slow{{1}, {0}};
constexpr wire::PeerId other{{1}, {1}};
constexpr wire::PeerId third{{2}, {0}};

/// Each report has a number. A message from `slow` is being placed in page 1 from the start.
class ReportReaderTest : public testing::Test {
 protected:
  ReportReaderTest() { reader.begin_placing(message(0, slow, 1)); }

  static wire::CompletionReport message(std::uint32_t number, wire::PeerId peer, std::size_t page) {
    return {.matched = 1,
            .request = {number},
            .peer = peer,
            .unplaced = sizeof(number),
            .address = page * page_bytes + number};
  }
  void deliver(std::uint32_t number, wire::PeerId peer, std::size_t page = 9) {
    ASSERT_TRUE(writer.write(message(number, peer, page), bytes_of(number)));
  }
  /// The news has that number, and the error which follows it the next.
  void lose(std::uint32_t number, wire::PeerId peer, Cause cause = Cause::peer_died) {
    writer.write(wire::PeerReport{
        .change = PeerChange::lost, .cause = cause, .peer = peer, .serial = number});
    writer.write(wire::CompletionReport{.cause = cause, .request = {number + 1}, .peer = peer});
  }
  std::vector<std::uint32_t> take_all() {
    std::vector<std::uint32_t> numbers;
    for (ByteView record; !(record = reader.next()).empty();) {
      const bool completion = is_completion(record);
      numbers.push_back(completion ? take<wire::CompletionReport>(record).value().request.value
                                   : take<wire::PeerReport>(record).value().serial);
      if (!record.empty()) {
        EXPECT_EQ(take<std::uint32_t>(record), numbers.back());
      }
    }
    reader.release();
    return numbers;
  }

  const std::unique_ptr<ipc::Ring> ring = std::make_unique<ipc::Ring>();
  ipc::RingWriter writer{*ring};
  ReportReader reader{*ring};
};

TEST_F(ReportReaderTest, OnlyTheLossOfItsSenderWaitsForAPayload) {
  deliver(1, slow);
  deliver(2, other);
  lose(10, slow);
  lose(20, other);
  EXPECT_THAT(take_all(), ElementsAre(1, 2, 20, 21));
  // The error that is held may be of a wildcard which accepts this, and that peer's loss follows.
  deliver(3, third);
  lose(30, third);
  EXPECT_THAT(take_all(), IsEmpty());
  EXPECT_EQ(*reader.word_to_poll(), 0);
  reader.end_placing();
  EXPECT_NE(*reader.word_to_poll(), 0);
  deliver(4, other);
  EXPECT_THAT(take_all(), ElementsAre(10, 11, 3, 30, 31, 4));
}

TEST_F(ReportReaderTest, APayloadForTheSamePageWaitsToo) {
  deliver(1, other, 1);
  lose(10, other);
  lose(20, third);
  EXPECT_THAT(take_all(), ElementsAre(20, 21));
  reader.end_placing();
  ASSERT_FALSE(reader.next().empty());
  // That one is slow as well, and what was held behind it keeps its place.
  reader.begin_placing(message(1, other, 1));
  lose(30, slow);
  EXPECT_THAT(take_all(), ElementsAre(30, 31));
  reader.end_placing();
  EXPECT_THAT(take_all(), ElementsAre(10, 11));
}

TEST_F(ReportReaderTest, NewsOfTheRanksOwnStopPassesNoPayload) {
  lose(10, other, Cause::self_stopped);
  deliver(1, third);
  EXPECT_THAT(take_all(), IsEmpty());
  reader.end_placing();
  EXPECT_THAT(take_all(), ElementsAre(10, 11, 1));
}

TEST_F(ReportReaderTest, TheRingGoesRoundWhileReportsAreHeld) {
  lose(10, slow);
  for (std::size_t count = 0; count < 2 * ipc::Ring::capacity / cache_line_bytes; ++count) {
    ASSERT_TRUE(writer.write(wire::CompletionReport{.request = {1}, .peer = other}));
    ASSERT_THAT(take_all(), ElementsAre(1));
  }
  reader.end_placing();
  EXPECT_THAT(take_all(), ElementsAre(10, 11));
}

TEST_F(ReportReaderTest, ANewAgentsNewsDoesNotWaitForTheOldOnesPayload) {
  lose(10, slow);
  EXPECT_THAT(take_all(), IsEmpty());
  reader.drop_held();
  lose(20, slow);
  EXPECT_THAT(take_all(), ElementsAre(20, 21));
  reader.end_placing();
  EXPECT_THAT(take_all(), IsEmpty());
}

}  // namespace
}  // namespace orrery::rank
