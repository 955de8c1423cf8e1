#include "core/match/holds.hpp"

#include <ranges>

namespace orrery::core {

bool Holds::may_overtake(wire::MachineId machine, const PostedReceive& receive) const {
  const auto found = holds_.find(machine);
  if (found == holds_.end()) return true;
  return !found->second.spoiled && receive.order < found->second.first_late_order;
}

void Holds::begin(wire::MachineId machine, std::uint64_t next_order,
                  std::span<const wire::Want> wants) {
  holds_[machine] = {.first_late_order = next_order};
  send(machine, wire::Invitation::wants);
  for (const wire::Want& want : wants) send(machine, want);
}

void Holds::note_search(wire::MachineId machine, std::uint64_t last_order) {
  const auto found = holds_.find(machine);
  if (found == holds_.end()) return;
  found->second.first_late_order = last_order + 1;
  found->second.selects = true;
}

void Holds::send_back(wire::PeerId source, bool source_is_lost, std::uint64_t kept) {
  kept_at_refusal_ = kept;
  decide(wire::Decision::held);
  // The offer may have used up the want of a wildcard that still waits. The next hold will exclude
  // this source.
  if (source_is_lost && holds_.at(source.machine).selects) look_again(source);
}

void Holds::invite_all() {
  for (auto& [machine, hold] : holds_) invite(machine, hold);
  kept_at_refusal_ = 0;
}

void Holds::look_for(Context context, const PostedReceive& receive) {
  const auto [first, last] = receive.pattern.any_source()
                                 ? std::pair{holds_.begin(), holds_.end()}
                                 : holds_.equal_range(receive.pattern.source.machine);
  for (const auto& [machine, hold] : std::ranges::subrange(first, last)) {
    if (!hold.invited) send(machine, want_of(context, receive));
  }
}

void Holds::look_again(wire::PeerId source) {
  const auto found = holds_.find(source.machine);
  if (found == holds_.end()) return;
  found->second.spoiled = true;
  invite(source.machine, found->second);
}

wire::Want Holds::want_of(Context context, const PostedReceive& receive) {
  return {.source = receive.pattern.source.slot,
          .context = context,
          .tag = receive.pattern.tag,
          .ignore = receive.pattern.ignore,
          .order = receive.order};
}

void Holds::invite(wire::MachineId machine, Hold& hold) {
  if (!std::exchange(hold.invited, true)) send(machine, wire::Invitation::envelopes);
}

void Holds::decide(wire::Decision decision) {
  host_.submit(bytes_of(wire::DecisionCommand{.decision = decision}));
}

void Holds::send(wire::MachineId machine, wire::Invitation invitation) {
  host_.submit(bytes_of(wire::InvitationCommand{.invitation = invitation, .machine = machine}));
}

void Holds::send(wire::MachineId machine, const wire::Want& want) {
  host_.submit(bytes_of(wire::WantCommand{.machine = machine, .want = want}));
}

}  // namespace orrery::core
