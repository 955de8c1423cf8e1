#include "sim/world/library.hpp"

#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

/// Half of a real report ring. A rank that is this far behind is woken at once.
constexpr std::uint64_t urgent_backlog = 512 * kibibyte;

std::vector<std::byte> joined(ByteView head, ByteView tail) {
  std::vector<std::byte> record(head.size() + tail.size());
  copy_bytes(record.data(), head);
  copy_bytes(record.data() + head.size(), tail);
  return record;
}

Load load_of(ByteView report, ByteView payload) {
  if (static_cast<wire::ReportKind>(report.front()) != wire::ReportKind::arrival) return {};
  const bool provisional =
      take<wire::ArrivalReport>(report).value().sender == wire::ArrivalReport::Sender::provisional;
  return {provisional ? 0U : 1U, wire::charge_for(payload.size())};
}

Path path_of(wire::Decision decision) {
  return decision == wire::Decision::taken ? Path::provisional_taken : Path::provisional_held;
}

}  // namespace

Library::Library(World& world, Process& process)
    : threads_(world.timeline, world.ranks, *this), world_(world), process_(process) {}

void Library::start() {
  engine_ = std::make_unique<core::RankEngine>(
      static_cast<RankHost&>(*this), static_cast<PairOpener&>(*this), usage_,
      core::RankEngine::Options{.self = process_.id(),
                                .survivor = process_.survivor(),
                                .first_ring_after = world_.ranks.first_ring_after});
  // A survivor takes its first reports before the application can use the new agent.
  if (process_.survivor() || world_.ranks.always_polls) drain();
}

void Library::end(bool tidily) {
  ended_ = true;
  threads_.end();
  if (tidily) world_.timeline.after(0ns, [this] { engine_.reset(); });
}

void Library::call(Action action) {
  when_running([this, action = std::move(action)] {
    run_engine(action);
    threads_.note_call();
  });
}

void Library::submit(ByteView command) {
  if (leaving_) return;
  queue_command(command, {});
  const auto kind = static_cast<wire::CommandKind>(command.front());
  if (kind == wire::CommandKind::want) world_.paths.count(Path::want);
  if (kind == wire::CommandKind::decision)
    world_.paths.count(path_of(take<wire::DecisionCommand>(command).value().decision));
}

void Library::leave(const wire::LeaveCommand& command) {
  engine_->leave(command);
  leaving_ = true;
}

void Library::carry_on() {
  if (!runs()) return;
  for (Action& action : std::exchange(held_, {})) when_running(std::move(action));
}

void Library::wake() {
  carry_on();
  if (!commands_.empty()) deliver_commands();
}

void Library::report(ByteView report, ByteView payload) {
  if (ended_) return;
  reports_.push_back({joined(report, payload), world_.moment()});
  reported_ += load_of(report, payload);
  report_bytes_ += RingView::footprint(report.size() + payload.size());
  written_ = true;
  urgent_ |= wire::is_urgent(report) || report_bytes_ >= urgent_backlog;
  threads_.note_write();
}

void Library::flush_reports() {
  if (!std::exchange(written_, false)) return;
  threads_.wake_waiter();
  if (wake_ups_.should_ring(threads_.status(), wire::RankStatus::progress_thread_asleep,
                            std::exchange(urgent_, false))) {
    threads_.ring_doorbell();
  }
}

void Library::introduce(Process& peer, std::shared_ptr<PairPages> pages) {
  introductions_.push_back({&peer, std::move(pages)});
}

Load Library::load() const {
  if (!engine_) return {};
  Load load = reported_;
  load.payload_bytes += usage_.unexpected_bytes.get();
  core::Matcher& matcher = engine_->matcher();
  for (const auto& [context, queues] : matcher.contexts())
    load.envelopes += queues.unexpected.size();
  for (const auto& [peer, loss] : matcher.sources().losses())
    load.envelopes += loss.set_aside.size();
  for (const PairEnd* end : ends_) load += end->unread();
  return load;
}

Moment Library::informed_until() const {
  if (report_made_) return *report_made_;
  return reports_.empty() ? world_.moment() : reports_.front().made;
}

std::optional<Step> Library::unread_loss_of(wire::PeerId peer) const {
  const auto tells_of_it = [&](const Report& report) {
    ByteView record = report.record;
    if (static_cast<wire::ReportKind>(record.front()) != wire::ReportKind::peer) return false;
    const auto news = take<wire::PeerReport>(record).value();
    return news.peer == peer && news.change == PeerChange::lost;
  };
  for (const std::span<const Report> unread : {rest_of_batch_, std::span{reports_}}) {
    const auto found = std::ranges::find_if(unread, tells_of_it);
    if (found != unread.end()) return found->made.step;
  }
  return std::nullopt;
}

