#include "sim/checks/resources.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;

/// A matcher's envelopes, counted where they lie, whatever the agent's accounts say.
struct Kept {
  std::uint64_t envelopes = 0;
  std::uint64_t claimed = 0;  ///< Of those, and of the next.
  std::uint64_t past_cap = 0;
};

Kept kept_by(const Process& process) {
  const core::Matcher& matcher = process.library().matcher();
  Kept kept;
  for (const core::ContextQueues& queues : matcher.contexts().all())
    kept.envelopes += queues.size() - queues.posted.size();
  matcher.claims().for_each([&](const core::Claims::Claim& claim) {
    if (!claim.has_message()) return;
    ++kept.claimed;
    ++(claim.envelope.is_past_cap ? kept.past_cap : kept.envelopes);
  });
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
  // Those of a process that has died have gone with its memory.
  const Kept kept = process.state == Process::State::dead ? Kept{} : kept_by(process);
  const std::uint64_t left = process.endpoint().credit.envelopes + kept.envelopes + kept.past_cap;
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
  std::uint64_t envelopes = 0;
  for (const Process* process : agent.processes()) {
    if (process->released || !process->present()) continue;
    world_.timeline.require(process->library().status.peak_bytes <= settings.unexpected_bytes,
                            "limits: {} passed its budget of unexpected bytes", *process);
    envelopes += check_accounts(*process);
    reached_cap_ |= !process->endpoint().holds.empty();
  }
  world_.timeline.require(envelopes <= settings.envelope_limit,
                          "limits: the ranks of site {} passed its cap on envelopes", agent.site());
}

/// Returns the number of the process's envelopes that count towards the cap. A message that a claim
/// has matched is no longer unexpected, though its envelope is still kept.
std::uint64_t ResourceCheck::check_accounts(const Process& process) {
  const Kept kept = kept_by(process);
  world_.timeline.require(kept.claimed == 0 || kept.claimed <= claims_[&process].size(),
                          "limits: {} keeps more envelopes past the cap than it has claims",
                          process);
  const core::Credit& credit = process.endpoint().credit;
  const wire::MatcherStatus& status = process.library().status;
  // What is on its way to the matcher has been charged, and is not yet kept.
  const auto agree = [is_idle = process.library().is_idle()](std::uint64_t here,
                                                             std::uint64_t charged) {
    return is_idle ? here == charged : here <= charged;
  };
  world_.timeline.require(
      agree(kept.envelopes + status.envelopes_freed, credit.envelopes_charged) &&
          agree(status.envelopes_read, credit.envelopes_charged),
      "limits: {} keeps other envelopes than it accounts for", process);
  world_.timeline.require(agree(status.kept_bytes + status.bytes_freed, credit.bytes_charged),
                          "limits: {} keeps other payloads than it accounts for", process);
  return kept.envelopes;
}

}  // namespace orrery::sim
