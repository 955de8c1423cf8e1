#include "base/settings.hpp"

#include <gmock/gmock.h>

#include "base/shared_settings.hpp"

namespace orrery {
namespace {

TEST(Settings, CountsTakeBinarySuffixes) {
  EXPECT_EQ(parse_count("17"), 17U);
  EXPECT_EQ(parse_count("64K"), 64 * kibibyte);
  EXPECT_EQ(parse_count("2G"), 2 * gibibyte);
}

TEST(Settings, MalformedAndOverflowingCountsAreRefused) {
  for (const char* text : {"", "-1", "8MB", "M", "1.5G", "99999999999T"}) {
    EXPECT_FALSE(parse_count(text)) << text;
  }
}

TEST(Settings, EveryDefaultCanBeReadBack) {
  for (const SettingDescription& setting : setting_descriptions()) {
    Settings settings;
    const std::string printed = setting.print(settings);
    EXPECT_TRUE(setting.parse(settings, printed)) << setting.name;
    EXPECT_EQ(setting.print(settings), printed);
  }
}

TEST(Settings, ABadVariableIsNamedWithWhatItAccepts) {
  ::setenv("ORRERY_PROTOCOL", "carrier-pigeon", 1);
  const auto settings = Settings::from_environment();
  ::unsetenv("ORRERY_PROTOCOL");
  ASSERT_FALSE(settings);
  EXPECT_THAT(settings.error(), testing::HasSubstr("ORRERY_PROTOCOL=carrier-pigeon"));
  EXPECT_THAT(settings.error(), testing::HasSubstr("pipeline"));
}

TEST(Settings, TheErrorDeadlineIsInWholeSecondsFromOneToAnHour) {
  const auto& setting =
      *std::ranges::find(setting_descriptions(), "error_deadline", &SettingDescription::name);
  Settings settings;
  for (const char* text : {"", "0", "3601", "1.5", "1K", "-5", "5s"})
    EXPECT_FALSE(setting.parse(settings, text)) << text;
  for (const char* text : {"1", "1024", "3600"}) {
    EXPECT_TRUE(setting.parse(settings, text)) << text;
    EXPECT_EQ(setting.print(settings), text);
  }
}

TEST(Settings, TheHarmlessSilenceIsTwoFifthsOfTheErrorDeadline) {
  for (const int seconds : {1, 5, 15, 3600}) {
    EXPECT_EQ(error_deadline.under(seconds), seconds * 1s);
    EXPECT_EQ(harmless_silence.under(seconds), seconds * 400ms);
    EXPECT_EQ(at_most(5s).under(seconds), std::min(seconds, 5) * 1s);
    EXPECT_EQ(at_least(5s).under(seconds), std::max(seconds, 5) * 1s);
  }
}

TEST(Settings, MachinesMustAgreeOnTheErrorDeadline) {
  const auto equal = require_equal(SharedSettings::of({.error_deadline = 15}), "here",
                                   SharedSettings::of({}), "there");
  ASSERT_FALSE(equal);
  EXPECT_THAT(equal.error(),
              testing::HasSubstr("ORRERY_ERROR_DEADLINE is '15' here but '5' there"));
}

}  // namespace
}  // namespace orrery
