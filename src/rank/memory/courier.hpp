#pragma once

#include "base/descriptor.hpp"
#include "base/quiet_thread.hpp"
#include "ipc/call_filter.hpp"
#include "ipc/channel.hpp"
#include "ipc/memory_map.hpp"
#include "wire/commands.hpp"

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

  /// Whether it is reading that buffer for a sum that the agent has stopped waiting for.
  [[nodiscard]] bool sums_in_vain(wire::Extent buffer) const {
    return errand_.length.load() == 0 && summing_at_.load() - buffer.address < buffer.length;
  }
  /// What it is doing to that binding's blocks, for an errand that the agent has stopped waiting
  /// for.
  [[nodiscard]] std::optional<ipc::Use> copies_in_vain(std::uint32_t binding) const;

 private:
  void run();
  std::int64_t perform();
  std::size_t list_blocks(wire::Extent packed);
  std::int64_t copy_blocks(ipc::Errand::Kind kind);
  void sum_up_to(std::uint64_t end);

  ipc::Errand& errand_;
  Descriptor outward_;
  Descriptor inward_;
  ipc::FilterWatch filters_;  ///< Those that there are at the start are known to allow `vmsplice`.
  std::atomic<bool> stopping_ = false;
  std::atomic<std::uint64_t> summing_at_ = 0;  ///< Where the sum under way starts, or 0.
  /// The packed addresses that it is copying from and to, or 0.
  std::atomic<std::uint64_t> packing_at_ = 0;
  std::atomic<std::uint64_t> unpacking_at_ = 0;
  Mapping bounce_buffer_;
  QuietThread thread_;
};

}  // namespace orrery::rank
