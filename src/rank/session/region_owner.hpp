// The sessions of this process that have memory for others to read.
//
// A program may wait at one endpoint while its regions are at another, as MPI's windows are. So a
// thread that waits answers the short reads of all of them. Nobody ever waits here but a session
// that is ending, and a session that finds no place just leaves its reads to the agent.
#pragma once

#include <array>

#include "rank/session/fork_guard.hpp"
#include "rank/session/progress_engine.hpp"

namespace orrery::rank {

class RegionOwner {
 public:
  RegionOwner(ProgressEngine& progress, const ForkGuard& fork_guard)
      : progress_(progress), fork_guard_(fork_guard) {}
  RegionOwner(const RegionOwner&) = delete;
  RegionOwner& operator=(const RegionOwner&) = delete;

  /// Under the session's lock. It does nothing the second time.
  void enlist();
  /// Without that lock, before the session is destroyed. No other thread is in it afterwards.
  void retire();
  /// For a thread that waits at the session with that engine, without its lock. Returns whether any
  /// other session has lately been asked for a read.
  static bool answer_beside(const ProgressEngine& own, Instant now);

 private:
  struct alignas(cache_line_bytes) Place {
    std::atomic<const ProgressEngine*> tenant;
    std::atomic<RegionOwner*> owner;  ///< It is null while a thread visits the tenant.
    std::atomic<Instant> is_asked_until;
  };

  static constexpr std::size_t most_places = 4;
  static std::array<Place, most_places> places;

  ProgressEngine& progress_;
  const ForkGuard& fork_guard_;
  Place* place_ = nullptr;
};

}  // namespace orrery::rank
