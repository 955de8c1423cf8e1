#include "agent/polling_threads.hpp"

#include <pthread.h>

#include "base/threads.hpp"

namespace orrery::agent {
namespace {

using State = ipc::LendingBoard::PollingThread::State;
constexpr auto relaxed = std::memory_order_relaxed;

/// A thread that hasn't renewed its claim for this long has lost its core, or is in a slow copy.
constexpr Duration claim_time = 200us;
/// A waiting rank takes up a claim that is passed to it within this, unless its wait has ended.
constexpr Duration passed_claim_time = 5us;
/// A leader keeps its claim for this long after its loan, as its rank often only reads a report.
/// Moving the engine to another core's cache would take longer.
constexpr Duration time_to_return = 12us;
/// A saturated engine's rounds are far shorter than this.
constexpr Duration reserved_time = 4ms;
/// Lanes count as busy for up to this long after the last slice.
constexpr Duration busy_lanes_time = 1ms;
/// A thread that has lost a race for the claim waits this long for the leader to leave.
constexpr Duration runner_up_time = 50us;
/// All the followers together look for ready lanes this often at most.
constexpr Duration lane_look_interval = 250ns;
constexpr unsigned no_core = CPU_SETSIZE;
/// A thread that finds nothing lets others on its core run this often.
constexpr Duration yield_interval = 100us;
/// A thread that has been off its core for this long has a competitor there.
constexpr Duration long_absence = 300us;
/// So has one whose round has taken this long, unless a slow copy is to blame.
constexpr Duration long_round = 2ms;
/// A competitor may leave the core alone for several of its own time slices.
constexpr int absences_remembered = 20;
constexpr Duration longest_backoff = 500ms;
/// A yield puts a thread back by its time slice over its weight. This matches the usual slice of a
/// rank, which has a third of the weight, so that one yield of either reaches the other.
constexpr Duration time_slice = 9ms;

}  // namespace

PollingThreads::PollingThreads(ipc::Cores& cores, Lenders& lenders, EngineLock& lock,
                               const os::Poller& poller, net::CopyWorkers& workers, Duties duties)
    : cores_(cores),
      lenders_(lenders),
      board_(lenders.board()),
      lock_(lock),
      poller_(poller),
      workers_(workers),
      duties_(std::move(duties)) {
  board_.rank_niceness = cores.rank_niceness();
  board_.claimant = no_core;
  if (cores.layout() != wire::CoreLayout::full) return;
  lenders.ring_for(poller);
  for (ipc::Cores::Index index = 0; index < cores.size(); ++index) {
    const auto core = cores.number_of(index);
    if (!core) continue;
    Thread& thread = threads_.emplace_back();
    thread.index = index;
    thread.core = *core;
  }
}

PollingThreads::~PollingThreads() {
  stop();
  for (Thread& thread : threads_) {
    board_.threads[thread.core].state = State::absent;
    ipc::wake_all_on(board_.threads[thread.core].state);
  }
  for (Thread& thread : threads_) thread.handle = {};
}

void PollingThreads::start() {
  try {
    for (Thread& thread : threads_) thread.handle = std::jthread([this, &thread] { run(thread); });
  } catch (const std::system_error&) {
    return;  // The control thread does their work.
  }
}

void PollingThreads::note_traffic(Instant now) {
  if (threads_.empty()) return;
  polled_in_vain_.store({}, relaxed);
  if (!board_.has_traffic.load(relaxed)) board_.has_traffic.store(true, relaxed);
  prolong_ringing(now);
  if (now < board_.claim_ends_at.load(relaxed)) return;
  Lenders::View lenders;
  lenders_.refresh(lenders);
  pass_claim(lenders, now);
}

void PollingThreads::prolong_ringing(Instant now) {
  if (board_.rings_until.load(relaxed) < now + longest_vain_polling)
    board_.rings_until.store(now + 2 * longest_vain_polling, relaxed);
}

void PollingThreads::note_busy_lanes(Instant now) {
  if (threads_.empty() || board_.has_busy_lanes(now + busy_lanes_time / 2)) return;
  board_.lanes_busy_until.store(now + busy_lanes_time, relaxed);
  polled_in_vain_.store({}, relaxed);
  board_.has_traffic.store(true, relaxed);
}

void PollingThreads::reserve_engine(Instant now) {
  if (threads_.empty()) return;
  if (board_.claimant.load(relaxed) != no_core) board_.claimant.store(no_core, relaxed);
  if (board_.claim_ends_at.load(relaxed) < now + reserved_time / 2)
    board_.claim_ends_at.store(now + reserved_time, relaxed);
}

bool PollingThreads::want_lock(Instant now) const {
  const unsigned core = board_.claimant.load(relaxed);
  return core != no_core && now < board_.claim_ends_at.load(relaxed) &&
         board_.on(core).state.load(relaxed) == State::polling;
}

void PollingThreads::run(Thread& self) {
  ::pthread_setname_np(::pthread_self(), "orrery-poll");
  if (!confine(0, static_cast<int>(self.core))) return;
  cores_.add_resident(self.index);
  // Five further steps of niceness leave a rank a third of its weight again.
  ask_for_short_time_slices(cores_.is_large_machine() ? 3 * time_slice : time_slice);
  std::atomic<std::uint32_t>& state = board_.threads[self.core].state;
  for (state = State::asleep; !stopping_; state = State::asleep) {
    ipc::sleep_on(state, State::asleep, 1h);
    state.store(State::ready, relaxed);
    stay_ready(self);
    self.lenders = {};
  }
  state = State::absent;
}

/// A thread that has given its core back stays ready to run, so the next loan needs no wake-up. It
/// sleeps once it gets the core from a rank that computes, or when there is no traffic.
void PollingThreads::stay_ready(Thread& self) {
  constexpr int most_vain_yields = 2;
  constexpr Duration shortest_spin = 20us;
  Duration away{};
  for (int vain_yields = 0; !stopping_;) {
    lenders_.refresh(self.lenders);
    const auto loan = self.lenders.find_loan(self.core);
    const bool is_wanted = board_.has_traffic.load(relaxed) && !cores_.is_copying(self.index);
    const bool rank_spins = loan ? !loan->is_of_sleeper()
                                 : away >= shortest_spin && self.lenders.is_waiting_on(self.core);
    const bool has_worked = loan && take_loan(self, *loan);
    vain_yields = has_worked || (is_wanted && rank_spins) ? 0 : vain_yields + 1;
    const Instant now = Clock::now();
    if (vain_yields == most_vain_yields || board_.is_contended(self.core, now)) return;
    ::sched_yield();
    away = Clock::now() - now;
  }
}

/// False if the thread has neither led nor had a turn.
bool PollingThreads::take_loan(Thread& self, const Loan& loan) {
  std::atomic<std::uint32_t>& state = board_.threads[self.core].state;
  const Instant now = Clock::now();
  state.store(State::polling, relaxed);
  Progress progress{.busy_at = now};
  // A follower would only take the core from its copy worker.
  const bool may_follow =
      !loan.is_brief() && board_.has_traffic.load(relaxed) && !cores_.is_copying(self.index);
  if (claim(self, now) || may_follow) {
    start_watching(self);
    const bool is_contended = board_.is_contended(self.core, now) ||
                              note_absence(self, loan.age(now), now) ||
                              !(loan.is_brief() ? work_briefly(self, loan, progress, now)
                                                : poll(self, loan, progress, now));
    stop_watching(self);
    give_up_claim(self, loan, is_contended);
  }
  state.store(State::ready, relaxed);
  loan.end();
  return progress.has_worked;
}

/// A follower does this too if the claim is open, since it may be the last to leave.
void PollingThreads::give_up_claim(Thread& self, const Loan& loan, bool is_contended) {
  const Instant now = Clock::now();
  if (!has_claim(self) && !claim(self, now)) return;
  const bool is_urgent =
      board_.is_unfinished.load() || is_contended || !board_.has_traffic.load(relaxed);
  // A rank that sleeps would not see the claim lapse.
  if (!is_urgent && !board_.has_busy_lanes(now) && !self.lenders.have_sleeper())
    return board_.claim_ends_at.store(loan.is_brief() ? now : now + time_to_return, relaxed);
  if (!pass_claim(self.lenders, now) && is_urgent) call_control_thread();
}

/// A sleeping rank's core is better than that of a rank which will soon want it back. So a thread
/// that was woken for one takes the claim from whoever has got it meanwhile.
bool PollingThreads::claim(Thread& self, Instant now) {
  if (!board_.has_traffic.load(relaxed)) return false;
  Instant end = board_.claim_ends_at.load(relaxed);
  const bool is_invited = self.is_invited.load(relaxed) && self.is_invited.exchange(false, relaxed);
  if (!is_invited && !board_.is_open_to(self.core, now)) return false;
  if (!board_.claim_ends_at.compare_exchange_strong(end, now + claim_time, relaxed)) return false;
  board_.claimant.store(self.core, relaxed);
  return true;
}

bool PollingThreads::has_claim(const Thread& self) const {
  return board_.claimant.load(relaxed) == self.core;
}

void PollingThreads::name_claimant(const Thread& next, Instant now) {
  board_.claim_ends_at.store(now + passed_claim_time, relaxed);
  board_.claimant.store(next.core, relaxed);
}

void PollingThreads::open_claim() {
  board_.claimant.store(no_core, relaxed);
  board_.claim_ends_at.store({}, relaxed);
}

/// The lender may have silenced the work bell, so the sockets are looked at even if it has news.
/// It returns as the next function does.
bool PollingThreads::work_briefly(Thread& self, const Loan& loan, Progress& progress, Instant now) {
  progress.has_worked = true;
  for (Found found = Found::operations; found == Found::operations;) {
    progress.has_polled_sockets = false;
    found = look_for_work(self, progress, now);
    const Instant before = std::exchange(now, Clock::now());
    if (now - before >= long_round && note_absence(self, now - before, now)) return false;
    if (!loan.lasts(now) || !lenders_.is_current(self.lenders)) break;
  }
  return true;
}

/// False if it has ended because another thread competes for the core.
bool PollingThreads::poll(Thread& self, const Loan& loan, Progress& progress, Instant now) {
  progress.follows_until =
      std::max<Instant>(now + runner_up_time, board_.lanes_busy_until.load(relaxed));
  net::CopyWorkers::Substitute substitute(workers_, self.index);
  while (loan.lasts(now) && board_.has_traffic.load(relaxed) && lenders_.is_current(self.lenders) &&
         !stopping_.load(relaxed)) {
    if (!substitute.is_present() && board_.has_busy_lanes(now)) substitute.arrive();
    Found found = Found::nothing;
    const bool leads = !substitute.has_turn() && (has_claim(self) || claim(self, now));
    if (leads) {
      found = look_for_work(self, progress, now);
    } else if (substitute.has_turn()) {
      take_turn(self, substitute);
      progress.follows_until = board_.lanes_busy_until.load(relaxed);
      found = Found::operations;
    } else if (now < progress.follows_until) {
      follow(substitute, progress, now);
    } else {
      break;
    }
    progress.has_worked |= leads || found == Found::operations;
    if (found != Found::operations && now - progress.busy_at >= yield_interval) {
      substitute.leave();
      ::sched_yield();
      progress.busy_at = now;
    }
    const Instant before = std::exchange(now, Clock::now());
    if (found == Found::operations) progress.busy_at = now;
    const bool has_worked = found == Found::operations || found == Found::chores;
    if (has_worked && (!leads || now - before < long_round)) continue;
    if (note_absence(self, now - before, now)) return false;
    if (has_worked || !leads) continue;
    const Duration in_vain = polled_in_vain_.load(relaxed) + (now - before);
    polled_in_vain_.store(in_vain, relaxed);
    if (in_vain >= longest_vain_polling) board_.has_traffic.store(false, relaxed);
  }
  return true;
}

/// The leader finds ready lanes too, but it may be in a long round.
void PollingThreads::follow(net::CopyWorkers::Substitute& substitute, Progress& progress,
                            Instant now) const {
  if (!substitute.is_present() || now < progress.lanes_due_at) return spin_pause();
  substitute.look_for_lanes();
  progress.lanes_due_at = now + std::ssize(threads_) * lane_look_interval;
}

void PollingThreads::take_turn(Thread& self, net::CopyWorkers::Substitute& substitute) {
  if (has_claim(self)) open_claim();
  stop_watching(self);
  substitute.take_turn();
  start_watching(self);
  note_busy_lanes(Clock::now());
}

void PollingThreads::start_watching(Thread& self) {
  self.is_watching.store(true, relaxed);
  ++watchers_;
}

/// The last thread that looks away sends what the rounds have held back.
void PollingThreads::stop_watching(Thread& self) {
  self.is_watching.store(false, relaxed);
  if (--watchers_ > 0 || !board_.is_unfinished.load()) return;
  if (const auto mark = lock_.look()) make_round(*mark, {}, true);
}

PollingThreads::Found PollingThreads::look_for_work(Thread& self, Progress& progress, Instant now) {
  if (board_.claim_ends_at.load(relaxed) < now + claim_time * 3 / 4)
    board_.claim_ends_at.store(now + claim_time, relaxed);
  const auto mark = lock_.look();
  if (!mark) {
    // The holder may be waiting for this very core.
    if (cores_.control.load(relaxed) == self.index) ::sched_yield();
    return Found::lock_held;
  }
  if (cores_.control.load(relaxed) != self.index) cores_.control.store(self.index, relaxed);
  const bool has_work = now >= next_due_.load(relaxed) || lenders_.command_flag().is_raised() ||
                        self.lenders.have_commands() || duties_.has_results();
  // A command doesn't wait for a system call, unless the sockets were passed over last time too.
  progress.has_polled_sockets = !has_work || !progress.has_polled_sockets;
  std::array<epoll_event, 64> buffer;
  const auto events =
      progress.has_polled_sockets ? poller_.wait(buffer, 0ns) : std::span<epoll_event>{};
  return has_work || !events.empty() ? make_round(*mark, events, false) : Found::nothing;
}

/// The events were found after `mark`, so they are current if nobody has had the lock since.
PollingThreads::Found PollingThreads::make_round(EngineLock::Mark mark,
                                                 std::span<const epoll_event> events,
                                                 bool is_last) {
  const auto end = lock_.take(mark) ? duties_.round(events, is_last) : std::nullopt;
  if (!end) {
    // This thread may have taken a doorbell's event, or left the sequel of a copy.
    duties_.ring();
    return Found::chores;
  }
  board_.is_unfinished.store(end->is_unfinished, relaxed);
  next_due_.store(end->next_due, relaxed);
  if (end->had_operations) {
    polled_in_vain_.store({}, relaxed);
    prolong_ringing(end->next_due);
  }
  end->is_for_control_thread ? lock_.put_down(0ns) : lock_.leave(patience);
  return end->had_operations ? Found::operations : Found::chores;
}

/// True if the core is to be left alone for a while. One absence may be the hypervisor's doing, so
/// that takes a second soon after it. The while doubles for as long as they go on.
bool PollingThreads::note_absence(Thread& self, Duration absence, Instant now) {
  if (absence < long_absence) return false;
  std::atomic<Instant>& until = board_.threads[self.core].contended_until;
  const bool is_repeated = now - until.load(relaxed) < absences_remembered * absence + self.backoff;
  self.backoff = is_repeated ? std::min(2 * self.backoff + absence, longest_backoff) : 0ns;
  until.store(now + self.backoff, relaxed);
  return is_repeated;
}

/// False if no core is fit for it. Then the first rank that waits has it.
bool PollingThreads::pass_claim(const Lenders::View& lenders, Instant now) {
  if (watchers_.load() > 0 && board_.has_traffic.load(relaxed)) {
    for (const Thread& next : threads_) {
      if (!next.is_watching.load(relaxed)) continue;
      name_claimant(next, now);
      return true;
    }
  }
  const ipc::CoreSet waiting =
      board_.has_traffic.load(relaxed) ? lenders.waiting_cores() : ipc::CoreSet{};
  for (Thread& next : threads_) {
    if (!waiting[next.core] || cores_.is_copying(next.index)) continue;
    std::atomic<std::uint32_t>& state = board_.threads[next.core].state;
    std::uint32_t seen = state.load(relaxed);
    if (seen == State::absent || seen == State::polling || board_.is_contended(next.core, now))
      continue;
    name_claimant(next, now);
    if (seen == State::asleep && lenders.find_loan(next.core) &&
        state.compare_exchange_strong(seen, State::ready)) {
      next.is_invited.store(true, relaxed);
      ipc::wake_all_on(state);
    }
    return true;
  }
  open_claim();
  return false;
}

void PollingThreads::call_control_thread() {
  const auto mark = lock_.look();
  if (mark && next_due_.load(relaxed) != with_control_thread && lock_.take(*mark))
    lock_.put_down(0ns);
}

}  // namespace orrery::agent
