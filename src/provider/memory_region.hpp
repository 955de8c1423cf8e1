// Memory that is registered with a domain.
#pragma once

#include "provider/domain.hpp"

namespace orrery::provider {

class MemoryRegion : public Object<MemoryRegion, fid_mr, FI_CLASS_MR> {
 public:
  /// No peer can reach it until it is exposed.
  MemoryRegion(Domain& domain, Bytes memory, std::uint64_t access, std::uint64_t own_key,
               void* context);
  ~MemoryRegion();

  /// Gives it a new key, and withdraws the old one, unless it is exposed there already.
  Result<> expose_at(const NativeEndpoint& owner);

 private:
  Dependency<Domain> domain_;
  const Bytes memory_;
  const std::uint64_t access_;
  NativeEndpoint owner_;
  Incarnation incarnation_;  ///< The owner's. Keys die with it.
  Region region_;
};

}  // namespace orrery::provider
