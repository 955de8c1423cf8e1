#pragma once

#include "agent/bulk/lane.hpp"

namespace orrery::agent {

/// Both ends of a slice between two ranks of this machine. It takes one copy if either end is
/// mapped by the agent, or if a thread of each rank helps. Otherwise it takes two, through the
/// scratch buffer.
class CopyingLane final : public SourceLane {
 public:
  using SourceLane::SourceLane;

 private:
  Step step(ByteSpan scratch) override;
  std::optional<Cause> copy_through_ranks(const SliceEnd& source, std::size_t most);
  Cause copy_in_agent(const SliceEnd& source, ByteSpan scratch);
  Cause copy(const SliceEnd& source, ByteSpan piece);

  std::optional<SliceEnd> target_;
  std::size_t copied_ = 0;
};

}  // namespace orrery::agent
