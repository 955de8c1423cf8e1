// Unmaps the arenas of ranks that have gone, on a thread of its own.
//
// The last process to unmap an arena pays for freeing its pages, about a quarter of a second for
// each gigabyte. The control thread can't afford that, because every other rank would wait for it.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/descriptor.hpp"

namespace orrery::agent {

class Unmapper {
 public:
  /// Each waiting arena takes up address space. Past this many, `unmap` does the work itself.
  static constexpr std::size_t queue_limit = 1024;

  void unmap(Mapping arena);

 private:
  void run(const std::stop_token& stop);
  /// Waits for an arena. Returns an empty mapping once the queue is empty and `stop` is requested.
  Mapping take_next(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any queued_;
  std::deque<Mapping> queue_;
  /// Started at once, so that it doesn't inherit the control thread's binding to one core.
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace orrery::agent
