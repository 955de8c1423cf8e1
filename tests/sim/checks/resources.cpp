#include "sim/checks/resources.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;

/// The agent may reuse a rank's room as soon as it knows that the rank has gone. A dead rank's
/// envelopes went with its memory, and a leaver only discards the reports that it has yet to read.
std::uint64_t envelopes_against_cap(const Process& process, const Load& load) {
  const core::Endpoint& endpoint = process.endpoint();
  if (process.state == Process::State::dead && (!endpoint.alive || endpoint.leave_request))
    return 0;
  if (process.present() || !endpoint.leave_request) return load.envelopes;
  return load.envelopes - process.library().load_of_reports().envelopes;
}

}  // namespace

ResourceCheck::ResourceCheck(World& world) : world_(world) {
  world_.after_flush = [this](Agent& agent) { check_budgets(agent); };
  world_.after_rank_step = [this](Process& process) { check_loads(process.agent()); };
}

void ResourceCheck::posted(Operation& operation) {
  if (operation.receive_mode == core::ReceiveMode::claim) ++claims_[&operation.owner->agent()];
}

/// A claim holds its message until that is received.
void ResourceCheck::completed(Operation& operation) {
  const bool found_nothing =
      operation.receive_mode == core::ReceiveMode::claim && !operation.succeeded();
  if (found_nothing || operation.kind == Kind::receive_claimed)
    --claims_[&operation.owner->agent()];
}

void ResourceCheck::exiting(Agent& agent) {
  const Statistics& statistics = agent.engine().statistics();
  const bool released = std::ranges::all_of(agent.processes(), &Process::released);
  world_.timeline.require(
      released && statistics.pinned_bytes == 0 && statistics.waiting_envelopes == 0,
      "limits: site {} exits with {} B pinned and {} envelopes{}", agent.site(),
      statistics.pinned_bytes, statistics.waiting_envelopes,
      released ? "" : ", and a session open");
}

void ResourceCheck::check_budgets(Agent& agent) {
  const Statistics& statistics = agent.engine().statistics();
  const Settings& settings = world_.settings;
  world_.timeline.require(statistics.pinned_peak_bytes <= settings.pinned_bytes,
                          "limits: site {} passed its pin budget", agent.site());
  check_accounts(agent);
  check_loads(agent);
}

/// The statistic of waiting envelopes is a tick old, so this also works out what it would be now.
/// To have the agent refresh it would return credit sooner than a real agent takes it back.
void ResourceCheck::check_accounts(Agent& agent) {
  std::uint64_t envelopes = 0;
  agent.engine().endpoints().for_each([&](const core::Endpoint& endpoint) {
    core::Credit credit = endpoint.credit;
    if (endpoint.session) {
      const wire::Usage& usage = agent.processes()[endpoint.session->value]->library().usage();
      credit.take_back(usage);
      envelopes += usage.ring_envelopes.get();
    }
    envelopes += credit.envelopes();
  });
  envelopes = std::max(envelopes, agent.engine().statistics().waiting_envelopes);
  // A message that a claim has matched is no longer unexpected, though its envelope is still kept.
  world_.timeline.require(envelopes <= world_.settings.envelope_limit + claims_[&agent],
                          "limits: site {} admitted more than its cap on envelopes", agent.site());
}

/// This looks at the messages themselves, wherever they are, and not at the agent's accounts. It
/// leaves out those that claims have matched, so it allows nothing for them.
void ResourceCheck::check_loads(Agent& agent) {
  std::uint64_t envelopes = 0;
  for (const Process* process : agent.processes()) {
    if (process->released) continue;
    const Load load = process->library().load();
    envelopes += envelopes_against_cap(*process, load);
    const core::PayloadStore& head_starts = process->endpoint().head_starts;
    const std::uint64_t bytes =
        std::max({load.payload_bytes + head_starts.used_bytes(), head_starts.peak_bytes(),
                  process->library().usage().unexpected_peak_bytes.get()});
    world_.timeline.require(bytes <= world_.settings.unexpected_bytes,
                            "limits: {} passed its budget of unexpected bytes", *process);
  }
  world_.timeline.require(envelopes <= world_.settings.envelope_limit,
                          "limits: site {} passed its cap on envelopes", agent.site());
}

}  // namespace orrery::sim
