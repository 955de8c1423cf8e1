// Whole jobs on simulated machines, and the things that can be done to them.
//
//   World world({.machines = 2});
//   Operation& sent = world.rank(0).send(world.rank(1).id(), {.length = 100});
//   world.run_for(1ms);
//   EXPECT_TRUE(sent.succeeded());
#pragma once

#include "sim/world/agent.hpp"

namespace orrery::sim {

struct Layout {
  std::size_t machines = 2;
  std::uint16_t ranks_per_machine = 1;
  std::size_t strangers = 0;  ///< Machines of a second job. Their sites come after the first job's.
  wire::EngineMap engines;    ///< Makes the first job's sites engines, which still fail one by one.
  Settings settings;
  NetworkShape network;
  Duration loop_time = 4us;  ///< The longest that an agent takes to act on an event.
  Duration
      rank_delay{};  ///< The longest that a record lies in a ring between a rank and its agent.
  /// After so many messages a pair asks for a ring. Without it, all go through the agent.
  std::optional<std::uint32_t> messages_before_ring;
  std::optional<std::uint32_t> messages_before_connection;  ///< The same for a direct connection.
  bool stripes = false;  ///< Whether contexts get rings of their own, and those are delegated.
  bool attached = true;  ///< Whether the ranks are there from the start.
  std::uint64_t seed = 0;
  bool verbose = false;  ///< Whether to print every event.
};

class World {
 public:
  explicit World(const Layout& layout);

  [[nodiscard]] Instant now() const { return timeline.now(); }
  Moment moment() { return {now(), timeline.step()}; }
  Random& random() { return timeline.random; }
  void run_for(Duration duration) { timeline.run_for(duration); }
  /// False if `limit` passed first, or there was a violation.
  bool run_until(const std::function<bool()>& holds, Duration limit, Duration interval = 1ms);

  [[nodiscard]] std::size_t sites() const { return sites_.size(); }
  /// The last to have started there.
  Agent& agent(Site site) { return *sites_[site].agent; }
  /// The last process to have had that rank of the first job.
  Process& rank(std::size_t rank);
  /// The last agent to have had the place that `namer` knows by that number.
  Agent& agent_named(Agent& namer, wire::MachineId machine);
  /// The same for an endpoint. One that is no rank belongs to one launcher.
  Agent& agent_named(Agent& namer, wire::PeerId peer);
  /// The last process to have had the slot under the agents that this one has replaced, if any.
  [[nodiscard]] const Process* last_tenant_before(const Agent& agent, wire::Slot slot) const;
  /// The agent that the namer takes for that machine, which may have a successor by now.
  Agent& agent_believed(Agent& namer, wire::MachineId machine);
  /// Whether the name stands for the place of `other`. For an agent that has ended, its ledger
  /// tells.
  bool names(const Process& namer, wire::PeerId name, const Process& other);
  /// Whether a successor has started in its place.
  bool superseded(const Agent& other) { return &agent(other.site()) != &other; }
  /// Whether `namer` still takes a live but superseded agent for that machine.
  bool deals_with_zombie(Agent& namer, wire::MachineId machine);

  void kill(Process& process);
  /// A rank that has left exits with a failure, and its launcher restarts it. Returns the
  /// successor.
  Process* restart_leaver(Process& process);
  /// The first half of that: the launcher announces the restart.
  void fail_after_leaving(Process& process);
  [[nodiscard]] bool has_restarted_a_leaver() const { return has_restarted_a_leaver_; }
  void stop(Process& process);
  void resume(Process& process);

  /// Stops the whole machine, ranks and all.
  void pause(Site site, bool clock_runs = true);
  void wake(Agent& agent);
  /// Has all machines paused together for `length`. The time between the first and the last to stop
  /// and that between the first and the last to wake add up to at most `skew`.
  void suspend(Duration length, Duration skew, bool meets_other_faults = false);
  /// Ends the agent and its processes. If the machine stays `powered`, connections are reset.
  void crash(Site site, bool powered);
  /// Starts a successor with no ranks yet, as a launcher does that has lost its agent.
  Agent& replace_agent(Site site);
  /// The same for a machine that knows only the table that it is given. At a new address, the
  /// predecessor may be merely paused.
  Agent& restart(Site site, wire::JobTable table, bool new_address);
  /// The same with the card that the table has for the site.
  Agent& start_successor(Site site, wire::JobTable table);
  /// Ends an agent that asks for its machine to be started again. The operator does that, unless
  /// it is a zombie.
  void seat_again(Agent& outranked);

  /// With no `far`, the sites are cut off from all others.
  Outage& cut(const std::vector<Site>& near, const std::vector<Site>& far = {}, bool outward = true,
              bool inward = true);
  void heal(Outage& cut);
  void reset_a_connection(Site site);
  void note_reset(Site site, Site other);

  Timeline timeline;
  Outages outages{timeline};
  Network network;
  const Settings settings;
  const Duration loop_time;
  const Duration rank_delay;
  const std::optional<std::uint32_t> messages_before_ring;
  const bool has_stripes;
  const std::optional<std::uint32_t> messages_before_connection;
  /// How far an agent's work clock moves at each look. With none, no batch ever ends.
  Duration work_between_looks{};
  bool offloads = false;  ///< As in a TrialPlan.
  const std::uint16_t ranks_per_machine;

  std::deque<Agent> agents;
  std::deque<Process> processes;
  std::deque<Region> regions;
  std::deque<Operation> history;

  std::vector<Observer*> observers;
  std::function<void(Agent&)> after_step;
  std::function<void(Agent&)> after_flush;
  /// For planting bugs. They may change a record that is being written, or empty it to lose it.
  std::function<void(Process&, Record&)> tamper_with_report;
  std::function<void(Process&, Record&)> tamper_with_command;
  bool has_cards = false;  ///< Whether slices follow the rules of agent_card.cpp.
  Pairs::Bug pair_bug = Pairs::Bug::none;
  Direct::Bug direct_bug = Direct::Bug::none;
  /// Gives new ranks to the agent that `seat_again` has started. If empty, they attach at once.
  std::function<void(Agent& successor, const Agent& predecessor)> populate;
  Action after_fault;  ///< Whenever one begins or ends, resets aside.

 private:
  struct Place {
    Agent* agent = nullptr;
    Outage* outage = nullptr;  ///< The pause or crash that lasts.
  };

  void start_job(Site first, std::size_t machines, wire::EngineMap engines = {});
  [[nodiscard]] std::vector<bool> mask(const std::vector<Site>& members) const;
  void set_outage(Site site, std::optional<Outage::Kind> kind);
  Agent& last_with_ledger_of(const wire::AgentId& agent_id);
  void faulted() const;

  std::vector<Place> sites_;
  bool has_restarted_a_leaver_ = false;
};

}  // namespace orrery::sim
