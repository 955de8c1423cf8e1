#include "mpi/osc/access_policy.hpp"

#include <gtest/gtest.h>

namespace orrery::mpi::osc {
namespace {

using namespace std::chrono_literals;

/// Makes so many gets from a target that answers records after `delay`, and counts the records.
int count_records(AccessPolicy& policy, int gets, std::chrono::nanoseconds delay,
                  bool is_waiting = false) {
  int records = 0;
  for (; gets > 0; --gets) {
    if (policy.take_transfer()) continue;
    policy.note_record({});
    policy.note_answer(Instant(delay), is_waiting);
    ++records;
  }
  return records;
}

TEST(WindowAccessPolicy, KeepsToRecordsDespiteOneLateAnswer) {
  AccessPolicy policy;
  EXPECT_EQ(count_records(policy, 1, 1ms), 1);
  EXPECT_EQ(count_records(policy, 100, 5us), 100);
}

TEST(WindowAccessPolicy, KeepsToRecordsOnASlowLinkToATargetThatWaits) {
  AccessPolicy policy;
  EXPECT_EQ(count_records(policy, 100, 1ms, true), 100);
}

TEST(WindowAccessPolicy, ReadsFromATargetThatComputesUntilThatWaitsAgain) {
  AccessPolicy policy;
  EXPECT_LT(count_records(policy, 100'000, 1ms), 100);
  EXPECT_GT(count_records(policy, 10'000, 5us), 5000);
}

}  // namespace
}  // namespace orrery::mpi::osc
