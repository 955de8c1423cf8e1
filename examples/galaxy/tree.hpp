// One Barnes-Hut octree over all stars, of which each rank holds a part.
//
// A rank has the top of the tree, down to the cells, and all that is below its own cells and their
// halo. Whatever else a walk needs, it reads from the owner's memory, while the owner is busy with
// walks of its own. The tree is the same however it is divided, and so is every walk.
#pragma once

#include <map>
#include <orrery/team.hpp>

#include "domains.hpp"

namespace galaxy {

/// A star, or a box of several.
struct Node {
  std::uint64_t place = 0;  ///< Of its first star.
  Vector centre;            ///< Of its mass.
  double mass = 0;
  double width = 0;  ///< 0 for a star.
  /// Its children lie side by side in their owner's memory, so that one read brings them all.
  orrery::Rank owner;
  std::uint32_t first_child = 0;
  std::uint64_t child_count = 0;
};

/// Making and destroying one are collective.
class Tree {
 public:
  Tree(const orrery::Generation& generation, double width, std::span<const Star> own,
       std::span<const Star> halo);
  ~Tree();

  /// A box that looks narrower than `angle` from a star counts as one mass.
  void compute_gravity(std::span<Star> stars, double angle);

  [[nodiscard]] std::size_t reads() const { return fetched_.size(); }

 private:
  struct Fetch {
    std::array<Node, 8> children;
    orrery::Request read;
  };
  struct Walk {
    Star* star;
    std::vector<const Node*> to_visit;
    Fetch* awaited = nullptr;
  };

  Node join(std::span<const Node> parts);
  std::vector<Node> build_cells(std::span<const Star> stars);
  bool advance(Walk& walk, double angle);
  Fetch& fetch(const Node& parent);

  orrery::Group world_;
  orrery::Rank self_;
  double width_;
  Node root_;
  std::vector<Node> nodes_;
  orrery::Region region_;
  std::vector<orrery::Key> keys_;         ///< To each rank's nodes.
  std::map<const Node*, Fetch> fetched_;  ///< By parent.
};

}  // namespace galaxy
