#include "rank/collective/whereabouts.hpp"

#include <bit>
#include <map>

#include "wire/address_marks.hpp"
#include "wire/blame.hpp"

namespace orrery::rank {

Whereabouts whereabouts_of(const wire::EndpointAddress& address) {
  const wire::PeerId place{address.agent.machine, address.slot};
  if (!wire::is_further(address)) return {address.agent.job, place};
  return {address.agent.job, place, wire::first_of_tenure(address.generation),
          address.agent.seated_at};
}

Whereabouts whereabouts_of(const Members& members, std::uint64_t job, Rank rank) {
  if (members.by_address())
    return whereabouts_of(std::bit_cast<wire::EndpointAddress>(members.addresses[rank.value]));
  return {job, members.table.peer_of(rank)};
}

std::vector<int> machines_of(std::span<const Whereabouts> members, const wire::JobTable& own_job) {
  // All members must agree, and none knows how another job's machines are divided.
  const bool is_of_one_job = std::ranges::all_of(members, [&](const Whereabouts& member) {
    return member.job == own_job.machines.front().job;
  });
  const wire::EngineMap engines = is_of_one_job ? own_job.engines : wire::EngineMap{};
  std::vector<int> machines;
  std::map<std::pair<std::uint64_t, wire::MachineId>, int> names;
  for (const auto& [job, place, tenure, seated_at] : members)
    machines.push_back(
        names.try_emplace({job, engines.machine_of(place.machine)}, names.size()).first->second);
  return machines;
}

std::uint64_t fingerprint_of(std::span<const Whereabouts> members) {
  using wire::stir;
  std::uint64_t state = 0;
  for (const auto& [job, place, tenure, seated_at] : members) {
    state = stir(stir(state, job), std::uint64_t{tenure} << 32 | place.packed());
    state = stir(state, static_cast<std::uint64_t>(seated_at.count()));
  }
  return state;
}

}  // namespace orrery::rank
