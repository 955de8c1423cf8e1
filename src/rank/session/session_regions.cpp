// A session's part in the life of its regions.
#include "rank/session/session.hpp"

namespace orrery::rank {

Result<Key> Session::expose(ByteSpan memory, Access access) {
  RequestState& request =
      post({Operation::expose}, wire::ExposeCommand{.access = access, .memory = extent_of(memory)});
  wait(request);
  Result<Key> key = request.cause == Cause::none ? Result<Key>(Key{request.completion.immediate})
                                                 : tl::unexpected(request.error());
  if (key) {
    const Lock held(lock_);
    holds_.begin(*key, extent_of(memory));
  }
  detach(request);
  return key;
}

void Session::forget_region(Key key) {
  Lock held(lock_);
  holds_.end(key);
  held.unlock();
  arena_.reclaim();
}

}  // namespace orrery::rank
