// How an agent has a rank fault its own pages in.
//
// A fault through /proc/PID/mem may not wait for userfaultfd, so it fails for a page that is yet to
// come. Only a thread of the rank can wait for that one.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "ipc/memory_map.hpp"

namespace orrery::ipc {

/// Part of the channel. `asked` and `answered` count requests, and each side sleeps on the other's.
struct PageRequest {
  std::atomic<std::uint32_t> open;  ///< Whether the rank answers.
  std::atomic<std::uint32_t> asked;
  std::atomic<std::uint32_t> answered;
  std::atomic<std::uint32_t> for_writing;
  std::atomic<std::uint64_t> address;
  std::atomic<std::uint64_t> length;
  std::atomic<std::uint32_t> succeeded;
};

/// The agent's half. Any thread may call, and they take turns.
class PagerLine {
 public:
  explicit PagerLine(PageRequest* request) : request_(request) {}

  /// Waits for as long as the pages take, and the rank `lives`. False if they can't be had.
  bool bring_in(wire::Extent memory, Use use, absl::FunctionRef<bool()> lives) const;

 private:
  bool ask(wire::Extent memory, Use use, absl::FunctionRef<bool()> lives) const;

  PageRequest* request_;
  mutable bool taken_ = false;
};

}  // namespace orrery::ipc
