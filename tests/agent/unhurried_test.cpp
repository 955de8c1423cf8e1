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

}  // namespace
}  // namespace orrery::test
