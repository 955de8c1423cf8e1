#include "cli/status/diagnosis.hpp"

#include <algorithm>
#include <map>

#include "cli/status/wait_graph.hpp"

namespace orrery::cli {
namespace {

using Kind = Finding::Kind;
using wire::Wait;

constexpr std::size_t cycle_steps_shown = 6;

bool is_old(const Entry& entry) {
  return entry.pending.age_milliseconds >= suspicious_milliseconds;
}

/// Whether only another rank's program can end the wait, and has long failed to.
bool is_stuck(const Entry& operation) {
  return is_old(operation) && operation.pending.wait <= Wait::envelope_room;
}

void find_silent_machines(const Picture& picture, std::vector<Finding>& findings) {
  std::vector<int> silent;
  for (int machine = 0; machine < std::ssize(picture.machines); ++machine) {
    if (!picture.machines[machine].header) silent.push_back(machine);
  }
  if (silent.empty()) return;
  std::vector<PartyIndex> unseen;
  for (PartyIndex party = 0; party < picture.parties.size(); ++party) {
    if (!picture.parties[party].seen) unseen.push_back(party);
  }
  const MachineSight& first = picture.machines[silent.front()];
  findings.push_back(
      {Kind::silent_machine, unseen,
       fmt::format("No answer from machine{} {}{}. At {}: {}.", silent.size() > 1 ? "s" : "",
                   format_ranges(silent), unseen.empty() ? "" : ", with " + picture.name_of(unseen),
                   first.address, first.header.error())});
}

/// A receive and a message that wait side by side, with the source right, differ in tag or context.
/// If they differ in both, they probably have nothing to do with each other.
std::optional<Finding> compare(const Picture& picture, const Entry& receive, const Entry& message) {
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
                  same_context ? "tag" : "context", picture.name_of(receive.party),
                  format_age(receive.pending.age_milliseconds), in_words(wanted),
                  picture.name_of(receive.peer), picture.name_of(message.peer), in_words(offered))};
}

/// At most one for each receiver, from the oldest few messages of each source.
void find_mismatches(const Picture& picture, std::vector<Finding>& findings) {
  constexpr std::size_t messages_compared = 4;
  std::map<std::pair<PartyIndex, PartyIndex>, std::vector<const Entry*>> unmatched;
  for (const Entry& message : picture.messages) {
    if (!is_old(message) || message.label().internal) continue;
    for (const PartyIndex source : {message.peer, anybody}) {
      auto& kept = unmatched[{message.party, source}];
      if (kept.size() < messages_compared) kept.push_back(&message);
    }
  }
  std::vector<bool> explained(picture.parties.size());
  for (const Entry& receive : picture.operations) {
    const auto found = unmatched.find({receive.party, receive.peer});
    if (receive.pending.wait != Wait::message || !is_old(receive) || found == unmatched.end()) {
      continue;
    }
    for (const Entry* message : found->second) {
      if (explained[receive.party]) break;
      if (auto finding = compare(picture, receive, *message)) {
        findings.push_back(std::move(*finding));
        explained[receive.party] = true;
      }
    }
  }
}

Finding describe_cycle(const Picture& picture, const std::vector<const Entry*>& steps) {
  Finding finding{Kind::cycle};
  for (const Entry* step : steps) finding.parties.push_back(step->party);
  finding.text = fmt::format("Cycle of waits among {}. Unless one is computing, it is a deadlock:",
                             picture.name_of(finding.parties));
  for (const Entry* step : std::span{steps}.first(std::min(steps.size(), cycle_steps_shown))) {
    finding.text += fmt::format("\n  {} waits to {} {} {} ({})", picture.name_of(step->party),
                                name(step->pending.activity), preposition(step->pending.activity),
                                picture.name_of(step->peer), step->label().text());
  }
  if (steps.size() > cycle_steps_shown) {
    finding.text += fmt::format("\n  and {} more, back to {}", steps.size() - cycle_steps_shown,
                                picture.name_of(steps.front()->party));
  }
  return finding;
}

