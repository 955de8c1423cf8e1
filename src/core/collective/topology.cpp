#include "core/collective/topology.hpp"

#include <numeric>

namespace orrery::collective {
namespace {

/// Within a machine, a message costs about half as much as a hop.
constexpr std::size_t widest_local_team = 4;

using TeamSizes = decltype(Grouping::team_sizes);

std::size_t product_of(const TeamSizes& sizes) {
  return std::reduce(sizes.begin(), sizes.end(), std::size_t{1}, std::multiplies{});
}

/// The fewest rounds, with a product that is as near to `nodes` as growing them in turn gets. That
/// is more than half of `nodes`.
TeamSizes team_sizes(std::size_t nodes, std::size_t widest) {
  TeamSizes sizes;
  for (std::size_t reach = 1; reach < nodes; reach *= widest) sizes.push_back(1);
  for (std::size_t pass = 1; pass < widest; ++pass) {
    for (std::size_t& size : sizes) {
      if (product_of(sizes) / size * (size + 1) <= nodes) ++size;
    }
  }
  return sizes;
}

/// Counts the level, and keeps the stage if the member has come that far and is not alone in it.
void add_stage(Stages& stages, Stage stage) {
  stage.level = stages.levels++;
  const bool takes_part = stages.empty() || stages.back().is_owner();
  if (takes_part && stage.size() > 1) stages.push_back(std::move(stage));
}

/// A contributor that is no owner hangs from the only owner. An owner's parent has its index less
/// the lowest bit.
TreeNode tree_node_in(const Stages& stages) {
  TreeNode node;
  for (const Stage& stage : stages) {
    for (std::size_t index = 1; index < stage.size(); ++index) {
      const std::size_t parent = index < stage.owners ? index & (index - 1) : 0;
      const std::size_t end =
          index < stage.owners ? std::min(2 * index - parent, stage.size()) : index + 1;
      if (index == stage.self) node.parent = stage.rank(parent);
      if (parent != stage.self) continue;
      node.children.push_back(stage.contributors[index]);
      node.children.back().positions.end = stage.contributors[end - 1].positions.end;
    }
    if (stage.self != 0) break;
  }
  return node;
}

}  // namespace

Topology::Topology(std::vector<int> machines, int self)
    : self_(self), machines_(std::move(machines)), positions_(size()), ranks_(size()) {
  std::vector<std::size_t> counts(std::ranges::max(machines_) + 1);
  for (std::size_t rank = 0; rank < size(); ++rank)
    positions_[rank] = static_cast<int>(counts[machines_[rank]]++);
  fewest_ = std::ranges::min(counts);
  most_ = std::ranges::max(counts);
  starts_.resize(counts.size() + 1);
  std::inclusive_scan(counts.begin(), counts.end(), starts_.begin() + 1);
  for (int rank = 0; rank < std::ssize(machines_); ++rank) {
    positions_[rank] += static_cast<int>(starts_[machines_[rank]]);
    ranks_[positions_[rank]] = rank;
  }
  in_rank_order_ = std::ranges::is_sorted(ranks_);

  if (machine_count() > 1) {
    short_stages_ = stages(1);
  } else {
    add_rounds(short_stages_, size(), self_, widest_local_team, [](Range ranks) {
      return Contributor{static_cast<int>(ranks.begin), ranks};
    });
  }
  tree_ = tree_node_in(short_stages_);
}

Topology Topology::flat(std::size_t size, int self) {
  std::vector<int> machines(size);
  std::iota(machines.begin(), machines.end(), 0);
  return {std::move(machines), self};
}

Grouping Topology::short_grouping() const {
  if (machine_count() > 1) return {.team_sizes = {beside().size()}};
  const TeamSizes sizes = team_sizes(size(), widest_local_team);
  return {size() - product_of(sizes), sizes};
}

Stages Topology::stages(std::size_t lanes) const {
  const Range here = positions_of(own_machine());
  Stage local{.owners = lanes, .self = index_on_machine()};
  for (std::size_t position = here.begin; position < here.end; ++position)
    local.contributors.push_back({rank_at(position), {position, position + 1}});
  const std::size_t lane = local.is_owner() ? local.self : 0;

  Stages stages;
  if (most_ > 1) add_stage(stages, std::move(local));
  add_rounds(stages, machine_count(), own_machine(), widest_team, [&](Range machines) {
    return Contributor{members_of(machines.begin)[lane], positions_of(machines)};
  });
  return stages;
}

template <typename NodeAt>
void Topology::add_rounds(Stages& stages, std::size_t nodes, std::size_t own, std::size_t widest,
                          NodeAt node_at) const {
  const TeamSizes sizes = team_sizes(nodes, widest);
  const std::size_t pairs = nodes - product_of(sizes);
  const bool is_paired = own < 2 * pairs;
  const std::size_t place = is_paired ? own / 2 : own - pairs;
  const auto first_node_at = [&](std::size_t other) { return other + std::min(other, pairs); };
  if (pairs > 0) {
    Stage pair{.owners = 1, .self = own % 2};
    for (std::size_t node = first_node_at(place); node < first_node_at(place + 1); ++node)
      pair.contributors.push_back(node_at({node, node + 1}));
    add_stage(stages, std::move(pair));
  }
  for (std::size_t stride = 1; const std::size_t size : sizes) {
    Stage team{.owners = size, .self = place / stride % size};
    const std::size_t first = place - place % (stride * size);
    for (std::size_t start = first; team.size() < size; start += stride) {
      const Range all{first_node_at(start), first_node_at(start + stride)};
      const Range counterpart{first_node_at(start + place % stride), all.end};
      team.contributors.push_back({node_at(counterpart).rank, node_at(all).positions});
    }
    add_stage(stages, std::move(team));
    stride *= size;
  }
}

std::vector<int> Topology::relays(std::size_t size, int self) {
  std::vector<int> found;
  for (std::size_t distance = 1; distance < size; distance += size <= small_group ? 1 : distance) {
    found.push_back(static_cast<int>((self + distance) % size));
    found.push_back(static_cast<int>((self + size - distance) % size));
  }
  return found;
}

std::vector<int> Topology::neighbours() const {
  std::vector<int> found = relays(size(), self_);
  for (const Stages& met : {short_stages_, stages(fewest_)}) {
    for (const Stage& stage : met) {
      for (const Contributor& contributor : stage.contributors) found.push_back(contributor.rank);
    }
  }
  std::erase(found, self_);
  std::ranges::sort(found);
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

}  // namespace orrery::collective
