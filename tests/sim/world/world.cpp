#include "sim/world/world.hpp"

#include <fmt/ranges.h>

namespace orrery::sim {
namespace {

/// How long an agent may take to see that a process has ended.
constexpr Duration noticing_time = 2ms;

/// In the simulation, a job's number tells where its machines are.
Site site_of(const wire::AgentId& agent_id) {
  return agent_id.job - 1 + agent_id.machine.value;
}

}  // namespace

World::World(const Layout& layout)
    : timeline(layout.seed, layout.verbose),
      network(timeline, outages, layout.network, layout.machines + layout.strangers),
      settings(layout.settings),
      loop_time(layout.loop_time),
      rank_delay(layout.rank_delay),
      messages_before_ring(layout.messages_before_ring),
      has_stripes(layout.stripes),
      messages_before_connection(layout.messages_before_connection),
      ranks_per_machine(layout.ranks_per_machine),
      sites_(layout.machines + layout.strangers) {
  timeline.trace("WORLD {}+{} machines, latency {} us, {}% loss, {}% late, {}% repeated",
                 layout.machines, layout.strangers, layout.network.latency / 1us,
                 layout.network.loss, layout.network.reordering, layout.network.duplication);
  timeline.trace("WORLD {} B/us, up to {} us of jitter, a cap of {} envelopes",
                 layout.network.bytes_per_microsecond, layout.network.jitter / 1us,
                 settings.envelope_limit);
  start_job(0, layout.machines, layout.engines);
  start_job(layout.machines, layout.strangers);
  for (Site site = 0; layout.attached && site < sites(); ++site) {
    for (wire::Slot slot; slot.value < ranks_per_machine; ++slot.value) agent(site).attach(slot);
  }
}

void World::start_job(Site first, std::size_t machines, wire::EngineMap engines) {
  const auto table = std::make_shared<wire::JobTable>(wire::JobTable{.engines = engines});
  for (wire::MachineId id; id.value < machines; ++id.value) {
    table->machines.push_back(
        {first + 1, {random().next()}, network.new_address(first + id.value), id});
    for (wire::Slot slot; slot.value < ranks_per_machine; ++slot.value) {
      table->ranks.push_back({id, slot});
    }
  }
  for (const wire::AgentId& agent_id : table->machines) {
    sites_[site_of(agent_id)].agent =
        &agents.emplace_back(*this, site_of(agent_id), table, agent_id.machine);
    agents.back().inherit({});
  }
}

bool World::run_until(const std::function<bool()>& holds, Duration limit, Duration interval) {
  for (const Instant end = now() + limit; timeline.violation().empty(); run_for(interval)) {
    if (holds()) return true;
    if (now() >= end) break;
  }
  return false;
}

Process& World::rank(std::size_t rank) {
  return *agent(rank / ranks_per_machine)
              .occupant({static_cast<std::uint16_t>(rank % ranks_per_machine)});
}

Agent& World::agent_named(Agent& namer, wire::MachineId machine) {
  if (machine == namer.agent_id().machine) return namer;
  if (namer.in_job(machine)) return agent(site_of(namer.table().machines[machine.value]));
  // Each launcher of a stranger has a number of its own, and so has each alias.
  return last_with_ledger_of(namer.engine().directory()[machine].agent_id);
}

Agent& World::agent_named(Agent& namer, wire::PeerId peer) {
  if (!namer.in_job(peer.machine) || namer.is_rank(peer) ||
      peer.machine == namer.agent_id().machine)
    return agent_named(namer, peer.machine);
  wire::AgentId original = namer.table().machines[peer.machine.value];
  original.seated_at = 0ns;
  return last_with_ledger_of(original);
}

Agent& World::last_with_ledger_of(const wire::AgentId& agent_id) {
  return *std::find_if(agents.rbegin(), agents.rend(), [&](const Agent& other) {
    return other.agent_id().shares_ledger_with(agent_id);
  });
}

const Process* World::last_tenant_before(const Agent& agent, wire::Slot slot) const {
  const Process* last = nullptr;
  for (const Agent& earlier : agents) {
    if (&earlier == &agent) break;
    if (earlier.agent_id().shares_ledger_with(agent.agent_id()) &&
        earlier.occupant(slot) != nullptr)
      last = earlier.occupant(slot);
  }
  return last;
}

Agent& World::agent_believed(Agent& namer, wire::MachineId machine) {
  if (const auto alias = namer.engine().directory()[machine].alias) machine = alias->machine;
  return *std::ranges::find(agents, namer.engine().directory()[machine].agent_id, &Agent::agent_id);
}

bool World::names(const Process& namer, wire::PeerId name, const Process& other) {
  Agent& here = namer.agent();
  if (name.slot != other.id().slot) return false;
  if (!here.alive() && !here.in_job(name.machine)) {
    const auto line = std::ranges::find(here.ledger(), wire::PeerId{name.machine, wire::no_slot},
                                        &wire::LedgerLine::peer);
    return line != here.ledger().end() &&
           line->agent_id.shares_ledger_with(other.agent().agent_id());
  }
  return agent_named(here, name.machine).site() == other.agent().site();
}

bool World::deals_with_zombie(Agent& namer, wire::MachineId machine) {
  if (agent_named(namer, machine).agent_id().original()) return false;
  Agent& believed = agent_believed(namer, machine);
  return believed.alive() && superseded(believed);
}

void World::kill(Process& process) {
  timeline.trace("FAULT {} is killed", process);
  process.become(Process::State::dead);
  timeline.after(random().up_to(noticing_time),
                 [&process] { process.agent().notice_death(process); });
  faulted();
}

void World::fail_after_leaving(Process& process) {
  timeline.trace("{} fails after leaving", process);
  process.failed_after_leaving = has_restarted_a_leaver_ = true;
  process.failed_at = now();
  process.agent().notice_exit({.slot = process.id().slot, .restarts = 1});
}

Process* World::restart_leaver(Process& process) {
  if (!process.failed_after_leaving) fail_after_leaving(process);
  return process.agent().attach(process.id().slot);
}

void World::stop(Process& process) {
  timeline.trace("FAULT {} is stopped", process);
  process.become(Process::State::stopped);
  faulted();
}

void World::resume(Process& process) {
  if (process.state != Process::State::stopped) return;
  timeline.trace("FAULT {} runs again", process);
  process.become(Process::State::running);
  faulted();
}

void World::pause(Site site, bool clock_runs) {
  timeline.trace("FAULT site {} is paused{}", site, clock_runs ? "" : ", and so is its clock");
  agent(site).pause(clock_runs);
  set_outage(site, Outage::Kind::pause);
}

void World::wake(Agent& sleeper) {
  if (sleeper.state() != Agent::State::paused || sleeper.is_waking()) return;
  timeline.trace("FAULT site {} wakes{}", sleeper.site(), superseded(sleeper) ? ", a zombie" : "");
  // The outage of a zombie ended when its successor started, but those who address it see it wake.
  superseded(sleeper) ? faulted() : set_outage(sleeper.site(), std::nullopt);
  sleeper.wake();
}

void World::suspend(Duration length, Duration skew, bool meets_other_faults) {
  timeline.trace("FAULT the job is suspended for {:.3f} s", seconds(length));
  const Duration in_stopping = random().up_to(skew);
  for (Site site = 0; site < sites(); ++site) {
    Agent& sleeper = agent(site);
    const Duration wakes_after = in_stopping + length + random().up_to(skew - in_stopping);
    timeline.after(random().up_to(in_stopping), [=, this, &sleeper, end = now() + wakes_after] {
      if (sleeper.state() != Agent::State::running || superseded(sleeper)) return;
      pause(site);
      sites_[site].outage->excuses_errors = meets_other_faults;
      timeline.at(end, [this, &sleeper] { wake(sleeper); });
    });
  }
}

void World::crash(Site site, bool powered) {
  timeline.trace("FAULT site {} loses its {}", site, powered ? "agent" : "power");
  agent(site).crash(powered);
  set_outage(site, Outage::Kind::crash);
}

Agent& World::replace_agent(Site site) {
  const Agent& predecessor = agent(site);
  wire::JobTable table = predecessor.table();
  table.age = predecessor.job_age_at_launcher();
  wire::AgentId& agent_id = table.machines[predecessor.agent_id().machine.value];
  agent_id.incarnation = {random().next()};
  ++agent_id.replacements;
  return start_successor(site, std::move(table));
}

Agent& World::restart(Site site, wire::JobTable table, bool new_address) {
  wire::AgentId agent_id = agent(site).agent_id();
  agent_id.incarnation = {random().next()};
  if (new_address) agent_id.address = network.new_address(site);
  table.seat(agent_id);
  return start_successor(site, std::move(table));
}

void World::seat_again(Agent& outranked) {
  timeline.trace("FAULT site {} asks for a new seat", outranked.site());
  for (Observer* observer : observers) observer->rejoining(outranked);
  if (superseded(outranked)) return outranked.crash(true);
  wire::JobTable table = outranked.table();
  table.age = outranked.job_age_at_launcher();
  wire::AgentId agent_id = outranked.agent_id();
  agent_id.incarnation = {random().next()};
  table.seat(agent_id);
  const std::set<wire::Slot> slots = outranked.present_slots();
  outranked.crash(true);
  Agent& successor = start_successor(outranked.site(), std::move(table));
  if (populate) return populate(successor, outranked);
  for (const wire::Slot slot : slots) successor.attach(slot);
}

Agent& World::start_successor(Site site, wire::JobTable table) {
  const wire::AgentId agent_id = table.machines[agent(site).agent_id().machine.value];
  timeline.trace("FAULT site {} restarts at port {}, seated at {:.6f} + {}", site,
                 agent_id.address.port, seconds(agent_id.seated_at), agent_id.replacements);
  Agent& predecessor = agent(site);
  set_outage(site, Outage::Kind::crash);
  set_outage(site, std::nullopt);
  sites_[site].agent = &agents.emplace_back(
      *this, site, std::make_shared<wire::JobTable>(std::move(table)), agent_id.machine);
  agent(site).inherit(agent_id.shares_ledger_with(predecessor.agent_id())
                          ? predecessor.ledger()
                          : std::vector<wire::LedgerLine>{});
  return agent(site);
}

Outage& World::cut(const std::vector<Site>& near, const std::vector<Site>& far, bool outward,
                   bool inward) {
  timeline.trace("FAULT cut {} {}-{} {}", near, inward ? "<" : "", outward ? ">" : "", far);
  Outage& outage = outages.begin({Outage::Kind::cut, mask(near),
                                  far.empty() ? std::vector<bool>{} : mask(far), outward, inward});
  faulted();
  return outage;
}

void World::heal(Outage& cut) {
  if (!cut.lasts()) return;
  timeline.trace("FAULT the cut from {:.6f} heals", seconds(cut.start.time_since_epoch()));
  outages.end(cut);
  faulted();
}

void World::reset_a_connection(Site site) {
  const auto other = agent(site).reset_a_connection();
  if (other) note_reset(site, *other);
}

void World::note_reset(Site site, Site other) {
  timeline.trace("FAULT a connection between sites {} and {} is reset", site, other);
  outages.end(outages.begin({Outage::Kind::reset, mask({site}), mask({other})}));
}

std::vector<bool> World::mask(const std::vector<Site>& members) const {
  std::vector<bool> result(sites());
  for (const Site site : members) result[site] = true;
  return result;
}

void World::set_outage(Site site, std::optional<Outage::Kind> kind) {
  Outage*& outage = sites_[site].outage;
  if (outage != nullptr) outages.end(*outage);
  outage = kind ? &outages.begin({*kind, mask({site})}) : nullptr;
  faulted();
}

void World::faulted() const {
  if (after_fault) after_fault();
}

}  // namespace orrery::sim
