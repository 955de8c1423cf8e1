// A rank without the library, with which a test can write anything to what a rank shares.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <thread>

#include "launch/command.hpp"
#include "rank/attachment.hpp"

namespace orrery::test {

class WildRank {
 public:
  explicit WildRank(const bootstrap::Placement& placement) {
    const rank::Arena& arena = *rank::Arena::of_this_process(Operation::join).value();
    page.status().thread = ::gettid();
    // The agent may not have noticed the predecessor's end yet.
    EXPECT_TRUE(eventually([&] {
      return rank::attach(placement, arena, page)
          .map([&](auto made) { tie = std::move(made); })
          .has_value();
    }));
    // This rank does all its own harm. A courier would obey the noise, in this very process.
    tie.couriers.clear();
    commands_.emplace(tie.channel().commands.view());
  }

  void ring() const {
    ++tie.channel().rank_pulse;
    ::eventfd_write(tie.doorbell.get(), 1);
  }
  /// False if the agent has thrown this rank out instead of making room.
  bool post(const auto& command) {
    for (; !commands_->write(command); std::this_thread::sleep_for(100us)) {
      ring();
      if (thrown_out()) return false;
    }
    return true;
  }
  [[nodiscard]] bool thrown_out() const {
    pollfd watched{tie.socket.get(), POLLRDHUP};
    return ::poll(&watched, 1, 0) > 0;
  }
  [[nodiscard]] bool gets_thrown_out() const {
    return eventually([&] { return ring(), thrown_out(); });
  }

  rank::StatusPage page = rank::StatusPage::create().value();
  rank::Attachment tie;

 private:
  std::optional<RingWriter> commands_;
};

}  // namespace orrery::test
