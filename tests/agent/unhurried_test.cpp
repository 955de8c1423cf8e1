#include <poll.h>

#include "agent/steady_job.hpp"
#include "transport/tcp/datagrams.hpp"
#include "transport/tcp/handshake.hpp"
#include "wire/beats.hpp"
#include "wire/job_table.hpp"

namespace orrery::test {
namespace {

Instant patience() {
  return Clock::now() + 30s;
}

/// Challenges a real agent, as the machine of another job would.
class UnhurriedBeats : public testing::Test {
 protected:
  void challenge(std::uint64_t stamp, bool unhurried) const {
    const wire::Beat beat{.sender = {.job = {1}, .incarnation = {1}, .address = sockets_.address},
                          .wanted = agent_.incarnation,
                          .stamp = stamp,
                          .unhurried = unhurried};
    datagrams_.send(agent_.address, bytes_of(beat));
  }

  [[nodiscard]] std::vector<std::uint64_t> await_echoes(std::size_t count) const {
    std::vector<std::uint64_t> echoes;
    while (echoes.size() < count && transport::await(datagrams_.socket(), POLLIN, patience())) {
      datagrams_.receive([&](ByteView bytes) {
        if (const auto echo = take<wire::Beat>(bytes).value().echo) echoes.push_back(echo);
      });
    }
    return echoes;
  }

  SteadyJob job_;

 private:
  wire::Card ask_for_card() {
    const Descriptor socket =
        transport::dial_and_greet(job_.agent_address(), secret_, {.purpose = wire::Purpose::table},
                                  patience())
            .value();
    const auto table = transport::receive_reply(socket, patience()).value();
    return wire::JobTable::decode(table).value().machines.at(1);
  }

  const Secret secret_{SteadyJob::phrase};
  const wire::Card agent_ = ask_for_card();
  transport::AgentSockets sockets_ =
      transport::resolve("127.0.0.1").and_then(transport::open_agent_sockets).value();
  const transport::Datagrams datagrams_{std::move(sockets_.datagrams), secret_};
};

TEST_F(UnhurriedBeats, AreAnsweredButLetOthersPass) {
  bool passed = false;
  // A tick may fall between the two.
  for (int tries = 0; tries < 20 && !passed; ++tries) {
    challenge(1, true);
    challenge(2, false);
    const auto echoes = await_echoes(2);
    ASSERT_THAT(echoes, testing::UnorderedElementsAre(1, 2));
    passed = echoes.front() == 2;
  }
  EXPECT_TRUE(passed);
  EXPECT_EQ(job_.finish(), 0);
}

}  // namespace
}  // namespace orrery::test
