#include "core/endpoint/sweeper.hpp"

namespace orrery::core {
namespace {

/// Nothing is forgotten until there are this many names beyond the job's, or hardly any are left.
constexpr std::size_t strangers_kept = 16384;
constexpr std::size_t names_in_a_sweep = 4096;
constexpr std::size_t least_vacancies = 1024;
constexpr Duration sweep_interval = 1s;
/// Until then, a leaver's address still gives `peer_left`.
constexpr TimeLimit least_absence = at_least(30s);
constexpr std::size_t least_leavers_to_forget = 64;

/// What such an endpoint is in the midst of may name any peer.
bool is_in_a_copy(const Endpoint& endpoint) {
  return !endpoint.copies.empty() || endpoint.stranded_slices > 0;
}

void for_each_peer_in_use(const Endpoint& endpoint, const auto& add) {
  for (const auto& [context, members] : endpoint.members) members.for_each(add);
  const auto is_lost = [](const PeerRecord& record) {
    return record.quarantine || record.is_bygone_leaver;
  };
  for (const wire::PeerRange peers : endpoint.peers.where(is_lost))
    std::ranges::for_each(peers.each(), add);
  std::ranges::for_each(endpoint.matcher.undrained, add);
}

}  // namespace

void Sweeper::tick() {
  endpoints_.for_each([&](Endpoint& endpoint) { forget_leavers(endpoint); });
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
  for (const wire::MachineId name : directory_.vacant_names())
    tell_of_vacancy(survivor, {name, wire::no_slot});
}

void Sweeper::tell_of_vacancy(const Endpoint& endpoint, wire::PeerId name) {
  if (!endpoint.session) return;
  environment_.host.acquaint(*endpoint.session, {.kind = wire::ReportKind::vacancy, .peer = name});
}

void Sweeper::forget_leavers(Endpoint& endpoint) {
  if (endpoint.acquaintances.size() < 2 * endpoint.acquaintances_kept + least_leavers_to_forget ||
      !endpoint.session || is_in_a_copy(endpoint) || !endpoint.withheld.empty()) {
    return;
  }
  std::set<wire::PeerId> in_use;
  for_each_peer_in_use(endpoint, [&](wire::PeerId peer) { in_use.insert(peer); });
  std::erase_if(endpoint.acquaintances, [&](wire::PeerId name) {
    const wire::PeerId peer = directory_.peer_named(name);
    const Member* member = directory_.find(peer);
    if (member == nullptr || member->state != wire::MemberState::left || in_use.contains(peer) ||
        in_use.contains(name) || endpoint.unenrolled.contains(peer.machine)) {
      return false;
    }
    endpoint.peers.set(peer, &PeerRecord::was_heard, false);
    endpoint.peers.set(peer, &PeerRecord::named_successor, std::nullopt);
    standings_.forget(endpoint, peer);
    tell_of_vacancy(endpoint, name);
    return true;
  });
  endpoint.acquaintances_kept = endpoint.acquaintances.size();
}

bool Sweeper::is_short_of_names() const {
  const std::size_t many =
      std::min(directory_.job_size() + strangers_kept, wire::machine_limit - names_in_a_sweep);
  return directory_.names() >= many && directory_.vacancies() < least_vacancies;
}

bool Sweeper::has_endpoint_in_a_copy() const {
  return endpoints_.any_seat([&](const SlotState& seat) { return is_in_a_copy(*seat.endpoint); });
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
    for_each_peer_in_use(endpoint, [&](wire::PeerId peer) { machines.insert(peer.machine); });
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
    std::erase_if(endpoint.acquaintances,
                  [&](wire::PeerId name) { return name.machine == machine.id; });
    tell_of_vacancy(endpoint, {machine.id, wire::no_slot});
  });
  ledger_.note_vacancy(machine);
  directory_.vacate(machine);
}

}  // namespace orrery::core
