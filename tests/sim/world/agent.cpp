// The agent's loop, and its side towards ranks.
#include "sim/world/agent.hpp"

#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

/// What a paused machine's socket keeps of the datagrams that arrive.
constexpr std::size_t datagrams_kept = 256;

}  // namespace

Agent::Agent(World& world, Site site, std::shared_ptr<const wire::JobTable> table,
             wire::MachineId self)
    : world_(world),
      site_(site),
      table_(std::move(table)),
      self_(self),
      registrations_(world.settings.pinned_bytes),
      started_at_(world.now()),
      clock_offset_(world.random().up_to(1000h) - world.now().time_since_epoch()),
      own_lane_{.machine = self} {
  engine_ = std::make_unique<core::Engine>(static_cast<core::Host&>(*this),
                                           static_cast<core::Network&>(*this), world_.settings,
                                           table_, self_, world_.now() + clock_offset_);
  job_began_at_ = world_.now() + clock_offset_ - table_->age;
  world_.network.listen(agent_id().address, *this);
  world_.timeline.after(world_.random().between(0ms, 1ms), [this] { keep_ticking(); });
}

void Agent::inherit(std::vector<wire::LedgerLine> ledger) {
  ledger_ = ledger;
  engine_->inherit(ledger);
}

Process* Agent::attach(wire::Slot slot, bool survivor, bool receiving) {
  const core::SessionId session{static_cast<std::uint32_t>(sessions_.size())};
  Process& process =
      world_.processes.emplace_back(world_, *this, world_.processes.size(), survivor);
  advance();
  process.attaching({self_, slot});
  sessions_.push_back(&process);
  silences_.emplace_back(core::tick_interval);
  process.receiving = receiving;
  const auto attached = engine_->attach(session, slot, survivor, {}, receiving);
  if (!attached) {
    sessions_.pop_back();
    silences_.pop_back();
    world_.processes.pop_back();
    return nullptr;
  }
  process.library().read();
  process.attached(*attached);
  world_.timeline.trace("{} attached{}", process, survivor ? " again" : "");
  handle([] {});
  return &process;
}

void Agent::take_command(Process& process, const Action& take) {
  if (state_ == State::paused) {
    waiting_commands_.push_back([this, &process, take] { take_command(process, take); });
  } else if (alive() && !mourned_.contains(&process)) {
    handle(take);
  }
}

void Agent::execute(Process& process, ByteView record) {
  const bool understood = engine_->command(process.endpoint(), record);
  world_.timeline.require(understood, "contract: a sound command of {} was refused", process);
}

void Agent::notice_death(Process& process) {
  when_awake([this, &process] {
    mourned_.insert(&process);
    if (!process.released) handle([&] { engine_->rank_died(process.endpoint()); });
  });
}

void Agent::notice_exit(const wire::RankExit& exit) {
  when_awake([this, exit] { engine_->rank_exited(exit); });
}

void Agent::finish() {
  when_awake([this] {
    world_.timeline.trace("site {} finishes", site_);
    if (!std::exchange(finished_, true)) handle([&] { engine_->finish(); });
  });
}

wire::JobTable Agent::current_table() {
  if (state_ == State::running) advance();
  return engine_->current_table();
}

Duration Agent::job_age_at_launcher() const {
  return clock() + suspended_ - job_began_at_;
}

Instant Agent::clock() const {
  return world_.now() + clock_offset_;
}

void Agent::pause(bool clock_runs) {
  state_ = State::paused;
  halted_at_ = world_.now();
  pauses_.push_back({.start = world_.now(), .clock_runs = clock_runs});
}

void Agent::fill_socket() {
  while (waiting_events_.size() < datagrams_kept) waiting_events_.emplace_back([] {});
  waiting_datagrams_.resize(datagrams_kept);
}

