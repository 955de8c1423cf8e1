#include "provider/domain.hpp"

#include <cstdio>

#include "provider/blocking.hpp"
#include "provider/endpoint.hpp"
#include "provider/errors.hpp"
#include "provider/memory_region.hpp"
#include "provider/provider.hpp"

namespace orrery::provider {
namespace {

/// Says why on failure: libfabric can pass on only a number, and MPI not even that.
Result<NativeEndpoint> open_native_endpoint() {
  auto opened = orrery::Endpoint::open();
  if (opened) return std::make_shared<orrery::Endpoint>(std::move(*opened));
  std::fprintf(stderr, "orrery: %s\n", opened.error().message().c_str());
  return tl::unexpected(opened.error());
}

int query_atomic(fid_domain* /*domain*/, fi_datatype type, fi_op operation,
                 fi_atomic_attr* attributes, std::uint64_t flags) {
  const auto width = atomic_width(type, operation, flags);
  if (!width) return -FI_EOPNOTSUPP;
  *attributes = {.count = 1, .size = static_cast<std::size_t>(*width)};
  return 0;
}

}  // namespace

Domain::Domain(Fabric& fabric, std::uint64_t capabilities, void* context)
    : Object(context), fabric_(fabric), capabilities_(capabilities) {
  static fi_ops_domain operations{.size = sizeof(operations),
                                  .av_open = method<&Domain::open_address_vector>,
                                  .cq_open = method<&Domain::open_completion_queue>,
                                  .endpoint = method<&Domain::open_endpoint>,
                                  .scalable_ep = unsupported,
                                  .cntr_open = unsupported,
                                  .poll_open = unsupported,
                                  .stx_ctx = unsupported,
                                  .srx_ctx = unsupported,
                                  .query_atomic = query_atomic,
                                  .query_collective = unsupported,
                                  .endpoint2 = unsupported};
  static fi_ops_mr registrations{.size = sizeof(registrations),
                                 .reg = method<&Domain::register_one>,
                                 .regv = method<&Domain::register_vector>,
                                 .regattr = method<&Domain::register_described>};
  ops = &operations;
  mr = &registrations;
}

int Domain::open_address_vector(fi_av_attr* attributes, fid_av** opened, void* context) {
  if (attributes->name != nullptr || attributes->rx_ctx_bits != 0 ||
      (attributes->flags & ~FI_SYMMETRIC) != 0) {
    return -FI_ENOSYS;
  }
  if (attributes->type == FI_AV_UNSPEC) attributes->type = FI_AV_TABLE;
  *opened = new AddressVector(*this, context);
  return 0;
}

int Domain::open_completion_queue(fi_cq_attr* attributes, fid_cq** opened, void* context) {
  if (!can_wait_on(attributes->wait_obj)) return -FI_ENOSYS;
  if (attributes->format > FI_CQ_FORMAT_TAGGED) return -FI_EINVAL;
  if (attributes->format == FI_CQ_FORMAT_UNSPEC) attributes->format = FI_CQ_FORMAT_CONTEXT;
  *opened = new CompletionQueue(*this, attributes->format, context);
  return 0;
}

int Domain::open_endpoint(fi_info* info, fid_ep** opened, void* context) {
  if (info == nullptr) return -FI_EINVAL;
  const Lock held = lock();
  const bool target = is_target(info->caps);
  if (target && has_target_) {
    warn("only one endpoint of a domain can have FI_REMOTE_READ or FI_REMOTE_WRITE");
    return -FI_ENOSPC;
  }
  auto native = target ? gather_regions() : open_native_endpoint();
  if (!native) return -error_number(native.error().cause);
  has_target_ |= target;
  *opened = new Endpoint(*this, *info, std::move(*native), context);
  return 0;
}

int Domain::register_one(const void* start, std::size_t length, std::uint64_t access,
                         std::uint64_t offset, std::uint64_t requested_key, std::uint64_t flags,
                         fid_mr** opened, void* context) {
  if (flags != 0) return -FI_EBADFLAGS;
  if (offset != 0) return -FI_EINVAL;
  auto region = std::make_unique<MemoryRegion>(*this, Bytes{const_cast<void*>(start), length},
                                               access, requested_key, context);
  // Any memory serves for this process's own operations.
  if (is_target(capabilities_) && (access & (FI_REMOTE_READ | FI_REMOTE_WRITE)) != 0) {
    if (const Result<> exposed = expose(*region); !exposed)
      return -error_number(exposed.error().cause);
  }
  *opened = region.release();
  return 0;
}

/// Pinning takes long, so it happens outside the lock, and again if the target has closed
/// meanwhile.
Result<> Domain::expose(MemoryRegion& region) {
  for (Lock held = lock();;) {
    const auto owner = region_owner();
    if (!owner) return tl::unexpected(owner.error());
    held.unlock();
    Result<> exposed = region.expose_at(*owner);
    held.lock();
    if (*owner != region_owner_.lock()) continue;
    if (exposed) regions_.insert(&region);
    return exposed;
  }
}

int Domain::register_vector(const iovec* parts, std::size_t count, std::uint64_t access,
                            std::uint64_t offset, std::uint64_t requested_key, std::uint64_t flags,
                            fid_mr** opened, void* context) {
  if (count != 1) return -FI_EINVAL;
  return register_one(parts->iov_base, parts->iov_len, access, offset, requested_key, flags, opened,
                      context);
}

int Domain::register_described(const fi_mr_attr* attributes, std::uint64_t flags, fid_mr** opened) {
  return register_vector(attributes->mr_iov, attributes->iov_count, attributes->access,
                         attributes->offset, attributes->requested_key, flags, opened,
                         attributes->context);
}

void Domain::release_target() {
  has_target_ = false;
  region_owner_.reset();
}

Result<NativeEndpoint> Domain::gather_regions() {
  auto owner = region_owner();
  if (!owner) return owner;
  for (MemoryRegion* region : regions_) {
    if (const Result<> exposed = region->expose_at(*owner); !exposed)
      return tl::unexpected(exposed.error());
  }
  return owner;
}

Result<NativeEndpoint> Domain::region_owner() {
  if (NativeEndpoint owner = region_owner_.lock()) return owner;
  auto opened = open_native_endpoint();
  if (opened) region_owner_ = *opened;
  return opened;
}

}  // namespace orrery::provider
