// Reductions of long values: a reduce-scatter up the stages, and an allgather back down them
// (Rabenseifner, 2004). Each owner of a machine's stage takes its share across the network, as in
// the multi-lane algorithms of Träff and Hunold (2020). On the way down, a contributor gets only
// what those behind it want, which makes the same steps a reduce or a reduce-scatter.
//
// Each value is combined at one member only, so all get the same bits.
#include <optional>
#include <utility>

#include "core/collective/algorithms.hpp"

namespace orrery::collective {
namespace {

/// More lanes would only make the messages shorter.
constexpr std::size_t most_lanes = 16;

/// One lane's share of a segment.
std::size_t piece_for(const Tuning& tuning, const Topology& topology, std::size_t lanes) {
  const std::size_t piece =
      topology.machine_count() == 1 ? tuning.small_piece : tuning.large_piece / lanes;
  return std::min(piece, tuning.segment / topology.most_on_a_machine());
}

/// The values go through in segments, each one phase behind the one before. A phase is a level on
/// the way up or down. All members post a phase in the same tick, and await it in the next.
class Pipeline {
 public:
  Pipeline(Builder& builder, const Topology& topology, std::size_t lanes)
      : builder_(builder),
        call_(builder.call),
        topology_(topology),
        stages_(topology.stages(lanes)),
        values_(result_for(call_, topology, {0, topology.size()})),
        phases_(2 * stages_.levels),
        in_flight_(phases_) {
    const std::size_t piece = piece_for(builder.tuning, topology, lanes);
    const std::size_t units = std::max<std::size_t>(piece / call_.width, 1) * lanes;
    segments_ = count_pieces(values_.size() / call_.width, units);
    take_scratch();
  }

  void run() {
    for (std::size_t tick = 0; tick < segments_ + phases_; ++tick) {
      // The oldest segment goes first, and so leaves each phase's scratch before the next needs it.
      for (std::size_t phase = std::min(tick, phases_) + 1; phase-- > 0;) {
        const std::size_t segment = tick - phase;
        if (segment >= segments_) break;
        if (phase > 0) finish(segment, phase - 1);
        if (phase < phases_) in_flight_[phase] = builder_.batch([&] { post(segment, phase); });
      }
    }
  }

 private:
  /// One stage of one segment.
  struct Meeting {
    const Stage& stage;
    std::size_t index;
    std::size_t segment;
    Range bytes;  ///< What the stage divides among its owners.
  };

  void take_scratch() {
    std::size_t units = count_pieces(values_.size() / call_.width, segments_);
    for (const Stage& stage : stages_) {
      if (!stage.is_owner()) break;
      units = count_pieces(units, stage.owners);
      if (arrivals_.empty()) work_bytes_ = units * call_.width;
      arrivals_.push_back(builder_.scratch((stage.size() - 1) * units * call_.width));
    }
    if (!works_in_output()) work_ = builder_.scratch(std::min(segments_, phases_) * work_bytes_);
  }

  [[nodiscard]] Range wanted_by(const Contributor& contributor) const {
    return result_for(call_, topology_, contributor.positions);
  }
  [[nodiscard]] Range own_result() const {
    return wanted_by(stages_.front().contributors[stages_.front().self]);
  }
  [[nodiscard]] bool works_in_output() const { return own_result().size() == values_.size(); }

  [[nodiscard]] Meeting meeting_at(std::size_t segment, std::size_t index) const {
    Range bytes = values_.share(segment, segments_, call_.width);
    for (const Stage& earlier : std::span{stages_}.first(index))
      bytes = bytes.share(earlier.self, earlier.owners, call_.width);
    return {stages_[index], index, segment, bytes};
  }
  [[nodiscard]] std::optional<Meeting> meeting_in(std::size_t segment, std::size_t phase) const {
    const auto stage =
        std::ranges::find(stages_, std::min(phase, phases_ - 1 - phase), &Stage::level);
    if (stage == stages_.end()) return std::nullopt;
    return meeting_at(segment, stage - stages_.begin());
  }
  /// It is empty for a contributor that is no owner.
  [[nodiscard]] Range share_of(const Meeting& meeting, std::size_t contributor) const {
    const std::size_t owners = meeting.stage.owners;
    return contributor < owners ? meeting.bytes.share(contributor, owners, call_.width) : Range{};
  }

