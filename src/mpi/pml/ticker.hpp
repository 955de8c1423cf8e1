// Calls a function every so often, whatever the program's threads are doing.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "base/quiet_thread.hpp"

struct event;

namespace orrery::mpi::pml {

class Ticker {
 public:
  /// Unless it may start a thread, and can, it uses Open MPI's. That has only a few KB of stack
  /// beside large thread-local arrays.
  Ticker(std::chrono::milliseconds interval, bool may_start_thread, std::function<void()> tick);
  /// Waits for a call that is under way.
  ~Ticker();

 private:
  void run(std::chrono::milliseconds interval);

  std::function<void()> tick_;
  std::unique_ptr<event> timer_;
  QuietThread thread_;
  std::mutex mutex_;
  std::condition_variable stop_;
  bool is_stopping_ = false;
};

}  // namespace orrery::mpi::pml
