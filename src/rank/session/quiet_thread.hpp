#pragma once

#include <pthread.h>

#include <functional>
#include <optional>

#include "base/bytes.hpp"
#include "base/outcome.hpp"

namespace orrery::rank {

/// A thread of the library in somebody else's program: it has a small stack, and takes no signals
/// but those of faults.
class QuietThread {
 public:
  /// The object must stay where it is until `join`.
  Outcome<> start(const char* name, std::function<void()> body,
                  std::size_t stack_bytes = 256 * kibibyte);
  /// Does nothing unless it was started.
  void join();
  /// For the thread itself, in place of a `join`. Its body may then destroy this as its last act.
  void detach();

  [[nodiscard]] bool started() const { return thread_.has_value(); }

 private:
  int create(std::size_t stack_bytes);

  const char* name_ = nullptr;
  std::function<void()> body_;
  std::optional<pthread_t> thread_;
};

}  // namespace orrery::rank
