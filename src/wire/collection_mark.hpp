// Settles which comes first: the match of a message whose payload is being collected, or the
// success of its send.
#pragma once

#include <atomic>
#include <cstdint>

namespace orrery::wire {

/// A match is final, so if the buffer then proves bad, it must still be possible to fail the send.
/// The agent can't ask the matcher, which may be stopped. So each raises its own count and then
/// looks at the other's, and at least one of them sees that it has yet to read a record. Both may.
/// Many messages share a mark, and giving way for another's record costs only time.
class CollectionMark {
 public:
  /// True if the matcher may match for good, and must then submit a fetch `unless_asked_for`. It
  /// has read so many `collected` notices of this mark.
  bool try_to_match(std::uint32_t notices_read) {
    return try_to_raise(matched_, collected_, notices_read);
  }
  /// True if the agent may let the send succeed, and must then write a `collected` notice. It has
  /// read so many of those fetches, and none was for this message.
  bool try_to_collect(std::uint32_t fetches_read) {
    return try_to_raise(collected_, matched_, fetches_read);
  }

 private:
  using Count = std::atomic<std::uint32_t>;

  static bool try_to_raise(Count& own, const Count& others, std::uint32_t read) {
    ++own;
    if (others == read) return true;
    --own;
    return false;
  }

  Count matched_;
  Count collected_;
};

}  // namespace orrery::wire
