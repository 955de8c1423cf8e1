// Memory that is registered with a domain.
#pragma once

#include "provider/domain.hpp"
#include "provider/provider.hpp"

namespace orrery::provider {

class MemoryRegion : public Object<MemoryRegion, fid_mr, FI_CLASS_MR> {
 public:
  /// No peer can reach it until it is exposed.
  MemoryRegion(Domain& domain, Bytes memory, std::uint64_t access, std::uint64_t own_key,
               void* context)
      : Object(context), domain_(domain), memory_(memory), access_(access) {
    key = own_key;
  }

  ~MemoryRegion() {
    const Domain::Lock held = domain_->lock();
    domain_->forget(*this);
  }

  /// Gives it a new key, and withdraws the old one, unless it is exposed there already.
  Result<> expose_at(const NativeEndpoint& owner) {
    const Incarnation incarnation = owner->incarnation();
    if (owner == owner_ && incarnation == incarnation_) return {};
    region_ = {};
    owner_.reset();
    auto exposed = expose(*owner, memory_, access_);
    if (!exposed) {
      warn(exposed.error().message());
      return tl::unexpected(exposed.error());
    }
    owner_ = owner;
    incarnation_ = incarnation;
    region_ = std::move(*exposed);
    key = region_.key().value;
    return {};
  }

 private:
  /// Open MPI asks for every right, even for the constant data that it puts from.
  static Result<Region> expose(const orrery::Endpoint& owner, Bytes memory, std::uint64_t access) {
    if ((access & FI_REMOTE_WRITE) == 0) return owner.expose(memory, Access::read);
    if ((access & FI_REMOTE_READ) == 0) return owner.expose(memory, Access::write);
    auto region = owner.expose(memory, Access::read_write);
    if (region || region.error().cause != Cause::bad_buffer) return region;
    return owner.expose(memory, Access::read);
  }

  Dependency<Domain> domain_;
  const Bytes memory_;
  const std::uint64_t access_;
  NativeEndpoint owner_;
  Incarnation incarnation_;  ///< The owner's. Keys die with it.
  Region region_;
};

}  // namespace orrery::provider
