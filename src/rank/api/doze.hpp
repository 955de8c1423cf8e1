// Lets a thread of the library sleep until an endpoint has news, or another thread rouses it.
#pragma once

#include "rank/collective/group_state.hpp"

namespace orrery::rank {

class Doze {
 public:
  /// For the group's endpoint, which must outlive this.
  explicit Doze(const Group& group) : session_(Handles::group_state(group).session()) {}

  /// The sleeper calls this before it looks for work. Whatever happens afterwards ends its sleep.
  void begin_round() {
    is_roused_ = false;
    session_.progress();
    news_ = session_.news();
  }
  /// It may return early.
  void sleep_for(Duration time) {
    session_.doze([this] { return is_roused_ || session_.news() != news_; }, time);
  }
  void rouse() {
    is_roused_ = true;
    const Session::Lock held = session_.lock();
    session_.wake_sleepers();
  }

 private:
  Session& session_;
  std::atomic<bool> is_roused_ = false;
  std::uint64_t news_ = 0;
};

}  // namespace orrery::rank
