#include "sim/checks/resources.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;

/// Counts them where they lie, whatever the agent's accounts say.
std::uint64_t envelopes_kept_by(const core::Endpoint& endpoint) {
  std::uint64_t kept = 0;
  for (const auto& [context, queues] : endpoint.contexts)
    queues.unexpected.for_oldest(SIZE_MAX, [&](const core::Envelope&, auto) { ++kept; });
  for (const auto& [peer, quarantine] : endpoint.quarantined) kept += quarantine.set_aside.size();
  for (const auto& [request, claimed] : endpoint.claims)
    kept += claimed.voided == Cause::none ? 1 : 0;
  return kept;
}

}  // namespace

ResourceCheck::ResourceCheck(World& world) : world_(world) {
  world_.after_flush = [this](Agent& agent) { check_budgets(agent); };
}

void ResourceCheck::posted(Operation& operation) {
  if (operation.receive_mode == wire::ReceiveMode::claim)
    claims_[operation.owner].insert(&operation);
}

/// A claim holds its message until that is received, or the claim is ended.
void ResourceCheck::completed(Operation& operation) {
  if (operation.receive_mode == wire::ReceiveMode::claim && !operation.succeeded())
    claims_[operation.owner].erase(&operation);
  if (operation.kind == Kind::receive_claimed &&
      (!operation.keeps_claim || operation.report->matched != 0))
    claims_[operation.owner].erase(operation.claim);
}

void ResourceCheck::releasing(Process& process) {
  const core::Endpoint& endpoint = process.endpoint();
  const std::uint64_t left =
      endpoint.envelopes + endpoint.claims_past_cap + envelopes_kept_by(endpoint);
  world_.timeline.require(left == 0, "limits: {} has ended, and still has envelopes", process);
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
  world_.timeline.require(statistics.waiting_envelopes <= settings.envelope_limit,
                          "limits: site {} passed its cap on envelopes", agent.site());
  for (const Process* process : agent.processes()) {
    if (process->released) continue;
    world_.timeline.require(process->endpoint().payloads.peak_bytes() <= settings.unexpected_bytes,
                            "limits: {} passed its budget of unexpected bytes", *process);
    check_claims_past_cap(*process);
    reached_cap_ |= !process->endpoint().held.empty();
  }
}

/// A message that a claim has matched is no longer unexpected, though its envelope is still kept.
void ResourceCheck::check_claims_past_cap(const Process& process) {
  const core::Endpoint& endpoint = process.endpoint();
  if (endpoint.claims_past_cap == 0) return;
  world_.timeline.require(endpoint.claims_past_cap <= claims_[&process].size(),
                          "limits: {} keeps more envelopes past the cap than it has claims",
                          process);
  world_.timeline.require(
      envelopes_kept_by(endpoint) == endpoint.envelopes + endpoint.claims_past_cap,
      "limits: {} keeps other envelopes than it accounts for", process);
}

}  // namespace orrery::sim
