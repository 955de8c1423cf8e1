// Promise 5, and the limits: transfers keep moving, and budgets are kept and come back.
#pragma once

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
  struct Way {
    Site from;
    Site to;
    friend bool operator==(Way, Way) = default;
  };

  void check_budgets(Agent& agent);
  void check_progress(const Operation& transfer, Instant start, Process& other);
  static Way way_of(const Operation& operation, Site there);
  Duration wire_time(const Operation& transfer, Instant start, const Way& way);

  World& world_;
  std::vector<std::pair<const Operation*, Way>> ways_;  ///< Of the bytes of each send and access.
  std::uint64_t probes_ = 0;
};

}  // namespace orrery::sim
