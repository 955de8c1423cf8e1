#include "agent/insight/trace_file.hpp"

#include <gtest/gtest.h>

namespace orrery::agent {
namespace {

TEST(TraceFile, ADiskThatHangsEndsTheTraceAndNeverBlocksTheAgent) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor reading(ends[0]);
  auto trace = std::make_unique<TraceFile>(Descriptor(ends[1]), 0ns);
  for (std::uint64_t count = 0; count < 2 * TraceFile::unwritten_limit; ++count) {
    trace->record({.sequence = count});
  }

  const std::jthread closer([&] { trace.reset(); });
  std::FILE* file = ::fdopen(::dup(reading.get()), "r");
  std::uint64_t in_order = 0;
  wire::TraceEvent event;
  while (std::fread(&event, sizeof(event), 1, file) == 1)
    in_order += event.sequence == in_order ? 1 : 0;
  std::fclose(file);
  EXPECT_EQ(event.milestone, wire::Milestone::cut_short);
  EXPECT_GE(in_order, TraceFile::unwritten_limit);
  EXPECT_LT(in_order, TraceFile::unwritten_limit * 11 / 10);
}

}  // namespace
}  // namespace orrery::agent
