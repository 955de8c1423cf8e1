#include "cli/trace/recording.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "launch/command.hpp"

namespace orrery::cli {
namespace {

std::string reason_to_pipeline(std::uint64_t length) {
  return protocol_reason({}, {.posted = {.activity = wire::Activity::send, .length = length},
                              .proposal = Protocol::pipeline});
}

/// Reads back the file of an agent whose one rank has had these events.
Recording recording_of(std::vector<wire::TraceEvent> events) {
  const test::Scratch scratch;
  const wire::Card card{.incarnation = {1}, .address = {.port = 1}};
  const std::vector<std::byte> table = wire::JobTable{.machines = {card}, .ranks = {{}}}.encode();
  const wire::TraceHeader header{.card = card, .table_bytes = table.size()};
  events.insert(events.begin(), {.time = 1, .milestone = wire::Milestone::attached});
  std::ofstream file(scratch / fmt::format("0{}", wire::trace_suffix), std::ios::binary);
  for (const ByteView part : {bytes_of(header), ByteView{table}, std::as_bytes(std::span{events})})
    file.write(reinterpret_cast<const char*>(part.data()), std::ssize(part));
  file.close();
  return Recording::read(scratch / "", Recording::Scope::everything).value();
}

TEST(Recording, PutsTransfersInOrderOfTimeThoughTheFileIsNot) {
  using wire::Activity;
  using wire::Milestone;
  const Recording recording = recording_of(
      {{.time = 50, .milestone = Milestone::posted, .activity = Activity::send, .request = {0}},
       {.time = 20, .milestone = Milestone::posted, .activity = Activity::receive, .request = {1}},
       {.time = 90, .milestone = Milestone::completed, .request = {0}},
       {.time = 30, .milestone = Milestone::completed, .request = {1}}});
  ASSERT_EQ(recording.transfers.size(), 2);
  EXPECT_EQ(recording.transfers[0].completed, 30);
  EXPECT_EQ(recording.transfers[1].completed, 90);
  EXPECT_EQ(recording.end, 90);
}

TEST(ProtocolReason, ASmallMessageIsPipelinedOnlyForAFlood) {
  EXPECT_THAT(reason_to_pipeline(4 * kibibyte), testing::HasSubstr("more small messages"));
}

}  // namespace
}  // namespace orrery::cli
