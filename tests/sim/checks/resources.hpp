// The limits: budgets are kept and come back.
#pragma once

#include <unordered_set>

#include "sim/world/world.hpp"

namespace orrery::sim {

class ResourceCheck final : public Observer {
 public:
  explicit ResourceCheck(World& world);

  void posted(Operation& operation) override;
  void completed(Operation& operation) override;
  /// Its ranks have all gone, so it must hold nothing.
  void exiting(Agent& agent) override;

 private:
  void check_budgets(Agent& agent);

  World& world_;
  std::unordered_map<const Agent*, std::uint64_t> claims_;  ///< Posted, and not yet received.
  std::unordered_set<const Operation*> spent_claims_;
};

}  // namespace orrery::sim
