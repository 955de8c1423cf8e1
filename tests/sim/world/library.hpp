// The library in one simulated process: the production RankEngine, with a pretended host around it,
// and the two queues between it and the agent.
#pragma once

#include <deque>

#include "core/rank_engine.hpp"
#include "sim/world/operation.hpp"
#include "sim/world/pair_end.hpp"
#include "sim/world/threads.hpp"

namespace orrery::sim {

class Library final : core::RankHost, core::PairOpener {
 public:
  Library(World& world, Process& process);
  /// Once the process has attached.
  void start();
  /// The process has left, or else has died and so tidies nothing up.
  void end(bool tidily);

  // For the application.
  /// Makes a call when the process runs, after all earlier ones. One that has ended makes none.
  void call(Action action);
  core::RankEngine& engine() { return *engine_; }
  void submit(ByteView command) override;
  void leave(const wire::LeaveCommand& command);
  /// The process runs again.
  void carry_on();
  /// Its machine runs again. The agent finds what was called meanwhile as soon as it looks.
  void wake();

  // For the agent.
  void report(ByteView report, ByteView payload);
  /// Ends a round of reports, and wakes the rank if agent::Reporter would.
  void flush_reports();
  /// Hands over a pair's memory, for the PairReport that follows.
  void introduce(Process& peer, std::shared_ptr<PairPages> pages);
  [[nodiscard]] const wire::Usage& usage() const { return usage_; }

  // For the checks.
  /// The messages that the rank keeps unmatched, and those that wait in its rings.
  [[nodiscard]] Load load() const;
  /// The part of that which is in reports that the rank has not read.
  [[nodiscard]] Load load_of_reports() const { return engine_ ? reported_ : Load{}; }
  /// Up to when the rank has the agent's news: the making of the oldest report that it has not
  /// finished taking, or else the present.
  [[nodiscard]] Moment informed_until() const;
  /// When the agent made the oldest report of that peer's loss that the rank has yet to take.
  [[nodiscard]] std::optional<Step> unread_loss_of(wire::PeerId peer) const;

  // For its threads.
  Threads& threads() { return threads_; }
  [[nodiscard]] bool runs() const;
  void when_running(Action action);
  /// Takes the reports and the rings' records, and copies one slice.
  void drain();
  /// As rank::Session does before a receive that might otherwise match a fenced message.
  void drain_if_reported();
  void hurry_receivers();
  [[nodiscard]] bool has_records() const;
  [[nodiscard]] bool busy() const { return engine_ && engine_->busy(); }
  [[nodiscard]] bool has_bytes_to_copy() const { return engine_ && engine_->has_bytes_to_copy(); }
  /// Whether `drain` would do anything that it didn't do the last time.
  [[nodiscard]] bool has_work_for_a_poller() const;
  /// How long the copies since the last call would have taken.
  Duration take_copying_time();

  // For its pairs.
  void count_copy(std::uint64_t bytes) { bytes_copied_ += bytes; }
  [[nodiscard]] bool takes_calls_at_once() const { return runs() && !in_engine_ && held_.empty(); }

 private:
  using Record = std::vector<std::byte>;
  struct Report {
    Record record;
    Moment made;
  };
  struct Introduction {
    Process* peer;
    std::shared_ptr<PairPages> pages;
  };

  void complete(const wire::CompletionReport& report) override;
  void announce(const wire::PeerReport& report) override;
  void forward(const wire::SendCommand& command) override;
  std::optional<ByteView> readable(wire::Extent memory) override;
  std::optional<ByteSpan> writable(wire::Extent memory) override;
  [[nodiscard]] bool is_rank(wire::PeerId peer) const override;
  [[nodiscard]] Instant coarse_now() const override;
  std::unique_ptr<core::PairLink> open(const wire::PairReport& report) override;

  /// Calls the engine, and lets everybody see what it has written.
  void run_engine(const Action& action);
  void queue_command(ByteView command, ByteView payload);
  void send_commands();
  void deliver_commands();

  Threads threads_;
  World& world_;
  Process& process_;
  wire::Usage usage_{};
  std::vector<Action> held_;  ///< What the process would have done, had it been running.
  bool ended_ = false;
  bool leaving_ = false;
  bool in_engine_ = false;
  std::uint64_t bytes_copied_ = 0;

  std::vector<Record> commands_;
  bool delivery_scheduled_ = false;

  std::vector<Report> reports_;
  Load reported_;  ///< Of those. A provisional envelope is not kept, so it does not count.
  std::optional<Moment> report_made_;
  std::span<const Report> rest_of_batch_;  ///< What `drain` takes after the present report.
  std::uint64_t report_bytes_ = 0;
  std::vector<Introduction> introductions_;
  wire::WakeUpFilter wake_ups_;
  bool written_ = false;
  bool urgent_ = false;

  std::vector<PairEnd*> ends_;
  std::map<const Process*, std::uint32_t> capacities_;  ///< Of the last ring to each receiver.
  std::unique_ptr<core::RankEngine> engine_;
};

}  // namespace orrery::sim
