#include "cli/tools.hpp"

namespace orrery::test {
namespace {

TEST(Explain, ShowsARingOnlyWhereTheSettingsAllowOne) {
  const auto offers = ContainsRegex("up to 2 MB +pull +the receiver copies");
  EXPECT_THAT(
      said_by({"explain"}),
      AllOf(ContainsRegex("up to 64 KB +eager +the sender writes it into the ring"), offers));
  EXPECT_THAT(said_by({"explain", "--cross-memory", "off"}),
              AllOf(HasSubstr("the ring"), Not(offers)));
  EXPECT_THAT(said_by({"explain", "--protocol", "pull"}), Not(HasSubstr("the ring")));
}

}  // namespace
}  // namespace orrery::test
