#include "sim/world/library.hpp"

#include "base/error_deadline.hpp"
#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

/// How long a thread that is called at once may take to run.
constexpr Duration waking_time = 100us;
/// The copies that a stop has put off may delay its reports by a tenth of what the contract allows.
constexpr TimeLimit longest_backlog = core::timing::waking_deadline / 10;

Record record_of(ByteView head, ByteView payload = {}) {
  Record record(head.size() + payload.size());
  copy_bytes(record.data(), head);
  copy_bytes(record.data() + head.size(), payload);
  return record;
}

template <typename Report>
std::optional<Report> as(ByteView& record) {
  return static_cast<wire::ReportKind>(record.front()) == Report{}.kind ? take<Report>(record)
                                                                        : std::nullopt;
}

}  // namespace

Library::Library(World& world, Process& process)
    : world_(world), process_(process), matcher_(*this, status, world.settings.unexpected_bytes) {}

bool Library::send_to_neighbour(const wire::SendCommand& command, const Operation& operation) {
  const auto report = pairs_.send(command, operation);
  if (report) complete(*report);
  return report.has_value();
}

void Library::deliver(ByteView record, ByteView payload, bool is_urgent,
                      std::optional<Moment> withheld_since) {
  Report report{record_of(record, payload), withheld_since};
  if (world_.tamper_with_report) world_.tamper_with_report(process_, report.record);
  if (report.record.empty() || process_.state == Process::State::dead) return;
  const bool is_prompt = world_.rank_delay == 0ns && runs();
  if (!is_prompt || !copies_.empty()) report.published = world_.moment();
  if (!report.made) report.made = report.published;
  reports_.push_back(std::move(report));
  is_prompt ? read_in_background() : read_soon(is_urgent);
}

void Library::read() {
  while (!reports_.empty() && process_.state != Process::State::dead) {
    // The progress thread is busy with its copy. If that takes long, the application looks itself.
    if (is_in_background_ && !copies_.empty() &&
        (copies_.front().time <= waking_time || !process_.present()))
      return;
    const Report report = std::move(reports_.front());
    reports_.pop_front();
    if (direct_.take_report(report.record)) continue;
    if (!wire::is_notice(report.record)) {
      ByteView record = report.record;
      const auto completion = as<wire::CompletionReport>(record);
      if (completion && completion->cause != Cause::none) matcher_.note_failure(*completion);
      if (completion) pairs_.note_completion(completion->request);
      show(report);
      continue;
    }
    notice_made_ = report.published;
    last_read_ = report.published.value_or(world_.moment());
    ByteView notice = report.record;
    const auto arrival = as<wire::Arrival>(notice);
    const auto payload = arrival ? std::nullopt : as<wire::PayloadNotice>(notice);
    has_no_way_back_ = arrival ? arrival->sender_waits != 0
                               : payload && payload->outcome == wire::Collection::offered;
    for (Observer* observer : world_.observers) observer->noticing(process_, report.record);
    pairs_.apply(report.record);
    has_no_way_back_ = false;
    notice_made_.reset();
    for (Observer* observer : world_.observers) observer->noticed(process_, report.record);
  }
  if (process_.state == Process::State::dead || (is_in_background_ && !copies_.empty())) return;
  // A call that only posts leaves the pair rings alone.
  if (is_in_background_ || (pairs_.has_record() && world_.random().one_in(2))) pairs_.poll();
  if (is_in_background_) direct_.poll();
}

void Library::read_soon(bool is_urgent) {
  const Duration longest = is_urgent ? std::min(world_.rank_delay, waking_time) : world_.rank_delay;
  if (reads_at_ <= world_.now() + longest) return;
  reads_at_ = world_.now() + world_.random().between(0ns, longest);
  world_.timeline.at(reads_at_, [this] {
    reads_at_ = Instant::max();
    process_.agent().when_awake([this] {
      if (!runs()) return;
      if (std::exchange(copy_is_due_, false)) end_copy();
      read_in_background();
    });
  });
}

std::vector<wire::PeerReport> Library::unread_news_of(wire::PeerId peer) const {
  std::vector<wire::PeerReport> unread;
  for (const std::deque<Report>* line : {&held_, &reports_}) {
    for (const Report& report : *line) {
      ByteView record = report.record;
      const auto news = as<wire::PeerReport>(record);
      if (news && news->peer == peer) unread.push_back(*news);
    }
  }
  return unread;
}

void Library::submit(ByteView command) {
  if (!process_.is_attaching()) pairs_.rings().note_command(command);
  Record record = record_of(command);
  if (world_.tamper_with_command) world_.tamper_with_command(process_, record);
  if (record.empty() || !acknowledgements_.holds(record)) {
    release_acknowledgements();
    commands_.push_back({std::move(record)});
  }
  if (std::exchange(gives_commands_soon_, true)) return;
  const Duration longest = std::min(world_.rank_delay, 4 * waking_time);
  world_.timeline.after(longest > 0ns ? world_.random().between(0ns, longest) : 0ns, [this] {
    gives_commands_soon_ = false;
    if (!commands_.empty()) process_.agent().take_command(process_, [this] { give_commands(); });
  });
}

void Library::fetch(const wire::FetchCommand& command) {
  wire::FetchCommand fetch = command;
  fetch.is_attended = 1;
  submit(bytes_of(fetch));
}

void Library::release_acknowledgements() {
  if (const auto held = acknowledgements_.take()) commands_.push_back({record_of(bytes_of(*held))});
}

