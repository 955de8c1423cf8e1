#include "sim/trial/trial.hpp"

#include <unistd.h>

#include <csignal>
#include <ranges>

#include "base/error_deadline.hpp"
#include "sim/checks/checked_world.hpp"
#include "sim/trial/mischief.hpp"

namespace orrery::sim {
namespace {

/// Long enough for the deadline of the last fault to pass, and for late claims to be received.
constexpr TimeLimit settling_time = at_least(6s);
constexpr TimeLimit patience = at_least(20s);

std::string crash_note;

void print_crash_note() {
  std::ignore = ::write(STDERR_FILENO, crash_note.data(), crash_note.size());
}

void name_seed_on_crash(const TrialPlan& plan) {
  crash_note =
      fmt::format("crashed in: simulate --seed {} --machines {}{}{}{}{}{}{}{}{}{}{}{}{}{}\n",
                  plan.seed, plan.machines, plan.stops ? " --stops" : "",
                  plan.flaps ? " --flaps" : "", plan.leavers ? " --leavers" : "",
                  plan.holdups ? " --holdups" : "", plan.stints ? " --stints" : "",
                  plan.piles ? " --piles" : "", plan.addresses ? " --addresses" : "",
                  plan.pairs ? " --pairs" : "", plan.direct ? " --direct" : "",
                  plan.suspensions ? " --suspensions" : "", plan.offloads ? " --offloads" : "",
                  plan.engines ? " --engines" : "", plan.stripes ? " --stripes" : "");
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
  if (random.one_in(2)) settings.unexpected_bytes = random.up_to(256 * kibibyte);
  if (random.one_in(3)) settings.envelope_limit = 16 + random.up_to(64);
  if (random.one_in(2)) settings.pinned_bytes = random.below(4 * mebibyte);
  if (random.one_in(6)) {
    settings.protocol = random.one_of({Protocol::eager, Protocol::pull, Protocol::pipeline});
  }
  return settings;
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

Layout some_layout(const TrialPlan& plan) {
  Random random(~plan.seed);
  const std::size_t most = random.one_in(100) ? 40 : random.one_of({3, 5, 12});
  const std::size_t machines = random.between(2, most);
  Layout layout{.machines = plan.machines != 0 ? plan.machines : machines,
                .ranks_per_machine = static_cast<std::uint16_t>(random.between(1, 3)),
                .strangers = random.one_in(4) ? random.between(1, 2) : 0,
                .settings = some_settings(random),
                .network = some_network(random),
                .loop_time = random.one_of<Duration>({1us, 20us, 200us}),
                .attached = false,
                .seed = plan.seed,
                .verbose = plan.verbose};
  if (plan.piles) layout.settings.envelope_limit = 16 + random.up_to(64);
  layout.rank_delay = random.one_of<Duration>({0us, 20us, 4ms, 4ms});
  if (plan.pairs) {
    layout.machines = plan.machines != 0 ? plan.machines : 2;
    layout.ranks_per_machine = static_cast<std::uint16_t>(random.between(2, 4));
    layout.messages_before_ring = random.one_of({0, 0, 4});
    // The smallest budgets have room for one ring of the smallest size.
    layout.settings.unexpected_bytes = random.one_of({16, 64, 256, 8192}) * kibibyte;
    layout.settings.envelope_limit = random.one_of({512, 2048, 1 << 21});
    layout.settings.protocol = Protocol::automatic;
    layout.stripes = plan.stripes;
    if (plan.stripes) layout.settings.unexpected_bytes *= 16;
  }
  if (plan.direct) {
    if (plan.machines == 0) layout.machines = std::min<std::size_t>(layout.machines, 3);
    layout.messages_before_connection = random.one_of({0, 0, 0, 2});
    layout.network.latency = std::min<Duration>(layout.network.latency, 1ms);
    layout.network.jitter = std::min(layout.network.jitter, layout.network.latency / 2);
    layout.settings.unexpected_bytes = random.one_of({16, 64, 256, 8192}) * kibibyte;
    layout.settings.envelope_limit = plan.piles ? 512 : random.one_of({512, 2048, 1 << 21});
    layout.settings.protocol = Protocol::automatic;
  }
  if (plan.engines) {
    const std::size_t whole_machines = random.between(1, 2);
    layout.machines = 2 * whole_machines;
    layout.engines = wire::EngineMap::dividing(whole_machines, 2 * layout.ranks_per_machine, 2);
  }
  return layout;
}

Temper some_temper(const TrialPlan& plan, Random& random) {
  if (plan.addresses) return Temper::addresses;
  if (plan.stops) return Temper::stops;
  if (plan.flaps) return Temper::flaps;
  if (plan.leavers && plan.holdups) return Temper::stuck_writers;
  if (plan.leavers) return Temper::leavers;
  if (plan.holdups) return Temper::holdups;
  return random.one_in(plan.suspensions ? 2 : 5) ? Temper::harmless : Temper::anything;
}

class Trial {
 public:
  explicit Trial(const TrialPlan& plan)
      : world_(some_layout(plan)),
        mischief_(world_, workload_, some_temper(plan, random_), plan.suspensions) {
    world_.observers.push_back(&workload_);
    workload_.makes_piles = plan.piles;
    if (plan.tamper_with_report)
      world_.tamper_with_report = [&plan](Process&, Record& record) {
        plan.tamper_with_report(record);
      };
    if (plan.tamper_with_command)
      world_.tamper_with_command = [&plan](Process&, Record& record) {
        plan.tamper_with_command(record);
      };
    workload_.favours_neighbours = plan.pairs;
    world_.has_cards = plan.cards;
    world_.pair_bug = plan.pair_bug;
    workload_.favours_chats = plan.direct || plan.engines;
    world_.direct_bug = plan.direct_bug;
    world_.offloads = plan.offloads;
    if (plan.stints) world_.work_between_looks = core::BatchLimit::length;
  }

  TrialResult run() {
    start_ranks();
    storm();
    mischief_.relent();
    world_.run_for(settling_time);
    drain();
    check_reunited();
    world_.verdict(true);
    end_job();
    std::uint64_t pair_messages = 0;
    std::uint64_t direct_messages = 0;
    for (const Process& process : world_.processes) {
      pair_messages += process.library().status.pair_messages;
      direct_messages += process.library().direct().successes();
    }
    return {world_.verdict(),
            world_.timeline.violation().empty() && !world_.timeline.open_bugs().empty(),
            digest(),
            world_.history.size(),
            mischief_.faults(),
            world_.failures.slowest_error(),
            world_.progress.timings(),
            world_.resources.reached_cap(),
            pair_messages,
            direct_messages};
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
        world_.timeline.after(random_.between(0s, in_proportion(5s)), [&agent, slot] {
          agent.when_awake([&agent, slot] { agent.attach(slot); });
        });
      }
    }
  }

