#include "sim/checks/accesses.hpp"

namespace orrery::sim {
namespace {

using wire::AccessMode;

bool is_atomic(const Operation& operation) {
  return operation.access_mode > AccessMode::write;
}

bool returns_what_it_finds(const Operation& operation) {
  return operation.access_mode == AccessMode::read ||
         operation.access_mode == AccessMode::compare_swap;
}

bool overlap(wire::Extent one, wire::Extent other) {
  return one.address < other.address + other.length && other.address < one.address + one.length;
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

std::uint64_t stored_bytes(const std::vector<wire::Extent>& ranges) {
  std::uint64_t sum = 0;
  for (const wire::Extent& range : ranges) sum += range.length;
  return sum;
}

bool is_successor(const Process& later, const Process& earlier) {
  const Agent& agent = earlier.agent();
  if (later.agent().site() != agent.site() || later.id().slot != earlier.id().slot) return false;
  if (&later.agent() == &agent) return later.number() > earlier.number();
  return agent.is_rank(earlier.id()) && later.agent().agent_id().succeeds(agent.agent_id());
}

}  // namespace

void AccessCheck::posted(Operation& operation) {
  if (operation.kind != Operation::Kind::access || !is_allowed(operation)) return;
  Region& region = *operation.region;
  Effect& effect = effects_[&region][operation.number] = {&operation};
  if (!returns_what_it_finds(operation) || !region.owner->memory.find(region.memory).block) return;
  note_version(effect, 0, region.owner->memory.bytes(region.memory));
}

void AccessCheck::announced(Process& process, const wire::PeerReport& report) {
  causes_[{&process, report.peer, report.cause}] = {report.serial, world_.timeline.step()};
  if (report.change != PeerChange::resumed)
    news_[{&process, report.peer}] = process.report_published.value_or(world_.moment()).step;
}

/// Whether the error is owed to a loss that the process has had an event for, and that is over.
bool AccessCheck::repeats_old_loss(const Operation& operation) {
  const wire::CompletionReport& report = *operation.report;
  const auto told = causes_.find({operation.owner, report.peer, report.cause});
  if (told == causes_.end() || report.cause == Cause::peer_left) return false;
  const Event& event = told->second;
  const Standing& standing = operation.owner->standings.at(report.peer);
  if (standing.state == Standing::State::lost) return false;
  // A wildcard fails for a loss until that is acknowledged, even if the peer is back.
  if (operation.wildcard()) {
    return report.matched == 0 && event.serial >= standing.lost_serial &&
           (standing.fails_wildcards() || operation.posted.step < standing.wildcards_freed_at);
  }
  // A claim keeps the cause of the loss that took its message. If the peer has been lost again, the
  // same error may give that away.
  if (operation.claim == nullptr || report.matched != 0 || operation.owner->released) return false;
  return standing.state == Standing::State::good &&
         operation.claim->completed.step < event.read_at &&
         standing.resumed_between(operation.claim->posted.step, operation.posted.step) &&
         operation.owner->endpoint().quarantine(report.peer) == nullptr;
}

void AccessCheck::note_news(const Operation& operation) {
  const Cause cause = operation.report->cause;
  if (cause < Cause::peer_left || cause > Cause::self_stopped || cause == Cause::peer_returned)
    return;
  const Step now = operation.owner->report_published.value_or(world_.moment()).step;
  if (operation.kind == Operation::Kind::resolve) {
    // An address is of one incarnation, whose end says nothing of its successors.
    refuted_[{operation.owner, &world_.processes[operation.operand]}] = now;
  } else if (operation.kind == Operation::Kind::send && cause == Cause::peer_left) {
    refusals_[{operation.owner, operation.report->peer}].emplace_back(operation.posted.step, now);
  } else if (repeats_old_loss(operation)) {
    const wire::PeerId peer = operation.report->peer;
    const Standing& standing = operation.owner->standings[peer];
    repeats_[{operation.owner, peer}] = {now, standing.returned_as, standing.return_published};
  } else {
    news_[{operation.owner, operation.report->peer}] = now;
  }
}

void AccessCheck::completed(Operation& operation) {
  note_news(operation);
  if (operation.kind == Operation::Kind::resolve && operation.succeeded())
    introduced_[operation.owner].insert(&world_.processes[operation.operand]);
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
    const Operation& operation = *effect.operation;
    if (returns_what_it_finds(operation) && !operation.done()) note_version(effect, offset, bytes);
    if (explained || operation.access_mode == AccessMode::read ||
        !explain(effect, region, offset, bytes)) {
      continue;
    }
    explained = true;
    check_applicable(effect, {offset, bytes.size()});
    check_late_store(operation);
    check_origin_is_not_lost(operation);
    check_origin_has_no_successor(operation);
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
  // Only the owner's stores and writes on lanes can come between, and no atomic excludes those.
  const ByteView earlier = region.owner->found_by_late_store;
  const std::uint64_t found = number_in(
      earlier.empty() ? region.owner->memory.bytes(region.memory.part(offset, bytes.size()))
                      : earlier);
  const std::uint64_t next =
      operation.operand + (operation.access_mode == AccessMode::fetch_add ? found : 0);
  if (narrowed(next, operation) != number_in(bytes)) return false;
  effect.found = found;
  return true;
}

void AccessCheck::note_version(Effect& effect, std::uint64_t offset, ByteView bytes) {
  const Operation& operation = *effect.operation;
  const std::uint64_t first = std::max(offset, operation.offset);
  const std::uint64_t end =
      std::min(offset + bytes.size(), operation.offset + operation.buffer.length);
  if (first >= end) return;
  const ByteView part = bytes.subspan(first - offset, end - first);
  effect.versions.push_back({first - operation.offset, {part.begin(), part.end()}});
}

bool AccessCheck::is_current(const Effect& effect, ByteView bytes) {
  if (effect.versions.empty()) return bytes.empty();
  const std::vector<std::byte>& first = effect.versions.front().bytes;
  if (first.size() != bytes.size()) return false;
  if (std::memcmp(bytes.data(), first.data(), bytes.size()) == 0) return true;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const auto held_it = [&](const Version& version) {
      const std::size_t place = index - version.offset;
      return place < version.bytes.size() && version.bytes[place] == bytes[index];
    };
    if (std::ranges::none_of(effect.versions, held_it)) return false;
  }
  return true;
}

void AccessCheck::check_applicable(const Effect& effect, wire::Extent range) {
  Timeline& timeline = world_.timeline;
  const Operation& operation = *effect.operation;
  timeline.require(!operation.succeeded(), "promise 3: {} took effect after it ended", operation);
  timeline.require(std::ranges::none_of(effect.stored, std::bind_front(overlap, range)),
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

/// A target that has been told of the origin's end may repair its region.
void AccessCheck::check_late_store(const Operation& operation) {
  const Process& target = *operation.region->owner;
  const Process& origin = *operation.owner;
  if (!target.late_copy_began) return;
  world_.timeline.require(
      !has_heard_of_end(target, origin, target.late_copy_began->step),
      "promise 3: {} was stuck, and took effect after the news of its origin's end", operation);
}

/// The same for a store that was not stuck, but on its way when the target was told.
void AccessCheck::check_origin_is_not_lost(const Operation& operation) {
  Process& target = *operation.region->owner;
  const Process& origin = *operation.owner;
  for (const wire::PeerReport& report : target.reports) {
    if (report.change != PeerChange::lost || report.incarnation != origin.incarnation()) continue;
    const Standing& standing = target.standings[report.peer];
    if (standing.state != Standing::State::lost || standing.lost_serial != report.serial) continue;
    // The agent can't know whether the target has read of the return.
    const auto unread = target.library().unread_news_of(report.peer);
    const bool is_back = !unread.empty() && unread.back().change != PeerChange::lost &&
                         unread.back().incarnation == origin.incarnation();
    world_.timeline.require(
        is_back, "promise 3: {} took effect after the news of its origin's loss", operation);
  }
}

/// The address of a later start tells of the origin's end too, whether or not an event does.
void AccessCheck::check_origin_has_no_successor(const Operation& operation) {
  for (const Process* other : introduced_[operation.region->owner]) {
    world_.timeline.require(!is_successor(*other, *operation.owner),
                            "promise 3: {} took effect after the address of {}", operation, *other);
  }
}

bool AccessCheck::has_heard_of_end(const Process& target, const Process& origin, Step since) {
  const auto is_about_origin = [&](const std::pair<const Process*, wire::PeerId>& told) {
    return told.first == &target && told.second.slot == origin.id().slot &&
           &world_.agent_named(target.agent(), told.second) == &origin.agent();
  };
  // A peer that has only stopped receiving refuses sends as one that has left, and may still write.
  const Step left = origin.leave_operation != nullptr ? origin.leave_operation->posted.step : 0;
  const auto is_news = [&](const std::pair<Step, Step>& send) {
    return (origin.receiving || (left != 0 && send.first > left)) && send.second > since;
  };
  for (const auto& [told, step] : news_) {
    if (step > since && is_about_origin(told)) return true;
  }
  for (const auto& [told, repeat] : repeats_) {
    const bool is_spared = repeat.spared == origin.incarnation() && repeat.returned_at < since;
    if (repeat.step > since && !is_spared && is_about_origin(told)) return true;
  }
  for (const auto& [told, sends] : refusals_) {
    if (is_about_origin(told) && std::ranges::any_of(sends, is_news)) return true;
  }
  const auto refuted = refuted_.find({&target, &origin});
  return refuted != refuted_.end() && refuted->second > since;
}

void AccessCheck::check_success(const Effect& effect) {
  const Operation& operation = *effect.operation;
  const std::uint64_t found = operation.report->value;
  const bool declined = operation.access_mode == AccessMode::compare_swap &&
                        found != narrowed(operation.expected, operation) && effect.stored.empty();
  if (declined || operation.access_mode == AccessMode::read) {
    const ByteView bytes = declined ? bytes_of(found).first(operation.buffer.length)
                                    : operation.owner->memory.bytes(operation.buffer);
    return world_.timeline.require(is_current(effect, bytes),
                                   "promise 3: {} got stale or wrong bytes", operation);
  }
  const bool whole = stored_bytes(effect.stored) == operation.buffer.length;
  world_.timeline.require(whole && (!is_atomic(operation) || found == effect.found),
                          "promise 3: {} reported what did not happen at its target", operation);
}

void AccessCheck::check_refusal(const Operation& operation) {
  const Region* region = operation.region;
  bool deserved = true;
  if (operation.ended_with(Cause::bad_key)) {
    deserved = region == nullptr || region->closing != 0 || !region->owner->present() ||
               world_.superseded(region->owner->agent()) ||
               world_.superseded(operation.owner->agent()) || operation.was_refused_by_zombie;
  } else if (operation.ended_with(Cause::out_of_bounds)) {
    deserved = region != nullptr && !in_bounds(operation);
  } else if (operation.ended_with(Cause::access_denied)) {
    deserved = region != nullptr && !has_right(operation);
  }
  world_.timeline.require(deserved, "promise 3: {} was wrongly refused with {}", operation,
                          operation.report->cause);
}

}  // namespace orrery::sim
