// The machines and endpoints that this agent can name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "core/membership/machine.hpp"
#include "wire/job_table.hpp"

namespace orrery::core {

/// Up to this many machines, an agent can afford to ping or tell them all at once.
inline constexpr std::size_t few_machines = 64;

/// A machine's record is made when it is first needed, so state follows business, not job size.
class Directory {
 public:
  Directory(std::shared_ptr<const wire::JobTable> table, wire::MachineId self);

  /// The id must be known.
  Machine& operator[](wire::MachineId id) {
    Machine* machine = machines_[id.value].get();
    return machine != nullptr ? *machine : make_record(id, table_->machines[id.value]);
  }
  /// The same for a machine of the job, without making a record.
  [[nodiscard]] const wire::AgentId& agent_id_of(wire::MachineId id) const {
    return machines_[id.value] ? machines_[id.value]->agent_id : table_->machines[id.value];
  }
  Machine& self() { return *machines_[self_.value]; }
  [[nodiscard]] bool is_self(const Machine& machine) const { return machine.id == self_; }

  /// The place that an agent id claims, which another incarnation may hold. A machine of another
  /// job gets a place of its own, for all the agents of one launcher. Null if the agent id is
  /// impossible or `machine_limit` is reached.
  Machine* place_of(const wire::AgentId& agent_id);
  /// The machine of another job that is known by this very agent id, or null.
  Machine* stranger_with(const wire::AgentId& agent_id);
  /// Takes over an earlier agent's name for a machine, and its agent id unless the table's is
  /// later.
  void restore(wire::MachineId id, const wire::AgentId& agent_id);
  /// Forgets a machine of another job, whose name and record go to a later one. See Sweeper.
  void vacate(Machine& machine);
  /// Takes over a name that an earlier agent has vacated.
  void restore_vacancy(wire::MachineId id, const wire::AgentId& agent_id);
  [[nodiscard]] std::size_t names() const { return machines_.size(); }
  [[nodiscard]] std::size_t vacancies() const { return vacancies_.size(); }
  [[nodiscard]] const std::deque<wire::MachineId>& vacant_names() const { return vacancies_; }
  void add_predecessor(const wire::AgentId& agent) { predecessors_.push_back(agent); }
  [[nodiscard]] const std::vector<wire::AgentId>& predecessors() const { return predecessors_; }
  /// Whether it is this agent, or an earlier one with the same ledger.
  [[nodiscard]] bool is_of_this_post(Incarnation agent) {
    return agent == self().agent_id.incarnation ||
           std::ranges::count(predecessors_, agent, &wire::AgentId::incarnation) > 0;
  }

  /// Null unless the peer is known to exist, or to have existed.
  Member* find(wire::PeerId peer) {
    if (!has_record(peer.machine)) return nullptr;
    Members& members = (*this)[peer.machine].members;
    if (peer.slot.value >= members.size()) return nullptr;
    Member& member = members[peer.slot];
    return member.state != wire::MemberState::unknown ? &member : nullptr;
  }

  /// The longest start of the range whose peers differ only by their slots. Only endpoints of
  /// other machines that are present and not leaving count as alike, so that may be just the first.
  wire::PeerRange alike_from(wire::PeerRange peers);

  // Aliases (aliases.cpp).

  /// What ranks call the peer, and back. Whatever is unknown is left as it is.
  wire::PeerId name_of(wire::PeerId peer) {
    return aliases_.empty() ? peer : aliased_name_of(peer);
  }
  wire::PeerId peer_named(wire::PeerId name) {
    return aliases_.empty() ? name : aliased_peer_named(name);
  }
  /// The machine in the name of that start under the machine's present agent id. Nothing if
  /// `machine_limit` is reached.
  std::optional<wire::MachineId> alias_for(const Machine& machine, wire::Slot slot,
                                           std::uint16_t generation) {
    return alias_for(machine, machine.agent_id, slot, generation);
  }
  /// The same under another agent id.
  std::optional<wire::MachineId> alias_for(const Machine& machine, const wire::AgentId& agent_id,
                                           wire::Slot slot, std::uint16_t generation);
  void restore_alias(wire::MachineId id, const Alias& alias, const wire::AgentId& agent_id);
  /// The record of those that are gone from the first tenures. It exists if any other alias does.
  [[nodiscard]] wire::MachineId first_alias_of(wire::MachineId machine) const {
    return aliases_.at({machine, {}});
  }
  [[nodiscard]] const std::map<Alias, wire::MachineId>& aliases() const { return aliases_; }
  /// Of an answer of `alias_for`.
  Tenure tenure_under(wire::MachineId alias);
  /// What the core will know a slot's present tenant as, once it has gone.
  wire::PeerId resting_place_of(wire::PeerId tenant);