void Agent::wake() {
  if (state_ != State::paused || awakening_) return;
  Pause& pause = pauses_.back();
  pause.end = world_.now();
  if (!pause.clock_runs) clock_offset_ -= pause.end - pause.start;
  // As the real host does, this takes a full socket for proof that others have run.
  if (waiting_datagrams_.size() < datagrams_kept) awakening_ = engine_->wake(clock());
  if (!awakening_) return resume({});
  for (const auto& datagram : waiting_datagrams_) awakening_->receive(datagram);
  keep_asking();
  // The ranks don't wait for their agent to find out.
  for (std::size_t index = 0; awakening_ && index < sessions_.size(); ++index) {
    if (!sessions_[index]->halted()) sessions_[index]->library().read();
  }
}

void Agent::keep_asking() {
  if (!awakening_) return;
  if (awakening_->is_settled(clock())) return resume(awakening_->end(clock()));
  const auto is_current = [this, pause = pauses_.size()] {
    return awakening_ && pauses_.size() == pause;
  };
  for (const wire::NetworkAddress& host : awakening_->ask(clock())) {
    world_.network.call_host(agent_id().address, host, [=, this] {
      if (is_current()) awakening_->note_host(host);
    });
  }
  world_.timeline.after(5ms, [=, this] {
    if (is_current()) keep_asking();
  });
}

void Agent::resume(Duration suspension) {
  Pause& pause = pauses_.back();
  state_ = State::running;
  awakening_.reset();
  waiting_datagrams_.clear();
  if (suspension > 0ns)
    world_.timeline.trace("site {} leaves out {:.3f} s", site_, seconds(suspension));
  pause.left_out = suspension;
  suspended_ += suspension;
  clock_offset_ -= suspension;
  // As the real host does, this makes up for the ticks since a pause has ended.
  for (Instant at = pause.end; suspension == 0ns && at < world_.now(); at += core::tick_interval) {
    if (engine_->advance(at + clock_offset_)) watch_ranks(at + clock_offset_);
  }
  if (pause.end < world_.now() && world_.after_fault) world_.after_fault();
  // Sockets are read in any order, and before or after the ranks' queues.
  std::vector<Action> actions = std::exchange(waiting_events_, {});
  world_.random().shuffle(actions);
  actions.insert(actions.begin() + world_.random().between(0, actions.size()),
                 waiting_commands_.begin(), waiting_commands_.end());
  waiting_commands_.clear();
  for (Action& action : actions) when_awake(std::move(action));
}

void Agent::crash(bool powered) {
  end(State::crashed, powered);
}

void Agent::end(State state, bool powered) {
  if (state_ == State::running) halted_at_ = world_.now();
  state_ = state;
  ended_at_ = world_.now();
  world_.network.unlisten(agent_id().address, powered);
  for (const auto& connection : connections_) world_.network.close(connection->socket, powered);
  for (Process* process : sessions_) {
    process->outlived_agent = process->present();
    if (process->state != Process::State::left && process->state != Process::State::dead) {
      process->become(Process::State::dead);
    }
  }
  awakening_.reset();
  engine_.reset();
  connections_.clear();
  wires_.clear();
  waiting_commands_.clear();
  waiting_events_.clear();
}

bool Agent::is_rank(wire::PeerId peer) const {
  return in_job(peer.machine) && peer.slot.value < table_->ranks.size() / table_->machines.size();
}

Process* Agent::occupant(wire::Slot slot) const {
  const auto found =
      std::find_if(sessions_.rbegin(), sessions_.rend(),
                   [&](const Process* process) { return process->id().slot == slot; });
  return found != sessions_.rend() ? *found : nullptr;
}

std::set<wire::Slot> Agent::present_slots() const {
  std::set<wire::Slot> slots;
  for (const wire::Slot slot : engine_->endpoints().seats().slots_where(&core::SlotState::awaited))
    slots.insert(slot);
  for (const Process* process : sessions_) {
    if (process->present()) slots.insert(process->id().slot);
  }
  return slots;
}

Process& Agent::process_of(core::SessionId session) {
  Process& process = *sessions_.at(session.value);
  world_.timeline.require(!process.released, "promise 3: {} was used after its release", process);
  return process;
}

void Agent::complete(core::SessionId session, const wire::CompletionReport& report,
                     ByteView payload) {
  Process& process = process_of(session);
  world_.timeline.require(payload.size() <= wire::inline_limit,
                          "contract: a report for {} has a long payload", process);
  process.note_outcome(report);
  const auto made = process.withheld_completions.extract(report.request);
  process.library().deliver(bytes_of(report), payload, true,
                            made ? std::optional{made.mapped()} : std::nullopt);
}

