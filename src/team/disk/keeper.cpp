#include "team/disk/keeper.hpp"

#include "team/job_host.hpp"

namespace orrery::team::disk {
namespace {

using enum Trouble::Kind;

constexpr Duration wait_for_thread = 1s;
/// After a failure, a disk is left alone for this long, and for four times what the try has taken.
constexpr Duration least_pause = 1s;

}  // namespace

Outcome<> Keeper::start() {
  const Lock lock(mutex_);
  const auto body = [this] {
    sleep_in_waits();
    std::shared_ptr<Keeper> last;
    Lock own(mutex_);
    run(own);
    last = std::move(self_);
    if (!on_news_) thread_.detach();
    changed_.notify_all();
  };
  return thread_.start("orrery-keeper", body, thread_stack_bytes).map([&] {
    self_ = shared_from_this();
  });
}

void Keeper::stop() {
  Lock lock(mutex_);
  stopping_ = true;
  offer_ = {};
  resuming_.reset();
  changed_.notify_all();
  if (changed_.wait_for(lock, wait_for_thread, [&] { return !self_; })) thread_.join();
  on_news_ = nullptr;
}

void Keeper::offer(Offer offer) {
  const Lock lock(mutex_);
  is_due_ = true;
  resuming_.reset();
  offer_ = std::move(offer);
  changed_.notify_all();
}

void Keeper::hurry() {
  const Lock lock(mutex_);
  paused_until_ = {};
  changed_.notify_all();
}

Tried<Shards> Keeper::resume(const std::shared_ptr<Crew>& crew, bool has_used_folder) {
  Lock lock(mutex_);
  resuming_ = crew;
  turn_began_at_ = Clock::now();
  changed_.notify_all();
  lock.unlock();
  auto shards = crew->resume(folder_, has_used_folder);
  lock.lock();
  resuming_.reset();
  turn_began_at_ = Instant::max();
  return shards;
}

void Keeper::note_delay(const Crew& crew) {
  const Duration delay = Clock::now() - std::min(turn_began_at_.load(), Clock::now());
  if (!crew.leads() || delay / (1L << delays_noted_) < patience_) return;
  ++delays_noted_;
  say(fmt::format("a checkpoint has been on its way to or from {} for {} s",
                  folder_.path().string(), delay / 1s));
}

void Keeper::note_unwritten(std::uint64_t step, std::uint64_t safe_step) const {
  if (safe_step >= step) return;
  say(fmt::format("step {} has not reached {}, where the last is step {}", step,
                  folder_.path().string(), safe_step));
}

void Keeper::run(Lock& lock) {
  while (!stopping_) {
    if (const auto reader = resuming_) {
      lock.unlock();
      rank::found_memory_for([&] { note_delay(*reader); });
      lock.lock();
      if (resuming_) changed_.wait_for(lock, 1s);
    } else if (!is_due_ || !offer_.crew) {
      changed_.wait(lock);
    } else if (const Instant until = paused_until_; Clock::now() < until) {
      changed_.wait_until(lock, until);
    } else {
      const std::shared_ptr<Crew> crew = offer_.crew;
      bool needs_more = is_due_ = false;
      const bool had_memory = rank::found_memory_for([&] {
        const Offer offer = offer_;
        lock.unlock();
        turn_began_at_ = Clock::now();
        needs_more = take_turn(offer);
      });
      turn_began_at_ = Instant::max();
      if (!lock) lock.lock();
      if (!had_memory) crew->is_dismissed = true;
      is_due_ |= needs_more && crew == offer_.crew;
      if (on_news_) on_news_();
    }
  }
}

bool Keeper::take_turn(const Offer& offer) {
  Crew& crew = *offer.crew;
  const bool is_only_copy = crew.view().shape.storage == Storage::disk;
  const auto steps = crew.compare(offer.step);
  const bool differ = steps && steps->first != steps->second;
  // A confirmation is on its way, which brings those who are behind their next offer.
  if (differ && !is_only_copy) return offer.step == steps->second;
  if (differ) crew.is_mislabelled = true;
  if (differ || !steps) crew.is_dismissed = true;
  if (crew.is_dismissed || offer.step <= crew.safe_step) return false;

  const Tried<> written = write(offer);
  if (!written && written.error().kind == revoked) {
    crew.is_dismissed = true;
    return false;
  }
  if (written) {
    crew.safe_step = offer.step;
  } else {
    crew.failure = fmt::format("step {} is not on disk, where the last is step {}: {}", offer.step,
                               crew.safe_step.load(), written.error().text);
  }
  if (std::exchange(is_failing_, !written) != !written && crew.leads()) {
    say(written ? fmt::format("checkpoints reach the disk again, from step {}", offer.step)
                : crew.failure);
  }
  const bool tries_again = !written && !is_only_copy;
  {
    const Lock lock(mutex_);
    if (!written) ++crew.failures;
    if (tries_again)
      paused_until_ = Clock::now() + least_pause + 4 * (Clock::now() - turn_began_at_.load());
    if (on_news_) on_news_();
  }
  if (crew.leads()) folder_.prune(crew.last_name, crew.safe_step, written || crew.keeps_older);
  return tries_again;
}

Tried<> Keeper::write(const Offer& offer) {
  Crew& crew = *offer.crew;
  auto written = crew.write(folder_, offer.step, offer.shard_count, offer.shards);
  if (written || written.error().kind != full || !std::exchange(crew.keeps_older, false))
    return written;
  return crew.write(folder_, offer.step, offer.shard_count, offer.shards);
}

}  // namespace orrery::team::disk
