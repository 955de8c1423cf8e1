// A process's side of its two rings: the production matcher, with a pretended library around it.
//
// Records take up to the world's `rank_delay` in either direction, and a process that is stopped
// reads none. Without a delay, each is acted on as soon as the code that wrote it allows.
#pragma once

#include "core/match/acknowledgement_run.hpp"
#include "core/match/matcher.hpp"
#include "sim/world/direct.hpp"
#include "sim/world/operation.hpp"
#include "sim/world/pairs.hpp"

namespace orrery::sim {

class World;

using Record = std::vector<std::byte>;

class Library final : core::MatcherHost {
 public:
  Library(World& world, Process& process);

  core::Matcher& matcher() { return matcher_; }
  [[nodiscard]] const core::Matcher& matcher() const { return matcher_; }
  Pairs& pairs() { return pairs_; }
  [[nodiscard]] const Pairs& pairs() const { return pairs_; }
  Direct& direct() { return direct_; }
  [[nodiscard]] const Direct& direct() const { return direct_; }
  template <typename Command>
  void execute(const Command& command) {
    direct_.note_command(command);
    if constexpr (std::is_same_v<Command, wire::ReceiveCommand>) {
      if (pairs_.keep_in_stripe(command)) return;
    }
    pairs_.rings().execute(command);
  }
  /// False if the send has to go through the agent.
  bool send_to_neighbour(const wire::SendCommand& command, const Operation& operation);
  void complete(const wire::CompletionReport& report) override;

  // The report ring.
  /// `withheld_since` is when the agent made a report that it has had to withhold.
  void deliver(ByteView record, ByteView payload, bool is_urgent,
               std::optional<Moment> withheld_since = {});
  /// Reads all that is there, as a call of the application does.
  void read();
  /// The same by the progress thread, after its delay.
  void read_soon(bool is_urgent = true);
  [[nodiscard]] std::vector<wire::PeerReport> unread_news_of(wire::PeerId peer) const;

  // The command ring.
  void submit(ByteView command) override;
  void fetch(const wire::FetchCommand& command) override;
  /// Runs just before the agent takes the next command that is submitted.
  void before_next_command(Action action) { commands_.push_back({{}, std::move(action)}); }
  /// Gives the agent all that is there. It must be handling an event. False if there was nothing.
  bool give_commands();
  /// Whether no record is on its way, and no copy pending.
  [[nodiscard]] bool is_idle() const {
    return reports_.empty() && commands_.empty() && copies_.empty();
  }

  /// Copies are left to the progress thread, and after `spared` more the next takes so long.
  void hold_up(Duration time, std::size_t spared = 0) { holdup_ = {time, spared}; }

  /// Ends it ahead of its time, or calls it off.
  void end_holdup();
  [[nodiscard]] std::uint64_t copies_begun() const { return copies_begun_; }

  wire::MatcherStatus status{};

 private:
  struct Report {
    Record record;
    std::optional<Moment> made;       ///< Unless that is now.
    std::optional<Moment> published;  ///< When it was put into the ring, unless that is now.
    bool is_pending = false;          ///< It only keeps the place of a pending copy's completion.
  };
  struct Command {
    Record record;
    Action action;
  };
  struct PendingCopy {
    wire::CompletionReport report;
    Record payload;
    std::size_t length;
    Duration time;
    bool is_tentative = false;
  };
  struct Holdup {
    Duration time;
    std::size_t spared;
  };

  Copy copy_out(const wire::CompletionReport& report, ByteView payload,
                std::size_t length) override;
  void note_tentative(wire::RequestId request) override;
  void seal(wire::PeerId peer) override { pairs_.seal(peer); }
  [[nodiscard]] bool runs() const;
  void read_in_background();
  void show(const Report& report);
  /// Adds a copy's time to each stop that is over, and whose reports still wait.
  void charge_backlog(const std::vector<std::pair<Instant, Instant>>& absences, Duration time);
  void release_acknowledgements();
  void begin_copy();
  void finish_waiting();
  void end_copy();

  World& world_;
  Process& process_;
  core::Matcher matcher_;
  Pairs pairs_{world_, process_, matcher_, status};
  Direct direct_{world_, process_};
  std::deque<Report> reports_;
  std::deque<Command> commands_;
  core::AcknowledgementRun acknowledgements_;
  std::optional<Moment> notice_made_;  ///< Of the one that the matcher is being given.
  bool has_no_way_back_ = false;       ///< Of that notice's payload.
  std::optional<Moment> last_read_;    ///< When the last notice that it has had was made.
  Instant reads_at_ = Instant::max();
  bool gives_commands_soon_ = false;
  bool is_in_background_ = false;
  bool copy_is_due_ = false;
  std::uint64_t copies_begun_ = 0;
  std::optional<Holdup> holdup_;
  std::optional<std::size_t> lasting_holdup_;  ///< Its place among the process's.
  std::uint64_t waits_finished_ = 0;
  std::deque<PendingCopy> copies_;
  /// What follows a pending copy waits for it, unless that is tentative.
  std::deque<Report> held_;
  std::optional<wire::RequestId> ending_copy_;
};

}  // namespace orrery::sim
