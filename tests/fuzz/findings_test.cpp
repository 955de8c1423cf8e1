// What fuzzing has found, written out, since a saved input changes its meaning with its target.
#include <gtest/gtest.h>

#include "fuzz/rig.hpp"

namespace orrery::fuzz {
namespace {

using namespace wire;

/// A rank with an open link to `peer`. The host aborts at any access that it should not see.
class Findings : public testing::Test {
 protected:
  static constexpr PeerId peer{Rig::peers[0], {0}};

  Findings() {
    rig.connect(peer.machine, rig.hello_from(peer.machine));
    rig.send_roster(peer.machine);
    rig.flush();
  }

  /// Returns the sequence number of the frame that the command led to.
  SequenceNumber post(const auto& command) {
    rig.command(rank, bytes_of(command));
    rig.flush();
    return {rig.link(peer.machine).stream.end()};
  }
  void hear(const auto& frame) {
    rig.receive(peer.machine, bytes_of(frame));
    rig.flush();
  }
  CheckingHost::Session& session() { return rig.host.sessions.at(rank.session); }

  Rig rig;
  Rig::Process rank = rig.attach({});
};

TEST_F(Findings, APeerCannotFetchTheBufferOfARead) {
  const SequenceNumber sequence = post(AccessCommand{.peer = peer, .buffer = {page_bytes, 100}});
  hear(FetchFrame{
      .protocol = Protocol::pull, .source = sequence.value, .length = 100, .reach = 100});
  EXPECT_TRUE(rig.host.connections[peer.machine].sending.empty());
}

TEST_F(Findings, AnUnknownCauseNeverReachesTheApplication) {
  const SequenceNumber sequence = post(SendCommand{.peer = peer, .buffer = {page_bytes, 8}});
  hear(FinishFrame{.cause = Cause{200}, .sequence = sequence});
  EXPECT_EQ(session().last_completion.cause, Cause::peer_unreachable);
}

TEST_F(Findings, AnUnknownProtocolNeverReachesTheApplication) {
  const SequenceNumber sequence = post(SendCommand{.peer = peer, .buffer = {page_bytes, 8}});
  hear(FinishFrame{.protocol = Protocol{200}, .sequence = sequence});
  EXPECT_EQ(session().last_completion.cause, Cause::peer_unreachable);
}

}  // namespace
}  // namespace orrery::fuzz
