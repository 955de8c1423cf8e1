// A rank gone wild, beside others that are at work. The test process takes rank 3's place.
#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <random>
#include <thread>

#include "agent/reporter.hpp"
#include "agent/steady_job.hpp"
#include "rank/session/attachment.hpp"

namespace orrery::test {
namespace {

using namespace wire;

class WildRank {
 public:
  explicit WildRank(const bootstrap::Placement& placement) {
    const rank::Arena& arena = *rank::Arena::of_this_process(Operation::join).value();
    const rank::SendPool send_pool = rank::SendPool::create().value();
    // The agent may not have noticed the predecessor's end yet.
    EXPECT_TRUE(eventually([&] {
      return rank::attach(placement, {arena, send_pool}, {.settings = SharedSettings::of({})})
          .map([&](auto made) { tie = std::move(made); })
          .has_value();
    }));
    // This rank does all its own harm. A courier would obey the noise, in this very process.
    tie.couriers.clear();
    commands_.emplace(tie.channel().commands);
  }

  void ring() const {
    ++tie.channel().rank_pulse;
    ::eventfd_write(tie.doorbell.get(), 1);
  }
  /// False if the agent has thrown this rank out instead of making room.
  bool post(const auto& command) {
    for (; !commands_->write(command); std::this_thread::sleep_for(100us)) {
      ring();
      if (thrown_out()) return false;
    }
    return true;
  }
  [[nodiscard]] bool thrown_out() const {
    pollfd watched{tie.socket.get(), POLLIN};
    return ::poll(&watched, 1, 0) > 0;
  }
  [[nodiscard]] bool gets_thrown_out() const {
    return eventually([&] { return ring(), thrown_out(); });
  }

  rank::Attachment tie;

 private:
  std::optional<ipc::RingWriter> commands_;
};

class Scribbler : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(job.advances()); }
  void TearDown() override { EXPECT_EQ(job.finish(), 0); }

  SteadyJob job;
  const bootstrap::Placement place{job.agent_name(), Secret(SteadyJob::phrase), Slot{1}};
};

TEST_F(Scribbler, NoiseOverItsWholeChannelEndsOnlyItself) {
  std::mt19937_64 random;
  for (int life = 0; life < 20; ++life) {
    WildRank rank(place);
    // Traffic first, so that the noise finds the agent in the middle of things.
    const PeerId self = rank.tie.reply.self;
    for (std::uint32_t request = 0; request < 2000; request += 2) {
      rank.post(SendCommand{.synchronous = 1, .request = {request}, .peer = self});
      rank.post(SendCommand{.request = {request + 1}, .peer = self});
    }
    rank.ring();
    const ByteSpan channel = rank.tie.channel_memory.bytes();
    ASSERT_TRUE(eventually([&] {
      for (std::size_t offset = 0; offset < channel.size(); offset += 8) {
        copy_bytes(&channel[offset], bytes_of(random()));
      }
      return rank.ring(), rank.thrown_out();
    }));
  }
}

TEST_F(Scribbler, ARequestNumberPastTheLimitEndsOnlyItself) {
  for (const std::uint32_t number : {request_limit, UINT32_MAX}) {
    WildRank rank(place);
    rank.post(SendCommand{.request = {request_limit - 1}, .peer = rank.tie.reply.self});
    rank.post(SendCommand{.request = {number}, .peer = rank.tie.reply.self});
    EXPECT_TRUE(rank.gets_thrown_out());
  }
}

TEST_F(Scribbler, AFullOrBusyDoorbellHoldsNobodyUp) {
  const WildRank rank(place);
  {
    const std::jthread ringer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) rank.ring();
    });
    EXPECT_TRUE(job.advances());
  }
  eventfd_t rings = 0;
  ::eventfd_read(rank.tie.doorbell.get(), &rings);
  ASSERT_EQ(::eventfd_write(rank.tie.doorbell.get(), UINT64_MAX - 1), 0);
  EXPECT_TRUE(job.advances());
}

TEST_F(Scribbler, ReportsThatAreNeverReadAreBounded) {
  WildRank rank(place);
  const std::size_t fitting = agent::Reporter::backlog_limit / sizeof(CompletionReport);
  // Each fails at once, which frees its number in the agent's eyes.
  for (std::size_t count = 0; count < fitting + 100'000 && rank.post(WithdrawCommand{}); ++count) {
  }
  EXPECT_TRUE(rank.gets_thrown_out());
}

TEST_F(Scribbler, TheTableThatLaterRanksReadCannotBeChanged) {
  const std::string files = fmt::format("/proc/{}/fd", job.agent_process());
  int tables = 0;
  for (const auto& entry : std::filesystem::directory_iterator(files)) {
    std::error_code closed;
    if (!read_symlink(entry, closed).string().starts_with("/memfd:orrery-table")) continue;
    // Each rank is handed this very file.
    const Descriptor table(::open(entry.path().c_str(), O_RDWR));
    EXPECT_LT(::write(table.get(), "scribble", 8), 0);
    ++tables;
  }
  EXPECT_EQ(tables, 1);
}

}  // namespace
}  // namespace orrery::test