  /// Where this member keeps bytes of its share of the first stage.
  [[nodiscard]] Place work(const Meeting& meeting, Range bytes) const {
    if (works_in_output()) return output + bytes.begin;
    const Range share = share_of(meeting_at(meeting.segment, 0), stages_.front().self);
    return work_ + meeting.segment % phases_ * work_bytes_ + (bytes.begin - share.begin);
  }
  [[nodiscard]] Place terms(const Meeting& meeting, Range bytes) const {
    return meeting.index == 0 ? input + bytes.begin : work(meeting, bytes);
  }
  [[nodiscard]] Place results(const Meeting& meeting, Range bytes) const {
    return meeting.index == 0 ? output + (bytes.begin - own_result().begin) : work(meeting, bytes);
  }
  /// Where an owner has a contributor's terms for its share.
  [[nodiscard]] Place terms_of(const Meeting& meeting, std::size_t contributor) const {
    const std::size_t self = meeting.stage.self;
    const Range own = share_of(meeting, self);
    if (contributor == self) return terms(meeting, own);
    return arrivals_[meeting.index] + (contributor - (contributor > self ? 1 : 0)) * own.size();
  }

  /// The receives come first, since a send may let its receiver finish, and exit.
  void post(std::size_t segment, std::size_t phase) {
    const auto meeting = meeting_in(segment, phase);
    if (!meeting) return;
    const Stage& stage = meeting->stage;
    const bool goes_up = phase < stages_.levels;
    for (std::size_t distance = 1; distance < stage.size(); ++distance) {
      const std::size_t behind = (stage.self + stage.size() - distance) % stage.size();
      goes_up ? receive_terms(*meeting, behind) : receive_results(*meeting, behind);
    }
    for (std::size_t distance = 1; distance < stage.size(); ++distance) {
      const std::size_t ahead = (stage.self + distance) % stage.size();
      goes_up ? send_terms(*meeting, ahead) : send_results(*meeting, ahead);
    }
  }

  void receive_terms(const Meeting& meeting, std::size_t from) {
    if (const Range own = share_of(meeting, meeting.stage.self); !own.empty())
      builder_.receive(meeting.stage.rank(from), terms_of(meeting, from), own.size());
  }
  void send_terms(const Meeting& meeting, std::size_t to) {
    if (const Range theirs = share_of(meeting, to); !theirs.empty())
      builder_.send(meeting.stage.rank(to), terms(meeting, theirs), theirs.size());
  }

  [[nodiscard]] Range passed_down(const Meeting& meeting, std::size_t from, std::size_t to) const {
    return share_of(meeting, from).within(wanted_by(meeting.stage.contributors[to]));
  }

  void receive_results(const Meeting& meeting, std::size_t from) {
    if (const Range theirs = passed_down(meeting, from, meeting.stage.self); !theirs.empty())
      builder_.receive(meeting.stage.rank(from), results(meeting, theirs), theirs.size());
  }
  void send_results(const Meeting& meeting, std::size_t to) {
    if (const Range own = passed_down(meeting, meeting.stage.self, to); !own.empty())
      builder_.send(meeting.stage.rank(to), work(meeting, own), own.size());
  }

  void finish(std::size_t segment, std::size_t phase) {
    builder_.await(in_flight_[phase]);
    const auto meeting = meeting_in(segment, phase);
    if (!meeting) return;
    if (phase < stages_.levels) return combine(*meeting);
    const Range kept = passed_down(*meeting, meeting->stage.self, meeting->stage.self);
    if (!kept.empty()) builder_.copy(work(*meeting, kept), results(*meeting, kept), kept.size());
  }

  /// The running total reaches the member's own place only with its terms, which may lie there.
  void combine(const Meeting& meeting) {
    const Range own = share_of(meeting, meeting.stage.self);
    if (own.empty()) return;
    Place total = terms_of(meeting, 0);
    for (std::size_t other = 1; other < meeting.stage.size(); ++other) {
      const bool goes_home = other == meeting.stage.self || other + 1 == meeting.stage.size();
      const Place next = goes_home ? work(meeting, own) : terms_of(meeting, other);
      builder_.reduce(std::exchange(total, next), terms_of(meeting, other), next, own.size());
    }
  }

  Builder& builder_;
  const Call& call_;
  const Topology& topology_;
  const Stages stages_;
  const Range values_;
  const std::size_t phases_;
  std::size_t segments_ = 0;
  absl::InlinedVector<Messages, 16> in_flight_;  ///< By phase.
  absl::InlinedVector<Place, 8> arrivals_;       ///< By stage: the other contributors' terms.
  Place work_;                                   ///< For each segment that is in the pipeline.
  std::size_t work_bytes_ = 0;
};

}  // namespace

Range result_for(const Call& call, const Topology& topology, Range positions) {
  if (call.kind == Kind::reduce_scatter) {
    const Part last = call.input_blocks()[static_cast<int>(positions.end - 1)];
    return {call.input_blocks()[static_cast<int>(positions.begin)].offset,
            last.offset + last.length};
  }
  const bool wanted =
      call.kind != Kind::reduce || positions.contains(topology.position_of(call.root));
  return {0, wanted ? call.length : 0};
}

void reduce_long(Builder& builder, const Topology& topology) {
  Pipeline(builder, topology, std::min(topology.fewest_on_a_machine(), most_lanes)).run();
}

}  // namespace orrery::collective
