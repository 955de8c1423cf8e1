// A bad argument is refused before the collective has begun, so the caller can try again.
#include "rank/collective/collective.hpp"

#include "rank/memory/page_check.hpp"

namespace orrery::rank {
namespace {

using collective::Kind;

Refusal unless(bool holds, const char* detail) {
  return holds ? Refusal{} : Refusal{Cause::bad_argument, detail};
}

bool are_in_order_and_apart(std::span<const Part> parts) {
  std::size_t end = 0;
  return std::ranges::all_of(parts, [&](Part part) {
    return part.length == 0 || std::exchange(end, part.offset + part.length) <= part.offset;
  });
}

bool are_apart(std::span<const Part> parts) {
  if (are_in_order_and_apart(parts)) return true;
  std::vector<Part> sorted(parts.begin(), parts.end());
  std::ranges::sort(sorted, {}, &Part::offset);
  return are_in_order_and_apart(sorted);
}

class Checker {
 public:
  Checker(GroupState& group, Invocation& invocation)
      : group_(group),
        call_(invocation.call),
        input_(invocation.input),
        output_(invocation.output),
        invocation_(invocation) {}

  Refusal check(const Operator* combine) {
    if (const Refusal refusal = check_group()) return refusal;
    drop_what_only_the_root_gives();
    if (does_without_result()) output_ = {};
    if (combine != nullptr) {
      if (const Refusal refusal = take_operator(*combine)) return refusal;
    }
    if (!is_good(input_, Use::read) || !is_good(output_, use_of_output()))
      return {Cause::bad_buffer};
    if (combine != nullptr && input_.data() != output_.data() && overlap(input_, output_))
      return {Cause::bad_argument, "the values and the result overlap, but don't start together"};
    return check_lengths();
  }

 private:
  [[nodiscard]] bool is_root() const { return group_.self().value == call_.root; }
  /// Rank 0 of an exclusive scan gets no result, so it need not name a buffer for one.
  [[nodiscard]] bool does_without_result() const {
    if (call_.kind == Kind::exclusive_scan)
      return group_.self() == Rank{0} && output_.data() == nullptr;
    return call_.kind == Kind::reduce && !is_root();
  }
  [[nodiscard]] Use use_of_output() const {
    return call_.kind == Kind::broadcast && is_root() ? Use::read : Use::write;
  }
  /// A collective's own copies have no guard.
  [[nodiscard]] bool is_good(ByteView buffer, Use use) const {
    const Session& session = group_.session();
    return is_backed(session.memory_map(), buffer, use) &&
           (buffer.size() <= touching_limit || !session.guard_pages().lie_in(buffer));
  }

  Refusal check_group() {
    if (group_.self() == no_rank) return {Cause::bad_rank, "this endpoint is not a member"};
    if (group_.has_grown() && group_.has_unfinished_collectives())
      return {Cause::bad_argument, "a collective from before the group grew is unfinished"};
    if (!group_.has_a_member_twice()) return {};
    return unless(!group_.has_unfinished_collectives() && group_.broken(),
                  "the group has a member twice");
  }

  void drop_what_only_the_root_gives() {
    if (is_root()) return;
    if (call_.kind == Kind::scatter) {
      input_ = {};
      call_.input_parts = {};
    } else if (call_.kind == Kind::gather) {
      output_ = {};
      call_.output_parts = {};
    }
  }

  Refusal take_operator(const Operator& combine) {
    const auto reducer = collective::Reducer::of(combine);
    if (!reducer) {
      return {Cause::bad_argument, combine.is_built_in
                                       ? "there is no such reduction of such an element"
                                       : "the operator lacks a function or a width"};
    }
    invocation_.reducer = *reducer;
    call_.commutative = combine.commutative;
    call_.operator_code = reducer->code;
    call_.width = reducer->width;
    if (reducer->may_round) {
      invocation_.modes = FloatModes::of_this_thread();
      if (call_.kind == Kind::allreduce) call_.modes = invocation_.modes->code();
    }
    return unless(input_.size() % call_.width == 0, "the length is no whole number of elements");
  }

