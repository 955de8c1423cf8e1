// What the engine does for an agent that runs on a lent core.
#include <gtest/gtest.h>

#include "fuzz/rig.hpp"

namespace orrery::fuzz {
namespace {

using namespace wire;

class OnALentCore : public testing::Test {
 protected:
  static constexpr PeerId peer{Rig::peers[0], {0}};

  OnALentCore() {
    rig.connect(peer.machine, rig.hello_from(peer.machine));
    rig.send_roster(peer.machine);
    rig.flush();
    sent().clear();
  }

  ByteQueue& sent() { return rig.host.connections[peer.machine].transmitted; }

  void hear_message(bool buffered) {
    const EnvelopeFrame envelope{.proposal = Protocol::eager,
                                 .buffered = buffered,
                                 .life = rig.engine.directory().self().members[{0}].life};
    rig.receive(peer.machine, bytes_of(envelope));
    rig.flush(false);
  }

  Rig rig;
  Rig::Process rank = rig.attach({});
};

TEST_F(OnALentCore, OnlyTheAcknowledgementOfABufferOnlySendMayWait) {
  hear_message(true);
  EXPECT_TRUE(rig.engine.owes_acknowledgements());
  EXPECT_FALSE(rig.engine.owes_awaited_acknowledgement());
  hear_message(false);
  hear_message(true);
  EXPECT_TRUE(rig.engine.owes_awaited_acknowledgement());
}

TEST_F(OnALentCore, AnAcknowledgementThatNoReplyCarriesStillGoes) {
  hear_message(true);
  EXPECT_TRUE(sent().empty());
  rig.flush();
  ByteView bytes = sent().bytes();
  EXPECT_EQ(take<AcknowledgementFrame>(bytes).value().position, rig.link(peer.machine).received);
}

TEST_F(OnALentCore, AnEnvelopeSaysWhetherItsSendIsBufferOnly) {
  for (const std::uint8_t buffered : {0, 1}) {
    sent().clear();
    rig.command(rank,
                bytes_of(SendCommand{.buffered = buffered, .request = {buffered}, .peer = peer}));
    rig.flush();
    ByteView bytes = sent().bytes();
    EXPECT_EQ(int{take<EnvelopeFrame>(bytes).value().buffered}, buffered);
  }
}

}  // namespace
}  // namespace orrery::fuzz
