#include "sim/checks/resources.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;

}  // namespace

ResourceCheck::ResourceCheck(World& world) : world_(world) {
  world_.after_flush = [this](Agent& agent) { check_budgets(agent); };
}

void ResourceCheck::posted(Operation& operation) {
  if (operation.receive_mode == wire::ReceiveMode::claim) ++claims_[&operation.owner->agent()];
}

/// A claim holds its message until that is received, or the claim is ended.
void ResourceCheck::completed(Operation& operation) {
  const bool found_nothing =
      operation.receive_mode == wire::ReceiveMode::claim && !operation.succeeded();
  const bool lets_go = operation.kind == Kind::receive_claimed &&
                       (!operation.keeps_claim || operation.succeeded()) &&
                       spent_claims_.insert(operation.claim).second;
  if (found_nothing || lets_go) --claims_[&operation.owner->agent()];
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
  std::uint64_t past_cap = 0;
  for (const Process* process : agent.processes()) {
    if (process->released) continue;
    world_.timeline.require(process->endpoint().payloads.peak_bytes() <= settings.unexpected_bytes,
                            "limits: {} passed its budget of unexpected bytes", *process);
    past_cap += process->endpoint().claims_past_cap;
  }
  // A message that a claim has matched is no longer unexpected, though its envelope is still kept.
  world_.timeline.require(past_cap <= claims_[&agent],
                          "limits: site {} keeps more envelopes past its cap than it has claims",
                          agent.site());
}

}  // namespace orrery::sim
