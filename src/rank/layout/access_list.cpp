#include "rank/layout/access_list.hpp"

#include "rank/collective/group_state.hpp"

namespace orrery::rank {
namespace {

/// Each peer's items go in a lane of their own. So every peer that is still needed has an access in
/// flight, whose failure shows its loss.
class AccessList final : public Task {
 public:
  AccessList(Group group, AccessPlan plan) : group_(std::move(group)), plan_(std::move(plan)) {
    const auto peer_of = [](const ListedAccess& item) { return item.place.owner; };
    if (!std::ranges::is_sorted(plan_.items, {}, peer_of))
      std::ranges::stable_sort(plan_.items, {}, peer_of);
    for (std::span rest{plan_.items}; !rest.empty();
         rest = rest.subspan(lanes_.back().items.size()))
      lanes_.push_back(
          {{rest.begin(), std::ranges::upper_bound(rest, peer_of(rest[0]), {}, peer_of)}});
    for (Lane& lane : lanes_) open_lanes_.push_back(&lane);
    in_flight_.reserve(std::max(lanes_.size(), std::min(plan_.items.size(), first_window)));
  }

  void name_buffers(absl::FunctionRef<void(ByteView)> visit) const override {
    for (const auto& [place, bytes] : plan_.items) visit(bytes);
  }

  void advance() override {
    std::erase_if(in_flight_, [this](const Child& child) { return has_ended(child); });
    if (is_dropped()) fail({.cause = Cause::cancelled});
    while (post_round()) continue;
    if (has_failed() && !std::exchange(has_abandoned_, true)) {
      for (const Child& child : in_flight_) {
        RequestState& state = *Handles::state(child.request);
        state.session->cancel(state, true);
      }
    }
    if (in_flight_.empty()) finish(outcome_);
  }

  void released() override { delete this; }

 private:
  /// A list of small reads makes at most this many in each round trip.
  static constexpr std::size_t window = 4096;
  static constexpr std::size_t first_window = 64;
  /// A write that has been posted can't be stopped, so a failure waits for about this much.
  static constexpr std::size_t write_window_bytes = 16 * mebibyte;

  struct Lane {
    enum class Check : std::uint8_t { none, posted, passed };

    std::span<ListedAccess> items;  ///< Those that have not been posted in full.
    std::size_t posted_bytes = 0;   ///< Of the first.
    Check check = Check::none;      ///< Of the first, if that goes in pieces.
    std::size_t count = 0;          ///< In flight, like the next.
    std::size_t bytes = 0;
  };

  struct Child {
    Request request;
    Lane* lane = nullptr;
    std::size_t length = 0;
    bool is_check = false;
  };

  [[nodiscard]] bool writes() const { return plan_.operation == Operation::write; }
  [[nodiscard]] bool has_failed() const { return outcome_.cause != Cause::none; }
  void fail(const Ending& failure) {
    if (!has_failed()) outcome_ = failure;
  }

  /// Posts an access in each lane that has room. False if none had.
  bool post_round() {
    bool has_posted = false;
    for (Lane* lane : open_lanes_)
      has_posted |= !has_failed() && has_room(*lane) && post_next(*lane);
    std::erase_if(open_lanes_, [](const Lane* lane) { return lane->items.empty(); });
    return has_posted;
  }

  /// Without memory for a wider window, it makes do with the one that it has.
  bool has_room(const Lane& lane) {
    const std::size_t lanes = open_lanes_.size();
    if (lane.check == Lane::Check::posted || lane.count * lanes >= window) return false;
    if (writes() && lane.bytes * lanes >= write_window_bytes) return false;
    return in_flight_.size() < in_flight_.capacity() ||
           found_memory_for([&] { in_flight_.reserve(2 * in_flight_.size()); });
  }

  [[nodiscard]] std::size_t longest_piece() const {
    return writes() ? std::max(write_window_bytes / 4 / open_lanes_.size(), 64 * kibibyte)
                    : SIZE_MAX;
  }

  /// An item that goes in pieces begins with an empty access at its end, which fails if any piece
  /// would be out of bounds.
  [[nodiscard]] ListedAccess check_of(const ListedAccess& item) const {
    Remote end = item.place;
    const std::uint64_t reach = plan_.remote ? plan_.remote->high() : item.bytes.size();
    end.offset += std::min(reach, UINT64_MAX - end.offset);
    return {end, {}};
  }

  [[nodiscard]] ListedAccess piece_of(const ListedAccess& item, std::size_t position) const {
    ListedAccess piece = item;
    const auto take = [&](std::uint64_t offset, std::uint64_t length) {
      piece.place.offset += offset;
      piece.bytes = item.bytes.subspan(position, length);
      return false;
    };
    const std::size_t length = std::min(item.bytes.size() - position, longest_piece());
    std::ignore =
        plan_.remote ? plan_.remote->walk(position, length, take) : take(position, length);
    return piece;
  }

  /// False if the endpoint has no request to spare until one of this list's has ended.
  bool post_next(Lane& lane) {
    const ListedAccess& item = lane.items.front();
    const bool is_check =
        lane.check == Lane::Check::none && (plan_.remote || item.bytes.size() > longest_piece());
    const auto [place, bytes] = is_check ? check_of(item) : piece_of(item, lane.posted_bytes);
    Child child{writes() ? group_.write(place, bytes) : group_.read(place, bytes), &lane,
                bytes.size(), is_check};
    const RequestState& state = *Handles::state(child.request);
    if (child.request.refused() &&
        (state.cause == Cause::try_again || state.cause == Cause::system)) {
      // The first would tell the application that nothing has been posted.
      if (in_flight_.empty())
        fail({.cause = has_posted_ ? Cause::system : state.cause, .detail = state.detail});
      return false;
    }
    has_posted_ = true;
    ++lane.count;
    lane.bytes += bytes.size();
    lane.posted_bytes += bytes.size();
    if (is_check) {
      lane.check = Lane::Check::posted;
    } else if (lane.posted_bytes == item.bytes.size()) {
      lane = {.items = lane.items.subspan(1), .count = lane.count, .bytes = lane.bytes};
    }
    if (!has_ended(child)) in_flight_.push_back(std::move(child));
    return true;
  }

  /// If so, its outcome is added to the list's.
  bool has_ended(const Child& child) {
    const RequestState& state = *Handles::state(child.request);
    if (!state.finished()) return false;
    --child.lane->count;
    child.lane->bytes -= child.length;
    if (child.is_check) child.lane->check = Lane::Check::passed;
    if (state.cause != Cause::none)
      fail({.cause = state.cause, .completion = {.peer = state.peer}, .detail = state.detail});
    if (!has_failed()) {
      const std::uint64_t earlier = outcome_.completion.length;
      outcome_.completion = state.completion;
      outcome_.completion.length += earlier;
    }
    return true;
  }

  const Group group_;
  AccessPlan plan_;
  std::vector<Lane> lanes_;
  std::vector<Lane*> open_lanes_;  ///< Those that have more to post.
  std::vector<Child> in_flight_;
  Ending outcome_;
  bool has_posted_ = false;
  bool has_abandoned_ = false;
};

}  // namespace

Request start_accesses(const Group& group, AccessPlan plan) {
  const Intent intent{.operation = plan.operation};
  Handles::group_state(group).keep_current();
  auto* list = new AccessList(group, std::move(plan));
  return Handles::request(Handles::group_state(group).session().start(*list, intent));
}

}  // namespace orrery::rank
