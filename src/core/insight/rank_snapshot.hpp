#pragma once

#include <vector>

#include "base/time.hpp"
#include "wire/census.hpp"

namespace orrery::core {

/// What one rank has told its agent of the operations, messages and losses in its own memory.
///
///   none ---> asked ---> complete
///     ^------------------+ a census has used it
struct RankSnapshot {
  enum class State : std::uint8_t { none, asked, complete };

  State state = State::none;
  Instant asked_at;
  std::size_t list_limit = 0;  ///< A rank that makes one of the lists longer is ended.
  std::uint32_t operation_count = 0;
  std::vector<wire::Pending> operations;
  std::vector<wire::Pending> messages;
  std::vector<wire::CensusLoss> losses;
};

}  // namespace orrery::core
