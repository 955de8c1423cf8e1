#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "ipc/courier_line.hpp"
#include "rank/api/errors.hpp"
#include "rank/memory/courier.hpp"
#include "wire/commands.hpp"

namespace orrery::rank {

/// The buffers of the pending requests that are large enough for a courier to sum. The agent goes
/// on without a courier that is slow, so a request can end while that is still reading its buffer.
/// Used under the session's lock.
class CourierBuffers {
 public:
  void begin(wire::RequestId request, wire::Extent buffer) {
    if (buffer.length < ipc::CourierLine::least_bytes) return;
    found_memory_for([&] {
      if (request.value >= buffers_.size()) buffers_.resize(request.value + 1);
      buffers_[request.value] = buffer;
    });
  }

  /// Returns once no courier reads that request's buffer for it. An error must not wait for a slow
  /// page, and the contract allows a late read after one, so it waits only briefly.
  void end(wire::RequestId request, Cause cause,
           const std::vector<std::unique_ptr<Courier>>& couriers) {
    if (request.value >= buffers_.size() || buffers_[request.value].length == 0) return;
    const wire::Extent buffer = std::exchange(buffers_[request.value], {});
    const Instant limit = cause == Cause::none ? Instant::max() : Clock::now() + 50ms;
    for (const auto& courier : couriers) {
      while (courier->sums_in_vain(buffer) && Clock::now() < limit)
        std::this_thread::sleep_for(50us);
    }
  }

 private:
  std::vector<wire::Extent> buffers_;  ///< By request. Most are empty.
};

}  // namespace orrery::rank
