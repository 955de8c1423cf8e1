#include "cli/status/job_snapshot.hpp"

#include <algorithm>
#include <map>

#include "os/socket.hpp"
#include "rank/collective/whereabouts.hpp"
#include "wire/team_note.hpp"

namespace orrery::cli {
namespace {

class Painter {
 public:
  Painter(const JobAccess& job, const std::vector<Response>& responses) : responses_(responses) {
    job_snapshot_.job = job.name();
    for (const Response& response : responses) {
      const wire::AgentId& agent_id = response.agent_id;
      places_[{agent_id.job, agent_id.machine}] = machine_of_.size();
      const wire::MachineId machine = job.table.engines.machine_of(agent_id.machine);
      const bool is_further =
          agent_id.job == job.table.machines.front().job && machine != agent_id.machine;
      machine_of_.push_back(is_further ? machine.value : job_snapshot_.machines.size());
      if (is_further) continue;
      job_snapshot_.machines.push_back(
          {os::to_string(response.agent_id.address),
           response.snapshot.map([](const wire::Snapshot& snapshot) { return snapshot.header; })});
    }
    std::vector<rank::Whereabouts> world;
    for (Rank rank; rank.value < std::ssize(job.table.ranks); ++rank.value) {
      const wire::PeerId place = job.table.engines.by_engine(job.table.ranks[rank.value]);
      party_at(place.machine.value, place.slot, rank);
      world.push_back({job.table.machines.front().job, place});
    }
    job_snapshot_.world = {rank::fingerprint_of(world) >> wire::round_bits};
  }

  JobSnapshot paint() && {
    for (const auto step : {&Painter::add_endpoints, &Painter::add_lists}) {
      for (std::size_t machine = 0; machine < responses_.size(); ++machine) {
        if (responses_[machine].snapshot) (this->*step)(machine, *responses_[machine].snapshot);
      }
    }
    find_matched_sends();
    const auto machine_of = [&](const auto& entry) {
      return job_snapshot_.parties[entry.party].machine;
    };
    std::ranges::stable_sort(job_snapshot_.operations, {}, machine_of);
    std::ranges::stable_sort(job_snapshot_.messages, {}, machine_of);
    std::ranges::stable_sort(job_snapshot_.losses, {}, machine_of);
    return std::move(job_snapshot_);
  }

 private:
  PartyIndex party_at(std::size_t machine, wire::Slot slot, Rank rank = no_rank) {
    const PartyIndex next = job_snapshot_.parties.size();
    const auto [entry, is_new] = by_slot_.try_emplace({machine, slot}, next);
    if (is_new && rank != no_rank) {
      entry->second = by_rank_.try_emplace({machine, rank}, next).first->second;
    }
    if (entry->second == next) {
      job_snapshot_.parties.push_back(
          {rank != no_rank
               ? fmt::format("rank {}", rank.value)
               : fmt::format("endpoint {} of machine {}", slot.value, machine_of_[machine]),
           rank, machine_of_[machine]});
    }
    return entry->second;
  }

  /// An MPI rank never attaches at its place in the table, so the endpoint that is in use speaks
  /// for the party.
  void add_endpoints(std::size_t machine, const wire::Snapshot& snapshot) {
    for (const wire::SnapshotEndpoint& endpoint : snapshot.endpoints) {
      Party& party = job_snapshot_.parties[party_at(machine, endpoint.slot, endpoint.owner.rank)];
      const bool has_attached = endpoint.owner.process != 0;
      const bool is_there = has_attached && (endpoint.absence == Cause::none ||
                                             endpoint.absence == Cause::peer_stopped);
      if (!party.seen || (has_attached && party.process == 0)) party.absence = endpoint.absence;
      if (is_there) party.process = endpoint.owner.process;
      party.seen = true;
      party.holds_senders |= endpoint.holds_senders != 0;
      party.operations += endpoint.operations;
      party.messages += endpoint.messages;
      party.losses += endpoint.losses;
      party.unexpected_bytes = std::max(party.unexpected_bytes, endpoint.unexpected_bytes);
    }
  }

  void add_lists(std::size_t machine, const wire::Snapshot& snapshot) {
    MachineSight& sight = job_snapshot_.machines[machine_of_[machine]];
    std::map<wire::MachineId, std::size_t> linked;
    for (const wire::SnapshotLink& link : snapshot.links) {
      const std::size_t place = linked[link.id] =
          places_[{link.agent_id.job, link.agent_id.machine}];
      if (link.lost != 0 && std::ranges::count(sight.lost_machines, machine_of_[place]) == 0)
        sight.lost_machines.push_back(static_cast<int>(machine_of_[place]));
    }
    wire::Pace& pace = sight.pace;
    pace.stolen = std::max(pace.stolen, snapshot.pace.stolen);
    for (wire::LinkPace link : snapshot.pace.links) {
      const auto found = linked.find(link.peer);
      if (found == linked.end() || machine_of_[found->second] == machine_of_[machine]) continue;
      link.peer.value = static_cast<std::uint16_t>(machine_of_[found->second]);
      pace.links.push_back(link);
    }
    for (wire::RankPace rank : snapshot.pace.ranks) {
      // Laggards are named by this number, and two engines of a machine have the same slots.
      const PartyIndex party = party_at(machine, rank.slot);
      rank.slot.value = static_cast<std::uint16_t>(party);
      job_snapshot_.parties[party].pace = rank;
    }
    const auto peer_of = [&](wire::PeerId peer) {
      if (peer == wire::any_peer) return anybody;
      const auto found = linked.find(peer.machine);
      return party_at(found != linked.end() ? found->second
                                            : places_[{snapshot.header.agent_id.job, peer.machine}],
                      peer.slot);
    };
    const auto add = [&](auto& list, const auto& records) {
      for (const auto& record : records) {
        list.push_back({party_at(machine, record.slot), peer_of(record.peer), record});
      }
    };
    add(job_snapshot_.operations, snapshot.operations);
    add(job_snapshot_.messages, snapshot.messages);
    add(job_snapshot_.losses, snapshot.losses);
  }

