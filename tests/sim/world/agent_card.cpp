// The agent's registrations, and the keys of its slices.
//
// With `World::has_cards`, these follow a card's rules. A key stands for pages, has rights, takes
// time and may fail late, and some memory can't be registered at all. A remote key works until its
// revocation has ended, whether or not the agent runs.
#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

constexpr Duration longest_registration = 1ms;
constexpr Duration longest_revocation = 5ms;

}  // namespace

std::optional<core::MemoryKey> Agent::register_memory(core::SessionId session, wire::Extent memory,
                                                      core::MemoryUse use, Access rights) {
  Random& random = world_.random();
  if (world_.has_cards && random.one_in(8)) return std::nullopt;
  const auto key =
      registrations_.add(session, memory, world_.has_cards ? rights : Access::read_write);
  world_.timeline.require(key.has_value(), "contract: site {} registered past its budget", site_);
  if (!key || !world_.has_cards) return key;
  net::Registrations::Range& range = registrations_[*key];
  range.page_changes = process_of(session).memory.newest_in(memory);
  range.ready_at = world_.now() + random.up_to(longest_registration);
  if (random.one_in(8)) failing_keys_.insert(*key);
  if (use == core::MemoryUse::region)
    world_.timeline.at(*range.ready_at, [this] { handle_soon([] {}); });
  return key;
}

core::KeyState Agent::state_of(core::MemoryKey key, Access needed) {
  if (!world_.has_cards) return core::KeyState::ready;
  const net::Registrations::Range& range = registrations_[key];
  const core::KeyState state =
      range.state(needed, process_of(range.session).memory.newest_in(range.memory), world_.now());
  const bool has_failed = state == core::KeyState::ready && failing_keys_.contains(key);
  return has_failed ? core::KeyState::unusable : state;
}

void Agent::deregister_memory(core::MemoryKey key) {
  failing_keys_.erase(key);
  registrations_.remove(key);
}

/// Returns when the keys are ready. If one of them fails, the job is changed to be copied.
Instant Agent::use_keys(core::SliceJob& job, Access needed) {
  const bool is_allowed = registrations_.allow(job, needed);
  world_.timeline.require(is_allowed, "contract: site {} posted a slice without its keys", site_);
  Instant ready_at = world_.now();
  if (!world_.has_cards || !is_allowed) return ready_at;
  const Memory::Block* block = process_of(job.session).memory.find(job.memory).block;
  for (const core::MemoryKey key : job.keys) {
    const net::Registrations::Range& range = registrations_[key];
    world_.timeline.require(block == nullptr || block->serial <= range.page_changes,
                            "promise 1: site {} posted a slice with the key of old pages", site_);
    ready_at = std::max(ready_at, range.ready_at.value());
    job.registered &= !failing_keys_.contains(key);
  }
  return ready_at;
}

std::optional<core::Opening> Agent::expect_slice(wire::MachineId machine,
                                                 const core::SliceJob& job) {
  core::SliceJob opened = job;
  const Instant ready_at = use_keys(opened, Access::write);
  world_.timeline.trace("site {} asks machine {} for {} B", site_, machine.value,
                        job.memory.length);
  ++slices_asked_for_;
  const bool needs_card = world_.has_cards && machine != self_;
  if (needs_card) opened.remote_key = {slices_asked_for_};
  wires_[machine].expected.emplace(job.slice, opened);
  if (needs_card && opened.registered && !job.guarded)
    wires_[machine].exposed.emplace(job.slice, opened);
  const core::Opening opening{opened.remote_key, opened.registered};
  if (!needs_card || ready_at == world_.now()) return opening;
  world_.timeline.at(ready_at, [=, this, slice = job.slice] {
    handle_soon([=, this] { engine_->slice_opened(machine, slice, opening); });
  });
  return std::nullopt;
}

void Agent::send_slice(wire::MachineId machine, const core::SliceJob& job) {
  core::SliceJob sent = job;
  const Instant ready_at = use_keys(sent, Access::read);
  if (machine == self_ || ready_at == world_.now()) return queue_slice(machine, sent);
  world_.timeline.at(ready_at, [=, this, control = wires_[machine].control] {
    handle_soon([=, this] {
      if (control->open) queue_slice(machine, sent);
    });
  });
}

void Agent::forget_slice(wire::MachineId machine, wire::SliceId slice) {
  const bool unclaimed = wires_[machine].expected.erase(slice) == 1;
  world_.timeline.require(unclaimed, "contract: a slice for site {} was sent and refused", site_);
  if (const auto job = wires_[machine].exposed.extract(slice)) revoke(machine, job.mapped(), false);
}

bool Agent::has_exposed_slices() const {
  return world_.has_cards &&
         std::ranges::any_of(wires_, [](const auto& to) { return !to.second.exposed.empty(); });
}

bool Agent::takes_while_paused(const Socket& socket, const Segment& segment) {
  if (state_ != State::paused || segment.kind != Segment::Kind::piece || !holdups_.empty())
    return false;
  return std::ranges::any_of(connections_, [&](const auto& connection) {
    return connection->socket.get() == &socket &&
           wires_[connection->machine].exposed.contains(segment.slice.slice);
  });
}

/// The card touches the memory at the last moment, so that must still be lent. Unless the source
/// has refused the slice, it even `stores` other bytes there.
void Agent::revoke(wire::MachineId machine, const core::SliceJob& job, bool stores) {
  revoking_.insert(job.slice);
  world_.timeline.after(world_.random().up_to(longest_revocation), [=, this] {
    if (!alive()) return;
    std::vector bytes(job.memory.length, std::byte{0xEE});
    Process& target = process_of(job.session);
    stores ? target.write(job.memory.address, bytes) : target.read(job.memory.address, bytes);
    handle_soon([=, this] {
      revoking_.erase(job.slice);
      engine_->slice_released(machine, job.slice);
    });
  });
}

/// For a connection that has ended. The card goes on for a while with what it was given.
void Agent::stop_card(wire::MachineId machine, const Wires& wires) {
  for (const auto& [slice, job] : wires.exposed) {
    if (!stranded_targets_.contains(slice)) revoke(machine, job, true);
  }
  for (const auto& lane : wires.sending) {
    if (!world_.has_cards || !lane->socket || lane->jobs.empty()) continue;
    const core::SliceJob job = lane->jobs.front();
    if (!job.registered || !stranded_sources_.insert(job.slice_ack).second) continue;
    world_.timeline.after(world_.random().up_to(longest_revocation), [=, this] {
      if (!alive()) return;
      std::vector<std::byte> bytes(job.memory.length);
      process_of(job.session).read(job.memory.address, bytes);
      handle_soon([=, this] {
        stranded_sources_.erase(job.slice_ack);
        engine_->slice_sent(machine, job.slice_ack);
      });
    });
  }
}

}  // namespace orrery::sim