bool Library::give_commands() {
  release_acknowledgements();
  const bool had_some = !commands_.empty();
  while (!commands_.empty()) {
    const Command command = std::move(commands_.front());
    commands_.pop_front();
    if (command.action) command.action();
    if (!command.record.empty() && !process_.released)
      process_.agent().execute(process_, command.record);
    if (commands_.empty()) release_acknowledgements();
  }
  return had_some;
}

Library::Copy Library::copy_out(const wire::CompletionReport& report, ByteView payload,
                                std::size_t length) {
  process_.pending.at(report.request)->may_use_up_message = has_no_way_back_;
  std::optional<Duration> time;
  if (holdup_) {
    time = holdup_->spared-- > 0 ? 0ns : std::exchange(holdup_, std::nullopt)->time;
  } else if (is_in_background_ && world_.rank_delay > 0ns && world_.random().one_in(4)) {
    time = world_.random().up_to(waking_time);
  }
  // The library looks at the buffer of a short message before it puts the copy off.
  const Memory::Block* block = process_.memory.find({report.address, length}).block;
  if (!time || (payload.size() <= wire::inline_limit && block != nullptr && block->unmapped))
    return process_.write(report.address, payload.first(length)) ? Copy::done : Copy::bad_buffer;

  const Moment made = notice_made_.value_or(world_.moment());
  held_.push_back({record_of(bytes_of(report)), made, made, true});
  ++copies_begun_;
  copies_.push_back({report, record_of(payload), length, *time});
  if (copies_.size() == 1) begin_copy();
  return Copy::pending;
}

void Library::note_tentative(wire::RequestId /*request*/) {
  copies_.back().is_tentative = true;
  held_.pop_back();
}

void Library::complete(const wire::CompletionReport& report) {
  process_.note_outcome(report);
  if (ending_copy_ != report.request) {
    // What matches at the end of a copy does so by the news that had been read until then.
    const bool is_late =
        !notice_made_ && !copies_.empty() && is_in_background_ && report.matched != 0;
    return show({record_of(bytes_of(report)), is_late ? last_read_ : notice_made_, notice_made_});
  }
  const auto is_its_place = [&](const Report& held) {
    ByteView record = held.record;
    const auto completion = as<wire::CompletionReport>(record);
    return completion && completion->request == report.request;
  };
  Report& place = *std::ranges::find_if(held_, is_its_place);
  place = {record_of(bytes_of(report)), place.made};
}

bool Library::runs() const {
  return !process_.halted() &&
         (process_.agent().state() == Agent::State::running || process_.agent().is_waking());
}

void Library::read_in_background() {
  is_in_background_ = true;
  read();
  is_in_background_ = false;
}

/// Gives the application a completion or an event.
void Library::show(const Report& report) {
  if (!held_.empty())
    return held_.push_back({report.record, report.made.value_or(world_.moment()),
                            report.published.value_or(world_.moment())});
  ByteView record = report.record;
  process_.late_report_made = report.made;
  process_.report_published = report.published;
  if (const auto completion = as<wire::CompletionReport>(record)) {
    process_.on_completion(*completion, record);
  } else {
    process_.on_report(take<wire::PeerReport>(record).value());
  }
  process_.late_report_made = process_.report_published = std::nullopt;
}

void Library::charge_backlog(const std::vector<std::pair<Instant, Instant>>& absences,
                             Duration time) {
  for (const auto& absence : absences) {
    const Instant end = absence.second;
    const auto is_old = [&](const std::deque<Report>& line) {
      if (line.empty()) return false;
      const auto since = line.front().published ? line.front().published : line.front().made;
      return since && since->time <= end;
    };
    if (end > world_.now() || !(is_old(held_) || is_old(reports_))) continue;
    Duration& copying = process_.copying_after[end];
    copying = std::min<Duration>(copying + time + std::min(world_.rank_delay, waking_time),
                                 longest_backlog);
  }
}

/// The progress thread makes its copies one by one.
void Library::begin_copy() {
  const Duration time = copies_.front().time;
  if (time > waking_time) {
    lasting_holdup_ = process_.holdups.size();
    process_.holdups.emplace_back(world_.now(), Instant::max());
  } else {
    charge_backlog(process_.stops, time);
  }
  world_.timeline.after(time, [this, number = waits_finished_] {
    if (number == waits_finished_) finish_waiting();
  });
}

void Library::finish_waiting() {
  ++waits_finished_;
  copy_is_due_ = true;
  read_soon();
}

void Library::end_holdup() {
  holdup_.reset();
  if (lasting_holdup_ && !copy_is_due_) finish_waiting();
}

void Library::end_copy() {
  if (const auto place = std::exchange(lasting_holdup_, std::nullopt)) {
    process_.holdups[*place].second = world_.now();
    if (world_.after_fault) world_.after_fault();
  }
  const PendingCopy& copy = copies_.front();
  const ByteView payload = copy.payload;
  if (!copy.is_tentative) ending_copy_ = copy.report.request;
  is_in_background_ = true;
  matcher_.copied(copy.report.request,
                  process_.write(copy.report.address, payload.first(copy.length)), payload);
  is_in_background_ = false;
  ending_copy_.reset();
  copies_.pop_front();
  if (!copies_.empty()) begin_copy();
  for (const Report& report : std::exchange(held_, {}))
    report.is_pending ? held_.push_back(report) : show(report);
}

}  // namespace orrery::sim
