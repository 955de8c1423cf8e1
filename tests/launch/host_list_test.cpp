#include <gmock/gmock.h>

#include <sstream>

#include "launch/hosts/hosts.hpp"

namespace orrery::launch {
namespace {

using testing::HasSubstr;

/// Such as "a:1 b:4", or else the error.
std::string read(const std::string& text, std::optional<int> ranks = {}) {
  std::istringstream stream(text);
  const auto hosts = read_hosts(stream, ranks);
  if (!hosts) return hosts.error();
  std::vector<std::string> words;
  for (const Host& host : *hosts) words.push_back(fmt::format("{}:{}", host.name, host.ranks));
  return fmt::to_string(fmt::join(words, " "));
}

TEST(HostList, ReadsOpenMpisFiles) {
  EXPECT_EQ(
      read("a slots=4\nb\tslots = 2 max_slots=8\nc max-slots=3\nme@d.org cpu=2\nhead slots=0"),
      "a:4 b:2 c:3 me@d.org:2");
}

TEST(HostList, ReadsCountsAndRepeatedNames) {
  EXPECT_EQ(read("a:4,b*2\nc 3\nd\ne\nd\na"), "a:5 b:2 c:3 d:2 e:1");
  EXPECT_EQ(read("10.0.0.1:2 10.0.0.2 fd00::1 fd00::2 slots=3"),
            "10.0.0.1:2 10.0.0.2:1 fd00::1:1 fd00::2:3");
}

TEST(HostList, ReadsSlurmsRanges) {
  EXPECT_EQ(read("n[08-10,3],gpu[9-10]-ib:2"), "n08:1 n09:1 n10:1 n3:1 gpu9-ib:2 gpu10-ib:2");
  EXPECT_EQ(read("r[1,3]n[1-2] slots=2"), "r1n1:2 r1n2:2 r3n1:2 r3n2:2");
}

TEST(HostList, PassesOverCommentsAndWhatEditorsAdd) {
  EXPECT_EQ(read("\xEF\xBB\xBF"
                 "a slots=2 # quick\r\n\r\n  #b\r\n c \r\n"),
            "a:2 c:1");
  EXPECT_EQ(read("# a\rb\rc slots=2\r"), "b:1 c:2");
}

TEST(HostList, AGivenNumberOfRanksOverrulesSlotsButNotTheirLimit) {
  EXPECT_EQ(read("a slots=4\nb\nb", 3), "a:3 b:3");
  EXPECT_EQ(read("a\nb slots=1 max_slots=2", 3),
            "line 2: b would have more ranks than its max_slots");
}

TEST(HostList, NamesTheLineAndTheWordThatItCannotRead) {
  for (const std::string word : {"slots=x", "slots=-1", "port=22", "n[3-1]", "n[1-", "n[]", "n[1,]",
                                 "n[1-999999999]", "-oProxyCommand", "b:", "b;c", "$(id)"})
    EXPECT_THAT(read("# ours\na " + word), HasSubstr("line 2: cannot read '" + word + "'"));
  EXPECT_THAT(read("slots=4"), HasSubstr("line 1: cannot read"));
  EXPECT_THAT(read(std::string(1'000'000, 'a')), HasSubstr("line 1: cannot read"));
  EXPECT_EQ(read("# none\n"), "it names no host");
}

}  // namespace
}  // namespace orrery::launch
