#pragma once

#include <functional>
#include <memory>

namespace orrery::rank {

/// A QuietThread for which the process's `exit` waits. That of a forked child doesn't.
class AwaitedThread {
 public:
  /// False if the system refuses the thread, or memory for it.
  [[nodiscard]] bool start(const char* name, std::function<void()> body);
  /// Does nothing unless it was started.
  void join();

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
};

}  // namespace orrery::rank
