// Spreads which ranks have left, so that a machine with no link to theirs doesn't take them for
// lost.
#pragma once

#include <deque>

#include "core/membership/heartbeat_writer.hpp"
#include "core/membership/token_bucket.hpp"

namespace orrery::core {

class DepartureNews : DetectorPart {
 public:
  explicit DepartureNews(const DetectorPart& common);

  /// One of this machine's endpoints has left. False if the notices can't tell of all that have.
  bool announce(wire::Slot slot, std::uint16_t generation);
  /// The agent may be killed once its last endpoint has left, and so may its neighbours before they
  /// have passed that on. So it then tells every machine itself, and the leave waits for those that
  /// still have ranks. It waits no longer than a lease, and no error comes of it.
  void expect_clean_up() { expects_clean_up_ = true; }
  [[nodiscard]] bool holds_leaves_up() const { return !untold_.empty() || !unconfirmed_.empty(); }
  void hear_pong(const Machine& machine, std::uint64_t pong);
  /// That rank has left under an earlier agent of this machine, and no start of it has died.
  void inherit(wire::Slot rank) { inherited_.note(rank, false); }
  /// Those ranks, as news of this agent's predecessor, of whose id it knows only the place in line.
  [[nodiscard]] std::vector<wire::Notice> inherited_notices_for(const Machine& listener) const;
  void hear_of_tenures(Machine& subject, const wire::Notice& notice);
  void hear(Machine& subject, const wire::Notice& notice);
  /// Passes on all that is known of the subject's departures.
  void tell_neighbours(const Machine& subject);
  /// In a large job, passes on some of the changes that wait.
  void tick();
  std::vector<wire::PeerId> take_refilled_slots() { return std::exchange(refilled_, {}); }

  void tell_strangers();
  bool hear_from_stranger(const wire::AgentId& sender, ByteView notices);

 private:
  void pass_on_changes(Machine& subject);
  void begin_telling_all();
  void tell_some();
  [[nodiscard]] bool needs_news(const Machine& machine) const;

  std::deque<Machine*> changed_;
  std::vector<bool> waits_;  ///< Whether each machine of the job is among those.
  TokenBucket turns_;
  std::size_t ticks_ = 0;
  std::size_t ticks_since_finish_ = 0;
  std::vector<wire::PeerId> refilled_;
  Departures inherited_;
  bool expects_clean_up_ = false;
  std::deque<Machine*> untold_;
  std::deque<Machine*> unconfirmed_;  ///< They have been told, and take turns at being told again.
  std::uint64_t stamp_ = 0;           ///< Of all that is sent to those two.
  Instant telling_since_;
};

}  // namespace orrery::core
