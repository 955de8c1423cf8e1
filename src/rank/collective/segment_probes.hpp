#pragma once

#include "core/collective/in_flight.hpp"
#include "rank/collective/group_state.hpp"

namespace orrery::rank {

/// A member that waits in a segment has no receive posted. So after a while it posts a probe for
/// each member that it waits for. That fails if the other has left, and finds its message if it is
/// in a short broadcast instead. It also shows the wait to `orrery status`.
class SegmentProbes {
 public:
  explicit SegmentProbes(GroupState& group) : group_(group) {}

  /// For each time that the collective has to wait in the segment.
  /// A member publishes before it sends anything of a later collective, and before it leaves. So
  /// the segment is looked at after the probe.
  std::optional<collective::Failure> look(const collective::Segment& segment,
                                          const collective::InFlight& messages, Tag tag) {
    // Many members are further apart, and would each probe for many.
    const Duration patience = 1ms * std::max<int>(5, static_cast<int>(segment.members().size()));
    const Instant now = Clock::now();
    if (due_ == Instant{}) due_ = now + patience;
    if (now < due_) return std::nullopt;
    const TagFilter filter{tag, collective::kind_mask};
    probes_.resize(segment.members().size());
    for (std::size_t index = 0; index < probes_.size(); ++index) {
      const collective::Segment::Member& member = segment.members()[index];
      const bool is_awaited = member.rank == messages.awaited_peer();
      DetachedRequest& probe = probes_[index];
      if (!probe && (is_awaited || !segment.has_entered(member)))
        probe.reset(&group_.probe_for_step(Rank{member.rank}, filter));
      if (!probe || !probe->finished()) continue;
      const std::uint64_t immediate = probe->completion.immediate;
      const bool has_entered = segment.has_entered(member);
      const bool is_missed = !has_entered || (is_awaited && !segment.has_news());
      if (probe->cause == Cause::no_message) {
        // The member is amid its leave. Only a receive gets `peer_left`, which puts off its loss.
        if (is_missed)
          probe.reset(&group_.probe_for_step(Rank{member.rank}, filter, wire::ReceiveMode::take));
        continue;
      }
      if (probe->cause != Cause::none && is_missed)
        return {{{probe->cause, member.rank, 0, immediate, probe->detail}}};
      if (probe->cause == Cause::none && !has_entered && !member.has_withdrawn() &&
          !segment.has_news()) {
        return {{{.cause = Cause::bad_argument,
                  .peer = member.rank,
                  .detail = collective::disagreement(messages.signature(), {immediate})}}};
      }
    }
    return std::nullopt;
  }

  /// For when it no longer does.
  void stop() {
    due_ = {};
    for (const DetachedRequest& probe : probes_) {
      if (probe) group_.session().cancel(*probe, true);
    }
    probes_.clear();
  }

 private:
  GroupState& group_;
  Instant due_{};
  std::vector<DetachedRequest> probes_;  ///< By member, once they are due.
};

}  // namespace orrery::rank
