// Tells the agent that the program has pinned a thread, so that it moves this rank no more.
//
// The agent sees a thread's cores by itself, but not that the program has asked for just those
// which the thread had. So when this library is loaded, it wraps the C library's functions for
// that.
#pragma once

#include "ipc/affinity.hpp"

namespace orrery::rank {

/// For as long as it lives, it keeps `Affinity::is_pinned` current.
class PinNotice {
 public:
  explicit PinNotice(ipc::Affinity& affinity);
  PinNotice(const PinNotice&) = delete;
  PinNotice& operator=(const PinNotice&) = delete;
  ~PinNotice();

  static void tell_all();

 private:
  ipc::Affinity& affinity_;
  PinNotice* next_ = nullptr;
};

}  // namespace orrery::rank
