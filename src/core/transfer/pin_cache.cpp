#include "core/transfer/pin_cache.hpp"

#include "base/invariant.hpp"

namespace orrery::core {

Pins PinCache::pin(SliceJob& job, Access rights) {
  Pins pins;
  // While a region waits for room, pins that overlap in time would keep their chunks for ever.
  job.registered = make_room(0, budgets_.reserved_bytes);
  for (std::uint64_t done = 0; job.registered && done < job.memory.length;) {
    const std::uint64_t address = job.memory.address + done;
    if (const auto chunk = pin_chunk({job.session.value, address / chunk_bytes}, rights)) {
      pins.chunks.at(pins.count++) = *chunk;
      job.keys.push_back(chunks_[*chunk].key);
      done += chunk_bytes - address % chunk_bytes;
    } else {
      unpin(std::exchange(pins, {}));
      job.keys.clear();
      job.registered = false;
    }
  }
  return pins;
}

std::optional<PoolIndex> PinCache::pin_chunk(ChunkName name, Access rights) {
  if (const auto cached = by_name_.find(name); cached != by_name_.end()) {
    const PoolIndex index = cached->second;
    Chunk& chunk = chunks_[index];
    if (environment_.network.state_of(chunk.key, rights) != KeyState::unusable) {
      if (chunk.pins++ == 0) idle_.remove(index);
      ++environment_.statistics.registration_hits;
      return index;
    }
    by_name_.erase(cached);
    chunk.is_cached = false;
    if (chunk.pins == 0) drop_idle(index);
  }
  if (!make_room(chunk_bytes * engines_, budgets_.reserved_bytes) || !take(chunk_bytes))
    return std::nullopt;
  // A chunk that takes messages may well send some too.
  const auto key = environment_.network.register_memory(
      {name.first}, {name.second * chunk_bytes, chunk_bytes}, MemoryUse::slices,
      rights == Access::read ? Access::read : Access::read_write);
  if (!key) {
    budgets_.pinned_bytes -= chunk_bytes;
    return std::nullopt;
  }
  const PoolIndex index = chunks_.add({name, *key, 1});
  by_name_.emplace(name, index);
  ++environment_.statistics.registrations;
  update_statistics();
  return index;
}

void PinCache::unpin(const Pins& pins) {
  for (const PoolIndex chunk : std::span{pins.chunks}.first(pins.count)) {
    ORRERY_INVARIANT(chunks_[chunk].pins > 0);
    if (--chunks_[chunk].pins > 0) continue;
    idle_.append(chunk);
    if (!chunks_[chunk].is_cached) drop_idle(chunk);
    // A region that waits for room must get it before the next slice does.
    if (budgets_.reserved_bytes > budgets_.claimed_bytes) make_room(0, budgets_.reserved_bytes);
  }
}

void PinCache::forget(SessionId session) {
  std::vector<PoolIndex> owned;
  idle_.for_each([&](PoolIndex chunk) {
    if (chunks_[chunk].name.first == session.value) owned.push_back(chunk);
  });
  for (const PoolIndex chunk : owned) drop_idle(chunk);
}

bool PinCache::reserve(std::uint64_t bytes) {
  return budgets_.reserved_bytes.try_add(bytes, environment_.settings.pinned_bytes);
}

bool PinCache::try_claim(std::uint64_t bytes) {
  if (!make_room(bytes, budgets_.claimed_bytes) || !take(bytes)) return false;
  budgets_.claimed_bytes += bytes;
  ++environment_.statistics.registrations;
  update_statistics();
  return true;
}

void PinCache::give_back(std::uint64_t bytes, bool claimed) {
  ORRERY_INVARIANT(bytes <= budgets_.reserved_bytes &&
                   (!claimed || bytes <= budgets_.claimed_bytes));
  budgets_.reserved_bytes -= bytes;
  if (claimed) budgets_.claimed_bytes -= bytes;
  if (claimed) budgets_.pinned_bytes -= bytes;
  update_statistics();
}

bool PinCache::make_room(std::uint64_t bytes, std::uint64_t for_regions) {
  while (for_regions + chunks_.size() * chunk_bytes * engines_ + bytes >
         environment_.settings.pinned_bytes) {
    const PoolIndex oldest = idle_.oldest();
    if (oldest == no_index) return false;
    drop_idle(oldest);
    ++environment_.statistics.registration_evictions;
  }
  return true;
}

/// After `make_room` it fails only while another engine has more than its part.
bool PinCache::take(std::uint64_t bytes) {
  return budgets_.pinned_bytes.try_add(bytes, environment_.settings.pinned_bytes);
}

void PinCache::drop_idle(PoolIndex chunk) {
  ORRERY_INVARIANT(chunks_[chunk].pins == 0);
  environment_.network.deregister_memory(chunks_[chunk].key);
  idle_.remove(chunk);
  if (chunks_[chunk].is_cached) by_name_.erase(chunks_[chunk].name);
  chunks_.remove(chunk);
  budgets_.pinned_bytes -= chunk_bytes;
  update_statistics();
}

void PinCache::update_statistics() {
  Statistics& statistics = environment_.statistics;
  statistics.pinned_bytes = budgets_.pinned_bytes;
  ORRERY_INVARIANT(statistics.pinned_bytes <= environment_.settings.pinned_bytes);
  budgets_.pinned_peak_bytes.raise_to(statistics.pinned_bytes);
  statistics.pinned_peak_bytes = budgets_.pinned_peak_bytes;
}

}  // namespace orrery::core
