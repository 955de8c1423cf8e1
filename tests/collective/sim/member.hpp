// A member that follows its orders with the real schedules and executor, until one of them fails.
//
// How a failure spreads is a model of what the library does: a member that fails closes its own
// context and those of its neighbours, and one that waits asks its partner again and again.
#pragma once

#include "collective/sim/network.hpp"

namespace orrery::collective::sim {

/// An order, and what has become of it at the members that have it.
struct Record {
  explicit Record(const Order& given) : order(given), answers(given) {}

  Order order;
  Answers answers;
  int entered = 0;
  int succeeded = 0;
  bool found_disagreement = false;
};

class Member final : public Port {
 public:
  Member(Network& network, int rank, const Tuning& tuning, std::vector<Record*> records);

  /// Its agent has found that another member is lost.
  void learn_of_loss();
  [[nodiscard]] bool has_ended() const { return failed_ || next_ == records_.size(); }
  [[nodiscard]] bool has_failed() const { return failed_; }
  [[nodiscard]] std::string describe() const;

 private:
  void wake() override;
  void enter();
  void advance();
  void succeed();
  void fail();
  void ask();

  const Topology topology_;
  const Tuning tuning_;
  const std::vector<Record*> records_;
  std::size_t next_ = 0;
  std::optional<Arguments> arguments_;  ///< While it is in a collective.
  Schedule schedule_;
  Bytes scratch_;
  InFlight messages_{*this};
  Executor executor_{messages_};
  SparseExchange exchange_{messages_};
  bool is_awake_ = false;
  bool broken_ = false;
  bool failed_ = false;
};

}  // namespace orrery::collective::sim
