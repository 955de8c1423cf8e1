#include "sim/trial/mischief.hpp"

#include "base/error_deadline.hpp"

namespace orrery::sim {
namespace {

constexpr TimeLimit harmless_length = in_proportion(2s);
/// Between harmless faults, so that two don't add up to a long one.
constexpr TimeLimit rest = in_proportion(2100ms);
constexpr std::uint64_t packets_to_greet = 6;

}  // namespace

Mischief::Mischief(World& world, Workload& workload, Temper temper, bool suspends)
    : world_(world),
      workload_(workload),
      random_(world.random()),
      temper_(temper),
      suspends_(suspends) {
  world_.populate = [this](Agent& successor, const Agent& predecessor) {
    populate(successor, predecessor, {});
  };
  world_.after_step = [this](Agent& agent) {
    if (agent.has_exposed_slices() && random_.one_in(10)) meet_the_card(agent.site());
    if (steps_left_ == 0 || --steps_left_ > 0) return;
    world_.timeline.after(random_.up_to(world_.loop_time),
                          [this, site = agent.site()] { strike(site); });
  };
}

void Mischief::arm() {
  steps_left_ = 1 + random_.up_to(200);
}

/// Recovery is a protocol too, so sometimes the next fault is aimed at it.
void Mischief::arm_again() {
  if (random_.one_in(4)) steps_left_ = 1 + random_.up_to(40);
}

void Mischief::relent() {
  relented_ = true;
  if (world_.now() < suspended_until_) world_.run_for(suspended_until_ - world_.now());
  for (const Action& remedy : remedies_) remedy();
}

void Mischief::trouble_the_end() {
  const Site site = random_.below(world_.sites());
  if (temper_ == Temper::harmless || world_.agent(site).state() != Agent::State::running) return;
  ++faults_;
  if (random_.one_in(4)) {
    world_.crash(site, false);
  } else {
    world_.cut({site}, {another_site(site)});
  }
  world_.run_for(random_.between(0s, in_proportion(5s)));
}

void Mischief::strike(Site site) {
  if (relented_ || world_.agent(site).state() != Agent::State::running) return;
  const bool harmless = temper_ == Temper::harmless;
  std::uint64_t choice = random_.below(harmless ? 11 : 20);
  if (harmless && world_.now() < busy_until_) choice = 0;
  ++faults_;
  arm_again();
  if (suspends_ && choice != 0 && random_.one_in(2)) return suspend();
  if (temper_ == Temper::stops && !random_.one_in(4)) return stop_and_cut(site);
  if (temper_ == Temper::flaps && !random_.one_in(8)) return flap(site);
  if (temper_ == Temper::leavers && random_.one_in(2)) return make_rank_leave(site);
  if (temper_ == Temper::holdups && random_.one_in(2)) return hold_up(site);
  if (temper_ == Temper::stuck_writers && random_.one_in(2)) return end_a_stuck_writer(site);
  if (temper_ == Temper::addresses && random_.one_in(2)) return replace_a_writer(site);
  if (choice < 3) return world_.reset_a_connection(site);
  if (choice < 7) return cut(site);
  if (choice < 8) return cut_a_tenth(site);
  if (choice < 10) return pause(site);
  if (choice < 11 || choice == 19) return stop_rank(site);
  if (choice < 14) return kill_rank(site);
  if (choice < 16) return replace_agent(site);
  restart_machine(site, choice == 18);
}

/// Few faults would fall by chance into the time for which a remote key works.
void Mischief::meet_the_card(Site site) {
  world_.timeline.after(random_.up_to(2 * world_.network.shape.latency), [this, site] {
    if (relented_ || world_.now() < busy_until_ ||
        world_.agent(site).state() != Agent::State::running)
      return;
    if (random_.one_in(2)) return strike(site);
    ++faults_;
    pause(site);
  });
}

/// Lengths near that of a lease are the hardest: one side may give up, and the other not.
Duration Mischief::some_length() {
  const Duration brief =
      random_.one_in(2) ? harmless_length.get() : random_.between(0s, harmless_length);
  busy_until_ = std::max(busy_until_, world_.now() + brief + rest);
  if (temper_ == Temper::harmless || random_.one_in(4)) return brief;
  return random_.one_in(2) ? random_.between(in_proportion(2500ms), in_proportion(4500ms))
                           : random_.between(in_proportion(4500ms), in_proportion(12s));
}

/// The remedy must do no harm if it is applied twice.
void Mischief::undo_after(Duration length, Action remedy) {
  remedies_.push_back(remedy);
  world_.timeline.after(length, [this, remedy = std::move(remedy)] {
    if (relented_) return;
    remedy();
    arm_again();
    if (random_.one_in(2)) workload_.burst();
  });
}

Site Mischief::another_site(Site site) {
  return (site + random_.between(1, world_.sites() - 1)) % world_.sites();
}

Process* Mischief::running_process(Site site) {
  const auto& processes = world_.agent(site).processes();
  Process* process = processes.empty() ? nullptr : random_.pick(processes);
  return process != nullptr && process->state == Process::State::running ? process : nullptr;
}

void Mischief::cut(Site site, std::optional<Duration> length) {
  std::vector<Site> far;
  if (random_.one_in(2)) far.push_back(another_site(site));
  const std::uint64_t ways = random_.one_of({1, 2, 3, 3});
  Outage& outage = world_.cut({site}, far, (ways & 1) != 0, (ways & 2) != 0);
  undo_after(length ? *length : some_length(), [this, &outage] { world_.heal(outage); });
}

/// They are a rack, or scattered. They can still reach each other.
void Mischief::cut_a_tenth(Site site) {
  const bool rack = random_.one_in(2);
  std::vector<Site> near{site};
  while (near.size() < world_.sites() / 10 + 1) {
    near.push_back(rack ? (near.back() + 1) % world_.sites() : another_site(site));
  }
  Outage& outage = world_.cut(near);
  undo_after(some_length(), [this, &outage] { world_.heal(outage); });
}

void Mischief::pause(Site site, std::optional<Duration> length) {
  world_.pause(site, random_.one_in(2));
  if (random_.one_in(3)) world_.agent(site).fill_socket();
  undo_after(length ? *length : some_length(),
             [this, &agent = world_.agent(site)] { world_.wake(agent); });
}

void Mischief::suspend() {
  // The machines have to have met.
  if (world_.now() < std::max(suspended_until_, Instant{1s})) return;
  const Duration skew = random_.one_of<Duration>({0s, 100ms, harmless_length, harmless_length});
  const Duration length = random_.between(
      in_proportion(1s), random_.one_of<Duration>({in_proportion(4s), in_proportion(60s)}));
  world_.suspend(length, skew, temper_ != Temper::harmless);
  suspended_until_ = world_.now() + length + skew + least_gap;
  busy_until_ = std::max(busy_until_, suspended_until_ + rest);
  world_.timeline.after(length + random_.up_to(skew), [this] {
    if (!relented_) workload_.burst();
  });
}

/// The gaps are barely long enough for the outages not to count as one.
void Mischief::flap(Site site) {
  if (world_.now() < busy_until_) return;
  const auto strike_at = [this](Duration delay, Site victim, auto fault) {
    world_.timeline.after(delay, [=, this] {
      if (!relented_ && world_.agent(victim).state() == Agent::State::running) fault();
    });
  };
  Duration start = random_.between(0s, in_proportion(1s));
  for (std::uint64_t left = random_.between(2, 4); left > 0; --left) {
    const Duration length =
        random_.one_in(2) ? harmless_length.get() : random_.between(0s, harmless_length);
    strike_at(start, site, [=, this] {
      workload_.burst();
      random_.one_in(3) ? pause(site, length) : cut(site, length);
    });
    start += length + least_gap + random_.up_to(300ms);
  }
  busy_until_ = world_.now() + start;

  const Site victim = random_.one_in(2) ? site : another_site(site);
  const Duration delay = random_.between(0s, in_proportion(3s));
  const std::uint64_t choice = random_.below(5);
  if (choice < 2) strike_at(delay, victim, [=, this] { stop_rank(victim); });
  if (choice == 2) strike_at(delay, victim, [=, this] { kill_rank(victim); });
  if (choice == 3) strike_at(delay, victim, [=, this] { restart_machine(victim, false); });
}

void Mischief::stop_rank(Site site) {
  Process* process = running_process(site);
  if (process == nullptr) return;
  world_.stop(*process);
  // Its agent takes a lease to tell of this, and may fail at any point of that.
  if (random_.one_in(2))
    world_.timeline.after(random_.between(0s, in_proportion(4s)), [this, site] { strike(site); });
  undo_after(some_length(), [this, process] { world_.resume(*process); });
}

/// The rank has work under way at every turn: when it stops, is cut off, is given up and returns.
void Mischief::stop_and_cut(Site site) {
  Process* process = running_process(site);
  if (process == nullptr) return;
  const Duration stop_length = random_.between(in_proportion(2200ms), in_proportion(4s));
  const Duration cut_at = random_.between(in_proportion(2200ms), in_proportion(3700ms));
  const Duration cut_length =
      random_.between(0s, random_.one_of<Duration>({300ms, in_proportion(2s), in_proportion(3s)}));
  const auto work_before = [=, this](Duration moment) {
    world_.timeline.after(moment - random_.up_to(20ms), [=, this] { workload_.burst(process); });
  };
  for (const Duration moment :
       {20ms + 0ns, cut_at, cut_at, cut_at + cut_length, stop_length + 20ms,
        lease_duration.get() + 20ms, random_.between(cut_at, in_proportion(6s))}) {
    work_before(moment);
  }
  world_.timeline.after(20ms, [=, this] {
    if (relented_ || process->state != Process::State::running) return;
    world_.stop(*process);
    undo_after(stop_length, [=, this] { world_.resume(*process); });
  });
  world_.timeline.after(cut_at, [=, this] {
    if (!relented_) cut(site, cut_length);
  });
}

/// The rank has work to do, and its stuck copy may outlast a whole fault and the return after it.
void Mischief::hold_up(Site site) {
  Process* process = running_process(site);
  if (process == nullptr) return;
  const Duration length = random_.one_in(2) ? random_.up_to(in_proportion(1s))
                                            : random_.between(0s, in_proportion(12s));
  process->agent().hold_up(*process, length, random_.below(4),
                           random_.one_in(3)
                               ? random_.one_of({Agent::Slow::lane, Agent::Slow::sending_lane})
                               : Agent::Slow::queue);
  if (random_.one_in(3)) process->library().hold_up(length, random_.below(4));
  remedies_.emplace_back([process] {
    process->agent().end_holdup(*process);
    process->library().end_holdup();
  });
  workload_.burst(process);
  world_.timeline.after(random_.between(0s, length), [=, this] {
    if (!relented_) workload_.burst(process);
  });
  if (random_.one_in(2))
    world_.timeline.after(random_.up_to(in_proportion(1s)), [=, this] { strike(site); });
}

void Mischief::kill_rank(Site site) {
  if (Process* process = running_process(site)) kill(*process);
}

void Mischief::kill(Process& process) {
  Agent& agent = process.agent();
  world_.kill(process);
  workload_.last_words(process);
  if (!agent.is_rank(process.id()) || random_.one_in(4)) return;
  const Duration delay =
      random_.one_in(2) ? random_.up_to(100ms) : random_.between(0s, in_proportion(7s));
  world_.timeline.after(delay, [this, &agent, slot = process.id().slot] {
    if (relented_ || agent.state() != Agent::State::running || world_.superseded(agent)) return;
    if (agent.attach(slot) != nullptr) world_.after_fault();
  });
}

/// The writer leaves or dies at about the time that its write gets stuck, or is found so.
void Mischief::end_a_stuck_writer(Site site) {
  Process* writer = running_process(site);
  Process* target = running_process(random_.below(world_.sites()));
  if (writer == nullptr || target == nullptr || writer == target || !writer->receiving ||
      !target->receiving || !writer->agent().is_rank(writer->id()) ||
      !target->agent().is_rank(target->id())) {
    return;
  }
  const bool is_long = random_.one_in(2);
  const std::uint64_t length = is_long ? 256 * kibibyte : page_bytes;
  const Operation& exposing = target->expose(length);
  const auto end_writer = [=, this] {
    if (relented_ || writer->state != Process::State::running || !writer->receiving) return;
    if (random_.one_in(3)) return kill(*writer);
    writer->stop_receiving();
    writer->leave();
    restart_once_left(*writer, random_.one_of<Duration>({1ms, 100ms}));
  };
  world_.timeline.after(10ms, [=, this, &exposing] {
    const auto works = [](const Process* process) {
      return process->state == Process::State::running && process->receiving;
    };
    if (relented_ || !exposing.succeeded() || !works(writer) || !works(target)) return;
    const auto writers_name = workload_.name_for(*target, *writer);
    const auto targets_name = workload_.name_for(*writer, *target);
    if (!writers_name || !targets_name) return;
    target->agent().hold_up(*target, random_.up_to(in_proportion(2s)), 0,
                            is_long ? Agent::Slow::unnoticed_lane : Agent::Slow::queue);
    remedies_.emplace_back([target] { target->agent().end_holdup(*target); });
    target->receive(*writers_name, {});
    writer->access(*targets_name, exposing.region, {wire::AccessMode::write, 0, length});
    world_.timeline.after(random_.up_to(8 * world_.network.shape.latency + 20ms), end_writer);
  });
}

/// A cut holds up the stores of one or more starts of a rank, while their target gets the address
/// of a later start.
void Mischief::replace_a_writer(Site site) {
  Process* writer = running_process(site);
  Process* target = running_process(another_site(site));
  if (writer == nullptr || target == nullptr || !writer->agent().is_rank(writer->id())) return;
  const Operation& exposing = target->expose(random_.one_of({page_bytes, 256 * kibibyte}));
  world_.timeline.after(10ms, [=, this, &exposing] {
    if (relented_ || !exposing.succeeded()) return;
    const Duration cut_at = random_.up_to(8 * world_.network.shape.latency);
    world_.timeline.after(cut_at, [=, this] {
      if (!relented_) cut(site, random_.between(0s, harmless_length));
    });
    write_and_end(*writer, *target, *exposing.region, random_.between(1, 3));
  });
}

void Mischief::write_and_end(Process& writer, Process& target, Region& region,
                             std::size_t restarts) {
  const auto works = [this](const Process& process) {
    return !relented_ && process.state == Process::State::running && process.receiving &&
           process.agent().state() == Agent::State::running && !world_.superseded(process.agent());
  };
  if (!works(writer) || !works(target)) return;
  if (restarts == 0) return void(target.resolve(writer));
  if (const auto name = workload_.name_for(writer, target)) {
    writer.access(*name, &region, {wire::AccessMode::write, 0, region.memory.length});
    writer.access(*name, &region, {wire::AccessMode::fetch_add});
  }
  const Duration lifetime = random_.up_to(8 * world_.network.shape.latency);
  world_.timeline.after(lifetime, [=, this, &writer, &target, &region] {
    if (!works(writer)) return;
    const bool leaves = random_.one_in(2);
    if (leaves) {
      writer.stop_receiving();
      writer.leave();
    }
    if (!leaves || writer.state == Process::State::leaving) world_.kill(writer);
    world_.timeline.after(1ms, [=, this, &writer, &target, &region] {
      Agent& agent = writer.agent();
      if (relented_ || agent.state() != Agent::State::running || world_.superseded(agent)) return;
      Process* successor = leaves ? world_.restart_leaver(writer) : agent.attach(writer.id().slot);
      world_.after_fault();
      if (successor != nullptr) write_and_end(*successor, target, region, restarts - 1);
    });
  });
}

/// It leaves with messages under way, and another fault may come before or during the leave.
void Mischief::make_rank_leave(Site site) {
  Process* process = running_process(site);
  if (process == nullptr || !process->receiving || !process->agent().is_rank(process->id())) return;
  workload_.burst(process);
  if (random_.one_in(2)) {
    const Site victim = random_.one_in(2) ? site : another_site(site);
    world_.timeline.after(random_.up_to(100ms), [this, victim] { strike(victim); });
  }
  world_.timeline.after(random_.up_to(in_proportion(3s)), [this, process] {
    if (relented_ || process->state != Process::State::running || !process->receiving) return;
    process->stop_receiving();
    process->leave();
    if (random_.one_in(3)) return kill_in_mid_leave(*process);
    restart_once_left(*process);
  });
}

/// Its successor may be there before the slices that the leaver can no longer give are refused.
void Mischief::kill_in_mid_leave(Process& process) {
  if (process.agent().state() != Agent::State::running) return restart_once_left(process);
  world_.timeline.after(random_.up_to(2 * world_.network.shape.latency), [this, &process] {
    if (!relented_ && process.state == Process::State::leaving) world_.kill(process);
    restart_once_left(process, random_.one_of<Duration>({1ms, 100ms, in_proportion(2s)}));
  });
}

void Mischief::restart_once_left(Process& process, Duration within) {
  world_.timeline.after(1ms + random_.up_to(within), [this, &process] {
    Agent& agent = process.agent();
    // The successor that was announced ends well, without ever joining.
    if (relented_ && process.failed_after_leaving) agent.notice_exit({process.id().slot, 1});
    if (relented_ || !agent.alive() || world_.superseded(agent)) return;
    if (process.state == Process::State::leaving || agent.state() != Agent::State::running)
      return restart_once_left(process);
    if (!process.failed_after_leaving && random_.one_in(2)) {
      world_.fail_after_leaving(process);
      return restart_once_left(process);
    }
    Process* successor = world_.restart_leaver(process);
    world_.after_fault();
    workload_.burst(successor);
  });
}

/// The launcher starts the successor, with the table that it gave the predecessor.
void Mischief::replace_agent(Site site) {
  Agent& predecessor = world_.agent(site);
  const std::set<wire::Slot> survivors = predecessor.present_slots();
  world_.crash(site, true);
  world_.timeline.after(random_.up_to(500ms), [this, site, &predecessor, survivors] {
    if (relented_ || world_.superseded(predecessor)) return;
    populate(world_.replace_agent(site), predecessor, survivors);
  });
}

/// The machine has lost everything, and gets its table from any live agent.
void Mischief::restart_machine(Site site, bool as_zombie) {
  Agent& predecessor = world_.agent(site);
  if (as_zombie) {
    world_.pause(site, random_.one_in(2));
    undo_after(random_.between(in_proportion(1s), in_proportion(12s)),
               [this, &predecessor] { world_.wake(predecessor); });
  } else {
    world_.crash(site, false);
    if (random_.one_in(4)) return;
  }
  const Duration delay =
      random_.one_in(2) ? random_.up_to(in_proportion(1s)) : random_.between(0s, in_proportion(7s));
  // The informant reads its clock only after the handshake, as for any other connection.
  const Duration dialling = 5 * world_.network.shape.latency;
  world_.timeline.after(delay + dialling, [=, this, &predecessor] {
    Agent* other = informant(site);
    if (relented_ || other == nullptr || predecessor.state() == Agent::State::running ||
        world_.superseded(predecessor)) {
      return;
    }
    const bool new_address = predecessor.alive() || random_.one_in(2);
    populate(world_.restart(site, table_for(site, *other), new_address), predecessor, {});
  });
}

void Mischief::populate(Agent& successor, const Agent& predecessor,
                        const std::set<wire::Slot>& survivors) {
  for (wire::Slot slot; slot.value < world_.ranks_per_machine; ++slot.value) {
    const Process* before = predecessor.occupant(slot);
    if (before != nullptr && before->state == Process::State::left &&
        !before->failed_after_leaving) {
      left_.emplace(successor.site(), slot);
    }
    if (left_.contains({successor.site(), slot})) {
      successor.notice_exit({slot, 1});
      continue;
    }
    world_.timeline.after(random_.up_to(200ms), [=, &successor] {
      successor.when_awake([=, &successor] { successor.attach(slot, survivors.contains(slot)); });
    });
  }
  // A real agent sees for itself which of the awaited processes have ended.
  const core::Seats& seats = successor.engine().endpoints().seats();
  for (const wire::Slot slot : seats.slots_where(&core::SlotState::awaited)) {
    if (!survivors.contains(slot)) successor.notice_exit({slot});
  }
  // Further endpoints come back in any order, and new ones are opened among them.
  for (const wire::Slot slot : survivors) {
    if (slot.value < world_.ranks_per_machine) continue;
    for (const wire::Slot wanted : {slot, wire::no_slot}) {
      if (wanted == wire::no_slot && !random_.one_in(3)) continue;
      world_.timeline.after(random_.up_to(200ms), [=, &successor] {
        successor.when_awake([=, &successor] { successor.attach(wanted, wanted == slot); });
      });
    }
  }
}

/// As a launcher does, this asks the witnesses too, wherever the informant thinks that they are.
/// It has no patience for TCP to repeat a lost packet.
wire::JobTable Mischief::table_for(Site site, Agent& informant) {
  wire::JobTable table = informant.current_table();
  for (const wire::AgentId& witness : table.witnesses_for(world_.agent(site).agent_id().machine)) {
    const std::uint64_t loss = world_.network.shape.loss;
    if (loss > 0 && random_.percent(loss * packets_to_greet)) continue;
    for (Agent& agent : world_.agents) {
      if (agent.agent_id().address == witness.address && answers(agent, site))
        table.catch_up_with(agent.current_table());
    }
  }
  return table;
}

bool Mischief::answers(const Agent& agent, Site caller) {
  return agent.state() == Agent::State::running &&
         agent.agent_id().job == world_.agent(caller).agent_id().job &&
         !world_.outages.separate(caller, agent.site());
}

Agent* Mischief::informant(Site site) {
  Agent& other = world_.agent(another_site(site));
  return answers(other, site) ? &other : nullptr;
}

}  // namespace orrery::sim
