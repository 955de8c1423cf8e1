#include "rank/collective/segment_probes.hpp"

namespace orrery::rank {

/// A member publishes before it sends anything of a later collective, and before it leaves. So the
/// segment is looked at after the probe.
std::optional<collective::Failure> SegmentProbes::look(const collective::Segment& segment,
                                                       const collective::InFlight& messages,
                                                       Tag tag) {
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

void SegmentProbes::stop() {
  due_ = {};
  for (const DetachedRequest& probe : probes_) {
    if (probe) group_.session().cancel(*probe, true);
  }
  probes_.clear();
}

}  // namespace orrery::rank
