#include "cli/trace/recording.hpp"

#include <gmock/gmock.h>

namespace orrery::cli {
namespace {

std::string reason_to_pipeline(std::uint64_t length) {
  return protocol_reason({}, {.posted = {.activity = wire::Activity::send, .length = length},
                              .proposal = Protocol::pipeline});
}

TEST(ProtocolReason, ASmallMessageIsPipelinedOnlyForAFlood) {
  EXPECT_THAT(reason_to_pipeline(4 * kibibyte), testing::HasSubstr("waited in a backlog"));
  EXPECT_THAT(reason_to_pipeline(mebibyte), testing::HasSubstr("for a first use"));
}

}  // namespace
}  // namespace orrery::cli
