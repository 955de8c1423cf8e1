#include "team/driver.hpp"

#include <fmt/format.h>

#include "base/error_deadline.hpp"
#include "base/secret.hpp"
#include "rank/api/errors.hpp"
#include "rank/api/machine_pace.hpp"
#include "rank/memory/page_check.hpp"
#include "wire/team_note.hpp"

namespace orrery::team {
namespace {

using rank::error;

constexpr Duration pause_without_memory = 10ms;
constexpr Duration longest_counted_pause = 1s;
/// How long a process that leaves waits for its last messages to be delivered.
constexpr Duration parting_time = 500ms;
/// Each of a generation's phases may have to wait out a longer error deadline.
constexpr TimeLimit further_patience = 4 * (at_least(5s) - 5s);
/// How long rounds are put off for want of memory. The program may be waiting for one.
constexpr TimeLimit patience_without_memory = in_proportion(3s);

/// Whether there is enough for any round but those of a large team's recovery.
bool heap_has_room() {
  void* memory = ::operator new(64 * kibibyte, std::nothrow);
  const bool is_there = memory != nullptr;
  ::operator delete(memory);
  return is_there;
}

Storage storage_for(const TeamPlan& plan) {
  if (checkpoint_folder().empty()) return Storage::memory;
  return plan.copies > 0 ? Storage::memory_and_disk : Storage::disk;
}

Environment environment_for(JobHost& host, const TeamPlan& plan) {
  const Group world = host.job().world();
  const Token token =
      host.job().restarted() ? Token{random_value<std::uint64_t>() | 2} : first_start;
  std::vector<int> machines(world.size());
  for (Rank rank; rank.value < world.size(); ++rank.value) {
    machines[rank.value] = host.job().machine_of(rank);
  }
  const int rack = plan.rack >= 0 ? plan.rack : -1 - machines[world.rank().value];
  const bool follows_crash = std::getenv(wire::team_crashed_variable) != nullptr;
  const bool may_choose = plan.slots < world.size() && !host.job().restarted();
  return {.host = host,
          .self = {world.rank(), token, rack, plan.checkpoint_bytes, follows_crash,
                   may_choose ? rank::try_core_at_start() : wire::Share{0}},
          .shape = {static_cast<std::uint32_t>(plan.slots),
                    static_cast<std::uint32_t>(plan.fewest_slots),
                    // Even with no bytes to keep, some must outlive a loss and know the step.
                    static_cast<std::uint32_t>(plan.copies > 0 ? plan.copies : TeamPlan().copies),
                    storage_for(plan)},
          .patience = std::min<Duration>(plan.patience, Duration::max() / 2) + further_patience,
          .view = View::founding(std::move(machines)),
          .is_stateless = std::getenv(wire::team_stateless_variable) != nullptr};
}

}  // namespace

Driver::Driver(Job job, Group all_ranks, const TeamPlan& plan, Descriptor launcher)
    : self_(all_ranks.rank()),
      host_(std::move(job), std::move(all_ranks), plan.checkpoint_bytes),
      member_(environment_for(host_, plan)),
      reporter_(host_.job(), std::move(launcher)),
      storage_(storage_for(plan)),
      patience_(std::min<Duration>(plan.patience, Duration::max() / 4)) {}

template <typename Step>
bool Driver::survives(Step step) {
  if (rank::found_memory_for(step)) return true;
  member_.note_shortage();
  host_.trouble = rank::detail_of(rank::out_of_memory.detail);
  return false;
}

Result<> Driver::start() {
  const auto started = thread_.start(
      "orrery-team", [this] { run(); }, thread_stack_bytes);
  if (!started) return error(Operation::join, Cause::system, started.error());
  if (storage_ == Storage::memory) return {};
  return rank::within_memory(Operation::join, [&] { return start_keeper(); });
}

void Driver::stop() {
  {
    const Lock lock(mutex_);
    stopping_ = true;
    survives([&] { member_.leave(); });
    doze_.rouse();
  }
  progress_.notify_all();
  reprieve_.stop();
  thread_.join();
  const Lock lock(mutex_);
  host_.leave();
  dismiss_crew();
  if (keeper_) keeper_->stop();
}

Result<std::unique_ptr<Attempt>> Driver::next() {
  if (keeper_) reprieve_.take_signal();
  Lock lock(mutex_);
  while (true) {
    auto attempt = enter(lock);
    if (!attempt) return attempt;
    const View& view = *(*attempt)->view;
    if (view.shape.storage == Storage::memory && storage_ == Storage::memory) return attempt;
    const auto joined =
        rank::within_memory(Operation::join, [&] { return join_crew(**attempt, lock); });
    if (joined) return attempt;
    if (!lock) lock.lock();
    if (is_current(view)) member_.revoke();
    doze_.rouse();
    if (joined.error().cause != Cause::group_broken) return tl::unexpected(joined.error());
  }
}

Result<std::unique_ptr<Attempt>> Driver::enter(Lock& lock) {
  if (last_given_ > 0 && member_.view()->number == last_given_) member_.revoke();
  doze_.rouse();
  await_slot(lock);
  if (has_ended()) return ended();

  const SharedView& view = member_.view();
  confirmed_step_ = std::make_shared<std::atomic<std::uint64_t>>(view->base.label.step);
  last_given_ = view->number;
  auto attempt = std::make_unique<Attempt>(
      Attempt{shared_from_this(), view, host_.view_endpoint(), confirmed_step_});
  attempt->first_step = attempt->last_step = view->base.label.step;
  for (const ShardId id : view->inherited_by(view->duties[self_.value].slot)) {
    const SharedShard& shard = attempt->restored.emplace_back(host_.store().find(id));
    attempt->shards.push_back({Rank{static_cast<std::int32_t>(id.slot)}, shard->bytes()});
  }
  return attempt;
}

void Driver::await_slot(Lock& lock) {
  const auto is_over = [&] {
    return has_ended() ||
           (member_.view()->number > last_given_ && member_.checkpoints().restored());
  };
  while (!is_over()) {
    if (!member_.wants_trial()) {
      progress_.wait(lock);
      continue;
    }
    // Spares that share cores take turns, or each would find its time stolen by the others.
    const Layout& layout = *member_.view()->layout;
    const std::vector<Rank>& ranks = layout.ranks_on(layout.machine_of(self_));
    const int turns = rank::shares_its_cores(ranks.size()) ? static_cast<int>(ranks.size()) : 1;
    const Duration turn = report_interval / turns;
    const auto place = (std::ranges::find(ranks, self_) - ranks.begin()) % turns;
    if (progress_.wait_for(lock, place * turn, is_over)) return;
    lock.unlock();
    const wire::Share lost = rank::try_core(turn * 2 / 3);
    lock.lock();
    survives([&] { member_.note_trial(lost); });
  }
}

Result<> Driver::save(Attempt& attempt, Label label, ConstBytes state) {
  const View& view = *attempt.view;
  const bool is_readable = rank::is_usable(state, rank::Use::read);
  Lock lock(mutex_);
  const Duration spread = attempt.cadence.spread_for_save_at(Clock::now());
  for (watch_disk(lock); is_current(view); watch_disk(lock)) {
    if (member_.checkpoints().can_save() && !is_writing()) break;
    attempt.endpoint->spread_saves_over({});
    doze_.rouse();
    progress_.wait_for(lock, 1s);
  }
  if (!is_current(view)) return revoked(view);
  if (std::exchange(unwritten_step_, 0) != 0) {
    attempt.last_tried_step = attempt.last_step = *attempt.confirmed_step;
    host_.trouble = crew_->failure;
    return error(Operation::group, Cause::system, crew_->failure);
  }
  // A save that has failed may be tried again, so the others are told only once it won't be.
  if (attempt.last_tried_step > attempt.last_step && label.step > attempt.last_tried_step) {
    member_.skip(attempt.last_tried_step);
    doze_.rouse();
  }
  attempt.last_tried_step = label.step;
  if (!is_readable) return error(Operation::group, Cause::bad_buffer);
  if (auto fits = check_budget(view, state.size()); !fits) {
    host_.trouble = fits.error().detail;
    return fits;
  }
  if (storage_ == Storage::disk) {
    if (!label.last) return save_to_disk(attempt, label, state, lock);
    // This fails the write of any slot that has saved where this one finishes.
    keeper_->offer({crew_});
  }
  auto shard = host_.store().make({label.step, label.last, state.size()});
  if (!shard) {
    host_.trouble = shard.error().message();
    member_.note_cramped(self_);
    return tl::unexpected(shard.error());
  }

  lock.unlock();
  (*shard)->fill(state);
  if (!label.last) {
    attempt.shards.clear();
    attempt.restored.clear();
  }
  lock.lock();
  if (!is_current(view)) return revoked(view);
  host_.store().put(member_.checkpoints().next_shard(), std::move(*shard));
  const bool pauses = member_.wants_pause() && !label.last;
  attempt.endpoint->spread_saves_over(pauses || is_in_grace_ ? Duration() : spread);
  if (pauses) member_.pause();
  if (!survives([&] { member_.save(label); })) return error(Operation::group, rank::out_of_memory);
  publish_confirmed_step();
  attempt.last_step = saved_step_ = label.step;
  doze_.rouse();
  return pauses ? pause(view, lock) : Result<>();
}

Result<> Driver::pause(const View& view, Lock& lock) {
  doze_.rouse();
  const auto write_has_failed = [&] { return unwritten_step_ != 0 && !is_writing(); };
  progress_.wait(lock, [&] {
    return !is_current(view) || !member_.checkpoints().is_paused() || write_has_failed();
  });
  if (is_current(view) && write_has_failed()) survives([&] { member_.give_up_pause(); });
  return is_current(view) ? Result<>() : revoked(view);
}

Result<bool> Driver::wants_save(Attempt& attempt) {
  if (const auto ready = prepare_to_agree(attempt); !ready) return tl::unexpected(ready.error());
  if (!attempt.view->has_idle_machine) return false;
  Lock lock(mutex_);
  const bool wants = member_.wants_pause();
  lock.unlock();
  return attempt.save_poll.ask(*attempt.agreeing, wants);
}

Result<std::uint64_t> Driver::agree(Attempt& attempt, std::uint64_t bits) {
  const View& view = *attempt.view;
  Agreement agreement{view.number, ++attempt.agreements, bits};
  if (rank::within_memory(Operation::group, [&] { return reach(attempt, agreement); })) {
    return agreement.bits;
  }
  revoke(view);
  Lock lock(mutex_);
  progress_.wait(lock, [&] { return has_ended() || member_.view()->number > view.number; });
  const Agreement& agreed = member_.view()->agreed;
  if (agreed.view == agreement.view && agreed.sequence == agreement.sequence) return agreed.bits;
  return revoked(view);
}

Result<> Driver::prepare_to_agree(Attempt& attempt) {
  // The messages of a further call must not meet the barrier of one that has failed.
  if (const Lock lock(mutex_); !is_current(*attempt.view)) return revoked(*attempt.view);
  if (attempt.agreeing) return {};
  return attempt.endpoint->group().with_context(wire::team_agreement_context).map([&](Group group) {
    attempt.agreeing = std::move(group);
  });
}

Result<> Driver::reach(Attempt& attempt, Agreement& agreement) {
  if (auto ready = prepare_to_agree(attempt); !ready) return ready;
  auto combined =
      attempt.agreeing->allreduce(std::span(&agreement.bits, 1), Reduction::bitwise_and);
  if (!combined) return combined;
  {
    const Lock lock(mutex_);
    if (!is_current(*attempt.view)) return revoked(*attempt.view);
    member_.record(agreement);
  }
  return attempt.agreeing->barrier();
}

Result<> Driver::finish(Attempt& attempt) {
  if (keeper_) await_last_write(attempt);
  const Result<> saved = save(attempt, {attempt.last_step, true}, {});
  Lock lock(mutex_);
  // After a revocation, the next view tells whether all had finished before it.
  progress_.wait(
      lock, [&] { return !saved || has_ended() || member_.view()->number > attempt.view->number; });
  if (member_.finished_in() == attempt.view->number) return {};
  return saved ? revoked(*attempt.view) : saved;
}

void Driver::revoke(const View& view) {
  const Lock lock(mutex_);
  if (!is_current(view)) return;
  member_.revoke();
  doze_.rouse();
}

Ending Driver::outcome() {
  const Lock lock(mutex_);
  return member_.outcome();
}

auto Driver::standing() const {
  const Checkpoints& checkpoints = member_.checkpoints();
  return std::tuple(member_.view()->number, member_.revoked(), has_ended(),
                    checkpoints.confirmed_sequence(), checkpoints.held_count(),
                    checkpoints.is_paused(), member_.wants_trial(), host_.lost_participants,
                    unwritten_step_, crew_ ? crew_->safe_step.load() : 0,
                    crew_ ? crew_->failures.load() : 0);
}

void Driver::run() {
  sleep_in_waits();
  Lock lock(mutex_);
  std::optional<Instant> parted_by;
  for (decltype(standing()) told; true; lock.lock()) {
    if (awaits_memory()) {
      lock.unlock();
      std::this_thread::sleep_for(pause_without_memory);
      continue;
    }
    doze_.begin_round();
    const Duration interval = poll();
    if (std::exchange(told, standing()) != standing()) progress_.notify_all();
    if (stopping_ && !member_.lingers() &&
        (member_.outcome() == Ending::running || member_.may_leave())) {
      parted_by = parted_by.value_or(now_ + parting_time);
      if (!host_.is_sending() || now_ >= *parted_by) return;
    }
    const Duration until_due = std::max<Duration>(member_.deadline() - now_, 1ms);
    lock.unlock();
    if (interval > 0ms) doze_.sleep_for(std::min(interval, until_due));
  }
}

bool Driver::awaits_memory() {
  if (heap_has_room()) {
    short_of_memory_since_.reset();
    return false;
  }
  if (!short_of_memory_since_) short_of_memory_since_ = Clock::now();
  return Clock::now() - *short_of_memory_since_ < patience_without_memory;
}

Duration Driver::poll() {
  const Instant before = std::exchange(polled_at_, Clock::now());
  now_ += std::min(polled_at_ - before, longest_counted_pause);
  member_.set_time(now_);
  const bool has_polled = survives([&] { host_.poll(member_); });
  survives([&] { member_.tick(); });
  if (crew_) survives([&] { tend_disk(); });
  publish_confirmed_step();
  if (member_.checkpoints().mislabelled()) {
    host_.trouble = rank::detail_of(mislabelled);
  } else if (member_.checkpoints().incomplete() && host_.trouble.empty()) {
    host_.trouble = rank::detail_of(
        "a rank went on after its save had failed, while others had saved that step");
  }
  rank::found_memory_for(
      [&] { reporter_.observe(member_, polled_at_, host_.trouble, start_of_view()); });
  return has_polled ? host_.time_to_next_poll(member_) : pause_without_memory;
}

void Driver::publish_confirmed_step() {
  const Checkpoint& confirmed = member_.checkpoints().confirmed();
  if (confirmed_step_ && confirmed.id.view == last_given_) *confirmed_step_ = confirmed.label.step;
}

bool Driver::is_current(const View& view) const {
  return !stopping_ && member_.view()->number == view.number && !member_.revoked();
}

/// A holder keeps two checkpoints of each slot that it serves. Each slot stays within its share of
/// the budget of each of its holders, so no holder ever has to refuse a shard.
Result<> Driver::check_budget(const View& view, std::size_t length) {
  const bool has_copies = storage_ != Storage::disk;
  const auto shares = [&](Rank holder) {
    return (has_copies ? 2 * view.duties[holder.value].holds.size() : 0) +
           shards_for_disk(view, holder);
  };
  const auto budget = [&](Rank holder) { return view.entries[holder.value].checkpoint_bytes; };
  const auto room = [&](Rank holder) { return budget(holder) / shares(holder); };
  const auto& holders = view.holders[view.duties[self_.value].slot];
  const Rank tightest = has_copies ? std::ranges::min(holders, {}, room) : self_;
  if (length <= room(tightest)) return {};
  const Rank roomiest = std::ranges::max(view.members, {}, budget);
  if (length <= budget(roomiest) / shares(tightest)) member_.note_cramped(tightest);
  return error(Operation::group, Cause::try_again,
               fmt::format("saving {} bytes needs a checkpoint_bytes of {}, and the plan has {} at "
                           "rank {} of the job",
                           length, length * shares(tightest), budget(tightest), tightest.value));
}

tl::unexpected<Error> Driver::revoked(const View& view) const {
  return error(Operation::group, Cause::group_broken,
               fmt::format("generation {} has been revoked", view.number));
}

tl::unexpected<Error> Driver::ended() const {
  const bool failed = member_.outcome() != Ending::finished;
  return error(Operation::join, failed ? Cause::group_broken : Cause::closed,
               explain(member_, host_.trouble));
}

}  // namespace orrery::team
