#include "sim/trial/trial.hpp"

#include <unistd.h>

#include <csignal>
#include <ranges>

#include "sim/checks/checked_world.hpp"
#include "sim/trial/mischief.hpp"

namespace orrery::sim {
namespace {

/// Long enough for the deadline of the last fault to pass, and for late claims to be received.
constexpr Duration settling_time = 6s;
constexpr Duration patience = 20s;

std::string crash_note;

void print_crash_note() {
  std::ignore = ::write(STDERR_FILENO, crash_note.data(), crash_note.size());
}

void name_seed_on_crash(const TrialPlan& plan) {
  crash_note = fmt::format("crashed in: simulate {}\n", plan.options());
  for (const int signal : {SIGABRT, SIGSEGV}) {
    std::signal(signal, [](int raised) {
      print_crash_note();
      std::signal(raised, SIG_DFL);
      std::raise(raised);
    });
  }
}

Settings some_settings(Random& random) {
  Settings settings;
  // The smallest ring needs 18 KB and 288 envelopes, and offers need 8 MB of pins for each rank.
  const std::uint64_t choice = random.below(5);
  if (choice < 1) settings.unexpected_bytes = random.up_to(256 * kibibyte);
  if (choice >= 1 && choice < 4)
    settings.unexpected_bytes = 18 * kibibyte + random.below(kibibyte << random.between(4, 10));
  if (random.one_in(2))
    settings.envelope_limit = random.one_in(2) ? 16 + random.up_to(64) : random.between(340, 900);
  if (random.one_in(3)) settings.pinned_bytes = random.below(4 * mebibyte);
  if (random.one_in(8)) {
    settings.protocol = random.one_of({Protocol::eager, Protocol::pull, Protocol::pipeline});
  }
  return settings;
}

/// Budgets that leave room for rings, and often for little more.
Settings settings_for_pairs(Random& random) {
  Settings settings;
  if (!random.one_in(4))
    settings.unexpected_bytes = 18 * kibibyte + random.below(kibibyte << random.between(4, 11));
  if (random.one_in(3)) settings.envelope_limit = random.between(340, 1200);
  return settings;
}

/// Budgets that are often too small for any ring, so that the agent's own limits are met.
Settings tight_settings(Random& random) {
  Settings settings;
  if (random.one_in(2)) settings.unexpected_bytes = random.up_to(256 * kibibyte);
  if (random.one_in(3)) settings.envelope_limit = 16 + random.up_to(64);
  if (random.one_in(2)) settings.pinned_bytes = random.below(4 * mebibyte);
  if (random.one_in(6)) {
    settings.protocol = random.one_of({Protocol::eager, Protocol::pull, Protocol::pipeline});
  }
  return settings;
}

Settings settings_for(const TrialPlan& plan, Random& random) {
  if (plan.tight) return tight_settings(random);
  return plan.pairs ? settings_for_pairs(random) : some_settings(random);
}

std::uint16_t ranks_per_machine_for(const TrialPlan& plan, Random& random) {
  if (plan.pairs) return random.one_of<std::uint16_t>({2, 2, 3, 4});
  if (plan.tight) return random.one_of<std::uint16_t>({1, 2, 3});
  return random.one_of<std::uint16_t>({1, 2, 2, 3, 3});
}

Locality locality_for(const TrialPlan& plan) {
  if (plan.pairs) return Locality::high;
  return plan.tight ? Locality::none : Locality::varied;
}

NetworkShape some_network(Random& random) {
  NetworkShape shape{.latency = random.one_of<Duration>({2us, 50us, 50us, 1ms, 5ms}),
                     .bytes_per_microsecond = random.one_of<std::uint64_t>({125, 1250, 12500}),
                     .segment_bytes = random.one_of({9 * kibibyte, 64 * kibibyte})};
  shape.jitter = random.between(0s, shape.latency);
  // Enough to fill the link, as the kernel sees to, and sometimes no more.
  shape.socket_bytes = 2 * shape.latency / 1us * shape.bytes_per_microsecond +
                       random.one_of({16 * kibibyte, 256 * kibibyte});
  if (random.one_in(3)) {
    shape.loss = random.between(0, 5);
    shape.reordering = random.between(0, 20);
  }
  if (random.one_in(3)) shape.duplication = random.between(0, 20);
  return shape;
}

RankShape some_ranks(Random& random) {
  const auto share = [&](std::uint64_t most) {
    return random.one_in(3) ? random.between(0, most) : 0;
  };
  return {.first_ring_after = static_cast<std::uint32_t>(random.up_to(8)),
          .command_delay = random.one_of<Duration>({0us, 5us, 200us, 2ms}),
          .wake_delay = random.one_of<Duration>({5us, 100us, 2ms}),
          .always_polls = random.one_in(6),
          .computing = random.one_of<std::uint64_t>({0, 30, 70, 100}),
          .unmappable = share(30),
          .unreadable = share(50),
          .interruptions = share(50)};
}

Layout some_layout(const TrialPlan& plan) {
  Random random(~plan.seed);
  const std::size_t most = random.one_in(100) ? 40 : random.one_of({3, 5, 12});
  const std::size_t machines = random.between(2, plan.pairs ? 3 : most);
  return {.machines = plan.machines != 0 ? plan.machines : machines,
          .ranks_per_machine = ranks_per_machine_for(plan, random),
          .strangers = random.one_in(4) ? random.between(1, 2) : 0,
          .settings = settings_for(plan, random),
          .network = some_network(random),
          .ranks = some_ranks(random),
          .loop_time = random.one_of<Duration>({1us, 20us, 200us}),
          .attached = false,
          .seed = plan.seed,
          .verbose = plan.verbose};
}

Temper some_temper(const TrialPlan& plan, Random& random) {
  if (plan.stops) return Temper::stops;
  if (plan.flaps) return Temper::flaps;
  if (plan.leavers) return Temper::leavers;
  if (plan.pairs) return Temper::ranks;
  return random.one_in(5) ? Temper::harmless : Temper::anything;
}

class Trial {
 public:
  explicit Trial(const TrialPlan& plan)
      : world_(some_layout(plan)),
        workload_(world_, locality_for(plan)),
        mischief_(world_, workload_, some_temper(plan, random_), plan.tight ? 200 : 400) {
    world_.observers.push_back(&workload_);
  }