void Agent::announce(core::SessionId session, const wire::PeerReport& report) {
  Process& process = process_of(session);
  const auto made = process.withheld_news.extract(report.serial);
  for (const wire::PeerId peer : wire::peers_of(report).each()) {
    process.library().deliver(bytes_of(report.of(peer)), {}, true,
                              made ? std::optional{made.mapped()} : std::nullopt);
  }
}

void Agent::notify(core::SessionId session, ByteView notice, ByteView payload, bool is_urgent) {
  process_of(session).library().deliver(notice, payload, is_urgent);
}

const wire::MatcherStatus* Agent::status_of(core::SessionId session) {
  return &process_of(session).library().status;
}

wire::KeptSends* Agent::kept_sends_of(core::SessionId session, std::size_t place) {
  return &process_of(session).library().direct().shared_sends(place);
}

/// A stopped rank may look as if it were waiting too.
bool Agent::should_push(core::SessionId /*session*/, wire::Extent /*buffer*/) {
  return true;
}

bool Agent::share_ring(core::SessionId sender, core::SessionId receiver,
                       const wire::PairNotice& notice) {
  return Pairs::share(process_of(sender).library().pairs(), process_of(receiver).library().pairs(),
                      notice);
}

bool Agent::share_ring_end(core::SessionId session, const wire::PairNotice& notice) {
  Pairs& own = process_of(session).library().pairs();
  if (notice.is_for_sender()) return own.has_been_handed(notice);
  Process* sender = world_.agent_believed(*this, notice.peer.machine).occupant(notice.peer.slot);
  return sender != nullptr && Pairs::share(sender->library().pairs(), own, notice);
}

void Agent::acquaint(core::SessionId session, const wire::PeerReport& report) {
  if (report.kind == wire::ReportKind::vacancy && report.peer.slot == wire::no_slot)
    process_of(session).vacancies.push_back(report.peer.machine);
}

bool Agent::takes_payload(core::SessionId session) {
  return process_of(session).takes_payloads;
}

ByteView Agent::pooled(core::SessionId session, wire::Extent memory) {
  return process_of(session).pooled(memory);
}

bool Agent::is_exiting(core::SessionId session) {
  return process_of(session).state == Process::State::dead;
}

void Agent::release(core::SessionId session) {
  Process& process = process_of(session);
  for (Observer* observer : world_.observers) observer->releasing(process);
  world_.timeline.require(!registrations_.has_any_of(session),
                          "contract: site {} released a session that has registered memory", site_);
  process.released = true;
}

void Agent::record(std::size_t number, const wire::LedgerLine& line) {
  if (number >= ledger_.size()) ledger_.resize(number + 1);
  ledger_[number] = line;
}

void Agent::send_datagram(const wire::NetworkAddress& address, ByteView datagram) {
  world_.network.send_datagram(site_, address, datagram);
}

void Agent::multicast(ByteView datagram) {
  if (!world_.network.shape.multicast) return;
  for (const Agent& member : world_.agents) {
    if (member.alive() && member.agent_id().job == agent_id().job && member.agent_id().rejoined())
      send_datagram(member.agent_id().address, datagram);
  }
}

std::uint64_t Agent::random() {
  return world_.random().next();
}

void Agent::when_awake(Action action) {
  if (state_ == State::running)
    action();
  else if (state_ == State::paused)
    waiting_events_.push_back(std::move(action));
}

void Agent::on_datagram(ByteView bytes) {
  if (ByteView rest = bytes;
      take<wire::Heartbeat>(rest).value_or(wire::Heartbeat{}).unhurried != 0) {
    if (siding_.size() < datagrams_kept) siding_.emplace_back(bytes.begin(), bytes.end());
  } else if (state_ == State::running) {
    ++datagrams_woken_for_;
    advance();
    engine_->datagram(bytes);
    flush(true);
  } else if (awakening_ || waiting_events_.size() < datagrams_kept) {
    awakening_ ? awakening_->receive(bytes)
               : void(waiting_datagrams_.emplace_back(bytes.begin(), bytes.end()));
    when_awake([this, kept = std::vector(bytes.begin(), bytes.end())] { on_datagram(kept); });
  }
}

