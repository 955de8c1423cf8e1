// The payloads that have been collected from a machine, until it is sure to have heard of that.
#pragma once

#include <map>

#include "wire/frames.hpp"

namespace orrery::core {

/// Such a send succeeds when its payload is acknowledged, and not its envelope. So a fence has to
/// know where in the stream the payload was.
class Collections {
 public:
  /// The payload ends at `position` of the machine's stream, and the answer at `answer` of ours.
  void note(wire::SequenceNumber sequence, std::uint64_t position, std::uint64_t answer) {
    recent_[sequence.value] = {position, answer};
  }
  /// The machine has acknowledged our stream up to here.
  void forget_heard(std::uint64_t acknowledged) {
    while (!recent_.empty() && recent_.begin()->second.answer <= acknowledged)
      recent_.erase(recent_.begin());
  }
  /// Where the machine's stream must have been acknowledged to, for that send to have succeeded.
  [[nodiscard]] std::uint64_t end_of(wire::SequenceNumber sequence) const {
    const auto found = recent_.find(sequence.value);
    return found != recent_.end() ? found->second.position : sequence.value;
  }

 private:
  struct Collection {
    std::uint64_t position;
    std::uint64_t answer;
  };

  std::map<std::uint64_t, Collection> recent_;
};

}  // namespace orrery::core
