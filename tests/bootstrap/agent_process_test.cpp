#include "bootstrap/agent_process.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <fstream>

#include "bootstrap/listen_address.hpp"
#include "ipc/local_socket.hpp"
#include "os/datagrams.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::bootstrap {
namespace {

TEST(OwnedAgent, BeginsItsLeasesAtTheStartSignalAndExitsWithItsOwner) {
  const AgentPost post = AgentPost::open(loopback_address()).value();
  const AgentPost peer = AgentPost::open(loopback_address()).value();
  const wire::JobTable table{.machines = {post.new_agent_id({0}), peer.new_agent_id({1})},
                             .settings = SharedSettings::of({})};
  OwnedAgent agent = start_owned_agent({.post = post, .table = table}).value();

  const auto challenged_within = [&](Duration patience) {
    return os::await(peer.network.datagrams, POLLIN, Clock::now() + patience).has_value();
  };
  EXPECT_FALSE(challenged_within(1s));
  ASSERT_TRUE(ipc::send_packet(agent.owner, bytes_of(wire::start_signal)));
  EXPECT_TRUE(challenged_within(1min));

  agent.owner = {};
  EXPECT_EQ(::waitpid(agent.process, nullptr, 0), agent.process);
}

TEST(OwnedAgent, HasRoomForThousandsOfDescriptorsBeforeItNeedsThem) {
  const AgentPost post = AgentPost::open(loopback_address()).value();
  const AgentPost peer = AgentPost::open(loopback_address()).value();
  OwnedAgent agent =
      start_owned_agent({.post = post,
                         .table = {.machines = {post.new_agent_id({0}), peer.new_agent_id({1})},
                                   .settings = SharedSettings::of({})}})
          .value();
  ASSERT_TRUE(ipc::send_packet(agent.owner, bytes_of(wire::start_signal)));
  ASSERT_TRUE(os::await(peer.network.datagrams, POLLIN, Clock::now() + 1min));

  std::ifstream status(fmt::format("/proc/{}/status", agent.process));
  std::uint64_t room = 0;
  for (std::string word; status >> word && word != "FDSize:";) continue;
  status >> room;
  EXPECT_GE(room, std::min<std::uint64_t>(open_file_limit(), 16384));
  agent.owner = {};
  EXPECT_EQ(::waitpid(agent.process, nullptr, 0), agent.process);
}

/// Waits for a packet that is no pulse, and leaves it unread.
bool await_news(const OwnedAgent& agent, Instant deadline) {
  while (Clock::now() < deadline && os::await(agent.owner, POLLIN, deadline)) {
    wire::Pulse pulse;
    if (::recv(agent.owner.get(), &pulse, sizeof(pulse), MSG_PEEK) != sizeof(pulse)) return true;
    ::recv(agent.owner.get(), &pulse, sizeof(pulse), 0);
  }
  return false;
}

TEST(OwnedAgent, LeavesItsOwnerTheAgeOfTheJobThatItHasLearnt) {
  const AgentPost post = AgentPost::open(loopback_address()).value();
  AgentPost peer = AgentPost::open(loopback_address()).value();
  const wire::JobTable table{.machines = {post.new_agent_id({0}), peer.new_agent_id({1})},
                             .settings = SharedSettings::of({})};
  const OwnedAgent agent = start_owned_agent({.post = post, .table = table}).value();
  ASSERT_TRUE(ipc::send_packet(agent.owner, bytes_of(wire::start_signal)));
  os::Datagrams(std::move(peer.network.datagrams), {})
      .send(post.network.address,
            bytes_of(wire::Heartbeat{.sender = table.machines[1], .job_age = 1h}));
  ASSERT_TRUE(await_news(agent, Clock::now() + 1min));

  // It dies with a packet unread.
  ::kill(agent.process, SIGSTOP);
  ASSERT_EQ(::waitpid(agent.process, nullptr, WUNTRACED), agent.process);
  ASSERT_TRUE(ipc::send_packet(agent.owner, bytes_of(wire::start_signal)));
  ::kill(agent.process, SIGKILL);
  ASSERT_EQ(::waitpid(agent.process, nullptr, 0), agent.process);
  bootstrap::AgentNews news{Clock::now()};
  agent.hear(news);
  const Instant beginning = news.job_began_at;
  EXPECT_GE(Clock::now() - beginning, 1h);
}

}  // namespace
}  // namespace orrery::bootstrap