void Agent::advance() {
  if (!engine_->advance(world_.now() + clock_offset_)) return;
  watch_ranks(clock());
  for (const auto& datagram : std::exchange(siding_, {})) engine_->datagram(datagram);
}

/// As the real host does, this counts the ticks in which a rank has shown no pulse.
void Agent::watch_ranks(Instant now) {
  const Duration elapsed = now - std::exchange(watched_at_, now);
  for (std::size_t session = 0; session < sessions_.size(); ++session) {
    Process& process = *sessions_[session];
    if (process.released || mourned_.contains(&process)) continue;
    Silence& silence = silences_[session];
    if (!process.halted() || std::exchange(process.has_run, false)) {
      silence.begins(elapsed, process.halted() ? world_.now() - process.halted_at : 0ns);
    } else {
      silence.continues(elapsed);
    }
    engine_->rank_watched(process.endpoint(), silence);
  }
}

/// Without a delay, the matchers' answers belong to the round of their notices. False if none came.
bool Agent::take_prompt_commands() {
  if (world_.rank_delay > 0ns) return false;
  bool took_some = false;
  for (Process* process : sessions_) {
    if (!process->library().is_idle() && !mourned_.contains(process))
      took_some |= process->library().give_commands();
  }
  return took_some;
}

void Agent::keep_ticking() {
  when_awake([this] {
    advance();
    flush(true);
    const Duration behind = engine_->job_age() - job_age_at_launcher();
    if (behind >= wire::JobBeginning::least_change) job_began_at_ -= behind;
    const bool is_wanted = !world_.superseded(*this);
    if (!finished_ && (engine_->must_rejoin() || (engine_->is_doubted() && is_wanted)))
      return world_.seat_again(*this);
    if (finished_ && engine_->may_exit()) {
      world_.timeline.trace("site {} exits", site_);
      for (Observer* observer : world_.observers) observer->exiting(*this);
      return end(State::exited, true);
    }
    const Instant due = engine_->next_tick() - clock_offset_;
    world_.timeline.at(std::max(due, world_.network.busy_until(site_)), [this] { keep_ticking(); });
  });
}

void Agent::flush(bool bare_acknowledgements) {
  do {
    make_copies();
  } while (take_prompt_commands());
  engine_->flush(bare_acknowledgements);
  note_withheld_reports();
  for (Observer* observer : world_.observers) observer->stepped(*this);
  if (world_.after_flush) world_.after_flush(*this);
  if (engine_->has_more_to_flush() || engine_->has_copies()) handle([] {});
  const Instant due = engine_->next_flush();
  if (due == engine_->next_tick() || due >= alarm_) return;
  alarm_ = due;
  world_.timeline.at(due - clock_offset_, [this, due] {
    if (alarm_ == due) when_awake([this] { handle([this] { alarm_ = Instant::max(); }); });
  });
}

/// Events come in batches of any size, as they do in a real loop.
void Agent::handle(const Action& event) {
  advance();
  event();
  take_prompt_commands();
  note_withheld_reports();
  for (Observer* observer : world_.observers) observer->stepped(*this);
  if (world_.after_step) world_.after_step(*this);
  if (std::exchange(flush_scheduled_, true)) return;
  world_.timeline.after(world_.random().up_to(world_.loop_time), [this] {
    when_awake([this] {
      flush_scheduled_ = false;
      advance();
      if (holds_acknowledgements) return flush(engine_->owes_awaited_acknowledgement());
      const bool bare_acknowledgements = !world_.random().one_in(3);
      flush(bare_acknowledgements);
      if (!bare_acknowledgements && engine_->owes_acknowledgements()) handle([] {});
    });
  });
}

/// For what other threads of a real agent report.
void Agent::handle_soon(Action event) {
  world_.timeline.after(world_.random().up_to(world_.loop_time), [this, event = std::move(event)] {
    when_awake([this, event] { handle(event); });
  });
}

}  // namespace orrery::sim
