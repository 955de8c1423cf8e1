// Everything that a matcher does to the world. The library implements this, and so does the
// simulation.
#pragma once

#include "wire/rank_protocol.hpp"

namespace orrery::core {

/// No method but `seal` may call back into the matcher.
class MatcherHost {
 public:
  enum class Copy : std::uint8_t { done, bad_buffer, pending };

  /// Copies the first `length` bytes of the payload into the buffer of `report.request`. The length
  /// is not 0. `report.address` is the one that was posted, which the matcher never interprets.
  ///
  /// After `bad_buffer` the receive fails, and the message stays. For `pending` the host keeps the
  /// whole payload, and calls `Matcher::copied` later. Matching goes on meanwhile, so the host must
  /// hold back the news of `report.peer` until then.
  virtual Copy copy_out(const wire::CompletionReport& report, ByteView payload,
                        std::size_t length) = 0;
  /// The same for a copy that should be left pending, and end after those that are so already. Its
  /// length may be 0.
  virtual Copy queue_copy(const wire::CompletionReport& report, ByteView payload,
                          std::size_t length) {
    return length > 0 ? copy_out(report, payload, length) : Copy::done;
  }
  /// The copy that has just been left pending needs no news held back. Its message stays here until
  /// `Matcher::copied`, and its receive fails then if the sender has been lost meanwhile.
  virtual void note_tentative(wire::RequestId request) = 0;
  /// Ends a receive or a probe, perhaps within the call that posts it.
  virtual void complete(const wire::CompletionReport& report) = 0;
  /// Writes a record into the command ring, in order with the application's. It must not fail or
  /// wait, so the host queues what the ring has no room for.
  virtual void submit(ByteView command) = 0;
  /// The same for a fetch, whose buffer is as it was posted. The agent needs contiguous memory.
  /// A fetch with a condition may be followed by another for the same request, or by `copy_out`.
  virtual void fetch(const wire::FetchCommand& command) { submit(bytes_of(command)); }
  /// News of the peer's loss or leave is about to take effect. A host that gets messages straight
  /// from that peer gives the last of them to `Matcher::arrive` now.
  virtual void seal(wire::PeerId /*peer*/) {}
  /// The receive is likely to match soon, and may have left the cache.
  virtual void prefetch(wire::RequestId /*request*/, std::uint64_t /*address*/) {}

 protected:
  ~MatcherHost() = default;
};

}  // namespace orrery::core
