#include "team/sim/process.hpp"

#include "team/sim/world.hpp"

namespace orrery::team::sim {

Process::Process(World& world, Identity identity, SharedView founding)
    : world_(world),
      identity_(identity),
      member_({*this, identity, world.shape, World::patience, std::move(founding),
               world.timeline.now()}),
      paused_until_(world.timeline.now() + world.random.up_to(Duration{300ms})) {
  wake_at(paused_until_);
}

bool Process::works_in(std::uint32_t view) const {
  return alive_ && in_view_ && member_.view()->number == view;
}

std::optional<Label> Process::label_of(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? std::nullopt : std::optional(found->second);
}

void Process::deliver(Rank from, const Message& message) {
  if (world_.timeline.now() < paused_until_) {
    return handle([=, this] { member_.receive(from, message); });
  }
  handle([&] { member_.receive(from, message); });
}

void Process::deliver(ShardId shard, Label label, std::uint32_t view) {
  handle([=, this] {
    if (member_.view()->number != view) return;
    shards_[shard] = label;
    member_.shard_arrived(shard, label);
  });
}

void Process::review(std::shared_ptr<const std::vector<Rank>> ranks, bool loses_them_first) {
  handle([this, loses_them_first, ranks = std::move(ranks)] {
    for (const Rank other : *ranks) {
      if (other == rank()) continue;
      if (loses_them_first) member_.suspect(other);
      const Process& peer = world_.process(other);
      if (peer.token() != first_start &&
          std::exchange(known_restarts_[other], peer.token()) != peer.token()) {
        member_.suspect(other);
      }
      if (!peer.alive() || world_.faults.seems_cut(rank(), other)) {
        member_.suspect(other);
      } else {
        member_.trust(other);
      }
    }
  });
}

void Process::doubt(std::shared_ptr<const std::vector<Rank>> ranks) {
  handle([this, ranks = std::move(ranks)] {
    for (const Rank other : *ranks) member_.suspect(other);
    member_.revoke();
  });
}

void Process::revoke() {
  handle([this] { member_.revoke(); });
}

void Process::kill() {
  killed_ = alive_;
  alive_ = false;
  shards_.clear();
}

void Process::send(Rank to, Message message) {
  if (alive_) world_.send(*this, to, std::move(message));
}

SharedView Process::unpack(const PackedView& packed, const SharedView& own) {
  SharedView& view = world_.unpacked[{packed, own}];
  if (!view) view = Host::unpack(packed, own);
  world_.timeline.require(view != nullptr, "a view does not survive its packing");
  return view;
}

std::optional<Address> Process::next_address() {
  if (!next_address_) next_address_ = world_.open_endpoint(rank());
  return next_address_;
}

bool Process::enter_view(const SharedView& view, bool as_member) {
  world_.checker.entered(*this, view);
  const auto address = std::exchange(next_address_, {});
  step_.reset();
  step_ends_ = never;
  is_paused_ = false;
  in_view_ = !as_member || address == view->entries[rank().value].address;
  return in_view_;
}

void Process::send_shard(Rank to, ShardId shard) {
  world_.timeline.require(!alive_ || shards_.contains(shard), "rank {} sends a shard that it lacks",
                          rank().value);
  if (alive_) world_.ask_for_transfer(rank(), to, shard, member_.view()->number);
}

void Process::receive_shard(Rank from, ShardId shard) {
  if (alive_) world_.ask_for_transfer(from, rank(), shard, member_.view()->number);
}

void Process::drop_shard(ShardId shard) {
  shards_.erase(shard);
}

void Process::handle(std::function<void()> event) {
  if (!alive_) return;
  if (world_.timeline.now() < paused_until_) {
    return world_.timeline.at(paused_until_, [this, later = std::move(event)] { handle(later); });
  }
  member_.set_time(world_.timeline.now());
  event();
  if (world_.speeds) measure();
  member_.tick();
  run_program();
  world_.checker.inspect(*this, shards_);
  if (member_.may_leave()) {
    alive_ = false;
    return world_.faults.announce_absence(rank());
  }
  wake_at(member_.deadline());
  if (step_ends_ > world_.timeline.now()) wake_at(step_ends_);
}

void Process::measure() {
  const int machine = world_.places[rank().value].machine;
  if (member_.wants_pace()) member_.note_pace(world_.speeds->pace_of(machine, *member_.view()));
  if (member_.wants_trial()) member_.note_trial(world_.speeds->trial_on(machine));
  wake_at(world_.timeline.now() + Speeds::poll_interval);
}

void Process::begin_step() {
  step_ends_ = world_.timeline.now() + world_.step_time + world_.random.up_to(world_.step_time / 8);
  if (world_.speeds) world_.speeds->began_step(*this, *step_ + 1);
}

void Process::run_program() {
  if (is_paused_) {
    if (member_.revoked() || member_.checkpoints().is_paused()) return;
    is_paused_ = false;
    begin_step();
  }
  if (!step_ && member_.checkpoints().restored()) {
    world_.checker.restored(*this);
    step_ = member_.view()->base.label.step;
    begin_step();
  }
  if (world_.timeline.now() < step_ends_ || !member_.checkpoints().can_save()) return;
  const Label label{*step_ + 1, *step_ + 1 == world_.last_step};
  if (world_.speeds && world_.speeds->holds_back(*this, label.step)) return;
  step_ = label.step;
  shards_[member_.checkpoints().next_shard()] = label;
  world_.checker.saved(*this, label);
  is_paused_ = member_.wants_pause() && !label.last;
  if (is_paused_) member_.pause();
  member_.save(label);
  // A slot can save only after all have saved before, just as with the results of `agree`.
  const Agreement agreement{member_.view()->number, label.step};
  world_.checker.recorded(*this, agreement);
  member_.record(agreement);
  member_.tick();
  if (!is_paused_) begin_step();
}

void Process::wake_at(Instant when) {
  if (when >= timer_) return;
  timer_ = when;
  world_.timeline.at(when, [this, when] {
    if (timer_ != when) return;
    handle([this] { timer_ = never; });
  });
}

}  // namespace orrery::team::sim
