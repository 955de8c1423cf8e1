#include <nlohmann/json.hpp>

#include "cli/status/views.hpp"
#include "orrery/orrery.hpp"

namespace orrery::cli {
namespace {

using Json = nlohmann::ordered_json;

/// A rank is its number, any other endpoint its name, and a wildcard null.
Json reference_to(const JobSnapshot& job_snapshot, PartyIndex index) {
  if (index == anybody) return nullptr;
  const Party& party = job_snapshot.parties[index];
  return party.rank != no_rank ? Json(party.rank.value) : Json(party.name);
}

Json describe(const JobSnapshot& job_snapshot, const Finding& finding) {
  Json ranks = Json::array();
  for (const PartyIndex party : finding.parties) ranks.push_back(reference_to(job_snapshot, party));
  return {{"kind", name(finding.kind)}, {"ranks", ranks}, {"text", finding.text}};
}

Json describe(const JobSnapshot& job_snapshot, const core::Laggard& laggard) {
  Json ranks = Json::array();
  for (const PartyIndex party : parties_of(job_snapshot, laggard))
    ranks.push_back(reference_to(job_snapshot, party));
  return {{"cause", name(laggard.cause)},
          {"machine", laggard.machine},
          {"ranks", ranks},
          {"share", laggard.share},
          {"fault_of_machine", laggard.is_fault_of_machine()},
          {"text", sentence_on(job_snapshot, laggard)}};
}

Json describe(const JobSnapshot& job_snapshot, const MachineSight& sight) {
  Json json{{"machine", &sight - job_snapshot.machines.data()}, {"address", sight.address}};
  if (!sight.header) {
    json["error"] = sight.header.error();
    return json;
  }
  const wire::SnapshotHeader& header = *sight.header;
  json.update({{"agent_process", header.statistics.agent_process},
               {"envelopes", header.statistics.waiting_envelopes},
               {"envelope_limit", header.envelope_limit},
               {"pinned_bytes", header.statistics.pinned_bytes},
               {"pinned_limit", header.pinned_limit},
               {"unexpected_limit", header.unexpected_limit},
               {"stolen", sight.pace.stolen / 1e3},
               {"lost_machines", sight.lost_machines}});
  return json;
}

Json describe(const JobSnapshot& job_snapshot, const Party& party) {
  Json json{{"rank", reference_to(job_snapshot, &party - job_snapshot.parties.data())},
            {"machine", party.machine},
            {"state", party.state()},
            {"process", party.process},
            {"operations", party.operations},
            {"messages", party.messages},
            {"lost_peers", party.losses},
            {"unexpected_bytes", party.unexpected_bytes}};
  if (party.pace) {
    json.update({{"waiting", party.pace->waiting / 1e3},
                 {"waits_per_second", party.pace->waits_per_second},
                 {"stolen", party.pace->stolen / 1e3},
                 {"interrupts", party.pace->interrupts / 1e3}});
  }
  return json;
}

Json describe(const JobSnapshot& job_snapshot, const Entry& entry) {
  const wire::Pending& pending = entry.pending;
  Json json{
      {"rank", reference_to(job_snapshot, entry.party)},
      {"operation", name(pending.activity)},
      {"peer", reference_to(job_snapshot, entry.peer)},
      {"bytes", pending.length},
      {"protocol", pending.protocol == Protocol::automatic ? Json() : Json(name(pending.protocol))},
      {"age_ms", pending.age_milliseconds},
      {"waits_for", name(pending.wait)}};
  if (has_tag(pending.activity)) {
    json.update({{"label", entry.label().text()},
                 {"context", pending.context.value},
                 {"tag", pending.tag.value},
                 {"ignore", pending.ignore}});
  }
  return json;
}

Json describe(const JobSnapshot& job_snapshot, const Loss& loss) {
  return {{"rank", reference_to(job_snapshot, loss.party)},
          {"peer", reference_to(job_snapshot, loss.peer)},
          {"cause", name(loss.details.cause)},
          {"acknowledged", loss.details.acknowledged != 0},
          {"returned", loss.details.returned != 0},
          {"messages_set_aside", loss.details.messages_set_aside}};
}

Json describe(const JobSnapshot& job_snapshot, const wire::TeamRecovery& recovery) {
  const auto [ranks, machines] = lost_in(job_snapshot, recovery);
  return {{"generation", recovery.generation},
          {"size", recovery.size},
          {"lost_count", recovery.lost_count},
          {"lost_ranks", ranks},
          {"lost_machines", machines},
          {"step", recovery.step},
          {"seconds", recovery.milliseconds / 1e3}};
}

}  // namespace

/// Items are turned into text one at a time, as a tree of a million would take gigabytes.
std::string as_json(const JobSnapshot& job_snapshot, const std::vector<Finding>& findings) {
  std::string text = R"({"job":)" + Json(job_snapshot.job).dump();
  const auto add_list = [&](std::string_view key, const auto& items) {
    text += fmt::format(R"(,"{}":[)", key);
    for (const auto& item : items) {
      if (&item != items.data()) text += ',';
      text += describe(job_snapshot, item).dump();
    }
    text += ']';
  };
  add_list("findings", findings);
  add_list("laggards", job_snapshot.verdict.laggards);
  add_list("machines", job_snapshot.machines);
  add_list("ranks", job_snapshot.parties);
  add_list("operations", job_snapshot.operations);
  add_list("messages", job_snapshot.messages);
  add_list("lost_peers", job_snapshot.losses);
  add_list("recoveries", job_snapshot.recoveries);
  return text + "}\n";
}

}  // namespace orrery::cli
