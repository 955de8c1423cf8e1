#include "agent/agent.hpp"

#include <csignal>

#include "agent/waking.hpp"
#include "base/error_deadline.hpp"
#include "base/suspension.hpp"

namespace orrery::agent {
namespace {

/// With a core of its own, the control thread polls for this long after its last work.
constexpr Duration polling_time = 20ms;
/// While no other machine is talking, sockets are looked at only this often, so that ranks of this
/// machine don't wait behind a system call.
constexpr Duration quiet_poll_interval = 4us;
constexpr Duration quiet_after = 1ms;
/// A bare acknowledgement takes as long to send as a rank takes to reply. Going round the loop
/// for this long first lets the reply carry it.
constexpr Duration reply_time = 4us;
/// However busy the loop is, acknowledgements go out this often.
constexpr Duration acknowledgement_interval = 50us;
/// An idle loop still has payloads to place and backlogs to write, but need not look every round.
constexpr Duration idle_flush_interval = 50us;
/// Copy workers go on for this long after the control thread last looked at the leases.
constexpr TimeLimit mover_licence = at_most(1s);
/// Reads come in chains, so after one, others are expected for this long.
constexpr Duration chain_time = 10ms;
/// What the control thread copies at a time, and so the most that a read waits behind. A
/// rank's own thread takes four times as much.
constexpr std::size_t piece_bytes = 128 * kibibyte;
constexpr std::size_t piece_bytes_beside_reads = 24 * kibibyte;
/// So many don't keep one engine busy for long, and have no core to spare for it.
constexpr std::size_t most_ranks_without_offloads = 8;
/// An agent that nobody owns stops waiting for its ranks after this.
constexpr TimeLimit attach_patience = at_least(120s);

void refuse_to_start(const std::string& reason) {
  std::fprintf(stderr, "orrery-agent: %s\n", reason.c_str());
  ::_exit(2);
}

}  // namespace

Agent::Agent(Inheritance inheritance, Crew& crew)
    : settings_(inheritance.settings),
      plan_(inheritance.plan),
      crew_(crew),
      cores_(plan_.cores, ipc::cores_of(0)),
      owner_socket_(std::move(inheritance.owner)),
      ledger_(std::move(inheritance.ledger)),
      backend_(net::open_backend(
                   {settings_, plan_.secret, inheritance.table->machines[plan_.machine.value],
                    std::move(inheritance.sockets)},
                   poller_)
                   .or_else(refuse_to_start)
                   .value()),
      engine_(*this, *backend_, settings_, inheritance.table, plan_.machine, now_),
      owner_(owner_socket_, poller_, engine_, crew_, now_),
      lenders_(std::move(inheritance.lending_board)),
      sessions_(settings_, plan_, *inheritance.table, std::move(inheritance.rank_listener), poller_,
                engine_, cores_, lenders_),
      bulk_lanes_(cores_, plan_.machine, settings_.checksum, inheritance.table->engines),
      network_(std::move(backend_), engine_, bulk_lanes_, sessions_),
      threads_({.stand_by =
                    [this] {
                      os::ring(bulk_lanes_.board().doorbell);
                      placement_.stand_by();
                    },
                .control = [this] { control(); }}),
      polling_threads_(
          cores_, lenders_, threads_.lock(), poller_, bulk_lanes_.workers(),
          {.has_results =
               [this] { return bulk_lanes_.board().has_events() || offloads_.has_ended(); },
           .round = std::bind_front(&Agent::run_on_lent_core, this),
           .ring =
               [this] {
                 sessions_.note_lost_events();
                 os::ring(bulk_lanes_.board().doorbell);
               }}) {
  if (!owner_) engine_.expect_clean_up();
  engine_.guard_by(threads_.lock().holder());
  engine_.statistics().agent_process = static_cast<std::uint64_t>(::getpid());
  poller_.watch(bulk_lanes_.board().doorbell, EPOLLIN | EPOLLET, {os::Source::doorbell});
  poller_.watch(bulk_lanes_.board().poller.descriptor(), EPOLLIN, {os::Source::lanes});
  if (plan_.cores == wire::CoreLayout::full)
    threads_.lock().wake_up_on(network_.backend().datagram_descriptor());
}

int Agent::run() {
  if (ledger_) engine_.inherit(ledger_->take_lines());
  // Ranks that ended before this agent began must be known before any roster is written.
  if (owner_) hear_owner(EPOLLIN);
  // Later the ranks may have taken all the threads that the user is allowed.
  const bool has_workers = bulk_lanes_.workers().start();
  if (!has_workers || !threads_.run([this] { polling_threads_.start(); })) {
    std::fputs("orrery-agent: cannot start a thread; see `ulimit -u`\n", stderr);
    return 2;
  }
  return status_;
}

/// What a thread does from taking the engine lock until it has lost it, or the agent ends.
void Agent::control() {
  polling_threads_.note_takeover();
  engine_.set_cores_to_lend(0);
  placement_.begin();
  if (!(plan_.cores == wire::CoreLayout::spare ? run_on_own_core() : run_among_ranks())) return;
  if (owner_ && finished_ && engine_.may_exit()) owner_.tell_of_ending();
  status_ = must_rejoin() ? wire::rejoin_status : 0;
  threads_.stop();
}

/// Serves whatever is ready, each kind as soon as it is found.
bool Agent::run_on_own_core() {
  const auto answer = [this] {
    if (!make_copies()) return false;
    flush(false);
    return true;
  };
  while (!over_) {
    advance_clock();
    bool worked = take_local_work();
    if (worked && !answer()) return false;
    const auto events = poll_sockets();
    worked |= handle(events);
    if (!events.empty() && !answer()) return false;
    if (!tend_offloads()) return false;
    if (!worked) {
      if (!idle()) return false;
      continue;
    }
    // Small operations that never let up must not starve the blocks.
    if (has_stalled_lanes() && !copy_a_piece()) return false;
    worked_at_ = Clock::now();
  }
  return true;
}

/// Takes in all that needs no system call to be found. False if there was nothing.
bool Agent::take_local_work() {
  const std::size_t commands = sessions_.take_commands();
  operations_ += sessions_.take_operation_count();
  bool found = commands > 0;
  found |= threads_.run_late_sequels();
  found |= offloads_.finish();
  if (network_.take_results()) {
    cores_.set_waiting(sessions_.waiting_cores());
    found = true;
  }
  found |= resume_reading();
  return found || engine_.has_more_to_flush() || has_copies();
}

std::span<const epoll_event> Agent::poll_sockets() {
  if (now_ - traffic_at_ > quiet_after && now_ - polled_at_ < quiet_poll_interval) return {};
  polled_at_ = now_;
  return poller_.wait(events_, 0ns);
}

bool Agent::idle() {
  if (now_ - worked_at_ < reply_time) return true;
  if (engine_.owes_acknowledgements() || now_ - flushed_at_ >= idle_flush_interval) {
    flush(true);
    flushed_at_ = now_;
    // Two jobs that were given the same spare core would otherwise wait out each other's slices.
    if (now_ - worked_at_ >= idle_flush_interval) ::sched_yield();
  }
  if (bulk_lanes_.workers().has_backlog() && threads_.may_call()) {
    worked_at_ = traffic_at_ = now_;
    return copy_a_piece();
  }
  if (now_ - worked_at_ >= polling_time) {
    if (!sleep()) return false;
    if (handle(ready_)) worked_at_ = now_;
    if (!make_copies()) return false;
    flush(true);
  }
  return true;
}

/// Here every system call is taken from a rank's compute. So each round sends to a machine once,
/// and under load the rounds come on a timer.
bool Agent::run_among_ranks() {
  for (ready_ = poller_.wait(events_, 0ns); !over_;) {
    advance_clock();
    const Instant round_start = now_;
    resume_reading();
    handle(ready_);
    threads_.run_late_sequels();
    offloads_.finish();
    network_.take_results();
    // The reports go out first, and the commands are looked at again last. A rank that posts a read
    // as soon as the last has completed then often catches this round, and saves a whole period.
    sessions_.flush(now_);
    std::size_t commands = sessions_.take_commands();
    if (!make_copies()) return false;
    if (batching_.period() > 0ns && commands < core::CommandBatch::most_commands) {
      sessions_.flush(now_);
      commands += sessions_.take_commands();
      if (!make_copies()) return false;
    }
    const bool work_is_left = end_round(commands);
    if (has_stalled_lanes() && !copy_a_piece()) return false;
    if (!tend_offloads()) return false;
    if (operations_ > 0) polling_threads_.note_traffic(Clock::now());
    if (!over_ && polling_threads_.want_lock(Clock::now())) {
      threads_.lock().put_down(PollingThreads::patience);
      return false;
    }
    placement_.review(Clock::now(), is_saturated_);
    bool goes_on = over_ || work_is_left;
    if (!goes_on && !await_batch(round_start, goes_on)) return false;
    if (goes_on) {
      ready_ = poller_.wait(events_, 0ns);
    } else if (!sleep()) {
      return false;
    }
  }
  return true;
}

/// Here a rank is waiting, so all that is found is answered at once.
std::optional<PollingThreads::RoundEnd> Agent::run_on_lent_core(std::span<const epoll_event> events,
                                                                bool is_last) {
  if (over_) {
    polling_threads_.stop();
    return PollingThreads::RoundEnd{.next_due = now_};
  }
  threads_.set_patience(PollingThreads::patience);
  engine_.set_cores_to_lend(cores_.size());
  if (is_resting_) {
    end_rest();
    os::ring(dismissal_);
  }
  advance_clock();
  bool worked = handle(events);
  worked |= take_local_work();
  if (worked && !make_copies()) return std::nullopt;
  flush((is_last || !worked) && engine_.owes_awaited_acknowledgement());
  if (network_.take_news_of_slices()) dispatch_lanes();
  if (!is_last && has_stalled_lanes() && !copy_a_piece()) return std::nullopt;
  if (!tend_offloads()) return std::nullopt;

  const bool work_is_left = !network_.prepare_to_sleep() || engine_.has_more_to_flush() ||
                            has_copies() || has_stalled_lanes() || offloads_.need_tending();
  const bool owes = engine_.owes_awaited_acknowledgement();
  const Duration pause = owes ? reply_time : idle_flush_interval;
  return PollingThreads::RoundEnd{.next_due = work_is_left ? now_ : Clock::now() + pause,
                                  .had_operations = std::exchange(operations_, 0) > 0,
                                  .is_unfinished = work_is_left || owes,
                                  .is_for_control_thread = worked && is_saturated_};
}

/// True if work is left for another round.
bool Agent::end_round(std::size_t commands) {
  operations_ += sessions_.take_operation_count();
  flush(true);
  cores_.set_waiting(sessions_.waiting_cores());
  if (network_.take_news_of_slices()) dispatch_lanes();
  // Commands that have only just come can wait for the next batch, but not those past a turn's end.
  const bool turn_was_cut = commands >= core::CommandBatch::most_pulls && sessions_.has_commands();
  return network_.take_news_of_full_read() || network_.streams().unread_streams() > 0 ||
         turn_was_cut || engine_.has_more_to_flush() || has_copies() || has_stalled_lanes() ||
         offloads_.need_tending();
}

/// Makes the calls on the ranks' memory that the round's input has led to, for about a millisecond
/// at most. It comes before the round's flush, so that the answers leave with that.
bool Agent::make_copies() {
  review_load();
  while (sessions_.has_newcomers() && threads_.may_call()) {
    const auto newcomer = sessions_.take_newcomer();
    const auto admit = [this, newcomer] {
      advance_clock();
      if (const Session* session = sessions_.admit(*newcomer)) crew_.introduce(*session);
    };
    if (!threads_.call([&] { newcomer->find_way_in(); }, admit)) return false;
  }
  core::BatchLimit limit = engine_.batch_limit();
  for (engine_.work(); engine_.has_copies(); engine_.work()) {
    while (engine_.has_copies()) {
      if (!threads_.may_call() || !limit.admits_long_item()) return true;
      const std::size_t most =
          is_saturated_ ? core::CopyBatch::largest_size : core::CopyBatch::usual_size;
      if (!make_batch(*engine_.begin_copies(most))) return false;
    }
    hand_out_offloads();
  }
  return true;
}

/// If a rank's last batch was slow, its next is likely to be, and nobody else should wait for it.
/// Such a batch must not take a copy worker from the lanes either.
bool Agent::make_batch(core::CopyBatch& batch) {
  Session& session = sessions_[batch.session];
  operations_ += batch.copies.size();
  saturation_.count(batch.copies.size());
  const auto report = [this, &batch] {
    advance_clock();
    engine_.copied(batch);
  };
  if (is_saturated_ && batch.is_of_remote_reads && !session.last_batch_was_slow) {
    offloads_.stage({[this, &batch, &session] { copy(batch, session); }, report});
    return true;
  }
  return threads_.call([&] { copy(batch, session); }, report, session.last_batch_was_slow);
}

/// It needs no lock. After a slow page the rest of a long batch is put off, so that the engine can
/// still cancel those reads, or let others pass them.
void Agent::copy(core::CopyBatch& batch, Session& session) {
  std::span rest{batch.copies};
  do {
    const Instant start = Clock::now();
    const std::size_t count = std::min(rest.size(), core::CopyBatch::usual_size);
    crew_.executor().execute(rest.first(count), session.memory);
    rest = rest.subspan(count);
    session.last_batch_was_slow = Clock::now() - start > ControlThreads::patience;
  } while (!rest.empty() && !session.last_batch_was_slow);
  for (core::Copy& copy : rest) copy.outcome = core::Copy::Outcome::busy;
}

/// A saturated engine is kept off lent cores, since each move to one would cost it its cache.
void Agent::review_load() {
  const std::size_t ranks = engine_.directory().ranks_on(plan_.machine);
  const bool is_dense =
      std::min(ranks, cores_.size()) * engine_.directory().engines().per_machine() >
      most_ranks_without_offloads;
  is_saturated_ = settings_.offload == Offloading::automatic
                      ? is_dense && saturation_.review(now_, engine_.operations_under_way())
                      : settings_.offload == Offloading::always;
  if (is_saturated_) polling_threads_.reserve_engine(now_);
}

void Agent::hand_out_offloads() {
  if (offloads_.publish()) bulk_lanes_.workers().call(net::Offloads::lane);
}

/// For the end of each round.
bool Agent::tend_offloads() {
  hand_out_offloads();
  if (!offloads_.has_overdue() || !threads_.may_call()) return true;
  return threads_.call([this] { offloads_.run_one(); }, [] {});
}

/// Each link of a chain of reads may wait behind this at both ends.
bool Agent::copy_a_piece() {
  const bool reads_expected = engine_time() - engine_.accessed_at() < chain_time;
  cores_.set_waiting(sessions_.waiting_cores());
  const std::size_t bytes = reads_expected ? piece_bytes_beside_reads : piece_bytes;
  return threads_.call([&] { bulk_lanes_.workers().work_here(bytes); }, [] {});
}

/// Lets work gather until the next round is due, unless the load is too light for that, or a rank
/// is waiting.
bool Agent::await_batch(Instant round_start, bool& has_waited) {
  batching_.note_round(std::exchange(operations_, 0));
  static const int percent = std::getenv("X_PERIOD") ? std::atoi(std::getenv("X_PERIOD")) : 100;
  const Duration period = batching_.period() * percent / 100;
  // However long a round takes, the rank gets its core back for half a period.
  const Duration delay = std::max(period - (Clock::now() - round_start), period / 2);
  has_waited = period > 0ns && sessions_.prepare_to_batch();
  return !has_waited || rest([&] { sessions_.await_doorbell(delay); });
}

void Agent::flush(bool bare_acknowledgements) {
  if (!engine_.owes_acknowledgements()) acknowledged_at_ = now_;
  bare_acknowledgements |= now_ - acknowledged_at_ >= acknowledgement_interval;
  engine_.flush(bare_acknowledgements);
  sessions_.flush(now_);
  if (network_.take_news_of_busy_lanes()) polling_threads_.note_busy_lanes(now_);
  if (bare_acknowledgements || !engine_.owes_acknowledgements()) acknowledged_at_ = now_;
}

void Agent::dispatch_lanes() {
  polling_threads_.note_busy_lanes(now_);
  cores_.set_waiting(sessions_.waiting_cores());
  bulk_lanes_.workers().dispatch();
}

bool Agent::sleep() {
  bulk_lanes_.board().control_asleep = true;
  const bool may_sleep = !engine_.has_more_to_flush() && !has_copies() &&
                         !offloads_.need_tending() && sessions_.prepare_to_sleep() &&
                         network_.prepare_to_sleep();
  Instant until = sessions_.next_visit(now_, engine_.next_flush() + suspended_);
  if (bulk_lanes_.workers().are_at_work() || bulk_lanes_.watch().has_turns())
    until = std::min(until, bulk_lanes_.watch().next_look());
  const Duration patience = may_sleep ? until - now_ : 0ns;
  if (!dismissal_ || patience <= 0ns) {
    ready_ = poller_.wait(events_, patience);
    end_rest();
    return true;
  }
  if (!rest([&] { poller_.await_unless_rung(dismissal_, patience); })) return false;
  ready_ = poller_.wait(events_, 0ns);
  return true;
}

/// Waits with the engine lock down, so that a polling thread can take it at once.
bool Agent::rest(absl::FunctionRef<void()> wait) {
  is_resting_ = true;
  const EngineLock::Mark mark = threads_.lock().put_down(EngineLock::endless);
  wait();
  if (!threads_.lock().take(mark)) return false;
  end_rest();
  return true;
}

/// Tells the ranks and the copy workers that they need not ring.
void Agent::end_rest() {
  is_resting_ = false;
  bulk_lanes_.board().control_asleep = false;
  sessions_.wake();
}

/// True if there was traffic.
bool Agent::handle(std::span<const epoll_event> events) {
  bool traffic = false;
  for (const epoll_event& event : events) {
    // Timers come before input, also if this process was paused since it last read the clock.
    advance_clock();
    const os::Token token = os::Token::of(event);
    switch (token.source) {
      case os::Source::doorbell: break;
      case os::Source::owner: hear_owner(event.events); break;
      case os::Source::lanes:
        dispatch_lanes();
        traffic = true;
        break;
      case os::Source::metrics: instruments_.serve_metrics(now_); break;
      case os::Source::applicant:
        // The launcher reports a rank's exit before it restarts the rank, and so must be heard
        // first.
        if (owner_) hear_owner(EPOLLIN);
        [[fallthrough]];
      case os::Source::rank_listener:
      case os::Source::session_doorbell:
      case os::Source::session: sessions_.on_event(token); break;
      default: traffic |= network_.backend().on_ready(token, event.events, now_);
    }
  }
  if (traffic) traffic_at_ = now_;
  return traffic;
}

/// Gives another batch to each stream whose last one left frames unread. False if there is none.
bool Agent::resume_reading() {
  const std::size_t streams = network_.streams().unread_streams();
  for (std::size_t count = 0; count < streams; ++count) {
    advance_clock();
    network_.streams().resume_reading();
    traffic_at_ = now_;
  }
  return streams > 0;
}

void Agent::advance_clock() {
  Duration gap = Clock::now() - now_;
  Duration told{};
  // A further suspension may come between the reading of the clock and that of the news.
  for (; gap >= least_suspension; gap = Clock::now() - now_) {
    const Duration more = crew_.take_suspension(index());
    if (more == Duration{}) break;
    told += more;
  }
  now_ += gap;
  if (gap >= least_suspension) {
    // To the engine it is a pause that has stopped the machine's clock. If any machine has run
    // meanwhile, such as one of another job, its heartbeats show that.
    suspended_ += std::min(gap, told);
    // The watchdogs' clocks have run on, and the next suspension may come before the next tick.
    sessions_.heartbeat(now_);
    if (!has_lost_datagrams(network_.backend())) {
      if (const auto awakening = engine_.wake(engine_time())) wake(*awakening);
    }
  }
  if (engine_.advance(engine_time())) tick();
  network_.backend().advance(now_);
}

void Agent::wake(core::Awakening& awakening) {
  see_through(awakening, network_.backend(), engine_.directory().self().agent_id.address,
              suspended_);
  const Instant settled_at = Clock::now();
  const Duration suspension = awakening.end(settled_at - suspended_);
  suspended_ += suspension;
  sessions_.leave_out(suspension);
  // After a pause the deadlines run from the waking, so the ticks since then are made up for.
  for (now_ = suspension > 0ns ? settled_at : now_;; now_ += core::tick_interval) {
    if (engine_.advance(engine_time())) sessions_.tick(now_);
    if (now_ + core::tick_interval > settled_at) break;
  }
  now_ = settled_at;
  engine_.advance(engine_time());
  for (const auto& datagram : awakening.held()) engine_.datagram(datagram);
  tick();
}

void Agent::tick() {
  bulk_lanes_.board().licensed_until = now_ + mover_licence;
  threads_.replenish();
  sessions_.tick(now_);
  network_.tick(now_);
  instruments_.tick();
  share_insight(pace_meter_.tick(now_));
  if (index() == 0) warnings_.tick(engine_, plan_.machine);
  if (owner_) owner_.tick(now_);
  if (ledger_) miss_ended_survivors();
  if (!owner_ && !finished_) watch_ranks_without_owner();
  flush(true);
  if (may_exit() || must_rejoin()) over_ = true;
}

/// A new pace comes once a second.
void Agent::share_insight(bool has_new_pace) {
  if (engine_.directory().engines().further > 0) {
    crew_.leave(index(), engine_.statistics());
    if (has_new_pace)
      crew_.leave(index(),
                  settings_.metrics.empty() ? wire::Snapshot{.pace = pace()} : engine_.snapshot());
  }
  if (has_new_pace)
    pace_meter_.publish([&] { return crew_.with_siblings(index(), {.pace = pace()}).pace; });
}

/// A job that outlives its machines may outlive its hub, and its launchers then have only their
/// agents' word for how it has ended.
bool Agent::may_exit() {
  if (!finished_ || !engine_.may_exit()) return false;
  if (!owner_) return true;
  owner_.tell_of_ending_so_far();
  if (engine_.exchange_farewells()) return true;
  return plan_.replaceable == 0 && !engine_.directory().self().agent_id.rejoined();
}

void Agent::watch_ranks_without_owner() {
  const bool impatient = now_ - started_at_ > attach_patience;
  core::Endpoints& endpoints = engine_.endpoints();
  endpoints.for_each([&](const core::Endpoint& endpoint) {
    const wire::Slot slot = endpoint.id.slot;
    if (!endpoint.session && (impatient || awaited_.is_gone(slot))) engine_.rank_exited({slot});
  });
  const bool expects_ranks = endpoints.count() > 0;
  const bool was_needed =
      sessions_.ever_attached() || endpoints.seats().size() > 0 || awaited_.is_gone({0});
  if (sessions_.empty() && !expects_ranks && (was_needed || impatient)) finish();
}

void Agent::hear_owner(std::uint32_t events) {
  if ((events & (EPOLLHUP | EPOLLERR)) != 0) over_ = true;
  if (owner_.hear()) finish();
}

/// The launcher knows nothing of further endpoints, and may have told the last agent of a rank.
void Agent::miss_ended_survivors() {
  core::Endpoints& endpoints = engine_.endpoints();
  endpoints.for_each([&](const core::Endpoint& endpoint) {
    if (endpoints.seat_of(endpoint).awaited && ::kill(endpoint.owner.process, 0) != 0 &&
        errno == ESRCH) {
      engine_.rank_exited({endpoint.id.slot});
    }
  });
}

void Agent::finish() {
  finished_ = true;
  sessions_.stop_listening();
  engine_.finish();
}

}  // namespace orrery::agent
