#include <fstream>

#include "agent/steady_job.hpp"
#include "os/handshake.hpp"
#include "wire/job_table.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(Checksum, WithoutItDamageReachesTheApplication) {
  SteadyJob job(
      {{"ORRERY_AGENT", DAMAGED_AGENT}, {"DAMAGE_ONLY_PAYLOADS", "1"}, {"ORRERY_CHECKSUM", "off"}});
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.errors(), HasSubstr("wrong bytes"));
}

class ChecksumOver : public testing::TestWithParam<const char*> {};

TEST_P(ChecksumOver, DamageCostsOnlyTime) {
  SteadyJob job({{"ORRERY_AGENT", DAMAGED_AGENT}, {"ORRERY_NETWORK", GetParam()}});
  job.await("damaged bytes from machine \\d will be sent again \\((32) so far", 2);
  EXPECT_EQ(job.finish(), 0);
}

INSTANTIATE_TEST_SUITE_P(Network, ChecksumOver, testing::Values("native", "ethernet-25"));

TEST(Checksum, DamageCostsOnlyTimeWithoutCouriers) {
  SteadyJob job({{"ORRERY_AGENT", DAMAGED_AGENT}, {"ORRERY_COURIERS", "off"}});
  job.await("damaged bytes from machine \\d will be sent again \\((32) so far", 2);
  EXPECT_EQ(job.finish(), 0);
}

TEST(Checksum, ASoundNetworkRaisesNoAlarm) {
  SteadyJob job;
  EXPECT_TRUE(job.advances(10));
  EXPECT_EQ(job.finish(), 0);
  EXPECT_THAT(job.errors(), Not(HasSubstr("damaged")));
}

TEST(Checksum, ARankThatAsksForItIsRefusedByAnAgentWithout) {
  Command job(orrery_run("--machines 2 --checksum off",
                         {"env", "ORRERY_CHECKSUM=on", NATIVE_RANKS, "sum"}));
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.errors(),
              HasSubstr("ORRERY_CHECKSUM is 'on' for this process but 'off' for its agent"));
}

TEST(Checksum, AnAgentWithoutItDoesNotStartInAJobThatHasIt) {
  const Scratch scratch;
  const auto agent = std::filesystem::path(ORRERY_COMMAND).replace_filename("orrery-agent");
  std::ofstream(scratch / "agent") << "#!/bin/sh\nORRERY_CHECKSUM=off exec " << agent << '\n';
  std::filesystem::permissions(scratch / "agent", std::filesystem::perms::owner_all);
  Command job(orrery_run("", {"sleep", "20"}), {{"ORRERY_AGENT", scratch / "agent"}});
  EXPECT_NE(job.wait(), 0);
  EXPECT_THAT(job.errors(),
              HasSubstr("ORRERY_CHECKSUM is 'off' for this agent but 'on' for its job"));
}

TEST(Checksum, AnAgentThatHasItHangsUpOnOneWithout) {
  SteadyJob job;
  const Instant deadline = Clock::now() + 1min;
  const Secret secret(SteadyJob::phrase);
  const wire::JobTable table =
      os::dial_and_greet(job.agent_address(), secret, {wire::Purpose::table}, deadline)
          .and_then([&](const Descriptor& socket) { return os::receive_reply(socket, deadline); })
          .and_then(wire::JobTable::decode)
          .value();
  // An agent of another job, with the lowest incarnation, which makes it the one that dials.
  const wire::Greeting greeting{.purpose = wire::Purpose::control,
                                .dialler = {.job = 1, .incarnation = {1}},
                                .wanted = table.machines[1].incarnation,
                                .hello = {.connection = 1}};
  const auto socket = os::dial_and_greet(job.agent_address(), secret, greeting, deadline);
  std::byte answer{};
  EXPECT_FALSE(os::receive_all(socket.value(), {&answer, 1}, deadline));
  EXPECT_EQ(job.finish(), 0);
  EXPECT_THAT(job.errors(), HasSubstr("ORRERY_CHECKSUM is 'off' there but 'on' here"));
}

}  // namespace
}  // namespace orrery::test
