// A session's part in reads within a machine, as their owner and as their reader.
#include "rank/session.hpp"

namespace orrery::rank {

Result<Key> Session::expose(ByteSpan memory, Access access) {
  Lock held(lock_);
  KeyWords::Word& word = key_words_.take();
  const Epoch posted_in = epoch();
  held.unlock();
  RequestState& request =
      post({Operation::expose}, wire::ExposeCommand{.access = access,
                                                    .memory = extent_of(memory),
                                                    .key_word = key_words_.address_of(word)});
  wait(request);
  Result<Key> key = request.cause == Cause::none ? Result<Key>(Key{request.completion.immediate})
                                                 : tl::unexpected(request.error());
  held.lock();
  // An endpoint that has lost its agent meanwhile, or begun to leave, has revoked its other keys.
  // The region exists now, memory or not. Without its word it is read through the agent, and an
  // allocation whose hold is not recorded is never handed out again.
  const bool valid = key && phase() == Phase::attached && epoch() == posted_in;
  if (!valid || !found_memory_for([&] { key_words_.publish(word, *key); }))
    key_words_.give_back(word);
  if (key) found_memory_for([&] { holds_.begin(*key, extent_of(memory)); });
  held.unlock();
  detach(request);
  return key;
}

void Session::revoke(Key key) {
  const Lock held(lock_);
  key_words_.revoke(key);
}

void Session::forget_region(Key key) {
  Lock held(lock_);
  holds_.end(key);
  held.unlock();
  arena_.reclaim();
}

RequestState& Session::read(const Intent& intent, wire::AccessCommand command, ByteSpan buffer) {
  if (!buffer.empty() && buffer.size() <= LocalRegions::read_limit) {
    if (RequestState* done = try_to_read_locally(intent, command, buffer)) return *done;
  }
  return post(intent, command);
}

/// Null if the agent must serve the read. The command then says whether to describe the region too.
RequestState* Session::try_to_read_locally(const Intent& intent, wire::AccessCommand& command,
                                           ByteSpan buffer) {
  Lock held(lock_);
  if (admit(intent) || !local_regions_.wants_more()) return nullptr;
  const wire::PeerId owner = intent.members->table.peer_of(intent.peer);
  if (owner.machine != attachments_.back().reply.self.machine) return nullptr;
  // A rank that does nothing but read must still hear that the owner is lost.
  drain();
  const wire::RegionReport* known = local_regions_.find(owner, command.key);
  command.wants_region = known == nullptr ? 1 : 0;
  if (known == nullptr || !known->memory.holds(command.offset, buffer.size())) return nullptr;

  const wire::RegionReport region = *known;
  const std::uint64_t disturbances_before = disturbances();
  held.unlock();
  const LocalRegions::Outcome outcome = LocalRegions::read(region, command.offset, buffer);
  held.lock();
  if (outcome != LocalRegions::Outcome::read) {
    local_regions_.note_failure(region.key, outcome);
    return nullptr;
  }
  // Another thread may have told the application of a loss meanwhile.
  if (admit(intent) || disturbances() != disturbances_before) return nullptr;

  ++handle_count_;
  RequestState& request = begin(intent);
  request.matched = false;
  request.completion = {.peer = intent.peer,
                        .incarnation = region.incarnation,
                        .length = buffer.size(),
                        .protocol = Protocol::eager};
  finish(request, Cause::none);
  return &request;
}

}  // namespace orrery::rank
