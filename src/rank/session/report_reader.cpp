#include "rank/session/report_reader.hpp"

#include <sys/resource.h>
#include <sys/socket.h>

#include "base/invariant.hpp"
#include "rank/layout/packing.hpp"

namespace orrery::rank {
namespace {

/// A third holds a full budget of payloads. The rest is for what the agent may accept before it
/// hears of a shortage: another budget, and the envelopes that a rank may have yet to read.
std::uint64_t reserve_for(std::uint64_t unexpected_bytes) {
  const std::uint64_t budget = std::min<std::uint64_t>(unexpected_bytes, 64 * mebibyte);
  // Private memory counts against this limit too, even while it is untouched.
  rlimit data{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_DATA, &data);
  const std::uint64_t limit = std::min<std::uint64_t>(address_space_limit(), data.rlim_cur);
  return std::min(3 * budget + 12 * mebibyte, limit / 16);
}

}  // namespace

ReportReader::ReportReader(ipc::Channel& channel, SessionLock& lock, const Descriptor& socket,
                           CommandWriter& commands, const ipc::MemoryMap& memory_map,
                           ReportSink& sink)
    : channel_(channel),
      lock_(lock),
      socket_(socket),
      commands_(commands),
      sink_(sink),
      ring_(channel.reports),
      placer_(sink, memory_map),
      status_(channel.status) {
  publish_position();
}

void ReportReader::start(const wire::AttachReply& agent) {
  ring_ = ipc::RingReader(channel_.reports);
  previews_.start_over();
  status_.start_over();
  reserve::grow_to(reserve_for(agent.unexpected_bytes));
  core::MatcherHost& host = *this;
  core::PairHost& pair_host = *this;
  if (!found_memory_for([&] { matcher_.emplace(host, channel_.matcher, agent.unexpected_bytes); }))
    return give_up();
  pairs_.emplace(pair_host, *matcher_, channel_.matcher, pair_words_, agent.self,
                 core::PairSender::usual_messages_before_ring, agent.engines);
  core::DirectHost& direct_host = *this;
  direct_.emplace(direct_host, sockets_, pairs_->receiver(), channel_.matcher);
  if (agent.cores == wire::CoreLayout::spare) direct_->note_polling_agent();
  commands_.show_commands_to(pairs());
  traces_.store(agent.traces != 0, std::memory_order_relaxed);
  if (agent.traces != 0) matcher_->tracer().start(*this);
  publish_position();
}

void ReportReader::stop() {
  placer_.abandon();
  end_matcher();
}

void ReportReader::end_matcher() {
  commands_.show_commands_to(nullptr);
  direct_.reset();
  sockets_.close_all();
  pairs_.reset();
  neighbour_pools().clear();
  matcher_.reset();
  is_starved_ = false;
  publish_position();
}

/// An endpoint that has stopped receiving keeps nothing, so it can always leave.
bool ReportReader::finds_memory(std::size_t further_bytes) {
  const bool is_low = reserve::is_low();
  tell_agent_of_memory(is_low);
  const bool is_enough = !(is_low && reserve::is_spent()) &&
                         (further_bytes == 0 || reserve::could_allocate(further_bytes));
  if (is_enough || !matcher_->is_receiving()) return true;
  if (is_starved()) return false;
  previews_.begin(ring_.position());
  starved_at_ = Clock::now();
  is_starved_ = true;
  publish_position();
  commands_.wake_agent();
  lock_.call_progress_thread();
  matcher_->do_without_notices();
  return false;
}

void ReportReader::tell_agent_of_memory(bool is_low) {
  std::atomic<std::uint64_t>& told = channel_.matcher.lacks_memory;
  if ((told.load(std::memory_order_relaxed) != 0) != is_low) told = is_low ? 1 : 0;
}

void ReportReader::review_memory() {
  tell_agent_of_memory(reserve::is_low());
  if (!is_starved()) return;
  const ByteView next = ring_reader().read();
  if (!finds_memory(next.empty() ? 0 : matcher_->memory_for(next))) return;
  is_starved_ = false;
  previews_.end();
  matcher_->resume_notices();
  publish_position();
  lock_.call_progress_thread();
}

void ReportReader::do_without_notices() {
  const bool gives_up = Clock::now() >= starved_at_ + patience_without_memory;
  run_matcher([&] { matcher_->do_without_notices(gives_up); });
}

/// A claim keeps its message, and takes more memory.
bool ReportReader::has_message_for(const wire::ReceiveCommand& command) {
  if (command.mode == wire::ReceiveMode::claim && reserve::is_spent()) return false;
  bool has_one = false;
  run_matcher([&] {
    has_one = !(is_starved() && matcher_->defers()) && matcher_->has_message_for(command);
  });
  return has_one;
}

/// A matcher that has run out of memory is unsound. The agent takes the hang-up for this endpoint's
/// death, and closes its own end, whereupon the watchdog fails all requests with `agent_lost`.
void ReportReader::give_up() {
  end_matcher();
  ::shutdown(socket_.get(), SHUT_WR);
}

void ReportReader::look_ahead() {
  if (!matcher_) return;
  core::Lookahead& lookahead = matcher_->lookahead();
  ipc::RingReader reader = ring_;
  for (std::size_t count = 0; count < batch_records; ++count) {
    ByteView record = reader.read();
    if (record.empty()) break;
    const auto kind = static_cast<wire::ReportKind>(record.front());
    if (kind == wire::ReportKind::completion) {
      const auto report = take<wire::CompletionReport>(record).value();
      sink_.prefetch(report.request, report.unplaced != 0 ? report.address : 0);
    } else if (kind == wire::ReportKind::arrival && lookahead.pays()) {
      const auto arrival = take<wire::Arrival>(record).value();
      lookahead.note(arrival.context, arrival.ticket.source, arrival.tag);
    }
  }
  lookahead.prefetch();
}

void ReportReader::prefetch(wire::RequestId request, std::uint64_t address) {
  sink_.prefetch(request, address);
  status_.prefetch(request);
}

void ReportReader::read(Caller caller) {
  placer_.set_caller(caller);
  run_matcher([&] {
    if (!still_starves()) read_in_order(caller);
    if (is_starved() && caller != Caller::watchdog) read_previews();
  });
  placer_.set_caller(Caller::application);
  ring_.release();
  if (channel_.reports_wait.load(std::memory_order_relaxed) != 0) commands_.wake_agent();
  if (placer_.has_work()) settle(caller);
  publish_position();
}

inline void ReportReader::read_in_order(Caller caller) {
  for (std::size_t count = 0; count < batch_records; ++count) {
    if (caller == Caller::progress_thread && count > 0 && placer_.has_work()) break;
    ipc::RingReader reader = ring_;
    const ByteView record = reader.read();
    if (record.empty()) break;
    if (!finds_memory(matcher_->memory_for(record)) || !take_record(record)) return;
    ring_ = reader;
    if (is_starved()) return previews_.begin(ring_.position());
  }
  if (caller != Caller::watchdog)
    pairs_->receiver().poll(caller == Caller::application && !lacks_memory() ? SIZE_MAX : 1);
}

void ReportReader::read_previews() {
  for (ByteView record = previews_.read(); !record.empty(); record = previews_.read())
    take_preview(record);
}

std::uint64_t ReportReader::ask_for_echo() {
  std::uint64_t echo = 0;
  run_matcher([&] { echo = matcher_->ask_for_echo(); });
  return echo;
}

template <typename Post>
bool ReportReader::post_directly(std::optional<Instant> end_of_last_burst, Post post) {
  bool is_sent = false;
  run_matcher([&] {
    if (end_of_last_burst) direct_->end_burst(*end_of_last_burst);
    const Instant now = Clock::now();
    is_sent = post(now);
    if (is_sent) direct_->discount(Clock::now() - now);
    if (direct_->has_unwritten()) holds_sends_.store(true, std::memory_order_relaxed);
  });
  return is_sent;
}

bool ReportReader::send_directly(wire::SendCommand& command, ByteView payload,
                                 std::optional<Instant> end_of_last_burst) {
  return post_directly(end_of_last_burst,
                       [&](Instant now) { return direct_->send(command, payload, now); });
}

bool ReportReader::ask_owner(const wire::AccessCommand& command,
                             std::optional<Instant> end_of_last_burst) {
  static const int no_ask = std::getenv("X_NOASK") ? std::atoi(std::getenv("X_NOASK")) : 0;
  if (no_ask == 1) return false;
  return post_directly(end_of_last_burst, [&](Instant /*now*/) {
    return direct_->is_worth_asking_owner() && (pairs_->read(command) || (no_ask != 2 && direct_->read(command)));
  });
}

std::size_t ReportReader::read_directly(Caller caller, Instant now) {
  std::size_t count = 0;
  placer_.set_caller(caller);
  run_matcher([&] {
    if (finds_memory()) count = direct_->poll(now, caller == Caller::application ? SIZE_MAX : 1);
  });
  placer_.set_caller(Caller::application);
  if (placer_.has_work()) settle(caller);
  return count;
}

bool ReportReader::take_record(ByteView record) {
  const auto kind = static_cast<wire::ReportKind>(record.front());
  if (kind == wire::ReportKind::closed || kind == wire::ReportKind::interruption)
    has_heard_of_closing_ = true;
  if (kind == wire::ReportKind::echo) commands_.note_echo();
  if (kind == wire::ReportKind::closed) [[unlikely]] {
    ByteView notice = record;
    note_farewell(take<wire::ClosedNotice>(notice).value().context);
  }
  if (previews_.has_given(record, ring_.position())) [[unlikely]] {
    meet_again(record);
  } else if (kind == wire::ReportKind::completion) {
    const auto report = take<wire::CompletionReport>(record).value();
    direct_->note_completion(report.request);
    take_completion(report, record);
  } else if (kind == wire::ReportKind::direct) {
    direct_->apply(take<wire::DirectNotice>(record).value());
  } else if (wire::is_notice(record)) {
    return pairs_->apply(record);
  } else {
    placer_.pass_on(take<wire::PeerReport>(record).value());
  }
  return true;
}

void ReportReader::note_farewell(Context context) {
  if (found_memory_for([&] { farewells_.push_back(context); })) has_farewells_ = true;
}

std::vector<Context> ReportReader::take_farewells(std::size_t most) {
  const auto first =
      farewells_.end() - static_cast<std::ptrdiff_t>(std::min(most, farewells_.size()));
  std::vector<Context> taken;
  found_memory_for([&] { taken.assign(first, farewells_.end()); });
  farewells_.erase(first, farewells_.end());
  has_farewells_ = !farewells_.empty();
  return taken;
}

void ReportReader::take_preview(ByteView record) {
  if (wire::is_notice(record)) return pairs_->preview(record);
  const auto report = take<wire::CompletionReport>(record).value();
  take_completion(report, record);
}

/// Does what had to wait for the records before this one.
void ReportReader::meet_again(ByteView previewed) {
  const auto kind = static_cast<wire::ReportKind>(previewed.front());
  if (kind == wire::ReportKind::payload) matcher_->apply(previewed);
  if (kind == wire::ReportKind::completion)
    direct_->note_completion(take<wire::CompletionReport>(previewed).value().request);
}

inline void ReportReader::take_completion(wire::CompletionReport report, ByteView payload) {
  ORRERY_INVARIANT(report.unplaced == payload.size());
  pairs_->transfers().note_completion(report.request);
  if (report.cause != Cause::none) [[unlikely]] {
    matcher_->note_failure(report);
    // Such an error promises that its event is there, for which a program may wait.
    if (is_starved() && report.cause >= Cause::peer_died && report.cause <= Cause::self_stopped)
      report.cause = Cause::system;
  }
  payload.empty() ? placer_.pass_on(report) : placer_.pass_on(report, payload);
}

void ReportReader::settle(Caller caller) {
  if (caller != Caller::watchdog && placer_.has_unjudged_reports()) placer_.release();
  if (caller != Caller::progress_thread && placer_.has_work() && !placer_.placing())
    lock_.call_progress_thread();
}

void ReportReader::place_next(std::unique_lock<SessionLock>& held) {
  placer_.place_next(held, [this](wire::RequestId request, bool succeeded, ByteView payload) {
    placer_.set_caller(Caller::progress_thread);
    run_matcher([&] { matcher_->copied(request, succeeded, payload); });
    placer_.set_caller(Caller::application);
  });
}

void ReportReader::publish_position() {
  static std::uint32_t never = 0;
  static std::uint32_t always = 1;
  std::uint32_t* word =
      matcher_ && !is_starved() ? &channel_.reports.word_at(ring_.position()) : &never;
  polled_word_.store(placer_.has_unjudged_reports() ? &always : word, std::memory_order_release);
}

/// That walks every context under the lock, so it gets only a small share of the time.
void ReportReader::list_messages() {
  constexpr Duration rest_for_each_context = 5us;
  if (Clock::now() < next_listing_ || !has_run_.exchange(false) || !matcher_) return;
  found_memory_for([&] { status_.list_messages(*matcher_); });
  next_listing_ =
      Clock::now() + rest_for_each_context * std::ranges::distance(matcher_->contexts().all());
}

ReportReader::Copy ReportReader::copy_out(const wire::CompletionReport& report, ByteView payload,
                                          std::size_t length) {
  return placer_.place(report, payload, length);
}

void ReportReader::complete(const wire::CompletionReport& report) {
  placer_.pass_on(report);
}

void ReportReader::submit(ByteView command) {
  commands_.write(command);
}

void ReportReader::fetch(const wire::FetchCommand& command) {
  status_.note_gone(command.request);
  wire::FetchCommand fetch = command;
  fetch.is_attended = placer_.caller() == Caller::application;
  submit(bytes_of(fetch));
}

bool ReportReader::read_buffer(std::uint64_t address, ByteSpan into) {
  return copy_buffer(into.data(), {reinterpret_cast<const std::byte*>(address), into.size()});
}

ByteView ReportReader::view_pool(wire::PeerId source, wire::PooledPayload payload) {
  ByteView bytes;
  if (const auto pool = neighbour_pools().find(source))
    found_memory_for([&] { bytes = pool->view(payload.offset, payload.length); });
  return bytes;
}

void ReportReader::record(wire::TraceEvent event) {
  submit(bytes_of(wire::TraceCommand{.event = event}));
}

}  // namespace orrery::rank
