#include "core/membership/directory.hpp"

namespace orrery::core {
namespace {

auto post_of(const wire::AgentId& agent_id) {
  return std::tuple{agent_id.job, agent_id.machine.value, agent_id.seated_at.count()};
}

}  // namespace

Directory::Directory(std::shared_ptr<const wire::JobTable> table, wire::MachineId self)
    : table_(std::move(table)), self_(self), ranks_on_(job_size()), machines_(job_size()) {
  for (const wire::PeerId rank : table_->ranks) ++ranks_on_[rank.machine.value];
  make_record(self, table_->machines[self.value]);
}

Machine* Directory::place_of(const wire::AgentId& agent_id) {
  if (agent_id.job == self().agent_id.job)
    return in_job(agent_id.machine) ? &(*this)[agent_id.machine] : nullptr;
  if (const auto known = strangers_.find(post_of(agent_id)); known != strangers_.end()) {
    return &(*this)[known->second];
  }
  if (!vacancies_.empty()) {
    Machine& machine = (*this)[vacancies_.front()];
    vacancies_.pop_front();
    machine.agent_id = agent_id;
    strangers_.emplace(post_of(agent_id), machine.id);
    return &machine;
  }
  if (machines_.size() == wire::machine_limit) return nullptr;
  const wire::MachineId id{static_cast<std::uint16_t>(machines_.size())};
  machines_.emplace_back();
  return &make_record(id, agent_id);
}

Machine* Directory::stranger_with(const wire::AgentId& agent_id) {
  const auto known = strangers_.find(post_of(agent_id));
  if (known == strangers_.end()) return nullptr;
  Machine& machine = (*this)[known->second];
  return machine.agent_id == agent_id ? &machine : nullptr;
}

void Directory::restore(wire::MachineId id, const wire::AgentId& agent_id) {
  if (!in_job(id)) {
    if (id.value >= machines_.size()) machines_.resize(id.value + 1);
    // A survivor enrolls the members of a group again only when it next uses that.
    make_record(id, agent_id).named_for_good = true;
  } else if (Machine& machine = (*this)[id]; agent_id.succeeds(machine.agent_id)) {
    machine.agent_id = agent_id;
    presume_ranks(machine);
  }
}

void Directory::vacate(Machine& machine) {
  const auto place = strangers_.find(post_of(machine.agent_id));
  if (place != strangers_.end() && place->second == machine.id) strangers_.erase(place);
  machine = {
      .id = machine.id, .agent_id = machine.agent_id, .link = {.listed = machine.link.listed}};
  vacancies_.push_back(machine.id);
}

void Directory::restore_vacancy(wire::MachineId id, const wire::AgentId& agent_id) {
  restore(id, agent_id);
  vacate((*this)[id]);
}

wire::PeerRange Directory::alike_from(wire::PeerRange peers) {
  const auto [id, first] = peers.first;
  if (peers.size() == 1 || id == self_ || find(peers.first) == nullptr) return peers.first;
  Machine& machine = (*this)[id];
  const bool are_ranks = is_rank(peers.first);
  // The names of endpoints in slots that have been used again need not be consecutive.
  if (!are_ranks && (machine.alias || !machine.aliases.empty())) return peers.first;
  // Every endpoint here asks the same.
  if (!machine.alike || !machine.alike->contains(first)) {
    const auto folded = [&](wire::Slot slot) {
      return MemberFolding::fold(slot, machine.members[slot]);
    };
    const Member model = folded(first);
    if (model.state != wire::MemberState::present || model.is_done_sending || model.foretold)
      return peers.first;
    const std::size_t end = are_ranks ? ranks_on(id) : machine.members.size();
    wire::Slot last = first;
    while (last.value + 1U < end && folded(last + 1) == model) ++last.value;
    machine.alike = {first, last};
  }
  return {peers.first, {id, std::min(peers.last.slot, machine.alike->last)}};
}

void Directory::meet_whole_job() {
  for (std::size_t distance = 0; distance < job_size(); ++distance) (*this)[after_self(distance)];
}

void Directory::fold_members() {
  for (Machine* machine : met_) machine->members.fold();
  for (const auto& [alias, id] : aliases_) machines_[id.value]->members.fold();
}

wire::JobTable Directory::current_table() const {
  wire::JobTable table = *table_;
  for (const Machine* machine : met_) {
    if (in_job(machine->id)) table.machines[machine->id.value] = machine->agent_id;
  }
  return table;
}

Machine& Directory::make_record(wire::MachineId id, const wire::AgentId& agent_id) {
  Machine& machine = *(machines_[id.value] = std::make_unique<Machine>());
  machine.id = id;
  machine.agent_id = agent_id;
  presume_ranks(machine);
  if (!in_job(id)) strangers_.try_emplace(post_of(agent_id), id);
  met_.push_back(&machine);
  return machine;
}

/// Ranks count as present from the start: their agent holds messages until they attach.
void Directory::presume_ranks(Machine& machine) const {
  for (wire::Slot slot; slot.value < ranks_on(machine.id); ++slot.value)
    machine.make_member(slot) = Member::presumed(machine.agent_id, slot, 0);
}

}  // namespace orrery::core