  /// A sender doesn't know that its message has matched while none of it is being fetched.
  void find_matched_sends() {
    std::map<std::tuple<PartyIndex, PartyIndex, std::uint64_t>, wire::Wait> fetches;
    for (const auto& [party, peer, pending] : job_snapshot_.operations) {
      if (pending.activity == wire::Activity::receive && pending.sequence != 0) {
        fetches[{peer, party, pending.sequence}] = pending.wait;
      }
    }
    for (auto& [party, peer, pending] : job_snapshot_.operations) {
      if (pending.wait != wire::Wait::receive) continue;
      const auto found = fetches.find({party, peer, pending.sequence});
      if (found != fetches.end()) pending.wait = found->second;
    }
  }

  const std::vector<Response>& responses_;
  JobSnapshot job_snapshot_;
  /// By response. Each engine gives one, and elsewhere in this class counts as a machine.
  std::vector<std::size_t> machine_of_;
  std::map<std::pair<std::uint64_t, wire::MachineId>, std::size_t> places_;
  std::map<std::pair<std::size_t, wire::Slot>, PartyIndex> by_slot_;
  std::map<std::pair<std::size_t, Rank>, PartyIndex> by_rank_;
};

bool is_kept_posted(const wire::Pending& pending) {
  return pending.activity == wire::Activity::receive && pending.wait == wire::Wait::message &&
         (pending.context == wire::team_control_context ||
          pending.context == wire::team_shard_context ||
          pending.context == wire::team_report_context);
}

/// Fills in the recoveries, and marks the spares. It also removes the receives that a team always
/// keeps posted, since no program waits for those.
void extract_recoveries(JobSnapshot& job_snapshot, std::size_t rank_count) {
  std::vector<wire::TeamRecovery::Figure> figures;
  std::erase_if(job_snapshot.operations, [&](const Entry& entry) {
    const wire::Pending& pending = entry.pending;
    if (!is_kept_posted(pending)) return false;
    Party& party = job_snapshot.parties[entry.party];
    if (pending.context == wire::team_report_context) {
      party.is_spare |= pending.tag == wire::team_spare_tag;
      figures.push_back({pending.tag, pending.ignore});
    }
    party.operations -= party.operations > 0 ? 1 : 0;
    return true;
  });
  job_snapshot.recoveries = wire::TeamRecovery::decode(figures, rank_count);
}

core::Verdict judge(const JobSnapshot& job_snapshot) {
  std::vector<wire::Pace> paces(job_snapshot.machines.size());
  std::ranges::transform(job_snapshot.machines, paces.begin(), &MachineSight::pace);
  for (const Party& party : job_snapshot.parties) {
    if (party.pace && !party.is_spare) paces[party.machine].ranks.push_back(*party.pace);
  }
  return core::find_laggards(paces);
}

}  // namespace

const char* Party::state() const {
  if (!seen) return "unknown";
  switch (absence) {
    case Cause::none: return process != 0 ? "running" : "unattached";
    case Cause::peer_stopped: return "stopped";
    case Cause::peer_left: return "left";
    default: return "dead";
  }
}

JobSnapshot JobSnapshot::of(const JobAccess& job, const std::vector<Response>& responses) {
  JobSnapshot job_snapshot = Painter(job, responses).paint();
  extract_recoveries(job_snapshot, job.table.ranks.size());
  job_snapshot.verdict = judge(job_snapshot);
  return job_snapshot;
}

std::string JobSnapshot::name_of(std::vector<PartyIndex> several) const {
  std::ranges::sort(several);
  several.erase(std::unique(several.begin(), several.end()), several.end());
  if (several.size() == 1) return name_of(several.front());
  std::vector<int> ranks;
  for (const PartyIndex party : several) {
    if (party != anybody && parties[party].rank != no_rank)
      ranks.push_back(parties[party].rank.value);
  }
  std::vector<std::string> parts;
  if (!ranks.empty())
    parts.push_back((ranks.size() > 1 ? "ranks " : "rank ") + format_ranges(ranks));
  const bool has_wildcard = !several.empty() && several.back() == anybody;
  const std::size_t others = several.size() - ranks.size() - (has_wildcard ? 1 : 0);
  if (others > 0) parts.push_back(count_of(others, "endpoint"));
  if (has_wildcard) parts.push_back(name_of(anybody));
  return fmt::to_string(fmt::join(parts, " and "));
}

std::uint64_t JobSnapshot::total(std::uint64_t Party::*count) const {
  std::uint64_t sum = 0;
  for (const Party& party : parties) sum += party.*count;
  return sum;
}

void JobSnapshot::narrow_to(Rank rank) {
  const auto is_unrelated = [&](const auto& entry) {
    return parties[entry.party].rank != rank &&
           (entry.peer == anybody || parties[entry.peer].rank != rank);
  };
  focus = rank;
  std::erase_if(operations, is_unrelated);
  std::erase_if(messages, is_unrelated);
  std::erase_if(losses, is_unrelated);
}

}  // namespace orrery::cli
