// Takes one member through a call: by messages, or through its machine's segment if it has one.
//
//          has a segment                     that was the whole algorithm
//   start ---------------> in_segment ------------------------------------------> finished
//     |                        | only the entries, or a member has withdrawn       ^    ^
//     |                        v                                                   |    |
//     +------------------> by_messages --------------------------------------------+    |
//                              +--- a member has asked for a segment ---> setting_up ---+
//
// The members have no count of their collectives in common, so one that wants a segment asks with a
// bit in its messages, which each receiver passes on. All have it by the end of any collective but
// a short broadcast. That one waits for nobody, and so it neither asks for a segment nor uses one.
//
// Several members of an allreduce may combine the same values. If their floating-point modes turn
// out to differ, so may their results. They then run the call once more, to pick one of those.
#pragma once

#include "core/collective/sparse_exchange.hpp"

namespace orrery::collective {

/// Where a member's region lies among its blocks. Without a stamp, it has none to offer.
struct RegionPlace {
  std::uint64_t offset = 0;
  std::uint64_t stamp = 0;
};

/// What lasts from one collective of a group to the next.
class GroupMemory {
 public:
  /// It is aligned to a cache line.
  virtual std::byte* scratch(std::size_t length) = 0;
  /// Null if the group has none.
  virtual Segment* segment() = 0;
  /// It is asked once for each collective that could have used one.
  virtual bool wants_segment() = 0;
  virtual RegionPlace offer_region() = 0;
  /// Follows that, if all the members of this machine have offered one.
  virtual void make_segment(std::span<const RegionPlace> places) = 0;
  /// Takes this member's region back, if it has one.
  virtual void withdraw_region() = 0;

 protected:
  ~GroupMemory() = default;
};

class Runner {
 public:
  /// All of it must last until the end of the call.
  struct Arguments {
    const std::byte* input = nullptr;
    std::byte* output = nullptr;
    Reducer reducer;
    std::span<const Parcel> parcels;
    ParcelStore* store = nullptr;
  };

  Runner(Transport& transport, GroupMemory& memory, const Tuning& tuning = {})
      : memory_(memory), tuning_(tuning), messages_(transport, tuning.shortest_staged) {}

  /// Only this needs the call's lists. The topology must last as long as the plan is used.
  void plan(const Call& call, const Topology& topology);
  /// Begins the call that was planned last, once the group's earlier collectives have finished.
  void start(const Arguments& arguments);
  /// As `Executor::advance`. It and the two before may throw `std::bad_alloc`.
  Progress advance();
  /// After a failure: true once nothing touches the buffers any more.
  bool withdraw();

  /// Until `withdraw`: whether the call's own result is complete, whatever becomes of the rest.
  [[nodiscard]] bool has_result() const { return phase_ == Phase::setting_up; }
  [[nodiscard]] const InFlight& messages() const { return messages_; }
  [[nodiscard]] const char* algorithm() const { return by_messages_.algorithm; }

 private:
  enum class Phase : std::uint8_t { in_segment, by_messages, setting_up };

  void begin(Phase phase, const Schedule& schedule, const std::byte* from, std::byte* to);
  void begin_call();
  /// For a call that has finished. True if it has begun again, to level the results.
  bool begin_levelling();
  void begin_by_messages();
  void begin_setting_up();
  Progress advance_in_segment();
  Progress advance_by_messages();
  Progress advance_setting_up();

  GroupMemory& memory_;
  const Tuning tuning_;
  const Topology* topology_ = nullptr;
  Call call_;
  Arguments arguments_;
  Phase phase_ = Phase::by_messages;
  bool is_levelling_ = false;
  Schedule by_messages_;
  Schedule in_segment_;  ///< It has no steps until it is needed.
  bool is_whole_in_segment_ = false;
  Schedule setting_up_;
  RegionPlace own_place_;
  std::vector<RegionPlace> places_;
  InFlight messages_;
  Executor executor_{messages_};
  SparseExchange exchange_{messages_};
};

}  // namespace orrery::collective