  void storm() {
    const Duration length = random_.between(in_proportion(1s), in_proportion(16s));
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

  /// The drain's own wildcards make first contact with members in other jobs.
  void check_reunited() {
    const Duration time_owed = world_.failures.check_reunited(true);
    if (time_owed == 0ns) return;
    world_.run_for(time_owed);
    world_.failures.check_reunited();
    drain();
  }

  void finish_after(Duration delay, Agent& agent) {
    world_.timeline.after(delay, [&agent] {
      for (Process* process : agent.processes()) {
        if (process->present()) process->leave();
      }
      agent.finish();
    });
  }

  /// Machines finish at different times, and none may mourn another that has.
  void end_job() {
    const Duration spread =
        random_.one_of<Duration>({1ms, 1ms, error_deadline, 2 * error_deadline});
    if (random_.one_in(3)) mischief_.trouble_the_end();
    for (Agent& agent : world_.agents) finish_after(random_.between(0s, spread), agent);
    const auto lingering = [&] { return std::ranges::find_if(world_.agents, &Agent::alive); };
    std::size_t known = world_.agents.size();
    const auto is_over = [&] {
      // An agent may take a new seat even now. Its ranks have attached within a second.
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
  Workload workload_{world_};
  Mischief mischief_;
};

}  // namespace

TrialResult run_trial(const TrialPlan& plan) {
  name_seed_on_crash(plan);
  TimeLimit::set_error_deadline(plan.error_deadline);
  const TrialResult result = Trial(plan).run();
  TimeLimit::set_error_deadline(TimeLimit::usual_seconds);
  return result;
}

}  // namespace orrery::sim

/// AddressSanitizer calls this before its report.
extern "C" void __asan_on_error() {
  orrery::sim::print_crash_note();
}
