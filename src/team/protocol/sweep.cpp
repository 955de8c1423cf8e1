#include "team/protocol/sweep.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <span>
#include <utility>

namespace orrery::team {
namespace {

/// Splits the targets by the largest blocks that don't have this process.
std::map<Layout::Block, std::vector<Rank>> blocks_of(const Environment& environment,
                                                     std::span<const Rank> targets) {
  const Layout& layout = environment.layout();
  std::map<Layout::Block, std::vector<Rank>> blocks;
  for (const Rank rank : targets) {
    blocks[layout.block_of(rank, layout.distance(environment.self.rank, rank) - 1)].push_back(rank);
  }
  return blocks;
}

/// Hands each block of targets to one of its ranks that seems alive, and returns those speakers.
/// Each is the first, so that the same links serve every sweep, unless the tree is to be `varied`.
std::vector<Rank> delegate(Environment& environment, SweepRequest request,
                           std::span<const Rank> targets, bool varied) {
  std::vector<Rank> speakers;
  auto blocks = blocks_of(environment, targets);
  // The largest have the longest way to go.
  for (auto& [block, ranks] : std::views::reverse(blocks)) {
    const std::vector<Rank> alive = environment.reachable(ranks);
    if (alive.empty()) continue;
    speakers.push_back(alive[varied ? environment.random_below(alive.size()) : 0]);
    request.targets = std::move(ranks);
    std::erase(request.targets, speakers.back());
    environment.send(speakers.back(), request);
  }
  return speakers;
}

/// A relay's machine keeps its links. So the same few serve every sweep that is only slow, and more
/// are tried for one that a cut holds up.
std::size_t machines_of_relays(std::size_t retries) {
  constexpr std::size_t few = 4;
  constexpr std::size_t retries_with_few = 3;
  constexpr std::size_t most_doublings = 16;
  return few << std::min(retries - std::min(retries, retries_with_few), most_doublings);
}

void keep_first_machines(const Layout& layout, std::vector<Rank>& ranks, std::size_t count) {
  std::set<int> machines;
  for (const Rank rank : ranks) machines.insert(layout.machine_of(rank));
  if (machines.size() <= count) return;
  const int end = *std::next(machines.begin(), static_cast<std::ptrdiff_t>(count));
  std::erase_if(ranks, [&](Rank rank) { return layout.machine_of(rank) >= end; });
}

}  // namespace

Sweep::Sweep(Environment& environment, SweepRequest request, std::vector<Rank> targets,
             Duration pace)
    : environment_(environment),
      request_(std::move(request)),
      missing_(std::move(targets)),
      answered_(environment.suspected.size()),
      interval_(std::clamp(pace, first_retry, slowest_retry)) {
  std::erase(missing_, environment_.self.rank);
  request_.path = {{environment_.self.rank}};
  delegate(environment_, request_, missing_, false);
}

bool Sweep::note_answer(Rank rank) {
  if (has_answered(rank)) return false;
  answered_[rank.value] = true;
  if (rank == environment_.self.rank) return true;
  last_answer_at_ = environment_.now;
  responders_.push_back(rank);
  return true;
}

void Sweep::tick() {
  if (environment_.now >= ends_at_) {
    ends_at_ = environment_.now + phase_limit;
    // Those who have answered would otherwise take the leader for gone.
    std::vector<Rank> followers = responders_;
    std::ranges::sort(followers);
    delegate(environment_, request_, followers, false);
  }
  if (environment_.now < retry_at_) return;
  forget_those_who_answered();
  std::vector<Rank> targets = missing_;
  if (last_answer_at_ > environment_.now - interval_ / 2) {
    // While answers come in, the others are only slow, and asking again would make them slower.
    std::erase_if(targets, [&](Rank rank) { return !environment_.suspects(rank); });
  } else {
    ++retries_;
  }
  interval_ = std::min(2 * interval_, slowest_retry);
  retry_at_ = environment_.now + interval_;
  delegate(environment_, request_, targets, true);
  ask_through_relays(targets);
}

void Sweep::ask_through_relays() {
  forget_those_who_answered();
  ask_through_relays(missing_);
}

void Sweep::ask_through_relays(const std::vector<Rank>& targets) {
  const Layout& layout = environment_.layout();
  const auto is_neighbour = [&](Rank rank) {
    return layout.distance(environment_.self.rank, rank) == 1;
  };
  std::vector<Rank> relays = environment_.reachable(responders_);
  // A rank of this machine is behind the same cuts.
  std::erase_if(relays, is_neighbour);
  if (relays.empty()) return;
  keep_first_machines(layout, relays, machines_of_relays(retries_));
  SweepRequest request = request_;
  for (auto& [block, ranks] : blocks_of(environment_, targets)) {
    // No cut lies within a machine.
    if (is_neighbour(ranks.front())) continue;
    const Rank relay = relays[environment_.random_below(relays.size())];
    request.targets = std::move(ranks);
    std::erase(request.targets, relay);
    environment_.send(relay, request);
  }
}

void Sweep::forget_those_who_answered() {
  std::erase_if(missing_, [&](Rank rank) { return has_answered(rank); });
}

void Relay::forward(const SweepRequest& request, const std::function<SweepReply()>& answer) {
  SweepRequest onward{request.phase, request.ballot, request.proposal, request.obstacle, {},
                      request.path};
  onward.path.push_back({environment_.self.rank, ++last_cookie_});
  std::vector<Rank> speakers = delegate(environment_, std::move(onward), request.targets, false);
  Gathering gathering{answer(), std::move(speakers), environment_.now + relay_wait,
                      environment_.now + phase_limit};
  gathering.merged.path = request.path;
  if (!advance(gathering)) open_[last_cookie_] = std::move(gathering);
}

void Relay::collect(Rank from, SweepReply reply) {
  const auto found = open_.find(reply.path.back().cookie);
  reply.path.pop_back();
  // The cookie may be one of a predecessor of this process, and then belongs to another request.
  if (found == open_.end() || found->second.merged.ballot != reply.ballot ||
      found->second.merged.phase != reply.phase) {
    return send_back(std::move(reply));
  }
  Gathering& gathering = found->second;
  SweepReply& merged = gathering.merged;
  std::ranges::move(reply.promises, std::back_inserter(merged.promises));
  std::ranges::copy(reply.acks, std::back_inserter(merged.acks));
  merged.refused_for = std::max(merged.refused_for, reply.refused_for);
  gathering.send_at = std::min(gathering.send_at, environment_.now + relay_wait);
  if (!reply.is_partial) std::erase(gathering.awaited, from);
}

void Relay::tick() {
  for (auto entry = open_.begin(); entry != open_.end();) {
    entry = advance(entry->second) ? open_.erase(entry) : std::next(entry);
  }
}

Instant Relay::deadline() const {
  Instant first = never;
  for (const auto& [cookie, gathering] : open_) {
    first = std::min({first, gathering.send_at, gathering.until});
  }
  return first;
}

bool Relay::advance(Gathering& gathering) {
  std::erase_if(gathering.awaited, [&](Rank rank) { return environment_.suspects(rank); });
  const bool is_over = gathering.awaited.empty() || environment_.now >= gathering.until;
  if (!is_over && environment_.now < gathering.send_at) return false;
  SweepReply& merged = gathering.merged;
  SweepReply reply = std::exchange(merged, {merged.phase, merged.ballot, merged.path});
  gathering.send_at = never;
  reply.is_partial = !is_over;
  // They are much shorter in order.
  std::ranges::sort(reply.promises, {}, &Promise::rank);
  std::ranges::sort(reply.acks);
  send_back(std::move(reply));
  return is_over;
}

void Relay::send_back(SweepReply reply) {
  const Rank parent = reply.path.back().rank;
  environment_.send(parent, std::move(reply));
}

}  // namespace orrery::team
