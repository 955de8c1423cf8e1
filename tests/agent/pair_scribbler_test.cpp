// A rank gone wild, which has rings to and from rank 2. That rank must carry on with the others,
// and be able to end all that it has begun with the wild one. The test takes rank 3's place.
#include <sys/resource.h>

#include <random>

#include "agent/steady_job.hpp"
#include "agent/wild_rank.hpp"
#include "rank/mapped_pair.hpp"
#include "wire/matcher_commands.hpp"

namespace orrery::test {
namespace {

using namespace wire;

/// Keeps to the protocol just enough for its neighbour to use both rings.
class WildPartner : public WildRank {
 public:
  using WildRank::WildRank;

  void take_reports() {
    ring();
    for (ByteView record; !(record = reports_.read()).empty();) {
      const auto kind = static_cast<ReportKind>(record.front());
      if (kind == ReportKind::pair) take_pair(take<PairReport>(record).value());
      if (kind == ReportKind::arrival) take_arrival(take<ArrivalReport>(record).value());
    }
    reports_.release();
  }

  /// Returns once the neighbour has read from this rank's ring.
  bool opens_outgoing_ring() {
    return eventually([&] {
      take_reports();
      if (context_ && !outgoing) post(PairCommand{.receiver = neighbour.slot});
      if (outgoing && outgoing->header().admitted == 0) {
        ++sent_;
        post(SendCommand{.request = {sent_}, .peer = neighbour, .sequence = sent_});
      } else if (outgoing) {
        offer();
      }
      return outgoing && outgoing->header().released != 0;
    });
  }
  bool opens_both_rings() {
    return opens_outgoing_ring() && eventually([&] {
             take_reports();
             return incoming && incoming->memory().ring().length_at(0) != 0;
           });
  }

  void offer() {
    const std::uint64_t number = ++offers_;
    outgoing->header().offer(number).address = reinterpret_cast<std::uintptr_t>(payload_.data());
    outgoing->header().offer(number).number = number;
    writer_->write(PairRecord{.context = *context_, .offered_length = length, .offer = number});
    outgoing->wake_peer(true);
  }

  const PeerId neighbour{tie.reply.self.machine, Slot{0}};
  rank::IncomingRings places;
  std::unique_ptr<core::PairLink> incoming;
  std::unique_ptr<core::PairLink> outgoing;
  std::size_t grants = 0;  ///< Of rings to the neighbour.
  std::size_t refusals = 0;

 private:
  static constexpr std::uint32_t length = 200'000;

  void take_pair(const PairReport& report) {
    if (report.sends != 0) ++(report.capacity != 0 ? grants : refusals);
    if (report.capacity == 0) return;
    auto link = rank::map_pair(tie.socket, report, places);
    if (link && report.sends != 0) writer_.emplace(link->memory().ring());
    (report.sends != 0 ? outgoing : incoming) = std::move(link);
  }

  void take_arrival(const ArrivalReport& report) {
    context_ = report.context;
    if (!incoming) return;
    incoming->header().takes_offers.store(true);
    incoming->header().admitted = report.sequence;
  }

  RingReader reports_{tie.channel().reports.view()};
  std::optional<RingWriter> writer_;
  std::optional<Context> context_;
  std::uint32_t sent_ = 0;
  std::uint64_t offers_ = 0;
  const std::vector<std::byte> payload_{length};
};

class PairScribbler : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(job.advances()); }
  void TearDown() override { EXPECT_EQ(job.finish(), 0) << job.errors(); }

  /// Small numbers are the ones that pass for lengths, positions and offers.
  void scribble_on(void* start, std::size_t length) {
    auto& word = static_cast<std::uint32_t*>(start)[random() % (length / sizeof(std::uint32_t))];
    std::atomic_ref(word).store(random() >> random() % 32, std::memory_order_relaxed);
  }
  void scribble_on(const core::PairLink& link) {
    PairHeader& header = link.header();
    const RingView ring = link.memory().ring();
    scribble_on(header.offers.data(), sizeof(header.offers));
    scribble_on(ring.bytes, ring.capacity);
    if (random() % 16 == 0) scribble_on(ring.at(header.released & -cache_line_bytes), 40);
    if (random() % 16 == 0) scribble_on(&header, 8);
    if (random() % 16 == 0) scribble_on(&header.released, 8);
  }

  SteadyJob job{{{"STEADY_RANKS_BEFRIEND", "3"}}};
  const bootstrap::Placement place{job.agent_name(), Secret(SteadyJob::phrase), Slot{1}};
  std::mt19937 random;
};

TEST_F(PairScribbler, NoiseOnItsRingsOffersCountsAndStatusHarmsNobodyElse) {
  for (int life = 0; life < 8; ++life) {
    WildPartner rank(place);
    ASSERT_TRUE(rank.opens_both_rings());
    RankStatus& status = rank.page.status();
    const std::jthread scribbler([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(200us)) {
        rank.take_reports();
        rank.offer();
        scribble_on(*rank.incoming);
        scribble_on(*rank.outgoing);
        scribble_on(&rank.tie.channel().usage, sizeof(Usage));
        scribble_on(&status.sleep, 20);
        scribble_on(&status.waiters, 4);
        if (life % 2 == 1 && random() % 64 == 0) scribble_on(&status.thread, 4);
      }
    });
    std::this_thread::sleep_for(100ms);
    ASSERT_TRUE(job.advances()) << job.errors();
  }
}

/// Otherwise a receive from it would wait for ever for the news of its death.
TEST_F(PairScribbler, ARankThatSeemsDeadToItsPeersIsEnded) {
  WildPartner rank(place);
  ASSERT_TRUE(rank.opens_both_rings());
  rank.page.status().thread = 0;
  rank.offer();
  EXPECT_TRUE(rank.gets_thrown_out());
}

TEST_F(PairScribbler, AFloodOfRequestsForRingsGetsFew) {
  WildPartner rank(place);
  ASSERT_TRUE(rank.opens_both_rings());
  constexpr std::size_t count = 100'000;
  const Instant start = Clock::now();
  for (std::size_t asked = 0; asked < count; ++asked) {
    rank.post(PairCommand{.larger = 1, .receiver = rank.neighbour.slot});
    if (asked % 100 == 0) rank.take_reports();
  }
  ASSERT_TRUE(eventually([&] { return rank.take_reports(), rank.grants + rank.refusals > count; }));
  EXPECT_LE(rank.grants, 6 + (Clock::now() - start) / 1s);
}

TEST_F(PairScribbler, ARingThatFindsNoFreeDescriptorsIsNotMistakenForTheNext) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer needs a pipe of its own to check a virtual call";
#endif
  WildPartner rank(place);
  ASSERT_TRUE(rank.opens_both_rings());
  const auto ask_for_ring = [&] {
    for (const std::size_t before = rank.grants; rank.grants == before;) {
      rank.post(PairCommand{.receiver = rank.neighbour.slot});
      for (const std::size_t answers = rank.grants + rank.refusals;
           rank.grants + rank.refusals == answers; std::this_thread::sleep_for(10ms))
        rank.take_reports();
    }
  };
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit exhausted{3, usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &exhausted);
  ask_for_ring();
  ::setrlimit(RLIMIT_NOFILE, &usual);
  ASSERT_EQ(rank.outgoing, nullptr);

  // The neighbour has closed the first of the two, so it would never admit anything there.
  ask_for_ring();
  ASSERT_NE(rank.outgoing, nullptr);
  EXPECT_TRUE(rank.opens_outgoing_ring());
}

}  // namespace
}  // namespace orrery::test