  TrialResult run() {
    start_ranks();
    storm();
    mischief_.relent();
    world_.run_for(settling_time);
    drain();
    world_.failures.check_reunited();
    world_.verdict(true);
    end_job();
    return {world_.verdict(),
            digest(),
            world_.history.size(),
            mischief_.faults(),
            world_.failures.slowest_error(),
            world_.progress.timings(),
            world_.paths};
  }

 private:
  /// Some are late, and find messages and losses waiting.
  void start_ranks() {
    for (Agent& agent : world_.agents) {
      for (wire::Slot slot; slot.value < world_.ranks_per_machine; ++slot.value) {
        if (agent.site() == 0 || world_.sites() > 40 || !random_.one_in(10)) {
          agent.attach(slot);
          continue;
        }
        world_.timeline.after(random_.between(0s, 5s), [&agent, slot] {
          agent.when_awake([&agent, slot] { agent.attach(slot); });
        });
      }
    }
  }

  void storm() {
    const Duration length = random_.between(1s, 16s);
    const std::size_t bursts = random_.between(4, 24) + world_.sites() / 2;
    const std::size_t faults = random_.one_of({1, 2, 3, 5, 10, 24});
    for (std::size_t index = 0; index < bursts; ++index) {
      const Duration start = random_.between(0s, length);
      world_.timeline.after(start, [this, armed = index < faults] {
        if (armed) mischief_.arm();
        workload_.burst();
      });
      if (random_.one_in(3)) {
        world_.timeline.after(start + random_.up_to(100ms), [this] { workload_.burst(); });
      }
    }
    world_.run_for(length + random_.between(0s, settling_time));
  }

