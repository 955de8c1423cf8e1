#pragma once

#include <array>
#include <memory>

#include "base/spin_lock.hpp"
#include "core/collective/call.hpp"

namespace orrery::rank {

class Collective;

/// A group's last few finished collectives. A call that repeats one of them needs neither planning
/// nor memory. Any thread may use it.
class ScheduleCache {
 public:
  ScheduleCache();
  ~ScheduleCache();

  /// One that has that call's schedule, or else the one that is least worth keeping, or null if
  /// there is room for another.
  std::unique_ptr<Collective> take(const collective::Call& call);
  void keep(std::unique_ptr<Collective> finished);

 private:
  SpinLock lock_;
  std::array<std::unique_ptr<Collective>, 16> kept_;  ///< The one that was used last comes last.
  std::size_t count_ = 0;
};

}  // namespace orrery::rank
