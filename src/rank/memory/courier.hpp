#pragma once

#include "base/descriptor.hpp"
#include "ipc/channel.hpp"
#include "rank/session/quiet_thread.hpp"

namespace orrery::rank {

/// The rank's half of ipc/courier_line.hpp: a thread that sleeps until the agent has an
/// errand, and runs on the agent's cores. The agent manages without it, only more slowly.
class Courier {
 public:
  Courier(ipc::Errand& errand, Descriptor outward, Descriptor inward);
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;
  /// Returns once the thread can touch no buffer any more.
  ~Courier();

 private:
  void run();
  std::int64_t perform();

  ipc::Errand& errand_;
  Descriptor outward_;
  Descriptor inward_;
  std::atomic<bool> stopping_ = false;
  QuietThread thread_;
};

}  // namespace orrery::rank