void Library::when_running(Action action) {
  if (ended_) return;
  carry_on();
  if (runs())
    action();
  else
    held_.push_back(std::move(action));
}

void Library::drain() {
  if (ended_) return;
  run_engine([this] {
    report_bytes_ = 0;
    reported_ = {};
    const std::vector<Report> batch = std::exchange(reports_, {});
    rest_of_batch_ = batch;
    for (const Report& report : batch) {
      rest_of_batch_ = rest_of_batch_.subspan(1);
      report_made_ = report.made;
      if (!ended_) engine_->take_report(report.record);
    }
    report_made_.reset();
    if (ended_) return;
    for (PairEnd* end : ends_) end->note_answers();
    engine_->poll();
  });
}

void Library::drain_if_reported() {
  when_running([this] {
    if (!reports_.empty()) drain();
  });
}

void Library::hurry_receivers() {
  if (!ended_) engine_->hurry_receivers();
}

bool Library::has_records() const {
  return !reports_.empty() || std::ranges::any_of(ends_, &PairEnd::has_record);
}

bool Library::has_work_for_a_poller() const {
  return !ended_ && (has_records() || has_bytes_to_copy() ||
                     (busy() && std::ranges::any_of(ends_, &PairEnd::has_answers)));
}

Duration Library::take_copying_time() {
  return std::exchange(bytes_copied_, 0) * 1000ns / Agent::copied_bytes_per_microsecond;
}

void Library::complete(const wire::CompletionReport& report) {
  process_.on_completion(report);
  threads_.note_news();
}

void Library::announce(const wire::PeerReport& report) {
  process_.on_report(report);
  threads_.note_news();
}

void Library::forward(const wire::SendCommand& command) {
  Operation& send = *process_.pending.at(command.request);
  send.through_agent = true;
  send.forwarded_at = world_.now();
  const auto payload = command.buffer.length <= wire::inline_limit
                           ? process_.readable(command.buffer)
                           : std::nullopt;
  queue_command(bytes_of(command), payload.value_or(ByteView{}));
}

std::optional<ByteView> Library::readable(wire::Extent memory) {
  for (PairEnd* end : ends_) end->maybe_interrupt_write();
  return process_.readable(memory);
}

std::optional<ByteSpan> Library::writable(wire::Extent memory) {
  return process_.writable(memory);
}

bool Library::is_rank(wire::PeerId peer) const {
  return process_.agent().is_rank(peer);
}

Instant Library::coarse_now() const {
  return process_.agent().clock();
}

std::unique_ptr<core::PairLink> Library::open(const wire::PairReport& report) {
  Introduction introduction = std::move(introductions_.at(0));
  introductions_.erase(introductions_.begin());
  if (world_.random().percent(world_.ranks.unmappable)) {
    world_.paths.count(Path::unmapped_ring);
    return nullptr;
  }
  if (report.sends != 0) {
    const std::uint32_t before = std::exchange(capacities_[introduction.peer], report.capacity);
    if (before != 0 && before < report.capacity) world_.paths.count(Path::grown_ring);
  }
  world_.timeline.trace("{} maps a ring of {} B {} {}", process_, report.capacity,
                        report.sends != 0 ? "to" : "from", *introduction.peer);
  return std::make_unique<PairEnd>(world_, process_, *introduction.peer,
                                   std::move(introduction.pages), ends_);
}

bool Library::runs() const {
  return !ended_ && !process_.halted() && process_.agent().state() == Agent::State::running;
}

void Library::run_engine(const Action& action) {
  in_engine_ = true;
  action();
  in_engine_ = false;
  threads_.note_work();
  for (PairEnd* end : ends_) end->note_writes();
  if (world_.after_rank_step) world_.after_rank_step(process_);
  if (world_.after_step) world_.after_step(process_.agent());
  send_commands();
}

void Library::queue_command(ByteView command, ByteView payload) {
  commands_.push_back(joined(command, payload));
}

void Library::send_commands() {
  if (commands_.empty()) return;
  if (world_.ranks.command_delay == 0ns) return deliver_commands();
  if (std::exchange(delivery_scheduled_, true)) return;
  world_.timeline.after(world_.random().up_to(world_.ranks.command_delay), [this] {
    delivery_scheduled_ = false;
    deliver_commands();
  });
}

void Library::deliver_commands() {
  process_.agent().take_commands(process_, [this] {
    for (const Record& record : std::exchange(commands_, {}))
      process_.agent().execute(process_, record);
  });
}

}  // namespace orrery::sim
