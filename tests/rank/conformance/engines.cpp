// For two machines of two ranks, each of which has an engine of its own. The budgets are 16 MB of
// pins and 1,024 envelopes.
#include <sys/mman.h>

#include <thread>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

class Engines : public Conformance {
 protected:
  static Statistics statistics() { return must(job().statistics()); }
  /// Another engine's counts come with its next tick.
  static bool eventually(const std::function<bool()>& holds) {
    for (int tries = 0; tries < 6000 && !holds(); ++tries) std::this_thread::sleep_for(10ms);
    return holds();
  }

  const Rank across{(self.value + 2) % 4};
};

TEST_F(Engines, AreOneMachineToTheApplication) {
  EXPECT_EQ(job().machine_count(), 2);
  for (Rank rank; rank.value < 4; ++rank.value) EXPECT_EQ(job().machine_of(rank), rank.value / 2);
}

TEST_F(Engines, ARegionMayTakeTheWholeBudgetFromTheOthersCache) {
  for (const int owner : {0, 1}) {
    const Buffer sent = filled(12 * mebibyte, owner);
    Buffer received(sent.size());
    Request send = group.send(across, Tag{1}, std::span{sent});
    must(group.receive(across, Tag{1}, std::span{received}).wait());
    must(send.wait());
    EXPECT_EQ(received, sent);
    must(group.barrier());

    const auto memory = fresh_pages(16 * mebibyte, PROT_READ | PROT_WRITE);
    Region region;
    if (self.value % 2 == owner) region = must(job().expose(memory, Access::read));
    must(group.barrier());
    EXPECT_EQ(cause_of(job().expose(memory.first(1), Access::read)), Cause::pin_limit);
    EXPECT_EQ(statistics().pinned_bytes, 16 * mebibyte);
    EXPECT_EQ(statistics().pinned_peak_bytes, 16 * mebibyte);
    must(group.barrier());
    region = {};
    must(group.barrier());
  }
}

TEST_F(Engines, ShareTheCapOnEnvelopes) {
  constexpr std::size_t count = 800;
  std::vector<Request> sends;
  std::vector<std::size_t> numbers(count);
  const auto flood = [&] {
    for (std::size_t number = 0; number < count; ++number) {
      numbers[number] = number;
      sends.push_back(group.send(across, Tag{1}, one(numbers[number])));
    }
  };
  // These sends succeed only once their envelopes are kept, and they need more than half of the
  // cap.
  if (self.value == 2) flood();
  for (Request& send : std::exchange(sends, {})) must(send.wait());
  must(group.barrier());
  if (self.value == 3) flood();
  if (self.value < 2) {
    EXPECT_TRUE(eventually([] { return statistics().waiting_envelopes > count + 100; }));
    std::this_thread::sleep_for(200ms);
    EXPECT_LE(statistics().waiting_envelopes, 1024);
    must(group.send(Rank{1 - self.value}, Tag{2}, {}).wait());
    must(group.receive(Rank{1 - self.value}, Tag{2}, {}).wait());
    for (std::size_t expected = 0, number = 0; expected < count; ++expected) {
      must(group.receive(across, Tag{1}, one(number)).wait());
      ASSERT_EQ(number, expected);
    }
  }
  for (Request& send : sends) must(send.wait());
}

}  // namespace
}  // namespace orrery::conformance
