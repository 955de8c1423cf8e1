#include "team/sim/world.hpp"

#include "team/protocol/codec.hpp"
#include "team/sim/shortcut.hpp"
#include "wire/identity.hpp"

namespace orrery::team::sim {
namespace {

constexpr Duration length_of_duels = 20s;

}  // namespace

World::World(std::uint64_t seed, const Options& options) : timeline(seed, options.verbose) {
  const int most = random.one_in(100) ? options.most_machines : random.one_in(8) ? 40 : 7;
  machine_count = random.between(2, std::min(most, options.most_machines));
  if (options.machines > 0) machine_count = options.machines;
  const int most_ranks = machine_count > 40 ? 1 : random.one_of({1, 1, 2, 3});
  const int racks = random.one_in(3) ? random.between(1, machine_count) : 0;
  has_a_rack_for_each_machine = racks == 0 || options.costs;
  for (int machine = 0; machine < machine_count; ++machine) {
    const int rack = racks > 0 ? random.below(racks) : machine;
    const int ranks = options.ranks > 0  ? options.ranks
                      : options.slow     ? most_ranks
                      : options.speakers ? random.between(2, 5)
                                         : random.between(1, most_ranks);
    places.insert(places.end(), ranks, {machine, options.costs ? machine : rack});
  }
  shape.slots = size() - (random.one_in(3) ? 0 : random.below(size() * 2 / 3 + 1));
  shape.fewest_slots = random.one_in(3) ? shape.slots : random.between(1, shape.slots);
  shape.copies = random.one_of({1, 2, 2, 2, 3, 3, 3, 4});
  last_step = random.between(2, 12);
  step_time = random.one_of<Duration>({30ms, 500ms, 2s, 4s});
  latency_ = random.one_of<Duration>({100us, 2ms, 20ms, 150ms});
  transfer_time_ = random.one_of<Duration>({1ms, 100ms, 2s});
  lands_late_ = random.one_in(2);
  encodes_ = size() < 20 && random.one_in(8);
  if (options.costs) {
    meter_.emplace(*this);
    const auto spares = std::ranges::count(places, machine_count - 1, &Place::machine);
    shape.slots = shape.fewest_slots = size() - spares;
    shape.copies = 3;
    step_time = 2s;
    transfer_time_ = 1ms;
  }
  if (options.slow) plan_slow_machines(options.costs);
  timeline.trace("{} ranks on {} machines, {} to {} slots, {} copies", size(), machine_count,
                 shape.fewest_slots, shape.slots, shape.copies);

  std::vector<int> machines;
  std::ranges::transform(places, std::back_inserter(machines), &Place::machine);
  founding = View::founding(std::move(machines));
  current_.resize(size());
  for (Rank rank; rank.value < size(); ++rank.value) start_process(rank);
  if (!options.costs && !options.slow) plan_faults(seed, options);
}

void World::plan_faults(std::uint64_t seed, const Options& options) {
  if (options.duels) {
    duels_ = true;
    last_step = 1000;
    faults.plan_duels(length_of_duels);
    return;
  }
  if (options.acceptors) {
    duels_ = true;
    // With no checkpoint to lose, only the votes decide whether there is a next view.
    step_time = 2 * length_of_duels;
    shape.fewest_slots = 1;
    faults.plan_for_acceptors(length_of_duels);
    return;
  }
  if (options.speakers) {
    step_time = std::max<Duration>(step_time, 500ms);
    faults.plan_for_speakers();
    return;
  }
  if (options.kills) {
    step_time = 50s;
    last_step = 1;
    faults.plan_kills(step_time);
    return;
  }
  if (options.recurring) {
    step_time = std::max<Duration>(step_time, 500ms);
    last_step += 150s / step_time;
    faults.plan_recurring();
  }
  faults.plan();
  // Some teams work on long after their faults, so that they have the time to become whole again.
  if (seed % 4 == 0 && step_time >= 2s) last_step += 70s / step_time;
}

void World::plan_slow_machines(bool is_metered) {
  const int idle = is_metered ? (machine_count + 9) / 10 : random.between(1, machine_count / 2);
  shape.slots = size() / machine_count * (machine_count - idle);
  shape.fewest_slots = std::min(shape.fewest_slots, shape.slots);
  step_time = is_metered ? 2s : random.one_of<Duration>({200ms, 500ms, 2s});
  last_step = 60s / step_time;
  transfer_time_ = std::min<Duration>(transfer_time_, 100ms);
  latency_ = std::min<Duration>(latency_, 20ms);
  speeds.emplace(*this);
  if (is_metered) return;
  const bool has_other_faults = random.one_in(2);
  speeds->plan(has_other_faults);
  if (has_other_faults) faults.plan();
}

void World::run() {
  if (meter_) return meter_->run();
  if (duels_) return timeline.run_for(length_of_duels);
  const auto is_busy = [](const Process* process) { return process->alive(); };
  while (std::ranges::any_of(current_, is_busy) || !faults.are_over()) {
    timeline.run_for(1s);
    timeline.require(timeline.now() < Instant{} + 4 * patience, "the team never ends");
    if (!timeline.violation().empty()) break;
  }
  checker.judge_the_end();
  for (const Process* process : current_) {
    const Member& member = process->member();
    timeline.trace("rank {}: view {}, checkpoint {}, revoked {}, killed {}, outcome {}",
                   process->rank().value, member.view()->number,
                   member.checkpoints().confirmed_sequence(), member.revoked(), process->killed(),
                   static_cast<int>(member.outcome()));
  }
}

void World::start_process(Rank rank) {
  const Token token = current_[rank.value] == nullptr ? first_start : Token{random.next() | 2};
  Identity identity{rank, token, places[rank.value].rack};
  if (speeds) identity.lost_at_start = speeds->trial_on(places[rank.value].machine);
  current_[rank.value] = &processes.emplace_back(*this, identity, founding);
}

Address World::open_endpoint(Rank rank) {
  const int machine = places[rank.value].machine;
  orrery::sim::Random agent(machine);
  wire::EndpointAddress address{
      .agent = {.incarnation = {agent.next()}, .machine = {static_cast<std::uint16_t>(machine)}},
      .slot = {++endpoints_opened_[machine]}};
  for (auto& byte : std::span(address.agent.address.host).last(4)) byte = agent.next();
  address.agent.address.port = agent.next();
  return std::bit_cast<Address>(address);
}

void World::send(Process& from, Rank to, Message message) {
  timeline.require(to != from.rank(), "rank {} sends to itself", to.value);
  faults.observe(from, to, message);
  if (!faults.passes(from.rank(), to) || faults.drops_message()) return;
  if (encodes_) {
    auto decoded = decode(encode(message), size());
    if (!decoded) return timeline.require(false, "a message does not survive its encoding");
    message = std::move(*decoded);
  }
  const auto deliver = [&](Message copy) {
    const Duration delay = meter_ ? meter_->carry(from.rank(), to, encode(copy).size())
                                  : random.up_to(faults.delays_message() ? 8s : latency_);
    timeline.after(
        delay, [this, source = from.rank(), to, body = std::move(copy), sent_at = timeline.now()] {
          if (faults.arrives(to, body, sent_at)) process(to).deliver(source, body);
        });
  };
  if (faults.delays_message()) deliver(message);
  deliver(std::move(message));
}

void World::ask_for_transfer(Rank from, Rank to, ShardId shard, std::uint32_t view) {
  const auto [found, is_first] = half_asked_.emplace(view, from, to, shard);
  if (is_first) return;
  half_asked_.erase(found);
  const bool dawdles = faults.has_lasting_flaps() && takes("DawdleBesideAFailingPath");
  timeline.after(dawdles ? 20s : random.up_to(transfer_time_),
                 [=, this, &sender = process(from), &receiver = process(to)] {
                   finish_transfer(sender, receiver, shard, view);
                 });
}

void World::finish_transfer(Process& from, Process& to, ShardId shard, std::uint32_t view) {
  const bool is_abandoned = !from.works_in(view) || !to.works_in(view);
  if (!from.label_of(shard) || (is_abandoned && !lands_late_)) return;
  if (faults.passes(from.rank(), to.rank()) && faults.passes(to.rank(), from.rank())) {
    return to.deliver(shard, *from.label_of(shard), view);
  }
  if (is_abandoned) return;
  faults.notice_between(from.rank(), to.rank());
  timeline.after(500ms, [=, this, &from, &to] { finish_transfer(from, to, shard, view); });
}

}  // namespace orrery::team::sim
