#include "core/message/backlog.hpp"

#include <gtest/gtest.h>

#include <map>

#include "sim/world/random.hpp"

namespace orrery::core {
namespace {

struct Found {
  Place place = no_place;
  std::size_t steps = 0;
};

Found find(Backlog& backlog, const wire::SearchFrame& search,
           const std::set<wire::Slot>& shunned = {}) {
  Place passed = 0;
  Effort effort;
  for (std::size_t steps = 1;; ++steps) {
    if (const auto place = backlog.step_towards(search, shunned, passed, effort))
      return {*place, steps};
  }
}

TEST(Backlog, FindsWhatAWalkWouldWhileMessagesLeaveAndComeBack) {
  sim::Random random(1);
  const auto some_slot = [&] { return wire::Slot{static_cast<std::uint16_t>(random.below(3))}; };
  const std::set<wire::Slot> shunned{{1}};
  Backlog backlog;
  std::map<Place, HeldMessage> here;
  std::map<Place, HeldMessage> away;
  for (Place next = 0; next < 6000; ++next) {
    here[next] = {{random.below(4096)}, {random.one_in(4)}, 0, some_slot()};
    backlog.add(next, here[next]);
    if (!away.empty() && random.one_in(3)) {
      const auto [place, message] = *here.insert(away.extract(random.pick(away).first)).position;
      backlog.add(place, message);
    }
    const wire::SearchFrame search{
        .source = random.one_in(2) ? wire::no_slot : some_slot(),
        .context = {random.one_in(4)},
        .tag = {random.below(4096)},
        .ignore = random.one_of<std::uint64_t>({0, 7, 0x801, ~0ULL, 0x800 | random.below(32)})};
    const auto expected = std::ranges::find_if(here, [&](const auto& entry) {
      const HeldMessage& message = entry.second;
      return message.context == search.context &&
             (message.tag.value | search.ignore) == (search.tag.value | search.ignore) &&
             (search.source == wire::no_slot ? !shunned.contains(message.source)
                                             : search.source == message.source);
    });
    ASSERT_EQ(find(backlog, search, shunned).place,
              expected != here.end() ? expected->first : no_place);
    if (expected == here.end()) continue;
    backlog.take(expected->first);
    away.insert(here.extract(expected));
  }
}

TEST(Backlog, AMaskWalksInStepsUntilItHasAView) {
  constexpr std::uint64_t count = 5 * Backlog::walking_step;
  Backlog backlog;
  for (Place place = 0; place <= count; ++place) backlog.add(place, {.tag = {place}});
  wire::SearchFrame search{.tag = {count}};
  EXPECT_EQ(find(backlog, search).steps, 1);
  search.ignore = 15;
  EXPECT_EQ(find(backlog, search).steps, 1);

  search = {.tag = {count}, .ignore = std::uint64_t{1} << 40 | 1};
  for (Place place = count + 1; place < count + 1000; ++place) backlog.add(place, {.tag = {place}});
  EXPECT_GE(find(backlog, search).steps, 5);
  for (int repeat = 0; repeat < 100; ++repeat) ASSERT_EQ(find(backlog, search).place, count);
  EXPECT_EQ(find(backlog, search).steps, 1);
}

}  // namespace
}  // namespace orrery::core
