#include "core/transfer/regions.hpp"

namespace orrery::core {
namespace {

/// A shorter read has time to wait for its lanes, as it needs no round trips to grow a window.
constexpr std::uint64_t least_needing_lanes_ahead = 64 * kibibyte;

std::uint64_t pinned_length(wire::Extent memory) {
  return memory.length == 0 ? 0 : round_up(memory.address % page_bytes + memory.length, page_bytes);
}

}  // namespace

void Regions::expose(Endpoint& owner, const wire::ExposeCommand& command) {
  may_be_read_on_lanes_ |= command.memory.length > least_needing_lanes_ahead;
  if (regions_.size() >= region_limit || !pins_.reserve(pinned_length(command.memory))) {
    return endpoints_.fail(owner, command.request, Cause::pin_limit);
  }
  // A key is 64 random bits, so it can't be guessed, and no later region inherits it.
  Key key;
  while (key.value == 0 || regions_.contains(key.value)) key.value = environment_.host.random();
  regions_.emplace(key.value, Region{.owner = &owner,
                                     .memory = command.memory,
                                     .access = command.access,
                                     .request = command.request});
  ++owner.unfinished;
  waiting_.push_back(key);
}

void Regions::withdraw(Endpoint& owner, const wire::WithdrawCommand& command) {
  const auto found = regions_.find(command.key.value);
  if (found == regions_.end() || found->second.owner != &owner ||
      found->second.stage != Stage::open) {
    return endpoints_.fail(owner, command.request, Cause::bad_key);
  }
  found->second.stage = Stage::closing;
  found->second.request = command.request;
  found->second.withdrawn_at = environment_.now;
  waiting_.push_back(command.key);
}

std::set<Key> Regions::overdue() const {
  std::set<Key> keys;
  for (const Key key : waiting_) {
    const std::optional<Instant> since = regions_.at(key.value).withdrawn_at;
    if (since && environment_.now - *since >= timing::patience_after_drop) keys.insert(key);
  }
  return keys;
}

void Regions::withdraw_all(Endpoint& owner) {
  std::vector<Key> owned;
  for (const auto& [key, region] : regions_) {
    if (region.owner == &owner) owned.push_back({key});
  }
  std::ranges::sort(owned);  // The table's order would differ between replays of one run.
  for (const Key key : owned) {
    Region& region = regions_.at(key.value);
    if (region.stage == Stage::open) waiting_.push_back(key);
    if (region.stage == Stage::registering) {
      endpoints_.fail(owner, *std::exchange(region.request, std::nullopt), Cause::closed);
    }
    region.stage = Stage::closing;
  }
}

tl::expected<wire::Extent, Cause> Regions::locate(const Endpoint& owner, Key key,
                                                  std::uint64_t offset, std::uint64_t length,
                                                  Access needed) const {
  const auto found = regions_.find(key.value);
  if (found == regions_.end()) return tl::unexpected(Cause::bad_key);
  const Region& region = found->second;
  if (region.owner != &owner || region.stage != Stage::open) return tl::unexpected(Cause::bad_key);
  if (region.access != needed && region.access != Access::read_write) {
    return tl::unexpected(Cause::access_denied);
  }
  if (!region.memory.holds(offset, length)) return tl::unexpected(Cause::out_of_bounds);
  return region.memory.part(offset, length);
}

Pins Regions::pin(Key key, SliceJob& job, Access rights) {
  const std::optional<MemoryKey> own = regions_.at(key.value).memory_key;
  if (!own || environment_.network.state_of(*own, rights) == KeyState::unusable)
    return pins_.pin(job, rights);
  job.keys = {*own};
  return {};
}

/// True if the region has stopped waiting.
bool Regions::advance(Key key) {
  Region& region = regions_.at(key.value);
  Endpoint& owner = *region.owner;
  const std::optional<wire::RequestId> request = region.request;
  if (region.stage == Stage::registering) {
    if (!region.has_claimed) {
      const wire::Extent pages{region.memory.address - region.memory.address % page_bytes,
                               pinned_length(region.memory)};
      if (!pins_.try_claim(pages.length)) return false;
      region.has_claimed = true;
      region.memory_key = environment_.network.register_memory(*owner.session, pages,
                                                               MemoryUse::region, region.access);
    }
    if (region.memory_key &&
        environment_.network.state_of(*region.memory_key, region.access) == KeyState::pending)
      return false;
    region.stage = Stage::open;
    region.request.reset();
  } else {
    if (region.holds > 0) return false;
    remove(key);
  }
  if (request) endpoints_.complete(owner, {.request = *request, .value = key.value});
  return true;
}

void Regions::remove(Key key) {
  const Region region = regions_.extract(key.value).mapped();
  ORRERY_INVARIANT(region.holds == 0 && region.owner->unfinished > 0);
  if (region.memory_key) environment_.network.deregister_memory(*region.memory_key);
  pins_.give_back(pinned_length(region.memory), region.has_claimed);
  --region.owner->unfinished;
}

}  // namespace orrery::core
