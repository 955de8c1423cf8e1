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
      started_at_(world.now()),
      clock_offset_(world.random().up_to(1000h) - world.now().time_since_epoch()),
      own_lane_{.machine = self} {
  engine_ = std::make_unique<core::Engine>(static_cast<core::Host&>(*this), world_.settings, table_,
                                           self_, world_.now() + clock_offset_);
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
  process.attached(*attached);
  world_.timeline.trace("{} attached{}", process, survivor ? " again" : "");
  handle([] {});
  return &process;
}

void Agent::take_command(Process& process, ByteView record, Action take) {
  take_command(process, {{record.begin(), record.end()}, std::move(take)});
}

void Agent::take_command(Process& process, const Command& command) {
  if (state_ == State::paused) {
    waiting_commands_.push_back([this, &process, command] { take_command(process, command); });
  } else if (alive() && !mourned_.contains(&process)) {
    handle([&] {
      const auto holdup = holdups_.find(&process);
      const bool is_next = holdup == holdups_.end() || holdup->second.commands.empty();
      if (process.released ||
          (is_next && engine_->takes_command_of(process.endpoint(), command.record))) {
        return command.take();
      }
      holdups_.at(&process).commands.push_back(command);
    });
  }
}

/// What has had to wait in a holdup need not wait for all of it.
void Agent::take_waiting_commands() {
  if (holdups_.empty()) return;
  for (Process* process : sessions_) {
    const auto holdup = holdups_.find(process);
    if (holdup == holdups_.end() || process->released || mourned_.contains(process)) continue;
    std::deque<Command>& commands = holdup->second.commands;
    while (!commands.empty() &&
           engine_->takes_command_of(process->endpoint(), commands.front().record)) {
      const Command command = std::move(commands.front());
      commands.pop_front();
      command.take();
    }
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
  return world_.now() + clock_offset_ - job_began_at_;
}

void Agent::pause(bool clock_runs) {
  state_ = State::paused;
  halted_at_ = world_.now();
  pauses_.push_back({.start = world_.now(), .clock_runs = clock_runs});
}

void Agent::fill_socket() {
  while (waiting_events_.size() < datagrams_kept) waiting_events_.emplace_back([] {});
}

void Agent::wake() {
  if (state_ != State::paused) return;
  state_ = State::running;
  Pause& pause = pauses_.back();
  pause.end = world_.now();
  if (!pause.clock_runs) clock_offset_ -= pause.end - pause.start;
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
  for (const core::SlotState& seat : engine_->endpoints().seats()) {
    if (seat.awaited) slots.insert(seat.member.slot);
  }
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
  if (const auto found = process.pending.find(report.request); found != process.pending.end()) {
    Operation& operation = *found->second;
    operation.taken_back =
        operation.recalled && !operation.abandoned && report.cause == Cause::cancelled;
  }
  const wire::Extent place{report.address, payload.size()};
  if (!payload.empty() && is_slow(process))
    begin_holdup(session, place, [](ByteQueue&) { return true; });
  if (!is_held_up(session)) return process.on_completion(report, payload);
  // The rank of a real agent places such a payload itself, when it looks.
  const Holdup& holdup = holdups_.at(&process);
  const bool can_be_placed = payload.empty() || (payload.size() <= wire::inline_limit &&
                                                 !holdup.covered.shares_a_page_with(place));
  if (can_be_placed && holdup.holdback.lets_pass(report))
    return process.on_completion(report, payload);
  complete_after_holdup(session, report, payload);
}

void Agent::announce(core::SessionId session, const wire::PeerReport& report) {
  Process& process = process_of(session);
  if (!is_held_up(session) || holdups_.at(&process).holdback.lets_pass(report))
    return process.on_report(report);
  announce_after_holdup(session, report);
}

void Agent::complete_after_holdup(core::SessionId session, const wire::CompletionReport& report,
                                  ByteView payload) {
  Process& process = process_of(session);
  holdups_.at(&process).holdback.note(report);
  hold_back(process, [&process, report, kept = std::vector(payload.begin(), payload.end())] {
    process.on_completion(report, kept);
  });
}

void Agent::announce_after_holdup(core::SessionId session, const wire::PeerReport& report) {
  Process& process = process_of(session);
  holdups_.at(&process).holdback.note(report);
  hold_back(process, [&process, report] { process.on_report(report); });
}

void Agent::acquaint(core::SessionId session, const wire::PeerReport& report) {
  if (report.kind == wire::ReportKind::vacancy)
    process_of(session).vacancies.push_back(report.peer.machine);
}

void Agent::hold_back(Process& process, Action report) {
  holdups_.at(&process).reports.emplace_back(
      [&process, report = std::move(report), made = world_.moment()] {
        process.late_report_made = made;
        report();
        process.late_report_made.reset();
      });
}

bool Agent::read(core::SessionId session, std::uint64_t address, ByteSpan into) {
  Process& process = process_of(session);
  if (into.empty() || !holdups_.contains(&process)) return process.read(address, into);
  if (is_held_up(session)) return false;
  if (!is_slow(process)) return process.read(address, into);
  begin_holdup(session, {address, into.size()},
               [&process, address, length = into.size()](ByteQueue& read) {
                 return process.read(address, read.extend(length));
               });
  return false;
}

bool Agent::write(core::SessionId session, std::uint64_t address, ByteView bytes) {
  Process& process = process_of(session);
  ++writes_;
  if (bytes.empty() || !holdups_.contains(&process)) return process.write(address, bytes);
  if (is_held_up(session)) return false;
  if (!is_slow(process)) return process.write(address, bytes);
  std::vector<std::byte> found(bytes.size());
  process.read(address, found);
  begin_holdup(
      session, {address, bytes.size()},
      [&process, address, found, kept = std::vector(bytes.begin(), bytes.end())](ByteQueue&) {
        process.found_by_late_store = found;
        const bool written = process.write(address, kept);
        process.found_by_late_store = {};
        return written;
      });
  return false;
}

/// Its read and its write each count as a copy.
bool Agent::update(core::SessionId session, const core::Atomic& atomic, std::uint64_t& found) {
  Process& process = process_of(session);
  const std::uint64_t address = atomic.word.address;
  if (is_held_up(session)) return false;
  if (is_slow(process)) {
    begin_holdup(session, atomic.word, [&process, atomic, address](ByteQueue& read) {
      std::uint64_t old = 0;
      const bool applied = atomic.apply(
          old, [&](ByteSpan into) { return process.read(address, into); },
          [&](ByteView bytes) { return process.write(address, bytes); });
      read.append(bytes_of(old));
      return applied;
    });
    return false;
  }
  const bool applied = atomic.apply(
      found, [&](ByteSpan into) { return process.read(address, into); },
      [&](ByteView bytes) { return write(session, address, bytes); });
  if (!is_held_up(session)) return applied;
  auto& copy = holdups_.at(&process).copy;
  copy = [store = std::move(copy), found](ByteQueue& read) {
    read.append(bytes_of(found));
    return store(read);
  };
  return false;
}

void Agent::hold_up(Process& process, Duration time, std::size_t spared, Slow slow) {
  holdups_.emplace(&process, Holdup{time, spared, slow});
}

void Agent::slow_down(Process& process, Duration time, std::size_t count) {
  holdups_.emplace(&process, Holdup{.time = time, .repeats = count - 1});
}

void Agent::end_holdup(Process& process) {
  const auto found = holdups_.find(&process);
  if (found == holdups_.end()) return;
  if (found->second.copy) return end_holdup(process, process.holdups.size());
  holdups_.erase(found);
  process.stuck_at.reset();
}

bool Agent::is_held_up(core::SessionId session) {
  if (holdups_.empty()) return false;
  const auto found = holdups_.find(sessions_.at(session.value));
  return found != holdups_.end() && found->second.copy;
}

bool Agent::may_yet_touch(core::SessionId session, wire::Extent memory) {
  return holdups_.at(sessions_.at(session.value)).covered.overlaps(memory);
}

/// Counts a copy of that kind. True if it is the one that takes long.
bool Agent::is_slow(const Process& process, Slow kind) {
  const auto found = holdups_.find(&process);
  if (found == holdups_.end()) return false;
  Holdup& holdup = found->second;
  return !holdup.copy && holdup.slow == kind && holdup.spared-- == 0;
}

void Agent::begin_holdup(core::SessionId session, wire::Extent memory,
                         std::function<bool(ByteQueue& read)> copy) {
  Process& process = *sessions_.at(session.value);
  Holdup& holdup = holdups_.at(&process);
  world_.timeline.trace("{} is held up", process);
  holdup.copy = std::move(copy);
  holdup.covered.add(memory);
  if (!process.stuck_at) process.stuck_at = world_.moment();
  process.holdups.emplace_back(world_.now(), Instant::max());
  world_.timeline.after(holdup.time, [this, &process, number = process.holdups.size()] {
    end_holdup(process, number);
  });
}

/// Unless the process's holdup of that number is over.
void Agent::end_holdup(Process& process, std::size_t number) {
  handle_soon([this, &process, number] {
    Instant& end = process.holdups.at(number - 1).second;
    if (end != Instant::max()) return;
    end = world_.now();
    world_.timeline.trace("{} is no longer held up", process);
    ByteQueue read;
    process.late_copy_began = std::exchange(process.stuck_at, {});
    const bool succeeded = holdups_.at(&process).copy(read);
    process.late_copy_began.reset();
    const auto ended = holdups_.extract(&process);
    for (const Action& report : ended.mapped().reports) report();
    const auto session = std::ranges::find(sessions_, &process) - sessions_.begin();
    engine_->holdup_ended({static_cast<std::uint32_t>(session)}, succeeded, read.bytes());
    if (ended.mapped().repeats > 0) {
      slow_down(process, ended.mapped().time, ended.mapped().repeats);
      // A real round flushes before it looks at the rings again, which may begin the next holdup.
      flush(true);
    }
    for (const Command& command : ended.mapped().commands) take_command(process, command);
    if (world_.after_fault) world_.after_fault();
  });
}

bool Agent::is_exiting(core::SessionId session) {
  return process_of(session).state == Process::State::dead;
}

void Agent::release(core::SessionId session) {
  Process& process = process_of(session);
  for (Observer* observer : world_.observers) observer->releasing(process);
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
  if (ByteView rest = bytes; take<wire::Heartbeat>(rest).value().unhurried != 0) {
    if (siding_.size() < datagrams_kept) siding_.emplace_back(bytes.begin(), bytes.end());
  } else if (state_ == State::running) {
    ++datagrams_woken_for_;
    advance();
    engine_->datagram(bytes);
    flush(true);
  } else if (waiting_events_.size() < datagrams_kept) {
    when_awake([this, kept = std::vector(bytes.begin(), bytes.end())] { on_datagram(kept); });
  }
}

void Agent::advance() {
  if (!engine_->advance(world_.now() + clock_offset_)) return;
  watch_ranks();
  for (const auto& datagram : std::exchange(siding_, {})) engine_->datagram(datagram);
}

/// As the real host does, this counts the ticks in which a rank has shown no pulse.
void Agent::watch_ranks() {
  const Instant now = world_.now() + clock_offset_;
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
    world_.timeline.at(engine_->next_tick() - clock_offset_, [this] { keep_ticking(); });
  });
}

void Agent::flush(bool bare_acknowledgements) {
  take_waiting_commands();
  engine_->flush(bare_acknowledgements);
  for (Observer* observer : world_.observers) observer->stepped(*this);
  if (world_.after_flush) world_.after_flush(*this);
  if (engine_->has_more_to_flush()) handle([] {});
  if (engine_->next_flush() == engine_->next_tick() || std::exchange(alarm_set_, true)) return;
  world_.timeline.at(engine_->next_flush() - clock_offset_,
                     [this] { when_awake([this] { handle([this] { alarm_set_ = false; }); }); });
}

/// Events come in batches of any size, as they do in a real loop.
void Agent::handle(const Action& event) {
  advance();
  event();
  for (Observer* observer : world_.observers) observer->stepped(*this);
  if (world_.after_step) world_.after_step(*this);
  if (std::exchange(flush_scheduled_, true)) return;
  world_.timeline.after(world_.random().up_to(world_.loop_time), [this] {
    when_awake([this] {
      flush_scheduled_ = false;
      advance();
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
