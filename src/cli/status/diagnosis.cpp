#include "cli/status/diagnosis.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "cli/status/wait_graph.hpp"
#include "core/collective/signature.hpp"

namespace orrery::cli {
namespace {

using Kind = Finding::Kind;
using wire::Wait;

constexpr std::size_t cycle_steps_shown = 6;

bool is_old(const Entry& entry) {
  return entry.pending.age_milliseconds >= suspicious_milliseconds;
}

void find_silent_machines(const JobSnapshot& job_snapshot, std::vector<Finding>& findings) {
  std::vector<int> silent;
  for (int machine = 0; machine < std::ssize(job_snapshot.machines); ++machine) {
    if (!job_snapshot.machines[machine].header) silent.push_back(machine);
  }
  if (silent.empty()) return;
  std::vector<PartyIndex> unseen;
  for (PartyIndex party = 0; party < job_snapshot.parties.size(); ++party) {
    if (!job_snapshot.parties[party].seen) unseen.push_back(party);
  }
  const MachineSight& first = job_snapshot.machines[silent.front()];
  findings.push_back({Kind::silent_machine, unseen,
                      fmt::format("No answer from machine{} {}{}. At {}: {}.",
                                  silent.size() > 1 ? "s" : "", format_ranges(silent),
                                  unseen.empty() ? "" : ", with " + job_snapshot.name_of(unseen),
                                  first.address, first.header.error())});
}

/// A receive and a message that wait side by side, with the source right, differ in tag or context.
/// If they differ in both, they probably have nothing to do with each other.
std::optional<Finding> compare(const JobSnapshot& job_snapshot, const Entry& receive,
                               const Entry& message) {
  const Label wanted = receive.label();
  const Label offered = message.label();
  const bool same_context = wanted.context == offered.context;
  const bool same_tag = wanted.tag == offered.tag;
  if (wanted.internal || same_context == same_tag) return std::nullopt;
  const auto in_words = [&](const Label& label) {
    return same_context ? label.text() : fmt::format("tag {} in {}", label.tag, label.context);
  };
  return Finding{
      same_context ? Kind::tag_mismatch : Kind::context_mismatch,
      {receive.party, message.peer},
      fmt::format("Likely {} mismatch: {} has waited {} for {} from {}, while a message from {} "
                  "with {} lies unmatched.",
                  same_context ? "tag" : "context", job_snapshot.name_of(receive.party),
                  format_age(receive.pending.age_milliseconds), in_words(wanted),
                  job_snapshot.name_of(receive.peer), job_snapshot.name_of(message.peer),
                  in_words(offered))};
}

/// At most one for each receiver, from the oldest few messages of each source.
void find_mismatches(const JobSnapshot& job_snapshot, std::vector<Finding>& findings) {
  constexpr std::size_t messages_compared = 4;
  std::map<std::pair<PartyIndex, PartyIndex>, std::vector<const Entry*>> unmatched;
  for (const Entry& message : job_snapshot.messages) {
    if (!is_old(message) || message.label().internal) continue;
    for (const PartyIndex source : {message.peer, anybody}) {
      auto& kept = unmatched[{message.party, source}];
      if (kept.size() < messages_compared) kept.push_back(&message);
    }
  }
  std::vector<bool> explained(job_snapshot.parties.size());
  for (const Entry& receive : job_snapshot.operations) {
    const auto found = unmatched.find({receive.party, receive.peer});
    if (receive.pending.wait != Wait::message || !is_old(receive) || found == unmatched.end()) {
      continue;
    }
    for (const Entry* message : found->second) {
      if (explained[receive.party]) break;
      if (auto finding = compare(job_snapshot, receive, *message)) {
        findings.push_back(std::move(*finding));
        explained[receive.party] = true;
      }
    }
  }
}

Finding describe_cycle(const JobSnapshot& job_snapshot, const std::vector<const Entry*>& steps) {
  Finding finding{Kind::cycle};
  for (const Entry* step : steps) finding.parties.push_back(step->party);
  finding.text = fmt::format("Cycle of waits among {}. Unless one is computing, it is a deadlock:",
                             job_snapshot.name_of(finding.parties));
  for (const Entry* step : std::span{steps}.first(std::min(steps.size(), cycle_steps_shown))) {
    finding.text += fmt::format("\n  {} waits to {} {} {} ({})", job_snapshot.name_of(step->party),
                                name(step->pending.activity), preposition(step->pending.activity),
                                job_snapshot.name_of(step->peer), step->label().text());
  }
  if (steps.size() > cycle_steps_shown) {
    finding.text += fmt::format("\n  and {} more, back to {}", steps.size() - cycle_steps_shown,
                                job_snapshot.name_of(steps.front()->party));
  }
  return finding;
}

/// Those with most behind them come first.
void find_stragglers(const JobSnapshot& job_snapshot, const WaitGraph& graph,
                     std::vector<Finding>& findings) {
  std::vector<std::pair<PartyIndex, std::vector<PartyIndex>>> stragglers;
  std::vector<bool> counted(job_snapshot.parties.size());
  for (PartyIndex index = 0; index < job_snapshot.parties.size(); ++index) {
    const Party& party = job_snapshot.parties[index];
    if (party.seen && party.operations == 0 && graph.is_awaited(index)) {
      stragglers.emplace_back(index, graph.take_waiting_for(index, counted));
    }
  }
  std::ranges::stable_sort(stragglers, std::greater{},
                           [](const auto& straggler) { return straggler.second.size(); });
  for (const auto& [index, behind] : stragglers) {
    const Party& party = job_snapshot.parties[index];
    const std::string where =
        party.process != 0
            ? fmt::format("is process {} on machine {}", party.process, party.machine)
            : fmt::format("is {}, on machine {}", party.state(), party.machine);
    findings.push_back(
        {Kind::straggler,
         {index},
         fmt::format("Look at {}, which {}. It has nothing posted, and holds up {}.", party.name,
                     where, behind.empty() ? "others" : job_snapshot.name_of(behind))});
  }
}

/// A group's collective in which ranks have long waited, read from the tags of its steps.
struct StuckCollective {
  std::string name;  ///< Such as "allreduce in context 2".
  std::set<PartyIndex> inside;
  /// Agents don't know a group's members. So unless it is the world, these are only the ones for
  /// whom somebody waits directly.
  std::set<PartyIndex> absent;
};

StuckCollective describe(const JobSnapshot& job_snapshot, std::span<const Entry* const> steps) {
  const wire::Pending& first = steps.front()->pending;
  StuckCollective stuck{
      fmt::format("{} in {}", name_of_collective(first.tag), steps.front()->label().context)};
  for (const Entry* step : steps) {
    stuck.inside.insert(step->party);
    if (is_stuck(*step) && step->peer != anybody) stuck.absent.insert(step->peer);
  }
  const auto is_excused = [&](PartyIndex party) {
    return stuck.inside.contains(party) || !job_snapshot.parties[party].seen;
  };
  std::erase_if(stuck.absent, is_excused);
  // While one member is absent, no other can have finished, except in a broadcast.
  if (!stuck.absent.empty() && collective::group_in(first.tag) == job_snapshot.world &&
      collective::kind_in(first.tag) != collective::Kind::broadcast) {
    for (PartyIndex party = 0; party < job_snapshot.parties.size(); ++party) {
      if (job_snapshot.parties[party].rank != no_rank && !is_excused(party))
        stuck.absent.insert(party);
    }
  }
  return stuck;
}

std::vector<StuckCollective> find_stuck_collectives(const JobSnapshot& job_snapshot) {
  std::map<std::pair<Context, wire::Fingerprint>, std::vector<const Entry*>> by_group;
  for (const Entry& operation : job_snapshot.operations) {
    const wire::Pending& step = operation.pending;
    if (has_tag(step.activity) && step.context.value >= wire::private_contexts)
      by_group[{step.context, collective::group_in(step.tag)}].push_back(&operation);
  }
  std::vector<StuckCollective> found;
  for (const auto& [group, steps] : by_group) {
    StuckCollective stuck = describe(job_snapshot, steps);
    if (!stuck.absent.empty()) found.push_back(std::move(stuck));
  }
  return found;
}

/// A collective that lacks only stragglers needs no finding of its own.
void find_absent_members(const JobSnapshot& job_snapshot, std::vector<Finding>& findings) {
  for (const StuckCollective& stuck : find_stuck_collectives(job_snapshot)) {
    std::size_t stragglers = 0;
    for (Finding& finding : findings) {
      if (finding.kind != Kind::straggler || !stuck.absent.contains(finding.parties[0])) continue;
      finding.text += fmt::format(" It has not entered the {}.", stuck.name);
      ++stragglers;
    }
    if (stragglers == stuck.absent.size()) continue;
    const std::vector<PartyIndex> absent(stuck.absent.begin(), stuck.absent.end());
    findings.push_back(
        {Kind::collective, absent,
         fmt::format("The {} has been entered by {}, but not by {}.", stuck.name,
                     job_snapshot.name_of({stuck.inside.begin(), stuck.inside.end()}),
                     job_snapshot.name_of(absent))});
  }
}

void find_standstill(const JobSnapshot& job_snapshot, std::vector<Finding>& findings) {
  std::vector<std::uint64_t> stuck(job_snapshot.parties.size());
  for (const Entry& operation : job_snapshot.operations) {
    if (!is_stuck(operation)) return;
    ++stuck[operation.party];
  }
  std::vector<PartyIndex> waiting;
  for (PartyIndex party = 0; party < stuck.size(); ++party) {
    const Party& details = job_snapshot.parties[party];
    if (stuck[party] > 0) {
      waiting.push_back(party);
    } else if (details.absence == Cause::none && !details.is_spare) {
      return;
    }
  }
  if (waiting.empty()) return;
  findings.push_back({Kind::standstill, waiting,
                      "Every rank waits for another, and nothing is in flight. Unless one is "
                      "computing, it is a deadlock."});
}

void find_full_receivers(const JobSnapshot& job_snapshot, std::vector<Finding>& findings) {
  std::vector<PartyIndex> full;
  for (PartyIndex party = 0; party < job_snapshot.parties.size(); ++party) {
    if (job_snapshot.parties[party].holds_senders) full.push_back(party);
  }
  if (full.empty()) return;
  findings.push_back({Kind::envelope_limit, full,
                      fmt::format("Senders to {} are held back by too many unmatched messages. "
                                  "Receive those, or raise the setting envelope_limit.",
                                  job_snapshot.name_of(full))});
}

}  // namespace

bool is_stuck(const Entry& operation) {
  return is_old(operation) && operation.pending.wait <= Wait::envelope_room;
}

const char* name(Kind kind) {
  constexpr std::array names{"silent_machine", "tag_mismatch",  "context_mismatch",
                             "cycle",          "collective",    "straggler",
                             "standstill",     "envelope_limit"};
  return names.at(static_cast<std::size_t>(kind));
}

std::vector<Finding> diagnose(const JobSnapshot& job_snapshot) {
  WaitGraph graph(job_snapshot.parties.size());
  for (const Entry& operation : job_snapshot.operations) {
    if (is_stuck(operation) && operation.peer != anybody) graph.add(operation);
  }

  std::vector<Finding> findings;
  find_silent_machines(job_snapshot, findings);
  find_mismatches(job_snapshot, findings);
  const auto cycles = graph.cycles();
  for (const auto& cycle : cycles) findings.push_back(describe_cycle(job_snapshot, cycle));
  find_stragglers(job_snapshot, graph, findings);
  find_absent_members(job_snapshot, findings);
  if (cycles.empty()) find_standstill(job_snapshot, findings);
  find_full_receivers(job_snapshot, findings);
  std::ranges::stable_sort(findings, {}, &Finding::kind);
  return findings;
}

}  // namespace orrery::cli