  Refusal check_lengths() {
    switch (call_.kind) {
      case Kind::barrier:
      case Kind::broadcast: call_.length = output_.size(); return {};
      case Kind::reduce:
      case Kind::allreduce:
      case Kind::scan:
      case Kind::exclusive_scan:
        call_.length = input_.size();
        return unless(output_.size() == call_.length || does_without_result(),
                      "the result must be as long as the values");
      case Kind::gather:
      case Kind::allgather:
        call_.length = input_.size();
        return call_.kind == Kind::allgather || is_root() ? check_output_blocks() : Refusal{};
      case Kind::scatter:
        call_.length = output_.size();
        return is_root() ? check_blocks(input_, call_.input_parts) : Refusal{};
      case Kind::reduce_scatter: return check_shares();
      case Kind::alltoall: return check_alltoall();
      case Kind::sparse_exchange: return check_parcels();
    }
    return {};
  }

  /// For a buffer with a block for each member, of which this one's has `Call::length` bytes.
  [[nodiscard]] Refusal check_blocks(ByteView buffer, std::span<const Part> parts) const {
    const auto members = static_cast<std::size_t>(group_.size());
    if (!call_.varies) {
      return unless(buffer.size() % members == 0 && buffer.size() / members == call_.length,
                    "the buffer must be as long as all members' parts");
    }
    if (parts.size() != members || !is_usable(std::as_bytes(parts), Use::read))
      return {Cause::bad_argument, "there must be a part for each member"};
    const auto fits = [&](Part part) {
      return part.length == 0 ||
             (part.offset <= buffer.size() && part.length <= buffer.size() - part.offset);
    };
    if (!std::ranges::all_of(parts, fits))
      return {Cause::bad_argument, "a part reaches outside its buffer"};
    return unless(parts[group_.self().value].length == call_.length,
                  "the member's own part has two different lengths");
  }

  [[nodiscard]] Refusal check_output_blocks() const {
    const Refusal refusal = check_blocks(output_, call_.output_parts);
    return refusal ? refusal
                   : unless(are_apart(call_.output_parts), "two parts of the result overlap");
  }

  Refusal check_shares() {
    call_.length = output_.size();
    if (const Refusal refusal = check_blocks(input_, call_.input_parts)) return refusal;
    std::size_t end = 0;
    const auto follows = [&](Part part) {
      return std::exchange(end, end + part.length) == part.offset && part.length % call_.width == 0;
    };
    return unless(
        call_.length % call_.width == 0 && std::ranges::all_of(call_.input_parts, follows),
        "the parts must hold whole elements, and follow one another from the start");
  }

  Refusal check_alltoall() {
    call_.in_place = overlap(input_, output_);
    call_.length = input_.size() / group_.size();
    if (std::ssize(call_.input_parts) == group_.size() &&
        is_usable(std::as_bytes(call_.input_parts), Use::read)) {
      call_.length = call_.input_parts[group_.self().value].length;
    }
    const Refusal refusal = check_blocks(input_, call_.input_parts);
    return refusal ? refusal : check_output_blocks();
  }

  /// Clearing `incoming` here could free the very parcels that the caller is passing on.
  Refusal check_parcels() {
    for (const Parcel& parcel : invocation_.outgoing) {
      if (!group_.has(parcel.to)) return {Cause::bad_rank, "a parcel is addressed to no member"};
      if (!is_good(parcel.data, Use::read)) return unreadable_data;
    }
    return unless(invocation_.incoming->empty(), "the list for the incoming parcels is not empty");
  }

  GroupState& group_;
  collective::Call& call_;
  ByteView& input_;
  ByteSpan& output_;
  Invocation& invocation_;
};

}  // namespace

Request start_collective(const std::shared_ptr<GroupState>& group, Invocation invocation,
                         const Operator* combine) {
  Intent intent{operation_of(invocation.call.kind)};
  Refusal refusal = out_of_memory;
  if (const Rank root{invocation.call.root}; root != Rank{0} && !group->has(root)) {
    refusal = {Cause::bad_rank};
    intent.peer = root;
  } else if (!found_memory_for([&] { refusal = Checker(*group, invocation).check(combine); })) {
    group->abandon_collectives();
  }
  if (refusal) return Handles::request(group->session().refuse(intent, refusal));
  return Collective::start(group, invocation);
}

}  // namespace orrery::rank
