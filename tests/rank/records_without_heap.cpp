// What a session must remember even while its heap is empty.
#include <gtest/gtest.h>

#include "rank/scarce_heap.hpp"
#include "rank/session/flush_ledger.hpp"
#include "rank/session/peer_log.hpp"

namespace orrery::rank {
namespace {

template <typename Call>
bool does_without_heap(Call call) {
  allocations_left = 0;
  const bool has_returned = found_memory_for(call);
  allocations_left = plenty;
  return has_returned;
}

TEST(EmptyHeap, AFlushHearsOfALossThatHasADetail) {
  FlushLedger ledger;
  const Error loss{.cause = Cause::peer_unreachable, .detail = std::string(100, 'x')};
  FlushLedger::Flush flush{.count = 1, .thread = FlushLedger::this_thread()};
  EXPECT_TRUE(does_without_heap([&] {
    ledger.note_loss(0, loss, flush.thread);
    ledger.note_loss(1, loss, flush.thread);
    ledger.begin(flush);
    ledger.end(flush);
  }));
  EXPECT_TRUE(flush.failed);
}

TEST(EmptyHeap, TheLossesOfManyOutsidersAreRecorded) {
  PeerLog log(1);
  EXPECT_TRUE(does_without_heap([&] {
    for (std::uint32_t peer = 0; peer < 2000; ++peer)
      log.record({.change = PeerChange::lost, .peer = peer}, false, false);
  }));
}

}  // namespace
}  // namespace orrery::rank
