#include "wire/job_table.hpp"

#include <algorithm>

namespace orrery::wire {
namespace {

struct Header {
  std::uint32_t machines = 0;
  std::uint32_t ranks = 0;
  Duration age{};
  SharedSettings settings;
  EngineMap engines;
  Duration seated_over{};
  std::uint64_t cards = 0;
};

bool is_possible(Duration age) {
  return age >= 0ns && age <= job_age_limit;
}

Outcome<> check(const JobTable& table) {
  if (!is_possible(table.age) || !is_possible(table.seated_over))
    return failure("the job's table has an impossible age");
  for (std::size_t index = 0; index < table.machines.size(); ++index) {
    const AgentId& agent_id = table.machines[index];
    if (agent_id.machine.value != index || agent_id.job != table.machines[0].job ||
        !is_possible(agent_id.seated_at)) {
      return failure("the job's table has a stray card for machine {}", index);
    }
  }
  std::vector<std::size_t> slots_used(table.machines.size());
  for (const PeerId rank : table.ranks) {
    if (rank.machine.value >= slots_used.size() || rank.slot == no_slot ||
        rank.slot.value != slots_used[rank.machine.value]++) {
      return failure("the job's table has a stray rank on machine {}", rank.machine.value);
    }
  }
  if (table.engines == EngineMap{}) return {};
  const EngineMap map = table.engines;
  const std::size_t entries = table.machines.size();
  if ((entries != map.machines && entries != map.machines * map.per_machine()) ||
      map !=
          EngineMap::dividing(map.machines, table.ranks.size() / map.machines, map.per_machine()))
    return failure("the job's table has impossible engines");
  return {};
}

}  // namespace

JobTable JobTable::by_engine() const {
  JobTable table = *this;
  for (std::size_t index = 1; index < engines.per_machine(); ++index) {
    for (AgentId agent_id : machines) {
      // Those of its endpoints take the lower 32 bits.
      agent_id.incarnation.value += std::uint64_t{index} << 40;
      agent_id.address.port += index;
      agent_id.machine = engines.engine(agent_id.machine, index);
      table.machines.push_back(agent_id);
    }
  }
  for (PeerId& rank : table.ranks) rank = engines.by_engine(rank);
  return table;
}

JobTable JobTable::by_machine() const {
  JobTable table = *this;
  table.machines.resize(machine_count());
  for (PeerId& rank : table.ranks) rank = engines.by_machine(rank);
  return table;
}

/// The nearest neighbours watch the place all the time, so they are the least likely to be behind.
std::vector<AgentId> JobTable::witnesses_for(MachineId machine) const {
  std::vector<AgentId> witnesses;
  for (const std::size_t distance : {std::size_t{1}, std::size_t{2}, machines.size() - 1}) {
    const AgentId& agent_id = machines[(machine.value + distance) % machines.size()];
    if (agent_id.machine != machine && std::ranges::count(witnesses, agent_id) == 0)
      witnesses.push_back(agent_id);
  }
  return witnesses;
}

void JobTable::catch_up_with(const JobTable& other) {
  if (other.machines.size() != machines.size() || other.machines[0].job != machines[0].job) return;
  age = std::max(age, other.age);
  for (AgentId& agent_id : machines) {
    const AgentId& theirs = other.machines[agent_id.machine.value];
    if (theirs.succeeds(agent_id)) agent_id = theirs;
  }
}

void JobTable::seat(AgentId agent_id) {
  AgentId& place = machines[agent_id.machine.value];
  age = std::max(age, place.seated_at) + 1ns;
  seated_over = place.seated_at;
  agent_id.job = place.job;
  agent_id.seated_at = age;
  agent_id.replacements = 0;
  place = agent_id;
}

std::vector<std::byte> JobTable::encode() const {
  const Header header{static_cast<std::uint32_t>(machines.size()),
                      static_cast<std::uint32_t>(ranks.size()),
                      age,
                      settings,
                      engines,
                      seated_over,
                      cards.size()};
  std::vector<std::byte> bytes;
  for (const ByteView part : {bytes_of(header), std::as_bytes(std::span{machines}),
                              std::as_bytes(std::span{cards}), std::as_bytes(std::span{ranks})})
    bytes.insert(bytes.end(), part.begin(), part.end());
  return bytes;
}

Outcome<JobTable> JobTable::decode(ByteView bytes) {
  const auto header = take<Header>(bytes);
  if (!header || header->machines == 0 || header->machines >= machine_limit ||
      header->cards > header->machines ||
      bytes.size() != header->machines * sizeof(AgentId) + header->cards * sizeof(Cards) +
                          header->ranks * sizeof(PeerId)) {
    return failure("the job's table has the wrong length");
  }
  JobTable table{.age = header->age,
                 .settings = header->settings,
                 .seated_over = header->seated_over,
                 .engines = header->engines};
  while (table.machines.size() < header->machines) table.machines.push_back(*take<AgentId>(bytes));
  while (table.cards.size() < header->cards) table.cards.push_back(*take<Cards>(bytes));
  while (const auto rank = take<PeerId>(bytes)) table.ranks.push_back(*rank);
  return check(table).map([&] { return std::move(table); });
}

}  // namespace orrery::wire
