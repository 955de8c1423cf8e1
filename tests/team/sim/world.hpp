// A whole team on a pretended clock and network. A seed decides its size, its plan and its faults.
#pragma once

#include <deque>

#include "sim/world/timeline.hpp"
#include "team/sim/checker.hpp"
#include "team/sim/faults.hpp"
#include "team/sim/meter.hpp"
#include "team/sim/process.hpp"
#include "team/sim/speeds.hpp"

namespace orrery::team::sim {

struct Options {
  int machines = 0;  ///< 0 leaves it to the seed, which mostly chooses a few.
  int ranks = 0;     ///< Of each machine. 0 leaves it to the seed too.
  int most_machines = 500;
  bool verbose = false;
  bool recurring = false;  ///< Whether the faults come after a run of outages or of revocations.
  bool kills = false;      ///< Whether the faults are many kills with no checkpoint between.
  bool speakers = false;   ///< Whether the one fault is aimed at a speaker.
  bool duels = false;      ///< Whether leaders compete for a while, with only safety judged.
  bool acceptors = false;  ///< Whether kills are aimed at those who know a chosen view. Likewise.
  bool costs = false;      ///< Whether to run the `Meter` in place of any faults.
  bool slow = false;       ///< Whether machines are slow, beside others that are idle.
};

struct Place {
  int machine = 0;
  int rack = 0;
};

class World {
 public:
  /// Longer than any series of passing faults, so that giving up needs a lasting cause.
  static constexpr Duration patience = 150s;

  World(std::uint64_t seed, const Options& options);

  /// Runs until every process has ended or a check has failed.
  void run();

  [[nodiscard]] int size() const { return static_cast<int>(places.size()); }
  /// The rank's latest process, which may be dead.
  Process& process(Rank rank) { return *current_[rank.value]; }
  void start_process(Rank rank);
  /// Its address is as long as a real one when it is packed.
  Address open_endpoint(Rank rank);
  void send(Process& from, Rank to, Message message);
  /// Either end of a shard's transfer asks for it.
  void ask_for_transfer(Rank from, Rank to, ShardId shard, std::uint32_t view);

  orrery::sim::Timeline timeline;
  orrery::sim::Random& random = timeline.random;
  int machine_count = 0;
  std::vector<Place> places;  ///< By rank.
  bool has_a_rack_for_each_machine = false;
  SharedView founding;
  Shape shape;
  std::uint64_t last_step = 0;
  Duration step_time{};
  std::deque<Process> processes;  ///< All that have ever run.
  /// Each view is unpacked once for all who share its bytes and the view before, to save memory.
  std::map<std::pair<PackedView, SharedView>, SharedView> unpacked;
  Checker checker{*this};
  Faults faults{*this};
  std::optional<Speeds> speeds;

 private:
  void plan_faults(std::uint64_t seed, const Options& options);
  void plan_slow_machines(bool is_metered);
  void finish_transfer(Process& from, Process& to, ShardId shard, std::uint32_t view);

  std::vector<Process*> current_;
  std::map<int, std::uint16_t> endpoints_opened_;  ///< By machine.
  std::optional<Meter> meter_;
  Duration latency_{};
  Duration transfer_time_{};
  bool lands_late_ = false;  ///< Whether a shard still arrives after an end has left the view.
  bool encodes_ = false;
  bool duels_ = false;
  std::set<std::tuple<std::uint32_t, Rank, Rank, ShardId>> half_asked_;
};

}  // namespace orrery::team::sim
