// What the automatic choice of protocol does on simulated links.
#include <gtest/gtest.h>

#include "sim/checks/checked_world.hpp"

namespace orrery::sim {
namespace {

constexpr NetworkShape fast_link{.latency = 5us, .bytes_per_microsecond = 3000};
constexpr NetworkShape slow_link{.latency = 5us, .bytes_per_microsecond = 12};

class Sender {
 public:
  explicit Sender(const Layout& layout) : world_(layout) { world_.run_for(1s); }

  Operation& post(std::uint64_t length, std::uint64_t address = 0) {
    Operation& receive = world_.rank(1).receive(world_.rank(0).id(), {.length = length});
    world_.rank(0).send(world_.rank(1).id(), {.length = length, .address = address});
    return receive;
  }
  Protocol protocol_of(const Operation& receive) {
    EXPECT_TRUE(world_.run_until([&] { return receive.succeeded(); }, 10s)) << world_.verdict();
    world_.run_for(5ms);
    return receive.report.value().protocol;
  }
  Protocol send(std::uint64_t length, std::uint64_t address = 0) {
    return protocol_of(post(length, address));
  }

 private:
  CheckedWorld world_;
};

TEST(Choice, AFastLinkRaisesTheEagerLimitOnceItIsMeasured) {
  Sender sender({.network = fast_link});
  EXPECT_EQ(sender.send(256 * kibibyte), Protocol::pull);
  EXPECT_EQ(sender.send(64 * kibibyte), Protocol::eager);
  EXPECT_EQ(sender.send(256 * kibibyte), Protocol::eager);
  EXPECT_EQ(sender.send(256 * kibibyte + 1), Protocol::pull);
}

TEST(Choice, ASlowLinkLowersItButNeverBelow64Kilobytes) {
  Sender sender({.network = slow_link});
  for (int count = 0; count < 10; ++count) EXPECT_EQ(sender.send(64 * kibibyte), Protocol::eager);
  EXPECT_EQ(sender.send(65 * kibibyte), Protocol::pull);
}

TEST(Choice, ALongRoundTripIsWorthSavingFromTheStart) {
  Sender sender({.network = {.latency = 5ms}});
  EXPECT_EQ(sender.send(256 * kibibyte), Protocol::eager);
}

TEST(Choice, OnlyAnIdleStreamTakesALongEagerMessage) {
  Sender sender({.network = {.latency = 5ms}});
  sender.send(8);
  const Operation& first = sender.post(128 * kibibyte);
  const Operation& second = sender.post(128 * kibibyte);
  EXPECT_EQ(sender.protocol_of(first), Protocol::eager);
  EXPECT_EQ(sender.protocol_of(second), Protocol::pull);
}

TEST(Choice, ABackedUpStreamStillCarriesTheSmallestPayloads) {
  Sender sender({.network = slow_link});
  for (int count = 0; count < 100; ++count) sender.post(8 * kibibyte);
  const Operation& small = sender.post(8 * kibibyte);
  const Operation& middling = sender.post(9 * kibibyte);
  EXPECT_EQ(sender.protocol_of(small), Protocol::eager);
  EXPECT_EQ(sender.protocol_of(middling), Protocol::pull);
}

TEST(Choice, WhereRegisteringCostsABufferIsRegisteredOnItsSecondUse) {
  constexpr std::uint64_t address = std::uint64_t{1} << 40;
  Sender sender({.settings = {.network = NetworkName::infiniband_100}, .network = fast_link});
  EXPECT_EQ(sender.send(mebibyte, address), Protocol::pipeline);
  EXPECT_EQ(sender.send(mebibyte, address), Protocol::pull);
  EXPECT_EQ(sender.send(mebibyte / 2, address + page_bytes), Protocol::pipeline);
  EXPECT_EQ(sender.send(4 * mebibyte), Protocol::pipeline);
  EXPECT_EQ(sender.send(8 * mebibyte), Protocol::pull);
}

TEST(Choice, WithinAMachineNothingIsChargedOrMeasured) {
  Sender sender({.machines = 1,
                 .ranks_per_machine = 2,
                 .settings = {.network = NetworkName::infiniband_100},
                 .network = slow_link});
  EXPECT_EQ(sender.send(128 * kibibyte), Protocol::eager);
  EXPECT_EQ(sender.send(128 * kibibyte + 1), Protocol::pull);
  EXPECT_EQ(sender.send(mebibyte), Protocol::pull);
}

}  // namespace
}  // namespace orrery::sim
