// A session's part in the life of its regions.
#include "rank/session/session.hpp"

namespace orrery::rank {

Result<Key> Session::expose(ByteSpan memory, Access access) {
  const Epoch before = epoch();
  RequestState& request =
      post({Operation::expose}, wire::ExposeCommand{.access = access, .memory = extent_of(memory)});
  wait(request);
  Result<Key> key = request.cause == Cause::none ? Result<Key>(Key{request.completion.immediate})
                                                 : tl::unexpected(request.error());
  if (key) {
    const Lock held(lock_);
    holds_.begin(*key, extent_of(memory));
    auto* readable = reports_.readable_regions();
    if (access != Access::write && readable != nullptr && epoch() == before) {
      found_memory_for([&] { readable->emplace(*key, extent_of(memory)); });
      region_owner_.enlist();
    }
  }
  detach(request);
  return key;
}

void Session::forget_region(Key key) {
  Lock held(lock_);
  holds_.end(key);
  if (auto* readable = reports_.readable_regions()) readable->erase(key);
  held.unlock();
  arena_.reclaim();
}

}  // namespace orrery::rank
