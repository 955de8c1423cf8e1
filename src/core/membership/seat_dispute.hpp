// Decides whether an agent that has rejoined must rejoin again, because an earlier start of its
// machine outranks it.
//
// Starts are ordered by the job's age at which they took their seats. An informant whose clock had
// stood still gives too early a seat, so a new start can be turned away like a zombie. It finds out
// when heartbeats move its job age forward past the rival's seat. A zombie whose own clock stood
// still sees the same jump, so the agent asks its witnesses: the machines that it had met earlier.
//
//   settled --a rival's seat lies within the jump--> disputed --+--> won: end, and ask for a new
//   start
//      ^                                                |       |
//      +--a witness shows that this start came first----+       +--> conceded: the rival lives on
//
// The dispute is won only if the job has lost the rival. A witness can show that this start is a
// zombie, but never that it isn't, as the two may have been frozen together. So the winner takes no
// seat by itself: only the operator knows whether the rival is meant to live.
#pragma once

#include <map>
#include <optional>

#include "core/membership/heartbeat_writer.hpp"

namespace orrery::core {

class SeatDispute : DetectorPart {
 public:
  explicit SeatDispute(const DetectorPart& common) : DetectorPart(common) {}

  /// For every heartbeat of the job, after its job age has been adopted.
  void compare_clocks(const wire::Heartbeat& heartbeat);
  /// A higher agent id than any so far claims this agent's place.
  void note_rival(const wire::AgentId& rival);
  /// A machine has turned this agent away for the rival, which it has `lost` or still hears, unless
  /// it can't tell.
  void note_refusal(const wire::AgentId& by, std::optional<bool> lost);
  void tick();

  /// Whether it is not yet clear that this agent has to give way to the rival.
  [[nodiscard]] bool open() const { return state_ == State::disputed || state_ == State::won; }
  [[nodiscard]] bool won() const { return state_ == State::won; }

 private:
  enum class State : std::uint8_t { settled, disputed, won, conceded };

  struct Witness {
    Incarnation incarnation;
    Duration met_at{};  ///< The job's age.
    std::uint32_t first_offset_ms = 0;
    /// How much longer its clock has run than this agent's, since the two met.
    Duration lead{};
    bool heard_in_dispute = false;
    bool accepted_rival = false;
  };

  void open_dispute();
  void judge();
  void ask_witnesses();
  [[nodiscard]] bool may_be_the_later_start() const;
  [[nodiscard]] bool met_before_rival(const Witness& witness) const {
    return witness.met_at < rival_seated_at_;
  }

  State state_ = State::settled;
  Duration rival_seated_at_{};
  std::map<wire::MachineId, Witness> witnesses_;  ///< At most one for each machine of the job.
  /// These are counted in ticks, so that this agent's own pauses are left out.
  Duration length_{};
  Duration rival_vouched_for_at_{};
  bool rival_lost_ = false;
};

}  // namespace orrery::core
