#include "team/protocol/sweep.hpp"

#include <algorithm>
#include <set>
#include <span>

namespace orrery::team {
namespace {

/// Cuts the ranks into at most `fan_out` runs of nearly equal length.
std::vector<std::span<const Rank>> runs_of(std::span<const Rank> ranks) {
  std::vector<std::span<const Rank>> runs;
  for (std::size_t left = std::min(ranks.size(), fan_out); left > 0; --left) {
    runs.push_back(ranks.first(ranks.size() / left));
    ranks = ranks.subspan(runs.back().size());
  }
  return runs;
}

/// Hands each run of targets to one of its ranks that seems alive, and returns how many got one.
/// That is the first, so that the same links serve every sweep, unless the tree is to be `varied`.
std::size_t delegate(Environment& environment, SweepRequest request, std::span<const Rank> targets,
                     bool varied) {
  std::size_t count = 0;
  for (const auto run : runs_of(targets)) {
    request.targets.assign(run.begin(), run.end());
    const std::vector<Rank> heads = environment.reachable(request.targets);
    if (heads.empty()) continue;
    const Rank head = heads[varied ? environment.random_below(heads.size()) : 0];
    std::erase(request.targets, head);
    environment.send(head, request);
    ++count;
  }
  return count;
}

/// A relay's machine keeps its links. So the same few serve every sweep that is only slow, and more
/// are tried for one that a cut holds up.
std::size_t machines_of_relays(std::size_t retries) {
  constexpr std::size_t few = 4;
  constexpr std::size_t retries_with_few = 3;
  constexpr std::size_t most_doublings = 16;
  return few << std::min(retries - std::min(retries, retries_with_few), most_doublings);
}

void keep_first_machines(Host& host, std::vector<Rank>& ranks, std::size_t count) {
  std::set<int> machines;
  for (const Rank rank : ranks) machines.insert(host.machine_of(rank));
  if (machines.size() <= count) return;
  const int end = *std::next(machines.begin(), static_cast<std::ptrdiff_t>(count));
  std::erase_if(ranks, [&](Rank rank) { return host.machine_of(rank) >= end; });
}

int levels_for(std::size_t targets) {
  int levels = 0;
  for (; targets > 0; targets = (targets - 1) / fan_out) ++levels;
  return levels;
}

}  // namespace

Sweep::Sweep(Environment& environment, SweepRequest request, std::vector<Rank> targets)
    : environment_(environment),
      request_(std::move(request)),
      missing_(std::move(targets)),
      answered_(environment.suspected.size()),
      started_(environment.now),
      retry_at_(environment.now + first_retry) {
  std::erase(missing_, environment_.self.rank);
  request_.path = {{environment_.self.rank}};
  delegate(environment_, request_, missing_, false);
}

bool Sweep::note_answer(Rank rank) {
  if (has_answered(rank)) return false;
  answered_[rank.value] = true;
  if (rank != environment_.self.rank) responders_.push_back(rank);
  return true;
}

void Sweep::tick() {
  if (environment_.now < retry_at_) return;
  ++retries_;
  interval_ = std::min(2 * interval_, slowest_retry);
  retry_at_ = environment_.now + interval_;
  std::erase_if(missing_, [&](Rank rank) { return has_answered(rank); });
  delegate(environment_, request_, missing_, true);
  ask_through_relays();
}

void Sweep::ask_through_relays() {
  std::erase_if(missing_, [&](Rank rank) { return has_answered(rank); });
  std::vector<Rank> relays = environment_.reachable(responders_);
  // A rank of this machine is behind the same cuts.
  const int own = environment_.host.machine_of(environment_.self.rank);
  std::erase_if(relays, [&](Rank rank) { return environment_.host.machine_of(rank) == own; });
  if (relays.empty()) return;
  keep_first_machines(environment_.host, relays, machines_of_relays(retries_));
  for (const auto run : runs_of(missing_)) {
    SweepRequest request = request_;
    request.targets.assign(run.begin(), run.end());
    environment_.send(relays[environment_.random_below(relays.size())], std::move(request));
  }
}

void Relay::forward(SweepRequest request, SweepReply own) {
  own.path = request.path;
  const std::vector<Rank> targets = std::move(request.targets);
  request.path.push_back({environment_.self.rank, ++last_cookie_});
  const std::size_t children = delegate(environment_, std::move(request), targets, false);
  if (children == 0) return send_back(std::move(own));
  open_[last_cookie_] = {std::move(own), children,
                         environment_.now + levels_for(targets.size()) * relay_wait};
}

void Relay::collect(SweepReply reply) {
  const auto found = open_.find(reply.path.back().cookie);
  reply.path.pop_back();
  // The cookie may be one of a predecessor of this process, and then belongs to another request.
  if (found == open_.end() || found->second.merged.ballot != reply.ballot ||
      found->second.merged.phase != reply.phase) {
    return send_back(std::move(reply));
  }
  SweepReply& merged = found->second.merged;
  std::ranges::move(reply.promises, std::back_inserter(merged.promises));
  std::ranges::copy(reply.acks, std::back_inserter(merged.acks));
  merged.refused_for = std::max(merged.refused_for, reply.refused_for);
  if (--found->second.awaited > 0) return;
  send_back(std::move(merged));
  open_.erase(found);
}

void Relay::tick() {
  for (auto entry = open_.begin(); entry != open_.end();) {
    if (environment_.now < entry->second.until) {
      ++entry;
    } else {
      send_back(std::move(entry->second.merged));
      entry = open_.erase(entry);
    }
  }
}

Instant Relay::deadline() const {
  Instant first = never;
  for (const auto& [cookie, gathering] : open_) first = std::min(first, gathering.until);
  return first;
}

void Relay::send_back(SweepReply reply) {
  const Rank parent = reply.path.back().rank;
  environment_.send(parent, std::move(reply));
}

}  // namespace orrery::team
