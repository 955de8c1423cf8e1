#pragma once

#include <rdma/fi_domain.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "base/spin_lock.hpp"
#include "orrery/orrery.hpp"
#include "provider/fabric.hpp"

namespace orrery::provider {

class MemoryRegion;

using NativeEndpoint = std::shared_ptr<orrery::Endpoint>;

/// libfabric registers memory with a domain, and Orrery with an endpoint. So a domain's regions
/// share one native endpoint, and the one libfabric endpoint that is their target uses that too.
/// It leaves when the target is closed, and the regions move to the next target's, with new keys.
class Domain : public Object<Domain, fid_domain, FI_CLASS_DOMAIN> {
 public:
  using Lock = std::unique_lock<SpinLock>;

  Domain(Fabric& fabric, std::uint64_t capabilities, void* context);

  /// Guards all the domain's objects.
  Lock lock() {
    while (urgent_waiters_.load(std::memory_order_relaxed) != 0) std::this_thread::yield();
    return Lock(lock_);
  }
  /// For the provider's own threads. A program that polls takes the lock again at once, and would
  /// keep them out for milliseconds.
  Lock lock_urgently() {
    ++urgent_waiters_;
    Lock held(lock_);
    --urgent_waiters_;
    return held;
  }
  /// These two are called under the lock.
  void release_target();
  void forget(MemoryRegion& region) { regions_.erase(&region); }

 private:
  int open_address_vector(fi_av_attr* attributes, fid_av** opened, void* context);
  int open_completion_queue(fi_cq_attr* attributes, fid_cq** opened, void* context);
  int open_endpoint(fi_info* info, fid_ep** opened, void* context);

  int register_one(const void* start, std::size_t length, std::uint64_t access,
                   std::uint64_t offset, std::uint64_t requested_key, std::uint64_t flags,
                   fid_mr** opened, void* context);
  int register_vector(const iovec* parts, std::size_t count, std::uint64_t access,
                      std::uint64_t offset, std::uint64_t requested_key, std::uint64_t flags,
                      fid_mr** opened, void* context);
  int register_described(const fi_mr_attr* attributes, std::uint64_t flags, fid_mr** opened);

  Result<> expose(MemoryRegion& region);
  Result<NativeEndpoint> region_owner();
  /// The same, once every region is exposed there.
  Result<NativeEndpoint> gather_regions();

  Dependency<Fabric> fabric_;
  const std::uint64_t capabilities_;
  SpinLock lock_;
  std::atomic<int> urgent_waiters_ = 0;
  std::weak_ptr<orrery::Endpoint> region_owner_;
  std::set<MemoryRegion*> regions_;  ///< Those that are for peers.
  bool has_target_ = false;
};

}  // namespace orrery::provider
