#include "sim/checks/accesses.hpp"

namespace orrery::sim {
namespace {

using wire::AccessMode;

bool is_atomic(const Operation& operation) {
  return operation.access_mode > AccessMode::write;
}

bool in_bounds(const Operation& operation) {
  return operation.region->memory.holds(operation.offset, operation.buffer.length);
}

bool has_right(const Operation& operation) {
  const Access granted = operation.region->access;
  return granted == Access::read_write ||
         operation.access_mode == (granted == Access::read ? AccessMode::read : AccessMode::write);
}

bool is_allowed(const Operation& operation) {
  const Region* region = operation.region;
  return region != nullptr && in_bounds(operation) && has_right(operation) &&
         (region->withdrawn == 0 || region->withdrawn > operation.posted.step);
}

std::uint64_t number_in(ByteView bytes) {
  std::uint64_t number = 0;
  copy_bytes(writable_bytes_of(number).data(), bytes);
  return number;
}

std::uint64_t narrowed(std::uint64_t number, const Operation& atomic) {
  return number_in(bytes_of(number).first(atomic.buffer.length));
}

/// The parts of the operation's range that none of `ranges` covers, as offsets into its buffer.
std::vector<wire::Extent> uncovered(const Operation& operation, std::vector<wire::Extent> ranges) {
  const std::uint64_t end = operation.offset + operation.buffer.length;
  ranges.push_back({end, 0});
  std::ranges::sort(ranges, {}, &wire::Extent::address);
  std::vector<wire::Extent> gaps;
  std::uint64_t reached = operation.offset;
  for (const wire::Extent& range : ranges) {
    if (range.address > end) break;
    if (range.address > reached)
      gaps.push_back({reached - operation.offset, range.address - reached});
    reached = std::max(reached, range.address + range.length);
  }
  return gaps;
}

}  // namespace

void AccessCheck::posted(Operation& operation) {
  if (operation.kind != Operation::Kind::access || !is_allowed(operation)) return;
  Region& region = *operation.region;
  Effect& effect = effects_[&region][operation.number] = {&operation};
  if (operation.access_mode == AccessMode::read && region.owner->memory.find(region.memory).block) {
    const ByteView bytes =
        region.owner->memory.bytes(region.memory.part(operation.offset, operation.buffer.length));
    effect.before.assign(bytes.begin(), bytes.end());
  }
}

void AccessCheck::completed(Operation& operation) {
  if (operation.kind != Operation::Kind::access) return;
  auto& effects = effects_[operation.region];
  const auto effect = effects.find(operation.number);
  if (!operation.succeeded()) {
    check_refusal(operation);
  } else if (effect != effects.end()) {
    check_success(effect->second);
  } else {
    world_.timeline.require(false, "promise 3: {} succeeded with a bad key", operation);
  }
  if (operation.access_mode == AccessMode::read) effects.erase(operation.number);
}

void AccessCheck::storing(Region& region, std::uint64_t offset, ByteView bytes, bool by_agent) {
  bool explained = !by_agent;
  for (auto& [number, effect] : effects_[&region]) {
    if (effect.operation->access_mode != AccessMode::read) {
      if (explained || !explain(effect, region, offset, bytes)) continue;
      explained = true;
      check_applicable(effect);
    }
    effect.stored.push_back({offset, bytes.size()});
  }
  world_.timeline.require(explained,
                          "promise 3: {} B that nobody may write went into a region of {}",
                          bytes.size(), *region.owner);
}

/// Payloads and operands are random, so the bytes tell whose they are.
bool AccessCheck::explain(Effect& effect, Region& region, std::uint64_t offset, ByteView bytes) {
  const Operation& operation = *effect.operation;
  const std::uint64_t start = offset - operation.offset;
  if (!operation.buffer.holds(start, bytes.size())) return false;
  if (!is_atomic(operation)) {
    return std::memcmp(operation.content.data() + start, bytes.data(), bytes.size()) == 0;
  }
  if (bytes.size() != operation.buffer.length) return false;
  const std::uint64_t found =
      number_in(region.owner->memory.bytes(region.memory.part(offset, bytes.size())));
  const std::uint64_t next =
      operation.operand + (operation.access_mode == AccessMode::fetch_add ? found : 0);
  if (narrowed(next, operation) != number_in(bytes)) return false;
  effect.found = found;
  return true;
}

void AccessCheck::check_applicable(const Effect& effect) {
  Timeline& timeline = world_.timeline;
  const Operation& operation = *effect.operation;
  timeline.require(!operation.succeeded(), "promise 3: {} took effect after it ended", operation);
  timeline.require(!is_atomic(operation) || effect.stored.empty(),
                   "promise 3: {} was applied twice", operation);
  timeline.require(operation.access_mode != AccessMode::compare_swap ||
                       effect.found == narrowed(operation.expected, operation),
                   "promise 3: {} swapped without finding what it expected", operation);
  const bool fenced = operation.lost_its_peer() &&
                      operation.owner->standings[operation.peer].returned_after(
                          operation.region->owner->incarnation(), operation.completed.step);
  // One that was itself stopped is told at once that its peers are back, so the target counts too.
  const auto origin_is_back = [&](const auto& entry) {
    return entry.second.returned_after(operation.owner->incarnation(), operation.completed.step);
  };
  const bool fenced_at_target =
      operation.ended_with(Cause::self_stopped) &&
      std::ranges::any_of(operation.region->owner->standings, origin_is_back);
  timeline.require(!fenced && !fenced_at_target,
                   "promise 4: {} failed, and took effect after the two resumed", operation);
}

void AccessCheck::check_success(const Effect& effect) {
  const Operation& operation = *effect.operation;
  const std::vector<wire::Extent> untouched = uncovered(operation, effect.stored);
  if (operation.access_mode == AccessMode::read) {
    const ByteView bytes = operation.owner->memory.bytes(operation.buffer);
    const bool current = std::ranges::all_of(untouched, [&](wire::Extent part) {
      return !effect.before.empty() &&
             std::memcmp(bytes.data() + part.address, effect.before.data() + part.address,
                         part.length) == 0;
    });
    return world_.timeline.require(current, "promise 3: {} got stale or wrong bytes", operation);
  }
  const std::uint64_t found = operation.report->value;
  const bool may_decline = operation.access_mode == AccessMode::compare_swap &&
                           found != narrowed(operation.expected, operation);
  if (may_decline && effect.stored.empty()) return;
  world_.timeline.require(untouched.empty() && (!is_atomic(operation) || found == effect.found),
                          "promise 3: {} reported what did not happen at its target", operation);
}

void AccessCheck::check_refusal(const Operation& operation) {
  const Region* region = operation.region;
  bool deserved = true;
  if (operation.ended_with(Cause::bad_key)) {
    deserved = region == nullptr || region->closing != 0 || !region->owner->present() ||
               world_.superseded(region->owner->agent()) ||
               world_.superseded(operation.owner->agent()) ||
               world_.deals_with_zombie(operation.owner->agent(), operation.peer.machine);
  } else if (operation.ended_with(Cause::out_of_bounds)) {
    deserved = region != nullptr && !in_bounds(operation);
  } else if (operation.ended_with(Cause::access_denied)) {
    deserved = region != nullptr && !has_right(operation);
  }
  world_.timeline.require(deserved, "promise 3: {} was wrongly refused with {}", operation,
                          operation.report->cause);
}

}  // namespace orrery::sim
