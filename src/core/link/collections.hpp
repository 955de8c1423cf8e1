// The payloads that have been collected from a machine, until it is sure to have heard of that.
#pragma once

#include <map>

#include "wire/frames.hpp"

namespace orrery::core {

/// Such a send succeeds when its payload is acknowledged, and not its envelope. So a fence has to
/// know where in the stream the payload was.
class Collections {
 public:
  struct Collection {
    wire::Slot source;
    wire::Slot target;
    std::uint64_t position;  ///< Where the payload ends in the machine's stream.
    std::uint64_t answer;    ///< Where the answer ends in ours.
  };

  void note(wire::SequenceNumber sequence, const Collection& collection) {
    recent_[sequence] = collection;
  }
  /// The machine has acknowledged our stream up to here.
  void forget_heard(std::uint64_t acknowledged) {
    while (!recent_.empty() && recent_.begin()->second.answer <= acknowledged)
      recent_.erase(recent_.begin());
  }
  /// Visits the sends that have failed if the machine has seen its stream acknowledged only up to
  /// `position`, though their envelopes lie before that.
  template <typename Visit>
  void for_each_past(std::uint64_t position, Visit visit) const {
    for (const auto& [sequence, collection] : recent_) {
      if (sequence.value <= position && collection.position > position) visit(sequence, collection);
    }
  }

 private:
  std::map<wire::SequenceNumber, Collection> recent_;
};

}  // namespace orrery::core
