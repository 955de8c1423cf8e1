#pragma once

#include "rank/collective/failure_handler.hpp"
#include "rank/collective/float_modes.hpp"
#include "rank/collective/group_memory.hpp"
#include "rank/collective/operation.hpp"
#include "rank/collective/request_slots.hpp"
#include "rank/collective/segment_probes.hpp"

namespace orrery::rank {

/// A call whose arguments have been checked.
struct Invocation {
  collective::Call call;
  ByteView input;
  ByteSpan output;
  collective::Reducer reducer;
  std::optional<FloatModes> modes;  ///< Unless the reducer does without them.
  std::span<const Parcel> outgoing;
  /// It owns the list only where that is behind a handle, which may be freed at any time.
  std::shared_ptr<std::vector<ReceivedParcel>> incoming;
};

/// One member's part in one collective.
///
///     started ─> queued ─> running ─┬─> finished
///                  │          └─> failing ─┘
///                  └─ dropped ─────────────┘
///
/// When its request is dropped, it goes back to its group, which keeps a few for their schedules.
class Collective final : public CollectiveQueue::Entry, private collective::ParcelStore {
 public:
  /// A member that fails here has failed like any other, or the rest would wait for it.
  static Request start(const std::shared_ptr<GroupState>& group, const Invocation& invocation);

  explicit Collective(GroupState& group) : group_(group) {}

  [[nodiscard]] const collective::Call& last_call() const { return invocation_.call; }
  /// Whether it has the schedule for that call already.
  [[nodiscard]] bool has_planned(const collective::Call& call) const {
    return call.repeats(invocation_.call) && planned_size_ == group_.topology().size();
  }

 private:
  enum class Phase : std::uint8_t { started, queued, running };

  void prepare(const Invocation& invocation);
  void name_buffers(absl::FunctionRef<void(ByteView)> visit) const override;
  void advance() override;
  [[nodiscard]] bool may_take_long() const override;
  Task* make_way() override { return group_.queue().remove(*this); }
  bool has_news() override { return memory_.segment()->has_news(); }
  void ask_to_be_woken() override { memory_.segment()->ask_to_be_woken(); }
  void released() override;
  std::optional<ByteSpan> make_room(int from, std::size_t length) override;

  [[nodiscard]] bool is_sparse() const { return invocation_.incoming != nullptr; }
  void begin();
  /// True once it has succeeded.
  bool run();
  bool may_outlast_death();
  void go_on_waiting(bool is_in_grace);
  collective::Progress take_steps();
  void end(const Ending& ending);

  GroupState& group_;
  std::shared_ptr<GroupState> group_holder_;  ///< While it has a request.
  Invocation invocation_;                     ///< Its lists are not kept.
  std::vector<Parcel> outgoing_;
  std::vector<std::byte> room_;  ///< For the next parcel, as far as it has been made.
  std::size_t room_made_ = 0;    ///< In this `advance`.
  std::size_t planned_size_ = 0;
  Phase phase_ = Phase::started;
  bool has_result_ = false;  ///< If so, a failure only breaks the group for later collectives.
  RequestSlots slots_{group_};
  GroupMemory memory_{group_};
  collective::Runner runner_{slots_, memory_};
  SegmentProbes probes_{group_};
  FailureHandler failures_{group_};
};

/// Checks a call's arguments, works out the rest of its description, and starts it. `combine` is
/// given for a reduction.
Request start_collective(const std::shared_ptr<GroupState>& group, Invocation invocation,
                         const Operator* combine = nullptr);

}  // namespace orrery::rank
