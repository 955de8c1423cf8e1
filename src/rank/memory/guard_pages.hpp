// Finds pages of MADV_GUARD_INSTALL, which fault though their mapping has all rights.
#pragma once

#include <mutex>

#include "base/bytes.hpp"
#include "base/descriptor.hpp"

namespace orrery::rank {

/// Any thread of the process that has first used it may call.
class GuardPages {
 public:
  /// It faults no page in. False also before Linux 6.15, which can't be asked.
  [[nodiscard]] bool lie_in(ByteView bytes) const;

 private:
  mutable std::once_flag opened_;
  mutable Descriptor page_map_;
};

}  // namespace orrery::rank