/// Those with most behind them come first.
void find_stragglers(const Picture& picture, const WaitGraph& graph,
                     std::vector<Finding>& findings) {
  std::vector<std::pair<PartyIndex, std::vector<PartyIndex>>> stragglers;
  std::vector<bool> counted(picture.parties.size());
  for (PartyIndex index = 0; index < picture.parties.size(); ++index) {
    const Party& party = picture.parties[index];
    if (party.seen && party.operations == 0 && graph.is_awaited(index)) {
      stragglers.emplace_back(index, graph.take_waiting_for(index, counted));
    }
  }
  std::ranges::stable_sort(stragglers, std::greater{},
                           [](const auto& straggler) { return straggler.second.size(); });
  for (const auto& [index, behind] : stragglers) {
    const Party& party = picture.parties[index];
    const std::string where =
        party.process != 0
            ? fmt::format("is process {} on machine {}", party.process, party.machine)
            : fmt::format("is {}, on machine {}", party.state(), party.machine);
    findings.push_back(
        {Kind::straggler,
         {index},
         fmt::format("Look at {}, which {}. It has nothing posted, and holds up {}.", party.name,
                     where, behind.empty() ? "others" : picture.name_of(behind))});
  }
}

void find_standstill(const Picture& picture, std::vector<Finding>& findings) {
  std::vector<std::uint64_t> stuck(picture.parties.size());
  for (const Entry& operation : picture.operations) {
    if (!is_stuck(operation)) return;
    ++stuck[operation.party];
  }
  std::vector<PartyIndex> waiting;
  for (PartyIndex party = 0; party < stuck.size(); ++party) {
    if (stuck[party] > 0) {
      waiting.push_back(party);
    } else if (picture.parties[party].absence == Cause::none) {
      return;
    }
  }
  if (waiting.empty()) return;
  findings.push_back({Kind::standstill, waiting,
                      "Every rank waits for another, and nothing is in flight. Unless one is "
                      "computing, it is a deadlock."});
}

void find_full_receivers(const Picture& picture, std::vector<Finding>& findings) {
  std::vector<PartyIndex> full;
  for (PartyIndex party = 0; party < picture.parties.size(); ++party) {
    if (picture.parties[party].holds_senders) full.push_back(party);
  }
  if (full.empty()) return;
  findings.push_back({Kind::envelope_limit, full,
                      fmt::format("Senders to {} are held back by too many unmatched messages. "
                                  "Receive those, or raise the setting envelope_limit.",
                                  picture.name_of(full))});
}

}  // namespace

const char* name(Kind kind) {
  switch (kind) {
    case Kind::silent_machine: return "silent_machine";
    case Kind::tag_mismatch: return "tag_mismatch";
    case Kind::context_mismatch: return "context_mismatch";
    case Kind::cycle: return "cycle";
    case Kind::straggler: return "straggler";
    case Kind::standstill: return "standstill";
    case Kind::envelope_limit: return "envelope_limit";
  }
  return "unknown";
}

std::vector<Finding> diagnose(const Picture& picture) {
  WaitGraph graph(picture.parties.size());
  for (const Entry& operation : picture.operations) {
    if (is_stuck(operation) && operation.peer != anybody) graph.add(operation);
  }

  std::vector<Finding> findings;
  find_silent_machines(picture, findings);
  find_mismatches(picture, findings);
  const auto cycles = graph.cycles();
  for (const auto& cycle : cycles) findings.push_back(describe_cycle(picture, cycle));
  find_stragglers(picture, graph, findings);
  if (cycles.empty()) find_standstill(picture, findings);
  find_full_receivers(picture, findings);
  std::ranges::stable_sort(findings, {}, &Finding::kind);
  return findings;
}

}  // namespace orrery::cli