  /// Receives may wait for ever, for a message that nobody sends. Nothing else may.
  const Operation* unfinished(bool receives_too) const {
    for (const Process& process : world_.processes) {
      if (process.state == Process::State::dead) continue;
      for (const Operation* operation : process.pending | std::views::values) {
        if (receives_too || operation->kind != Operation::Kind::receive) return operation;
      }
    }
    return nullptr;
  }

  void blame_unfinished(bool receives_too) {
    if (const Operation* operation = unfinished(receives_too)) {
      world_.timeline.require(false, "promise 4: {} hangs", *operation);
    }
  }

  void drain() {
    workload_.calm_down();
    if (!workload_.drain_until([&] { return !unfinished(false); }, patience))
      blame_unfinished(false);
    for (Process& process : world_.processes) {
      if (!process.present()) continue;
      for (Operation* receive : std::map(process.pending) | std::views::values) {
        process.cancel(*receive);
      }
    }
    if (!workload_.drain_until([&] { return !unfinished(true); }, patience)) blame_unfinished(true);
  }

  /// A launcher says that it has finished only when no rank will attach any more. The ranks of an
  /// agent that has just taken a new seat have attached within a second.
  void finish_after(Duration delay, Agent& agent) {
    world_.timeline.at(std::max(world_.now() + delay, agent.started_at() + 1s), [this, &agent] {
      for (Process* process : agent.processes()) {
        if (process->present()) process->leave();
      }
      // A launcher says this only after the ranks have told the agent that they leave.
      world_.timeline.after(world_.ranks.command_delay, [&agent] { agent.finish(); });
    });
  }

  /// Machines finish at different times, and none may mourn another that has.
  void end_job() {
    const Duration spread = random_.one_of<Duration>({1ms, 1ms, 5s, 10s});
    if (random_.one_in(3)) mischief_.trouble_the_end();
    for (Agent& agent : world_.agents) finish_after(random_.between(0s, spread), agent);
    const auto lingering = [&] { return std::ranges::find_if(world_.agents, &Agent::alive); };
    std::size_t known = world_.agents.size();
    const auto is_over = [&] {
      // An agent may take a new seat even now.
      while (known < world_.agents.size()) finish_after(1s, world_.agents[known++]);
      return lingering() == world_.agents.end();
    };
    if (!world_.run_until(is_over, patience, 100ms)) blame_unfinished(true);
    if (lingering() != world_.agents.end()) {
      world_.timeline.require(false, "contract: site {} never exits", lingering()->site());
    }
  }

  [[nodiscard]] std::uint64_t digest() const {
    std::uint64_t sum = 0;
    for (const Operation& operation : world_.history) {
      const auto time =
          static_cast<std::uint64_t>(operation.completed.time.time_since_epoch() / 1ns);
      sum = Random(sum ^ time ^ operation.completed.step).next();
    }
    return sum;
  }

  CheckedWorld world_;
  Random& random_ = world_.random();
  Workload workload_;
  Mischief mischief_;
};

}  // namespace

std::string TrialPlan::options() const {
  return fmt::format("--seed {} --machines {}{}{}{}{}{}", seed, machines, stops ? " --stops" : "",
                     flaps ? " --flaps" : "", leavers ? " --leavers" : "", pairs ? " --pairs" : "",
                     tight ? " --tight" : "");
}

TrialResult run_trial(const TrialPlan& plan) {
  name_seed_on_crash(plan);
  return Trial(plan).run();
}

}  // namespace orrery::sim

/// AddressSanitizer calls this before its report.
extern "C" void __asan_on_error() {
  orrery::sim::print_crash_note();
}
