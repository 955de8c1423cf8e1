// Many reads, or many writes, behind one request.
#pragma once

#include <vector>

#include "rank/layout/bindings.hpp"

namespace orrery::rank {

struct ListedAccess {
  Remote place;
  ByteSpan bytes;  ///< A write only reads them.
};

struct AccessPlan {
  Operation operation{};  ///< A read or a write.
  std::vector<ListedAccess> items;
  /// If there is one, it picks the bytes of the only item in the peer's region.
  LayoutState::Pointer remote;
  BindingHold hold;  ///< For accesses whose bytes have a packed address.
};

/// Keeps a bounded number of the accesses in flight, until all have succeeded or one has failed.
/// It may throw `std::bad_alloc`, and has then posted nothing.
Request start_accesses(const Group& group, AccessPlan plan);

}  // namespace orrery::rank
