#include "cli/trace/perfetto.hpp"

#include <gmock/gmock.h>

#include <sstream>

namespace orrery::cli {
namespace {

/// The mark has the time of the first event that was lost, which a rank may have dated back.
TEST(Timeline, ARecordingThatWasCutBeforeItsLastPostHasNoNegativeTimes) {
  Recording recording{.start = 1'000, .end = 9'500};
  recording.endpoints[Incarnation{1}] = {};
  recording.transfers.push_back(
      {.posted = {.time = 9'500}, .owner = Incarnation{1}, .cut_short = 2'000});
  std::ostringstream out;
  write_timeline(recording, out);
  EXPECT_THAT(out.str(), testing::HasSubstr(R"("ts":8.5001,"dur":0.0001,"cat":"transfer")"));
  EXPECT_THAT(out.str(), testing::Not(testing::HasSubstr(".-")));
}

}  // namespace
}  // namespace orrery::cli
