// How the driver joins the checkpoint folder to the protocol.
//
// With copies in memory, each checkpoint that the protocol confirms is offered to the keeper. With
// none it is the other way round: a save goes to the keeper, and once it is on disk, the protocol
// confirms an empty checkpoint of that step.
#include "team/driver.hpp"
#include "wire/identity.hpp"

namespace orrery::team {

using rank::error;

/// A job that is being stopped starts no process again, so its team may never have another view.
constexpr Duration longest_recovery = 3s;
/// How far apart a SIGTERM to the job may reach its processes.
constexpr Duration signal_spread = 2s;

std::string checkpoint_folder() {
  const char* path = std::getenv(wire::team_folder_variable);
  return path != nullptr ? path : "";
}

Result<> Driver::start_keeper() {
  const Lock lock(mutex_);
  const auto own = std::bit_cast<wire::EndpointAddress>(host_.job().address());
  keeper_ = std::make_shared<disk::Keeper>(checkpoint_folder(), own.agent.job, patience_,
                                           [this] { doze_.rouse(); });
  const char* given = std::getenv(wire::team_grace_variable);
  grace_ = (given != nullptr ? std::atol(given) : 0) * 1ms;
  const auto started = keeper_->start().and_then([&] {
    return reprieve_.start([this](bool is_handled) { make_use_of_grace(is_handled); },
                           [this] { await_disk_for_grace(); }, grace_);
  });
  if (!started) return error(Operation::join, Cause::system, started.error());
  return {};
}

Result<> Driver::join_crew(Attempt& attempt, Lock& lock) {
  const View& view = *attempt.view;
  if (view.shape.storage != storage_) {
    const std::string why =
        "the team's processes differ in --checkpoint-folder, or in having copies";
    // Later it is the fault of a machine that has rejoined, which the others can do without.
    if (view.number > 1) return error(Operation::join, Cause::bad_setting, why);
    host_.trouble = why;
    member_.give_up_folder();
    return revoked(view);
  }
  auto group = attempt.endpoint->group().with_context(wire::team_disk_context);
  if (!group) return revoked(view);
  dismiss_crew();
  crew_ = attempt.crew = std::make_shared<disk::Crew>(attempt.view, attempt.endpoint, *group);
  crew_->safe_step = safe_step_;
  saved_step_ = offered_step_ = attempt.first_step;
  if (!view.starts_from_disk()) {
    disk::Shards shards;
    for (std::size_t index = 0; index < attempt.shards.size(); ++index) {
      shards.emplace_back(attempt.shards[index].rank.value, attempt.restored[index]);
    }
    keeper_->offer({crew_, attempt.first_step, view.base.shard_count, std::move(shards)});
    has_used_folder_ = true;
    return {};
  }

  lock.unlock();
  staged_.reset();
  auto shards = keeper_->resume(attempt.crew, has_used_folder_);
  const bool is_hopeless = !shards && shards.error().kind != disk::Trouble::Kind::revoked;
  if (is_hopeless && attempt.crew->leads()) disk::say(shards.error().text);
  lock.lock();
  if (is_hopeless) {
    host_.trouble = shards.error().text;
    // The others leave it to the one that has said why.
    if (attempt.crew->leads() && !has_ended()) member_.give_up_folder();
    doze_.rouse();
    progress_.wait(lock, [&] { return !is_current(view); });
  }
  if (!shards || !is_current(view)) return revoked(view);
  for (auto& [index, shard] : *shards) {
    attempt.shards.push_back({Rank{static_cast<std::int32_t>(index)}, shard->bytes()});
    attempt.restored.push_back(std::move(shard));
  }
  has_used_folder_ = true;
  first_step_ = *confirmed_step_ = attempt.first_step = attempt.last_step = crew_->safe_step;
  doze_.rouse();
  return {};
}

void Driver::dismiss_crew() {
  if (!crew_) return;
  crew_->is_dismissed = true;
  safe_step_ = std::exchange(crew_, {})->safe_step;
  keeper_->offer({});
  first_step_.reset();
  unwritten_step_ = known_failures_ = 0;
}

/// There is never more than the program's state and one copy of it.
Result<> Driver::save_to_disk(Attempt& attempt, Label label, ConstBytes state, Lock& lock) {
  lock.unlock();
  attempt.shards.clear();
  std::erase_if(attempt.restored, [&](const SharedShard& shard) {
    const ByteSpan bytes = shard->bytes();
    return state.data() < bytes.data() || state.data() > bytes.data() + bytes.size();
  });
  if (!staged_) staged_ = std::make_shared<StoredShard>();
  StoredShard& staged = *staged_;
  if (staged.memory.bytes().size() < state.size()) {
    staged.memory = {};
    auto memory = ShardMemory::of_system(ShardMemory::with_room_to_grow(state.size()));
    if (!memory) return tl::unexpected(memory.error());
    staged.memory = std::move(*memory);
  }
  staged.header = {label.step, 0, state.size()};
  staged.fill(state);
  attempt.restored.clear();
  lock.lock();

  const View& view = *attempt.view;
  if (!is_current(view)) return revoked(view);
  known_failures_ = crew_->failures;
  keeper_->offer({crew_,
                  label.step,
                  static_cast<std::uint32_t>(view.holders.size()),
                  {{view.duties[self_.value].slot, staged_}}});
  attempt.last_step = saved_step_ = unwritten_step_ = label.step;
  if (!member_.wants_pause()) return {};
  member_.pause();
  return pause(view, lock);
}

void Driver::tend_disk() {
  if (crew_->is_mislabelled) host_.trouble = rank::detail_of(mislabelled);
  if (crew_->is_dismissed && is_current(crew_->view())) {
    member_.revoke();
    doze_.rouse();
  }
  if (!is_current(crew_->view())) return dismiss_crew();
  const Checkpoints& checkpoints = member_.checkpoints();
  const Checkpoint& confirmed = checkpoints.confirmed();
  if (unwritten_step_ != 0 && crew_->safe_step >= unwritten_step_) {
    const Label label{std::exchange(unwritten_step_, 0)};
    host_.store().put(checkpoints.next_shard(),
                      std::make_shared<StoredShard>(StoredShard{{label.step}}));
    member_.save(label);
    doze_.rouse();
  } else if (storage_ != Storage::disk && confirmed.label.step > offered_step_ &&
             !confirmed.label.last) {
    const Slot slot = member_.view()->duties[self_.value].slot;
    offered_step_ = confirmed.label.step;
    keeper_->offer({crew_,
                    offered_step_,
                    confirmed.shard_count,
                    {{slot, host_.store().find({confirmed.id, slot})}}});
  }
}

void Driver::watch_disk(Lock& lock) {
  const auto crew = crew_;
  if (!crew) return;
  lock.unlock();
  reprieve_.take_signal();
  keeper_->note_delay(*crew);
  lock.lock();
}

void Driver::hurry_disk() {
  if (const auto& endpoint = host_.view_endpoint()) endpoint->spread_saves_over({});
  if (crew_ && storage_ != Storage::disk) known_failures_ = crew_->failures;
  keeper_->hurry();
  doze_.rouse();
}

bool Driver::is_done_with(std::uint64_t step) const {
  return crew_ && (crew_->safe_step >= step || crew_->failures > known_failures_);
}

void Driver::await_disk(const View& view, Instant deadline, Lock& lock) {
  if (!keeper_ || !is_current(view)) return;
  hurry_disk();
  progress_.wait_until(lock, deadline,
                       [&] { return !is_current(view) || is_done_with(saved_step_); });
}

void Driver::await_disk_for_grace(const View* view) {
  Lock lock(mutex_);
  const auto crew = crew_;
  if (!crew) return;
  const Instant now = Clock::now();
  // A program that only gives up its generation holds up the others until the revocation.
  if (view != nullptr) await_disk(*view, now + std::min(grace_, signal_spread), lock);
  if (view != nullptr && !is_in_grace_) return;
  await_disk(view != nullptr ? *view : crew->view(), now + grace_, lock);
}

void Driver::await_last_write(Attempt& attempt) {
  Lock lock(mutex_);
  await_disk(*attempt.view, Clock::now() + patience_, lock);
  if (!is_current(*attempt.view)) return;
  // With no copies, the work then ends at the step that is confirmed.
  const std::uint64_t saved = attempt.last_step;
  if (is_writing() && crew_->safe_step < saved) {
    unwritten_step_ = 0;
    attempt.last_tried_step = attempt.last_step = *attempt.confirmed_step;
  }
  lock.unlock();
  if (attempt.crew->leads()) keeper_->note_unwritten(saved, attempt.crew->safe_step);
}

/// Any process that goes may revoke the generation that writes. So one with no slot waits for the
/// first that has, which goes only when there is nothing left to write.
void Driver::make_use_of_grace(bool is_handled) {
  constexpr Duration interval = 50ms;
  Lock lock(mutex_);
  Instant worked_at = Clock::now();
  is_in_grace_ = true;
  // The launcher's SIGKILL would come before the last word.
  const Instant deadline = worked_at + (is_handled ? grace_ / 2 : grace_ - 2 * interval);
  hurry_disk();
  const std::uint64_t losses = host_.lost_participants;
  const auto wanted_step = [this, first = crew_, step = saved_step_] {
    const Checkpoints& checkpoints = member_.checkpoints();
    if (crew_ && crew_ == first) return step;
    return (checkpoints.frozen() ? checkpoints.confirmed() : member_.view()->base).label.step;
  };
  const auto safe_step = [&] { return crew_ ? crew_->safe_step.load() : safe_step_; };
  const auto is_over = [&] {
    if (!member_.revoked()) worked_at = Clock::now();
    return has_ended() || host_.lost_participants > losses || is_done_with(wanted_step()) ||
           (member_.has_slot() && wanted_step() <= safe_step()) ||
           (member_.view()->number == 0 && !host_.job().restarted()) ||
           Clock::now() >= std::min(deadline, worked_at + longest_recovery);
  };
  while (!is_over()) progress_.wait_for(lock, interval);
  const bool leads = member_.has_slot() && member_.view()->duties[self_.value].slot == 0;
  const std::uint64_t step = std::min(wanted_step(), member_.checkpoints().confirmed().label.step);
  const std::uint64_t safe = safe_step();
  const bool can_tell = leads && storage_ != Storage::disk && has_used_folder_;
  lock.unlock();
  if (can_tell) rank::found_memory_for([&] { keeper_->note_unwritten(step, safe); });
}

std::optional<std::uint64_t> Driver::start_of_view() const {
  const View& view = *member_.view();
  if (!view.starts_from_disk()) return view.base.label.step;
  return member_.has_slot() ? first_step_ : std::max(view.base.label.step, safe_step_);
}

}  // namespace orrery::team
