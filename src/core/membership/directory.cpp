#include "core/membership/directory.hpp"

namespace orrery::core {

Directory::Directory(std::shared_ptr<const wire::JobTable> table, wire::MachineId self)
    : table_(std::move(table)), self_(self), ranks_on_(job_size()), machines_(job_size()) {
  for (const wire::PeerId rank : table_->ranks) ++ranks_on_[rank.machine.value];
  make_record(self, table_->machines[self.value]);
}

Machine* Directory::place_of(const wire::Card& card) {
  if (card.job == self().card.job) return in_job(card.machine) ? &(*this)[card.machine] : nullptr;
  if (const auto known = strangers_.find(card.incarnation.value); known != strangers_.end()) {
    return &(*this)[known->second];
  }
  if (machines_.size() == wire::machine_limit) return nullptr;
  const wire::MachineId id{static_cast<std::uint16_t>(machines_.size())};
  machines_.emplace_back();
  strangers_.emplace(card.incarnation.value, id);
  return &make_record(id, card);
}

void Directory::meet_whole_job() {
  for (std::size_t distance = 0; distance < job_size(); ++distance) (*this)[after_self(distance)];
}

wire::JobTable Directory::current_table() const {
  wire::JobTable table = *table_;
  for (const Machine* machine : met_) {
    if (in_job(machine->id)) table.machines[machine->id.value] = machine->card;
  }
  return table;
}

Machine& Directory::make_record(wire::MachineId id, const wire::Card& card) {
  Machine& machine = *(machines_[id.value] = std::make_unique<Machine>());
  machine.id = id;
  machine.card = card;
  // Ranks count as present from the start: their agent holds messages until they attach.
  for (wire::Slot slot; slot.value < ranks_on(id); ++slot.value) {
    machine.members.push_back(
        {wire::incarnation_of(card, slot, 0), {}, wire::MemberState::present});
  }
  met_.push_back(&machine);
  return machine;
}

}  // namespace orrery::core
