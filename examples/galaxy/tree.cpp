#include "tree.hpp"

#include <algorithm>
#include <bit>
#include <deque>

#include "exchange.hpp"

namespace galaxy {
namespace {

/// Calls `visit` for each run of nodes whose places are alike but for their lowest bits.
void for_each_box(std::span<const Node> nodes, int bits, const auto& visit) {
  while (!nodes.empty()) {
    const auto end = std::ranges::partition_point(
        nodes, [&](const Node& node) { return node.place >> bits == nodes[0].place >> bits; });
    visit(std::span{nodes.begin(), end});
    nodes = {end, nodes.end()};
  }
}

}  // namespace

Tree::Tree(const orrery::Generation& generation, double width, std::span<const Star> own,
           std::span<const Star> halo)
    : world_(generation.group()), self_(world_.rank()), width_(width), keys_(world_.size()) {
  const std::vector<Node> own_cells = build_cells(own);
  auto cells = gather_everywhere<Node>(world_, own_cells);
  // A cell of the halo is opened by most walks near it, so it is built again here instead of read.
  for (const Node& copy : build_cells(halo)) {
    *std::ranges::lower_bound(cells, copy.place, {}, &Node::place) = copy;
  }
  root_ = join(cells);

  region_ = must(generation.endpoint().expose(std::span{nodes_}, orrery::Access::read));
  const orrery::Key key = region_.key();
  must(world_.allgather(std::span{&key, 1}, std::span{keys_}));
}

/// The nodes must stay exposed until the slowest rank has finished its walks. If the barrier
/// fails, so does the group's next collective.
Tree::~Tree() {
  if (std::uncaught_exceptions() == 0) (void)world_.barrier();
}

/// A walk that needs a remote node posts the read and stands aside, and the others go on. By its
/// next turn the answer has usually come, with no call from either rank.
void Tree::compute_gravity(std::span<Star> stars, double angle) {
  std::deque<Walk> walks;
  for (Star& star : stars) {
    star.gravity = {};
    walks.push_back({&star, {&root_}});
  }
  for (; !walks.empty(); walks.pop_front()) {
    Walk& walk = walks.front();
    if (walk.awaited != nullptr) must(walk.awaited->read.wait());
    if (!advance(walk, angle)) walks.push_back(std::move(walk));
  }
}

/// The tree over some nodes, which are sorted by place. Boxes with only one child are left out.
Node Tree::join(std::span<const Node> parts) {
  if (parts.size() == 1) return parts[0];
  const int height =
      (static_cast<int>(std::bit_width(parts.front().place ^ parts.back().place)) + 2) / 3;
  std::vector<Node> children;
  if (height == 0) {
    children = {parts[0], join(parts.subspan(1))};  // Too close to be told apart by place.
  } else {
    for_each_box(parts, 3 * (height - 1), [&](auto box) { children.push_back(join(box)); });
  }

  Node parent{.place = parts[0].place,
              .width = std::ldexp(width_, height - levels),
              .owner = self_,
              .first_child = static_cast<std::uint32_t>(nodes_.size()),
              .child_count = children.size()};
  for (const Node& child : children) {
    parent.mass += child.mass;
    parent.centre += child.centre * child.mass;
    nodes_.push_back(child);
  }
  parent.centre = parent.centre * (1 / parent.mass);
  return parent;
}

std::vector<Node> Tree::build_cells(std::span<const Star> stars) {
  std::vector<Node> leaves;
  leaves.reserve(stars.size());
  for (const Star& star : stars) leaves.push_back({star.place, star.position, star.mass});
  std::vector<Node> cells;
  for_each_box(leaves, 3 * (levels - cell_level), [&](auto cell) { cells.push_back(join(cell)); });
  return cells;
}

/// False if the walk has to wait for a read.
bool Tree::advance(Walk& walk, double angle) {
  while (!walk.to_visit.empty()) {
    const Node& node = *walk.to_visit.back();
    const Vector offset = node.centre - walk.star->position;
    std::span<const Node> children;
    if (node.width * node.width <= angle * angle * square(offset)) {
      walk.star->gravity += attraction(offset, node.mass);
    } else if (node.owner == self_) {
      children = {&nodes_[node.first_child], node.child_count};
    } else {
      walk.awaited = &fetch(node);
      if (!walk.awaited->read.test()) return false;
      must(walk.awaited->read.wait());
      children = {walk.awaited->children.data(), node.child_count};
    }
    walk.to_visit.pop_back();
    for (const Node& child : children) walk.to_visit.push_back(&child);
  }
  return true;
}

Tree::Fetch& Tree::fetch(const Node& parent) {
  Fetch& entry = fetched_[&parent];
  if (!entry.read.valid()) {
    const orrery::Remote source{parent.owner, keys_[parent.owner.value],
                                parent.first_child * sizeof(Node)};
    entry.read = world_.read(source, std::span{entry.children}.first(parent.child_count));
  }
  return entry;
}

}  // namespace galaxy
