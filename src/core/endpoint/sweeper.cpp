#include "core/endpoint/sweeper.hpp"

namespace orrery::core {
namespace {

/// Nothing is forgotten until there are this many names beyond the job's, or hardly any are left.
constexpr std::size_t strangers_kept = 16384;
constexpr std::size_t names_in_a_sweep = 4096;
constexpr std::size_t least_vacancies = 1024;
constexpr Duration sweep_interval = 1s;
/// Until then, a leaver's address still gives `peer_left`.
constexpr Duration least_absence = 30s;

void add_peers(const Endpoint& endpoint, MachineSet& machines) {
  const auto add = [&](wire::PeerId peer) { machines.insert(peer.machine); };
  for (const auto& [context, members] : endpoint.members) members.for_each(add);
  for (const auto& [peer, quarantine] : endpoint.quarantined) add(peer);
  std::ranges::for_each(endpoint.bygone_leavers, add);
  std::ranges::for_each(endpoint.matcher.undrained, add);
}

}  // namespace

void Sweeper::tick() {
  if (!is_short_of_names() || environment_.now - swept_at_ < sweep_interval) return;
  swept_at_ = environment_.now;
  const std::vector<Machine*>& records = directory_.met();
  const auto is_gone = [&](const Machine* machine) { return is_long_gone(*machine); };
  if (has_endpoint_in_a_copy() || std::ranges::none_of(records, is_gone)) return;
  const MachineSet in_use = machines_in_use();
  for (auto left = records.size(); left > 0 && directory_.vacancies() < names_in_a_sweep; --left) {
    Machine& machine = *records[next_++ % records.size()];
    if (is_long_gone(machine) && !in_use.contains(machine.id)) forget(machine);
  }
}

void Sweeper::brief(const Endpoint& survivor) {
  for (const wire::MachineId name : directory_.vacant_names()) tell_of_vacancy(survivor, name);
}

void Sweeper::tell_of_vacancy(const Endpoint& endpoint, wire::MachineId name) {
  if (!endpoint.session) return;
  environment_.host.acquaint(*endpoint.session,
                             {.kind = wire::ReportKind::vacancy, .peer = {name, {}}});
}

bool Sweeper::is_short_of_names() const {
  const std::size_t many =
      std::min(directory_.job_size() + strangers_kept, wire::machine_limit - names_in_a_sweep);
  return directory_.names() >= many && directory_.vacancies() < least_vacancies;
}

/// What such an endpoint is in the midst of may name any peer.
bool Sweeper::has_endpoint_in_a_copy() const {
  return endpoints_.any_seat([&](const SlotState& seat) {
    return !seat.endpoint->copies.empty() || seat.endpoint->stranded_slices > 0;
  });
}

bool Sweeper::is_long_gone(const Machine& machine) const {
  if (directory_.in_job(machine.id) || machine.named_for_good ||
      machine.link.state != LinkState::lost || machine.lease.held() ||
      machine.lease.age(environment_.now) < least_absence || !machine.all_have_left()) {
    return false;
  }
  const auto awaits_group = [&](const SlotState& seat) {
    return seat.endpoint->unenrolled.contains(machine.id);
  };
  return !directory_.aliases().contains({machine.id, {}}) && !endpoints_.any_seat(awaits_group);
}

MachineSet Sweeper::machines_in_use() const {
  MachineSet machines;
  endpoints_.for_each([&](const Endpoint& endpoint) {
    add_peers(endpoint, machines);
    std::set<wire::MachineId> sources;
    puller_.collect_sources(endpoint, sources);
    for (const wire::MachineId source : sources) machines.insert(source);
  });
  return machines;
}

void Sweeper::forget(Machine& machine) {
  endpoints_.for_each([&](Endpoint& endpoint) {
    endpoint.message_holders.erase(machine.id);
    standings_.forget(endpoint, machine);
    tell_of_vacancy(endpoint, machine.id);
  });
  ledger_.note_vacancy(machine);
  directory_.vacate(machine);
}

}  // namespace orrery::core