  [[nodiscard]] std::size_t job_size() const { return table_->machines.size(); }
  [[nodiscard]] wire::EngineMap engines() const { return table_->engines; }
  /// Whether that is another engine of this agent.
  [[nodiscard]] bool is_sibling(wire::MachineId id) const {
    return engines().are_siblings(id, self_);
  }
  /// Whether the way there passes no port.
  [[nodiscard]] bool is_local(wire::MachineId id) const { return id == self_ || is_sibling(id); }
  /// How many paths between engines may share a port with the one to that, itself included.
  [[nodiscard]] std::size_t paths_beside(wire::MachineId id) const {
    return is_local(id) ? 1 : job_size() * engines().per_machine();
  }
  [[nodiscard]] bool is_large_job() const { return job_size() > few_machines; }
  [[nodiscard]] bool in_job(wire::MachineId id) const { return id.value < job_size(); }
  [[nodiscard]] std::uint16_t ranks_on(wire::MachineId id) const {
    return in_job(id) ? ranks_on_[id.value] : 0;
  }
  [[nodiscard]] bool is_rank(wire::PeerId peer) const {
    return peer.slot.value < ranks_on(peer.machine);
  }
  /// Whether the whole job hears of its failure or leave. In a large job that goes for further
  /// endpoints too, so that waiting for any of them doesn't link every machine to every other.
  [[nodiscard]] bool is_announced(wire::PeerId peer) const {
    return is_rank(peer) || (is_large_job() && in_job(peer.machine));
  }
  /// The notices of a machine's departures go before all other news of it, so they tell of only so
  /// many runs. A machine that has more asks the others to open a link.
  [[nodiscard]] std::size_t announced_runs(wire::MachineId id) const {
    constexpr std::size_t runs_for_any_machine = 16;
    return runs_for_any_machine + ranks_on(id);
  }
  /// Whether the table alone says as much of this rank.
  [[nodiscard]] bool is_as_presumed(wire::PeerId rank, const Member& member) const {
    return member.state == wire::MemberState::present && member.life == wire::Life{} &&
           member.incarnation == first_start_of(rank);
  }
  /// Whether this further endpoint is in its first life, under the agent that the table names.
  [[nodiscard]] bool is_untroubled(wire::PeerId peer, const Member& member) const {
    const std::uint16_t first = wire::first_of_tenure(member.life.value);
    return member.state == wire::MemberState::present && member.life.value == first &&
           member.incarnation ==
               wire::incarnation_of(table_->machines[peer.machine.value], peer.slot, first);
  }
  [[nodiscard]] Incarnation first_start_of(wire::PeerId rank) const {
    return wire::incarnation_of(table_->machines[rank.machine.value], rank.slot, 0);
  }
  /// The machine `distance` places after this one, around the job.
  [[nodiscard]] wire::MachineId after_self(std::size_t distance) const {
    return {static_cast<std::uint16_t>((self_.value + distance) % job_size())};
  }

  /// Every record made so far. It may grow during a loop, so index it.
  [[nodiscard]] const std::vector<Machine*>& met() const { return met_; }
  void meet_whole_job();
  /// For each tick. No reference to a Member outlasts it.
  void fold_members();

  [[nodiscard]] Duration job_age_at_start() const { return table_->age; }
  [[nodiscard]] Duration seated_over() const { return table_->seated_over; }
  /// The table with the agent ids as they are now.
  [[nodiscard]] wire::JobTable current_table() const;

 private:
  Machine& make_record(wire::MachineId id, const wire::AgentId& agent_id);
  [[nodiscard]] bool has_record(wire::MachineId id) const {
    return in_job(id) || (id.value < machines_.size() && machines_[id.value]);
  }
  wire::PeerId aliased_name_of(wire::PeerId peer);
  wire::PeerId aliased_peer_named(wire::PeerId name);
  void presume_ranks(Machine& machine) const;

  std::shared_ptr<const wire::JobTable> table_;
  wire::MachineId self_;
  std::vector<std::uint16_t> ranks_on_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<Machine*> met_;
  /// By their job, their number in it, and when their launcher took that place.
  absl::flat_hash_map<std::tuple<std::uint64_t, std::uint16_t, Duration::rep>, wire::MachineId>
      strangers_;
  std::deque<wire::MachineId> vacancies_;
  std::vector<wire::AgentId> predecessors_;
  std::map<Alias, wire::MachineId> aliases_;
};

}  // namespace orrery::core
