// The two ends of a bulk connection. Neither keeps any payload between steps, so a machine needs
// one staging buffer for each thread, not for each lane.
#pragma once

#include "agent/bulk/lane.hpp"

namespace orrery::agent {

/// A slice that can't be read is still sent whole, as zeroes, so the lane stays in step.
class SendingLane final : public SourceLane {
 public:
  using SourceLane::SourceLane;

 private:
  Step step(ByteSpan scratch) override;
  std::optional<Step> lend(const SliceEnd& source, std::size_t most);
  void adapt_appetite(std::size_t taken, bool full);
  ByteView next_piece(const SliceEnd& source, ByteSpan scratch);

  std::size_t header_sent_ = 0;
  std::size_t body_sent_ = 0;
  std::size_t trailer_sent_ = 0;
  wire::SourceState state_ = wire::SourceState::intact;
  /// What the socket didn't take must be staged again, so a slow one is offered less.
  std::size_t appetite_ = SIZE_MAX;
};

/// Always reads on. A slice that nobody expects, or that can't be placed, is thrown away.
class ReceivingLane final : public Lane {
 public:
  ReceivingLane(LaneBoard& board, wire::MachineId machine, std::uint64_t number, Descriptor socket);
  void start() { end_turn(); }

 private:
  Step step(ByteSpan scratch) override;
  void end_turn() override { request_turn(EPOLLIN); }
  Step read_header();
  Step read_body(ByteSpan scratch);
  std::optional<Step> hand_to_courier(std::size_t most);
  void place_held();

  wire::SliceHeader header_;
  wire::SliceTrailer trailer_;
  std::size_t header_read_ = 0;
  std::size_t body_read_ = 0;
  std::size_t trailer_read_ = 0;
  std::optional<SliceEnd> target_;
  bool placed_ = true;
  /// A guarded slice, until its trailer has vouched for it.
  std::unique_ptr<std::byte[]> held_;
};

}  // namespace orrery::agent
