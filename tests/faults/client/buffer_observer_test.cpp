#include "faults/client/buffer_observer.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "faults/client/buffers.hpp"

namespace orrery::faults {
namespace {

TEST(BufferObserver, GivesTheLastLookAtWhichAPageWasMissing) {
  std::vector buffer(3 * 4096, std::byte{Buffers::canary});
  BufferObserver observer;
  buffer[0] = {};
  EXPECT_EQ(observer.last_incomplete(buffer), 0);
  observer.look(buffer, 1);
  observer.look(buffer, 2);
  EXPECT_EQ(observer.last_incomplete(buffer), 0);
  buffer[4096] = {};
  observer.look(buffer, 3);
  observer.look(buffer, 4);
  EXPECT_EQ(observer.last_incomplete(buffer), 2);
  // This page came only after the last look, as it would if it waited for a call.
  buffer[8192] = {};
  EXPECT_EQ(observer.last_incomplete(buffer), 4);
}

}  // namespace
}  // namespace orrery::faults
