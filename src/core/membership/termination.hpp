// Finds out, with no master, when the whole job has finished, so that its agents may exit.
//
//   running --finish--> counting --all have finished--------------------------------> over
//                           +------some are lost or restarted--> calling the roll ---^
#pragma once

#include <map>

#include "core/membership/heartbeat_writer.hpp"
#include "wire/stop_order.hpp"

namespace orrery::core {

class Termination : DetectorPart {
 public:
  explicit Termination(const DetectorPart& common) : DetectorPart(common) {}

  /// No rank will ever attach here again.
  void finish();
  [[nodiscard]] bool has_finished() const { return finished_ > 0; }
  /// Whether the same is true of every machine of the job that is not lost.
  [[nodiscard]] bool job_finished() const { return counted_all() && !awaits_roll_; }
  /// At each tick once the job has finished: says so. True once every machine that may need this
  /// one's word has said the same, or is gone. Any other could take this agent's exit for a loss.
  /// A machine that was lost only lately is not gone, but may be behind a cut that will heal.
  bool exchange_farewells();
  /// Every heartbeat passes this on, so it reaches a machine no later than the count that covers
  /// it.
  void note_status(std::uint8_t status) {
    if (heartbeat_writer_.tidings.job_status == 0) heartbeat_writer_.tidings.job_status = status;
  }
  /// Once the job has finished.
  [[nodiscard]] wire::JobEnding outcome() const;
  /// Every heartbeat passes this on too. The first order stands, and a status of 0 is none.
  void order_stop(std::uint8_t status);
  /// It is passed on once each neighbour has it or is lost.
  [[nodiscard]] wire::StopOrder stop_order() const;
  /// Whether a neighbour lacks the order, and is not gone.
  [[nodiscard]] bool stop_may_reach_more() const;
  /// From the owner. Every heartbeat passes this on as well.
  void note_team_news(const wire::TeamNews& news);
  [[nodiscard]] wire::TeamNews team_news() const;

  void hear(Machine& machine, const wire::Heartbeat& heartbeat);
  /// Each machine asks the first that it knows nothing of, and adds that one's count to its own.
  /// The count doubles with each answer.
  void count_finished();
  void tick();

 private:
  [[nodiscard]] bool counted_all() const { return finished_ >= directory_.job_size(); }
  [[nodiscard]] bool may_yet_speak(const Machine& machine) const;
  /// Whether the machine may yet speak. If so, it is watched.
  bool expect_word_from(Machine& machine);
  [[nodiscard]] bool needs_order_to_stop(const Machine& machine) const;
  [[nodiscard]] bool misses_last_work() const;
  void call_roll();
  void hear_of_team(const Machine& machine, const wire::Heartbeat& heartbeat);

  std::size_t& finished_ = heartbeat_writer_.tidings.finished;
  bool& roll_call_ = heartbeat_writer_.tidings.roll_call;
  /// The other machines that do their last work, each with the seat of that start.
  std::map<wire::MachineId, Duration> at_last_work_;
  bool heard_of_lost_work_ = false;
  bool all_have_finished_ = false;  ///< On the word of another machine.
  bool end_heard_ = false;
  bool awaits_roll_ = false;
};

}  // namespace orrery::core
