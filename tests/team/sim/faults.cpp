#include "team/sim/faults.hpp"

#include "team/sim/world.hpp"

namespace orrery::team::sim {
namespace {

constexpr Duration detection_spread = 1s;
/// No fault is aimed at the last six kinds of message, from `Skipped` on, which are rare.
constexpr std::size_t rare_kinds = 6;
constexpr std::size_t kind_count = std::variant_size_v<decltype(Message::body)> - rare_kinds + 3;

/// The three phases of a request count as kinds of their own.
std::size_t kind_of(const Message& message) {
  const auto* request = std::get_if<SweepRequest>(&message.body);
  return request != nullptr ? static_cast<std::size_t>(request->phase) : message.body.index() + 3;
}

/// All that a speaker passes on: three requests, their replies, `Revoke`, `Ready` and `Confirmed`.
constexpr std::size_t speakers_kind_count = 9;

std::optional<std::size_t> speakers_kind_of(const Message& message) {
  if (const auto* request = std::get_if<SweepRequest>(&message.body)) {
    return static_cast<std::size_t>(request->phase);
  }
  if (const auto* reply = std::get_if<SweepReply>(&message.body)) {
    return 3 + static_cast<std::size_t>(reply->phase);
  }
  if (std::holds_alternative<Revoke>(message.body)) return 6;
  if (std::holds_alternative<Ready>(message.body)) return 7;
  if (std::holds_alternative<Confirmed>(message.body)) return 8;
  return std::nullopt;
}

}  // namespace

void Faults::plan() {
  auto& random = world_.random;
  loss_percent_ = random.one_of({0, 0, 0, 2, 20});
  delay_percent_ = random.one_of({0, 0, 2, 15});
  restart_percent_ = random.one_of({0, 70, 100, 100});
  const Duration window = std::min<Duration>(world_.last_step * world_.step_time + 10s, 40s);
  last_strike_by_ = Instant{} + window;
  lasts_until(last_strike_by_ + 8s);

  for (int left = random.between(0, 3); left > 0; --left) {
    world_.timeline.after(random.between(0s, world_.last_step * world_.step_time),
                          [this] { strike(Rank{int(world_.random.below(world_.size()))}); });
  }
  for (int left = random.between(0, 6); left > 0; --left) {
    const std::size_t kind = random.one_in(2) ? random.between(1, 2) : random.below(kind_count);
    triggers_.push_back({kind, static_cast<int>(random.below(3 * world_.size()))});
  }
}

void Faults::plan_recurring() {
  auto& random = world_.random;
  has_run_of_outages_ = random.one_in(2);
  const int first = static_cast<int>(random.below(world_.machine_count));
  const int count = random.one_of({1, 1, 2, world_.machine_count});
  Duration at = 2s;
  for (int left = random.between(2, 8); left > 0; --left) {
    world_.timeline.after(at, [=, this] {
      if (!has_run_of_outages_) {
        ++revocations_;
        return world_.process({0}).revoke();
      }
      for (int index = 0; index < count; ++index) pause((first + index) % world_.machine_count, 5s);
    });
    at += random.between(Duration{6s}, Duration{8s});
  }
  lasts_until(Instant{} + at + 1s);
  world_.timeline.after(at, [this] { kill({Rank{world_.size() - 1}}); });
}

void Faults::plan_kills(Duration length) {
  for (Duration at = 4s; at < length; at += 2s) {
    world_.timeline.after(at,
                          [this] { kill({Rank{int(world_.random.below(world_.size()))}}, true); });
  }
  lasts_until(Instant{} + length);
}

void Faults::plan_for_speakers() {
  auto& random = world_.random;
  restart_percent_ = random.one_of({0, 100});
  last_strike_by_ = Instant{} + 10s;
  lasts_until(last_strike_by_);
  const Trigger trigger{random.below(speakers_kind_count),
                        static_cast<int>(random.below(world_.machine_count))};
  const bool strikes_founding = random.one_in(4);
  if (strikes_founding) speakers_trigger_ = trigger;
  world_.timeline.after(random.between(Duration{1s}, Duration{2s}), [=, this] {
    if (!strikes_founding) speakers_trigger_ = trigger;
    ++revocations_;
    world_.process({static_cast<int>(world_.random.below(world_.size()))}).revoke();
  });
}

void Faults::plan_duels(Duration length) {
  auto& random = world_.random;
  loss_percent_ = random.one_of({5, 20, 40});
  delay_percent_ = random.one_of({5, 30});
  kills_in_agreement_percent_ = random.one_of({3, 10, 25});
  last_strike_by_ = Instant{} + length;
  lasts_until(last_strike_by_);
  const Duration pace = random.one_of<Duration>({200ms, 1s});
  for (Duration at = 0s; at < length; at += random.between(0s, pace)) {
    const Rank rank{static_cast<int>(random.below(world_.size()))};
    const auto before = std::make_shared<std::vector<Rank>>(
        ranks_where([&](int other) { return other < rank.value; }));
    world_.timeline.after(at, [=, this] { world_.process(rank).doubt(before); });
    world_.timeline.after(at + random.up_to(pace),
                          [=, this] { world_.process(rank).review(before); });
  }
}

void Faults::plan_for_acceptors(Duration length) {
  aims_at_acceptors_ = true;
  restart_percent_ = 100;
  last_strike_by_ = Instant{} + length;
  lasts_until(last_strike_by_);
  for (Duration at = 1s; at < length; at += 2s) {
    world_.timeline.after(at, [this] {
      world_.process({static_cast<int>(world_.random.below(world_.size()))}).revoke();
    });
  }
}

bool Faults::arrives(Rank to, const Message& message, Instant sent_at) {
  if (sent_at <= voided_until_) return false;
  const auto* request = std::get_if<SweepRequest>(&message.body);
  if (aims_at_acceptors_ && request != nullptr && request->phase == Phase::accept) {
    acceptors_[message.view].insert(to);
  }
  return true;
}

void Faults::strike_acceptors(Rank leader, std::uint32_t view) {
  const View& voters = *contested_.at(view);
  std::set<Rank> staying;
  for (const Rank rank : voters.members) {
    const Process& process = world_.process(rank);
    if (process.alive() && voters.names(rank, process.token())) staying.insert(rank);
  }
  std::vector<Rank> victims{leader};
  std::ranges::remove_copy(acceptors_[view], std::back_inserter(victims), leader);
  std::erase_if(victims, [&](Rank rank) {
    if (staying.erase(rank) == 0) return true;
    if (voters.is_quorum(staying.size(), staying.contains(voters.members.front()))) return false;
    return staying.insert(rank).second;
  });
  voided_until_ = world_.timeline.now();
  kill(std::move(victims));
}

void Faults::strike_amid_change(Rank victim) {
  const Duration delay = world_.random.up_to(world_.random.one_of<Duration>({1ms, 200ms}));
  if (world_.timeline.now() + delay >= last_strike_by_ || world_.random.one_in(4)) return;
  world_.timeline.after(delay, [this, victim] { strike(victim); });
}

bool Faults::spares(Rank rank) const {
  if (!speakers_trigger_ || rank == struck_speaker_) return false;
  return cuts_.empty();
}

void Faults::observe_speakers(Rank sender, Rank to, const Message& message) {
  const auto speaks = [&](Rank rank) {
    return rank.value == 0 ||
           world_.places[rank.value - 1].machine != world_.places[rank.value].machine;
  };
  if (struck_speaker_ || speakers_kind_of(message) != speakers_trigger_->kind) return;
  // It may have sent some of its messages, or be about to get one.
  const Rank victim = world_.random.one_in(2) ? sender : to;
  if (speaks(victim) && speakers_trigger_->countdown-- == 0) strike_speaker(victim);
}

void Faults::strike_speaker(Rank speaker) {
  auto& random = world_.random;
  struck_speaker_ = speaker;
  world_.timeline.trace("rank {} is struck at a message of kind {}", speaker.value,
                        speakers_trigger_->kind);
  switch (random.below(3)) {
    case 0: return kill({speaker});
    case 1: return stop(speaker, random.between(Duration{100ms}, Duration{12s}));
    default: return cut_at(world_.places[speaker.value].machine, random.one_in(3));
  }
}

void Faults::stop(Rank rank, Duration length) {
  world_.timeline.trace("rank {} is stopped for {} ms", rank.value, length / 1ms);
  world_.process(rank).pause_until(world_.timeline.now() + length);
  lasts_until(world_.timeline.now() + length + detection_spread);
  if (length < lease_duration) return;
  world_.timeline.after(lease_duration, [this, rank] {
    seems_stopped_ = rank;
    review_everywhere({rank}, 0s, 100ms);
  });
  world_.timeline.after(length, [this, rank] {
    seems_stopped_.reset();
    world_.process(rank).review(
        std::make_shared<std::vector<Rank>>(ranks_where([](int) { return true; })), true);
    review_everywhere({rank}, 0s, 100ms);
  });
}

void Faults::lose_machine(int machine) {
  const auto ranks = ranks_where([&](int at) { return world_.places[at].machine == machine; });
  for (const Rank rank : ranks) world_.process(rank).kill();
  review_everywhere(ranks, 0s, 1ms);
}

bool Faults::are_over() const {
  return world_.timeline.now() >= calm_from_;
}

bool Faults::passes(Rank from, Rank to) {
  bool open = true;
  for (Cut& cut : cuts_) {
    if (!blocks(cut, from, to)) continue;
    open = false;
    notice(cut);
  }
  return open;
}

bool Faults::seems_cut(Rank one, Rank other) const {
  return other == seems_stopped_ || std::ranges::any_of(cuts_, [&](const Cut& cut) {
           return cut.noticed && (blocks(cut, one, other) || blocks(cut, other, one));
         });
}

bool Faults::drops_message() {
  return world_.timeline.now() < last_strike_by_ && world_.random.percent(loss_percent_);
}

bool Faults::delays_message() {
  return world_.timeline.now() < last_strike_by_ && world_.random.percent(delay_percent_);
}

void Faults::observe(const Process& sender, Rank to, const Message& message) {
  if (world_.timeline.now() >= last_strike_by_) return;
  const auto* request = std::get_if<SweepRequest>(&message.body);
  if (request != nullptr && request->phase != Phase::prepare &&
      world_.random.percent(kills_in_agreement_percent_)) {
    kill({sender.rank()}, true);
  }
  if (aims_at_acceptors_ && request != nullptr) {
    if (request->phase == Phase::accept) contested_.emplace(message.view, sender.member().view());
    if (request->phase == Phase::decide && message.view > struck_view_) {
      struck_view_ = message.view;
      if (world_.random.one_in(2)) strike_acceptors(sender.rank(), message.view - 1);
    }
  }
  const auto* ready = std::get_if<Ready>(&message.body);
  if (ready != nullptr && ready->is_paused && sender.member().wants_pause() &&
      world_.random.one_in(2 * world_.size())) {
    strike_amid_change({static_cast<int>(world_.random.below(world_.size()))});
  }
  if (speakers_trigger_) observe_speakers(sender.rank(), to, message);
  for (Trigger& trigger : triggers_) {
    if (trigger.kind != kind_of(message) || trigger.countdown-- != 0) continue;
    auto& random = world_.random;
    const Rank victim = random.one_in(3) ? Rank{int(random.below(world_.size()))} : sender.rank();
    if (random.one_in(2)) {
      strike(victim);  // The rest of the sender's messages are hit too.
    } else {
      world_.timeline.after(random.up_to(Duration{200ms}), [this, victim] { strike(victim); });
    }
  }
}

void Faults::notice_between(Rank one, Rank other) {
  if (passes(one, other)) (void)passes(other, one);
}

void Faults::announce_absence(Rank rank) {
  departed_.push_back(rank);
  if (departed_.size() > 1) return;
  world_.timeline.after(500ms, [this] { review_everywhere(std::exchange(departed_, {}), 0s, 1s); });
}

void Faults::strike(Rank victim) {
  const Place place = world_.places[victim.value];
  const auto on = [&](auto Place::*field) {
    return ranks_where([&](int rank) { return world_.places[rank].*field == place.*field; });
  };
  switch (world_.random.below(12)) {
    case 0:
    case 1: return kill({victim});
    case 2:
    case 3: return kill(on(&Place::machine));
    case 4: return kill(on(&Place::rack));
    case 5: return pause(place.machine, world_.random.between(Duration{100ms}, Duration{12s}));
    case 6:
      ++revocations_;
      return world_.timeline.after(0s, [this, victim] { world_.process(victim).revoke(); });
    case 7: return cut_at(place.machine, lasting_ends_.empty());
    default: return cut_at(place.machine, false);
  }
}

void Faults::kill(std::vector<Rank> ranks, bool returns_at_once) {
  std::erase_if(ranks, [&](Rank rank) { return !world_.process(rank).alive(); });
  for (const Rank rank : ranks) {
    world_.timeline.trace("rank {} is killed", rank.value);
    world_.process(rank).kill();
  }
  auto& random = world_.random;
  // A rank's death is known at once, and a machine's only when its lease has run out.
  const Duration detection = returns_at_once || random.one_in(2) ? 1ms : lease_duration;
  review_everywhere(ranks, detection, detection / 4);
  lasts_until(world_.timeline.now() + 2 * detection);
  if (!returns_at_once && !random.percent(restart_percent_)) return;

  const Duration absence = returns_at_once ? 1ms : random.one_of<Duration>({1ms, 100ms, 3s, 15s});
  lasts_until(world_.timeline.now() + absence + lease_duration);
  world_.timeline.after(absence, [this, ranks] {
    const auto all = std::make_shared<std::vector<Rank>>(ranks_where([](int) { return true; }));
    for (const Rank rank : ranks) {
      world_.timeline.trace("rank {} starts again", rank.value);
      world_.start_process(rank);
      world_.timeline.after(world_.random.up_to(lease_duration),
                            [this, rank, all] { world_.process(rank).review(all); });
    }
    review_everywhere(ranks, 0s, detection_spread);
  });
}

void Faults::cut_at(int machine, bool lasting) {
  auto& random = world_.random;
  const int count = world_.machine_count;
  Cut cut{std::vector<bool>(count), std::vector<bool>(count), random.one_in(3)};
  cut.from[machine] = true;
  const int other = (machine + random.between(1, count - 1)) % count;
  const bool is_pair = random.one_in(lasting ? 2 : 3);
  if (is_pair) {
    cut.to[other] = true;
  } else {
    const int share = lasting ? 0 : random.one_of({0, 0, 20, 50});
    for (int each = 0; each < count; ++each)
      cut.from[each] = cut.from[each] || random.percent(share);
    cut.to = cut.from;
    cut.to.flip();
  }
  cut.flaps = is_pair && random.one_in(3);
  has_lasting_flaps_ |= lasting && cut.flaps;
  if (random.one_in(2)) std::swap(cut.from, cut.to);
  if (lasting) lasting_ends_ = is_pair ? std::vector{machine, other} : std::vector{machine};
  world_.timeline.trace("a {} cut at machine {}, {}, one way: {}", lasting ? "lasting" : "passing",
                        machine, is_pair ? fmt::format("to {}", other) : "wide", cut.one_way);
  const Duration length = random.one_of<Duration>({1s, 4s, 8s, 25s});
  add(std::move(cut), lasting ? std::nullopt : std::optional(random.between(length / 2, length)),
      !is_pair || random.one_in(2));
}

void Faults::pause(int machine, Duration length) {
  world_.timeline.trace("machine {} is paused for {} ms", machine, length / 1ms);
  for (const Rank rank :
       ranks_where([&](int at) { return world_.places[at].machine == machine; })) {
    world_.process(rank).pause_until(world_.timeline.now() + length);
  }
  lasts_until(world_.timeline.now() + length);
  if (length < lease_duration) return;
  // What was sent before the peers gave it up is still there when it wakes.
  Cut cut{std::vector<bool>(world_.machine_count), std::vector<bool>(world_.machine_count, true)};
  cut.from[machine] = true;
  cut.to[machine] = false;
  cut.noticed = cut.noticing = true;
  world_.timeline.after(lease_duration, [this, cut, length] {
    add(cut, length - lease_duration + 200ms, false);
    review_across(cuts_.back(), 100ms);
  });
}

void Faults::add(Cut cut, std::optional<Duration> length, bool is_noticed_at_once) {
  Cut& added = cuts_.emplace_back(std::move(cut));
  if (is_noticed_at_once) notice(added);
  lasts_until(world_.timeline.now() + length.value_or(lease_duration) + detection_spread);
  if (!length) return;
  if (added.flaps) time_spent_flapping_ += *length;
  world_.timeline.after(*length, [this, &added] {
    world_.timeline.trace("a cut heals");
    added.active = false;
    if (added.noticed) review_across(added, detection_spread);
  });
}

void Faults::notice(Cut& cut) {
  if (std::exchange(cut.noticing, true)) return;
  world_.timeline.after(lease_duration, [this, &cut] {
    cut.noticed = cut.active && !cut.flaps;
    cut.noticing = !cut.flaps;
    if (cut.active) review_across(cut, detection_spread);
  });
}

void Faults::review_across(const Cut& cut, Duration spread) {
  const auto side = [&](const std::vector<bool>& machines) {
    return std::make_shared<std::vector<Rank>>(
        ranks_where([&](int rank) { return machines[world_.places[rank].machine]; }));
  };
  const auto from = side(cut.from);
  const auto to = side(cut.to);
  for (const auto& [near, far] : {std::pair(from, to), std::pair(to, from)}) {
    for (const Rank rank : *near) {
      world_.timeline.after(world_.random.between(0s, spread),
                            [this, rank, ranks = far, flaps = cut.flaps] {
                              world_.process(rank).review(ranks, flaps);
                            });
    }
  }
}

void Faults::review_everywhere(std::vector<Rank> ranks, Duration delay, Duration spread) {
  const auto shared = std::make_shared<std::vector<Rank>>(std::move(ranks));
  for (const Rank rank : ranks_where([&](int at) { return world_.process({at}).alive(); })) {
    world_.timeline.after(delay + world_.random.between(0s, spread),
                          [this, rank, shared] { world_.process(rank).review(shared); });
  }
}

bool Faults::blocks(const Cut& cut, Rank from, Rank to) const {
  const int source = world_.places[from.value].machine;
  const int target = world_.places[to.value].machine;
  return cut.active && ((cut.from[source] && cut.to[target]) ||
                        (!cut.one_way && cut.to[source] && cut.from[target]));
}

std::vector<Rank> Faults::ranks_where(const std::function<bool(int)>& chosen) const {
  std::vector<Rank> ranks;
  for (int rank = 0; rank < world_.size(); ++rank) {
    if (chosen(rank)) ranks.push_back({rank});
  }
  return ranks;
}

void Faults::lasts_until(Instant end) {
  calm_from_ = std::max(calm_from_, end);
}

}  // namespace orrery::team::sim
