// The two ends of a bulk connection. Neither keeps any payload between steps, so a machine needs
// one staging buffer for each thread, not for each lane.
//
// Each end sums a slice's bytes as it moves them, and the receiver compares the sums at the
// trailer. Damage breaks the lane, and the core then fetches the missing slices again. By then a
// receive's buffer may hold the damaged bytes, which is harmless, as it is undefined until its
// completion. journal/checksums.md has the reasons and the costs.
#pragma once

#include "ipc/running_sum.hpp"
#include "net/bulk/lane.hpp"

namespace orrery::net {

/// A buffer that changes during its transfer, as when two receives share it, looks like damage if
/// it is summed in place, and does so again on each retry. So once the lanes to a machine have
/// broken twice in a short time, both ends sum only private copies until the retry has had time to
/// end.
struct LaneBreaks {
  static constexpr Duration short_time = 10s;
  static constexpr Duration time_of_copies = 2s;

  void note(Instant now) {
    if (last && now - *last < short_time) only_copies_until = now + time_of_copies;
    last = now;
  }

  std::optional<Instant> last;
  Instant only_copies_until{};
};

/// Whether a lane sums its slices, and where.
struct Summing {
  bool enabled = false;
  Instant only_copies_until{};

  [[nodiscard]] bool allows_in_place() const {
    return !enabled || Clock::now() >= only_copies_until;
  }
  [[nodiscard]] std::optional<ipc::RunningSum> begin(const core::SliceJob& job) const {
    if (!enabled) return std::nullopt;
    return ipc::RunningSum{static_cast<std::uint32_t>(job.slice.value), job.memory.address};
  }
};

/// A slice that can't be read is still sent whole, as zeroes, so the lane stays in step.
class SendingLane final : public SourceLane {
 public:
  SendingLane(LaneBoard& board, wire::MachineId machine, std::uint64_t number, Summing summing)
      : SourceLane(board, machine, number), summing_(summing) {}

 private:
  /// The slice under way.
  struct Slice {
    wire::Sealed<wire::SliceHeader> header;
    std::optional<ipc::RunningSum> sum;
    bool in_place = false;  ///< Whether its bytes may be sent from the rank's own pages.
    wire::SourceState state = wire::SourceState::intact;
    std::size_t header_sent = 0;
    std::size_t body_sent = 0;
    std::size_t trailer_sent = 0;
  };

  Step step(ByteSpan scratch) override;
  void begin(const core::SliceJob& job);
  std::optional<Step> lend(const SliceEnd& source, std::size_t most);
  Step send_piece(const SliceEnd& source, ByteSpan scratch);
  ByteView next_piece(const SliceEnd& source, ByteSpan scratch);
  void adapt_appetite(std::size_t taken, bool full);

  const Summing summing_;
  std::optional<Slice> slice_;
  /// What the socket didn't take must be staged again, so a slow one is offered less.
  std::size_t appetite_ = SIZE_MAX;
};

/// Always reads on. A slice that nobody expects, or that can't be placed, is thrown away.
class ReceivingLane final : public Lane {
 public:
  ReceivingLane(LaneBoard& board, wire::MachineId machine, std::uint64_t number, Descriptor socket,
                std::uint32_t seed, Summing summing);
  void start() { end_turn(); }

 private:
  /// The slice under way.
  struct Slice {
    wire::Sealed<wire::SliceHeader> header;
    wire::Sealed<wire::SliceTrailer> trailer;
    std::size_t header_read = 0;
    std::size_t body_read = 0;
    std::size_t trailer_read = 0;
    std::optional<SliceEnd> target;
    std::optional<ipc::RunningSum> sum;  ///< Only of a slice that has a target.
    bool in_place = false;  ///< Whether its bytes may be received into the rank's own pages.
    bool placed = true;
    /// A guarded slice, until its trailer has vouched for it.
    std::unique_ptr<std::byte[]> held;

    [[nodiscard]] std::size_t length() const { return header.content.length; }
  };

  Step step(ByteSpan scratch) override;
  void end_turn() override;
  Step read_header();
  std::optional<Step> hand_to_courier(std::size_t most);
  Step read_body(ByteSpan scratch);
  Step finish();
  Step break_for_damage(std::string_view remark = {});

  const Summing summing_;
  Slice slice_;
  std::size_t low_water_ = 1;
};

}  // namespace orrery::net
