#include "core/pacing/ingress_scheduler.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace orrery::core {
namespace {

constexpr std::uint64_t slice = 64 * kibibyte;

/// Two sources, which are asked for all that they may be, round after round.
class Rounds {
 public:
  Rounds() {
    while (sources_.size() < 2) sources_.emplace_back(false);
  }

  /// Returns the bytes of the last. Each takes `delay`, and the time of its bytes at that rate.
  std::uint64_t run(int count, Duration delay, std::uint64_t bytes_per_microsecond) {
    std::vector<IngressScheduler::Source*> asked;
    for (int round = 0; round < count; ++round) {
      asked.clear();
      ingress_.expire(now_);
      for (std::size_t turn = 0; ingress_.may_ask(sources_[0]) || ingress_.may_ask(sources_[1]);
           ++turn) {
        IngressScheduler::Source& source = sources_[turn % 2];
        if (!ingress_.may_ask(source)) continue;
        ingress_.wake(source, now_, 100us);
        ingress_.asked(source, slice, 1, now_);
        asked.push_back(&source);
      }
      const Instant asked_at = std::exchange(now_, now_ + delay);
      for (IngressScheduler::Source* source : asked) {
        now_ += slice / bytes_per_microsecond * 1us;
        ingress_.landed(*source, slice, asked_at, now_);
        ingress_.settled(*source, slice);
      }
    }
    return asked.size() * slice;
  }

 private:
  Instant now_{1h};
  IngressScheduler ingress_;
  std::deque<IngressScheduler::Source> sources_;
};

/// As when a virtual machine's host keeps taking its cores away.
TEST(IngressScheduler, ADelayThatNoWindowCausesDoesNotShrinkIt) {
  Rounds rounds;
  EXPECT_GE(rounds.run(50, 12ms, 250), 800 * kibibyte);
}

TEST(IngressScheduler, ButKeepsNoMoreThanAMegabyteHoweverFastTheLinkHasBeen) {
  Rounds rounds;
  rounds.run(20, 100us, 12500);
  EXPECT_LE(rounds.run(50, 15ms, 250), mebibyte + slice);
}

TEST(IngressScheduler, OnASlowLinkTheWindowStillShrinksToItsLeast) {
  Rounds rounds;
  EXPECT_LE(rounds.run(50, 100us, 12), 256 * kibibyte + slice);
}

}  // namespace
}  // namespace orrery::core
