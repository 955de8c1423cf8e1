// Each way in which two versions of Orrery can meet ends in a refusal that names both.
#include <poll.h>
#include <sys/socket.h>

#include "agent/steady_job.hpp"
#include "os/datagrams.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

constexpr std::uint32_t future_version = wire::version + 1;

/// How every version starts a connection. An answer has a proof as well.
struct Opening {
  std::array<char, 4> magic{'O', 'R', 'R', 'Y'};
  std::uint32_t version = future_version;
  Nonce nonce{};
};
struct Answer {
  Opening opening;
  Proof proof{};
};

Instant patience() {
  return Clock::now() + 1min;
}

wire::NetworkAddress any_port() {
  return os::resolve("127.0.0.1:0").value();
}

TEST(WireVersion, AnAgentSaysOnceThatItRefusesHeartbeatsOfAnother) {
  SteadyJob job;
  const os::Datagrams future(os::open_agent_sockets(any_port()).value().datagrams,
                             Secret(SteadyJob::phrase), future_version);
  const std::string refusal =
      fmt::format("refusing an agent that speaks wire version {}, as this one speaks {}",
                  future_version, wire::version);
  for (int repeat = 0; repeat < 2; ++repeat) {
    future.send(job.agent_address(), bytes_of(wire::Heartbeat{}));
    job.await(refusal);
  }
  EXPECT_EQ(job.finish(), 0);
  EXPECT_THAT(find_all(job.errors(), refusal), SizeIs(1));
}

TEST(WireVersion, AnAgentTellsADiallerItsOwnAndHangsUp) {
  SteadyJob job;
  const Descriptor socket = os::dial(job.agent_address()).value();
  ASSERT_TRUE(os::send_all(socket, bytes_of(Opening{}), patience()));
  Answer answer;
  ASSERT_TRUE(os::receive_all(socket, writable_bytes_of(answer), patience()));
  EXPECT_EQ(answer.opening.version, wire::version);
  // Sooner than it would give up on any silent caller.
  EXPECT_TRUE(os::await(socket, POLLRDHUP, Clock::now() + 8s));
  EXPECT_EQ(job.finish(), 0);
}

TEST(WireVersion, ALauncherNamesBothAndDoesNotTryAgain) {
  const Descriptor listener = os::listen_at(any_port()).value();
  const std::string address = os::to_string(os::local_address(listener).value());
  Command launcher(
      orrery_run("--machines 2 --machine-index 1 --meet-timeout 20 --meet " + address, {"true"}),
      {{"ORRERY_SECRET", "open sesame"}});
  {
    ASSERT_TRUE(os::await(listener, POLLIN, patience()));
    const Descriptor socket = os::accept_from(listener);
    Opening opening;
    ASSERT_TRUE(os::receive_all(socket, writable_bytes_of(opening), patience()));
    // Held back until the close, so that the answer and the hang-up arrive together.
    ASSERT_EQ(os::send_some(socket, bytes_of(Answer{}), MSG_MORE), sizeof(Answer));
  }
  EXPECT_EQ(launcher.wait(), 1);
  EXPECT_THAT(launcher.errors(), HasSubstr(fmt::format("speaks wire version {}, and this one {}",
                                                       future_version, wire::version)));
}

}  // namespace
}  // namespace orrery::test
