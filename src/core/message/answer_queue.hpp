// The fetches of one machine that are to be answered in the control stream, and wait for it.
//
// No frame can pass a payload that is in the stream, and beside busy lanes its connection may carry
// little. So payloads are written only as fast as the connection takes them, short ones first.
#pragma once

#include <deque>

#include "core/link/stream.hpp"
#include "core/pacing/fair_queue.hpp"

namespace orrery::core {

class AnswerQueue {
 public:
  [[nodiscard]] bool empty() const { return turns_.empty(); }

  /// False if so many wait that the peer has broken the protocol.
  bool push(const wire::FetchFrame& fetch) {
    turns_.push(fetches_.add(fetch), fetch.length);
    return turns_.size() <= waiting_limit;
  }

  wire::FetchFrame pop() {
    const PoolIndex index = turns_.pop();
    const wire::FetchFrame fetch = fetches_[index];
    fetches_.remove(index);
    return fetch;
  }

  /// If other frames have a backlog, answers may have as much, or they would be starved.
  bool has_room_in(const Stream& stream) {
    const std::uint64_t unsent = stream.unsent().size();
    while (!written_.empty() && written_.front().end <= stream.end() - unsent) {
      written_bytes_ -= written_.front().length;
      written_.pop_front();
    }
    return written_bytes_ < least_bytes || 2 * written_bytes_ < unsent;
  }

  /// An answer whose bytes are being read counts as written, until that is given back.
  void reserve(std::uint64_t length) { written_bytes_ += length; }
  void give_back(std::uint64_t length) { written_bytes_ -= length; }

  /// An answer has been written between these two positions.
  void note_written(std::uint64_t start, std::uint64_t end) {
    written_.push_back({end, end - start});
    written_bytes_ += end - start;
  }

 private:
  /// A receiver's window keeps it below this.
  static constexpr std::size_t waiting_limit = std::size_t{1} << 22;
  static constexpr std::uint64_t least_bytes = 16 * kibibyte;

  struct Answer {
    std::uint64_t end;
    std::uint64_t length;
  };

  Pool<wire::FetchFrame> fetches_;
  FairQueue turns_;
  std::deque<Answer> written_;  ///< Those that the connection has yet to take in full.
  std::uint64_t written_bytes_ = 0;
};

}  // namespace orrery::core
