#include <gtest/gtest.h>

#include "orrery/orrery.hpp"

namespace orrery {
namespace {

TEST(Error, AnAgentsRefusalIsNotBlamedOnTheOperatingSystem) {
  const Error error{.operation = Operation::join,
                    .cause = Cause::system,
                    .detail = "the agent has another secret"};
  EXPECT_EQ(error.message(), "join failed: the agent has another secret");
}

const Error no_agent{.operation = Operation::join, .cause = Cause::system, .detail = "no agent"};

std::string thrown_by_value(const auto& result) {
  try {
    static_cast<void>(result.value());
  } catch (const tl::bad_expected_access<Error>& thrown) {
    EXPECT_EQ(thrown.error().cause, Cause::system);
    return static_cast<const std::exception&>(thrown).what();
  }
  return "nothing";
}

TEST(Result, TheValueOfAFailureThrowsItsMessage) {
  EXPECT_EQ(thrown_by_value(Result<>{}), "nothing");
  EXPECT_EQ(thrown_by_value(Result<>{tl::unexpected(no_agent)}), "join failed: no agent");
  EXPECT_EQ(thrown_by_value(Result<int>{tl::unexpected(no_agent)}), "join failed: no agent");
}

TEST(Result, OneWithoutAValueChainsLikeAnyOther) {
  const Result<> good;
  const Result<> bad = tl::unexpected(no_agent);
  EXPECT_EQ(good.map([] { return 1; }).value(), 1);
  EXPECT_EQ(good.and_then([] { return Result<int>{2}; }).value(), 2);
  EXPECT_TRUE(Result<int>{3}.map([](int) {}).and_then([&] { return good; }).map([] {}));
  EXPECT_EQ(bad.map([] { return 1; }).error().detail, "no agent");
  EXPECT_EQ(bad.map_error([](const Error& error) { return error.detail; }).error(), "no agent");
  EXPECT_TRUE(bad.or_else([&](const Error&) { return good; }));
  EXPECT_FALSE(bad.or_else([](const Error&) {}));
}

}  // namespace
}  // namespace orrery
