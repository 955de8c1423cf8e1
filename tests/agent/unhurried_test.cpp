#include <poll.h>

#include "agent/steady_job.hpp"
#include "os/datagrams.hpp"
#include "os/handshake.hpp"
#include "wire/heartbeats.hpp"
#include "wire/job_table.hpp"

namespace orrery::test {
namespace {

Instant patience() {
  return Clock::now() + 30s;
}

/// Challenges a real agent, as the machine of another job would.
class UnhurriedHeartbeats : public testing::Test {
 protected:
  void ping(std::uint64_t stamp, bool unhurried) const {
    const wire::Heartbeat heartbeat{
        .sender = {.job = {1}, .incarnation = {1}, .address = sockets_.address},
        .wanted = agent_.incarnation,
        .stamp = stamp,
        .unhurried = unhurried};
    datagrams_.send(agent_.address, bytes_of(heartbeat));
  }

  [[nodiscard]] std::vector<std::uint64_t> await_pongs(std::size_t count) const {
    std::vector<std::uint64_t> pongs;
    while (pongs.size() < count && os::await(datagrams_.socket(), POLLIN, patience())) {
      datagrams_.receive([&](ByteView bytes) {
        if (const auto pong = take<wire::Heartbeat>(bytes).value().pong) pongs.push_back(pong);
      });
    }
    return pongs;
  }

  void for_each_heartbeat(const std::function<void(const wire::Heartbeat&)>& visit) const {
    datagrams_.receive([&](ByteView bytes) { visit(take<wire::Heartbeat>(bytes).value()); });
  }

  SteadyJob job_;

 private:
  wire::AgentId ask_for_agent_id() {
    const Descriptor socket = os::dial_and_greet(job_.agent_address(), secret_,
                                                 {.purpose = wire::Purpose::table}, patience())
                                  .value();
    const auto table = os::receive_reply(socket, patience()).value();
    return wire::JobTable::decode(table).value().machines.at(1);
  }

  const Secret secret_{SteadyJob::phrase};
  const wire::AgentId agent_ = ask_for_agent_id();
  os::AgentSockets sockets_ = os::resolve("127.0.0.1").and_then(os::open_agent_sockets).value();
  const os::Datagrams datagrams_{std::move(sockets_.datagrams), secret_};
};

TEST_F(UnhurriedHeartbeats, AreAnsweredButLetOthersPass) {
  bool passed = false;
  // A tick may fall between the two.
  for (int tries = 0; tries < 20 && !passed; ++tries) {
    ping(1, true);
    ping(2, false);
    const auto pongs = await_pongs(2);
    ASSERT_THAT(pongs, testing::UnorderedElementsAre(1, 2));
    passed = pongs.front() == 2;
  }
  EXPECT_TRUE(passed);
  EXPECT_EQ(job_.finish(), 0);
}

/// A busy agent reads pings that were sent after its round began. Each pong's clock must still lie
/// between the ping's sending and the pong's arrival, so one start of that clock fits them all.
TEST_F(UnhurriedHeartbeats, NoPongOfABurstCarriesATimeFromBeforeItsPing) {
  Instant earliest_start = Instant::min();
  Instant latest_start = Instant::max();
  const auto note_pong = [&](const wire::Heartbeat& heartbeat) {
    if (heartbeat.pong == 0) return;
    const Duration uptime = heartbeat.uptime_ms * 1ms;
    earliest_start = std::max(earliest_start, Instant{Duration(heartbeat.pong)} - uptime - 1ms);
    latest_start = std::min(latest_start, Clock::now() - uptime);
  };
  ASSERT_TRUE(job_.advances());
  for (int burst = 0; burst < 20; ++burst) {
    for (int count = 0; count < (burst % 2 == 0 ? 3000 : 1); ++count)
      ping(Clock::now().time_since_epoch().count(), false);
    for (const Instant end = Clock::now() + 50ms; Clock::now() < end;)
      for_each_heartbeat(note_pong);
  }
  ASSERT_NE(latest_start, Instant::max());
  EXPECT_LE((earliest_start - latest_start) / 1us, 0);
  EXPECT_EQ(job_.finish(), 0);
}

}  // namespace
}  // namespace orrery::test
