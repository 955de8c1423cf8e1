// The limits: budgets are kept and come back.
#pragma once

#include <set>

#include "sim/world/world.hpp"

namespace orrery::sim {

class ResourceCheck final : public Observer {
 public:
  explicit ResourceCheck(World& world);

  void posted(Operation& operation) override;
  void completed(Operation& operation) override;
  void releasing(Process& process) override;
  /// Its ranks have all gone, so it must hold nothing.
  void exiting(Agent& agent) override;

  /// Whether a sender has been held back.
  [[nodiscard]] bool reached_cap() const { return reached_cap_; }

 private:
  void check_budgets(Agent& agent);
  std::uint64_t check_accounts(const Process& process);

  World& world_;
  /// Those that are posted, and not yet received.
  std::unordered_map<const Process*, std::set<const Operation*>> claims_;
  bool reached_cap_ = false;
};

}  // namespace orrery::sim
