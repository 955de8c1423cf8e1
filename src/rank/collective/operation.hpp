#pragma once

#include "core/collective/signature.hpp"
#include "orrery/orrery.hpp"

namespace orrery::rank {

constexpr Operation operation_of(collective::Kind kind) {
  return static_cast<Operation>(static_cast<int>(Operation::barrier) + static_cast<int>(kind));
}
static_assert(operation_of(collective::Kind::sparse_exchange) == Operation::sparse_exchange);

}  // namespace orrery::rank
