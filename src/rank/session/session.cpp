// A session's life: attaching, losing and regaining an agent, and leaving.
#include "rank/session/session.hpp"

#include "base/error_deadline.hpp"
#include "base/settings.hpp"
#include "bootstrap/environment.hpp"
#include "rank/memory/fault_guard.hpp"

namespace orrery::rank {
namespace {

bootstrap::Placement with_environment(bootstrap::Placement placement) {
  placement.launched_as = bootstrap::launched_rank();
  placement.mpi_has_only_self = bootstrap::read_variable("OMPI_MCA_btl") == "self";
  placement.home = bootstrap::own_cores();
  return placement;
}

/// Asks again for a while if the agent is on its way out or being replaced.
Outcome<Attachment> attach_first(const Session::Locator& place, SharedMemory memory,
                                 SharedSettings settings, bootstrap::Placement& placement) {
  std::optional<Deadline> deadline;
  for (bool placed = false;; placed = placement.slot != wire::no_slot) {
    if (!placed) {
      auto found = place();
      if (!found) return tl::unexpected(found.error());
      placement = std::move(*found);
    }
    auto attachment = attach(placement, memory, {.settings = settings});
    if (attachment) return std::move(*attachment);
    if (!deadline) deadline.emplace(lease_duration);
    if (attachment.error().lasting || deadline->passed()) {
      return tl::unexpected(attachment.error().reason);
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace

Result<std::shared_ptr<Session>> Session::open(const Locator& place) {
  const auto settings = Settings::from_environment();
  if (!settings) return error(Operation::join, Cause::bad_setting, settings.error());
  TimeLimit::set_error_deadline(settings->error_deadline);
  auto session = open_with([&] { return place().map(with_environment); }, *settings);
  // Only now, so that the library's threads keep their priority.
  if (session && settings->give_way)
    give_way_to_agent((*session)->channel_.lending_board().rank_niceness);
  return session;
}

Result<std::shared_ptr<Session>> Session::open_sibling() const {
  return open_with([&] { return bootstrap::place_beside(watchdog_.placement()); }, settings_);
}

Result<std::shared_ptr<Session>> Session::open_with(const Locator& place,
                                                    const Settings& settings) {
  occupy_closed_streams();
  install_fault_guard();
  const auto arena = Arena::of_this_process(Operation::join);
  if (!arena) return tl::unexpected(arena.error());
  auto send_pool = SendPool::create();
  if (!send_pool) return error(Operation::join, Cause::system, send_pool.error());
  bootstrap::Placement placement;
  auto attachment =
      attach_first(place, {**arena, *send_pool}, SharedSettings::of(settings), placement);
  if (!attachment) return error(Operation::join, Cause::system, attachment.error());
  auto channel = ChannelView::of(*attachment);
  if (!channel) return error(Operation::join, Cause::system, channel.error());

  std::shared_ptr<Session> session(
      new Session(std::move(placement), **arena, std::move(*send_pool), std::move(*attachment),
                  std::move(*channel), settings),
      std::mem_fn(&Session::disown));
  const auto started =
      session->progress_thread_.start(std::bind_front(&BackgroundWork::run, &session->background_))
          .and_then([&] { return session->watchdog_.start(session->attachment_); });
  if (!started) return error(Operation::join, Cause::system, started.error());
  return session;
}

Session::Session(bootstrap::Placement placement, Arena& arena, SendPool send_pool, Attachment first,
                 ChannelView channel, const Settings& settings)
    : channel_(std::move(channel)),
      copy_budget_(settings.buffered_bytes),
      copies_(settings.buffered_bytes),
      send_pool_(std::move(send_pool)),
      protocol_(settings.protocol),
      arena_(arena),
      peers_(first.table.ranks.size()),
      settings_(settings),
      restarted_(first.reply.restarted != 0 || placement.restarted),
      job_(std::move(first.table)),
      world_(new Members(Members::Origin::world)),
      watchdog_(*this, std::move(placement), {arena, send_pool_}) {
  make_spare_requests();
  world_->hold();
  for (const wire::PeerId peer : job_.ranks) world_->table.append(peer);
  world_->size = static_cast<int>(job_.ranks.size());
  world_->self = world_->table.rank_of(first.reply.self);
  use(first);
  meet_itself();
}

Session::~Session() {
  region_owner_.retire();
  watchdog_.stop();
  progress_thread_.stop();
  background_.stop();
  world_->release();
}

void Session::disown() {
  if (inherited()) return;
  Lock held(lock_);
  disowned_ = true;
  for (Spares& spares : spares_) handle_count_ -= std::exchange(spares, {}).count;
  unlock_or_destroy(std::move(held));
}

void Session::unlock_or_destroy(Lock held) {
  const bool unused = disowned_ && handle_count_ == 0;
  held.unlock();
  if (unused) delete this;
}

void Session::use(Attachment& attachment) {
  std::swap(attachment_, attachment);
  commands_.start_over();
  reports_.start(attachment_.reply);
  waits_.set_layout(attachment_.reply.cores);
  attachment_.table = {};
  attachment_.channel_file = {};
  attachment_.lending_file = {};
  attachment_.flag_file = {};
}

void Session::meet_itself() {
  const wire::AttachReply& reply = attachment_.reply;
  const wire::EndpointAddress& own = reply.address;
  peers_.acquaint(reply.self, wire::incarnation_of(own.agent, own.slot, own.generation));
}

wire::AttachReply Session::identity() {
  const Lock held(lock_);
  return attachment_.reply;
}

bool Session::lose_agent() {
  const Lock held(lock_);
  if (phase() == Phase::closed) return false;
  progress_.drain();
  attachment_.retire();
  channel_->affinity.go_home();
  fail_unfinished(Cause::agent_lost);
  sent_in_vain_ |= std::exchange(has_sent_, false);
  phase_ = phase() == Phase::attached ? Phase::orphaned : Phase::closed;
  progress_.wake_sleepers();
  return phase() == Phase::orphaned;
}

const Attachment* Session::adopt(Attachment attachment) {
  const Lock held(lock_);
  if (phase() != Phase::orphaned) return nullptr;
  progress_.wake_sleepers();
  // It would otherwise sleep on in the old channel.
  channel_->call_progress_thread();
  channel_.switch_to(attachment);
  const wire::EndpointAddress former = attachment_.reply.address;
  use(attachment);
  peers_.start_over();
  const wire::AttachReply& reply = attachment_.reply;
  if (!reply.address.agent.shares_ledger_with(former.agent)) {
    names_date_from_ = Epoch{epoch().value + 1};
    peers_.forget_peers();
    peers_.acquaint(reply.self, wire::incarnation_of(former.agent, former.slot, former.generation));
  }
  has_events_ = false;
  groups_.note_new_agent();
  end_of_grace_ = {};
  epoch_ = Epoch{epoch().value + 1};
  channel_->has_tasks.store(!tasks_.empty());
  note_disturbance();
  closed_.for_each([&](const wire::ClosedRun& run) {
    write(wire::CloseContextsCommand{.first = run.first, .last = run.last, .value = run.value});
  });
  if (!receiving_) write(wire::StopReceivingCommand{});
  phase_ = Phase::attached;
  return &attachment_;
}

void Session::fail_unfinished(Cause cause) {
  commands_.abandon();
  reports_.stop();
  for (std::uint32_t id = 0; id < requests_.capacity(); ++id) {
    RequestState& request = requests_[{id}];
    request.claims = false;
    if (request.finished() || request.owner == Owner::task ||
        request.id == reports_.placer().placing())
      continue;
    request.matched = false;
    request.completion = {};
    finish(request, cause);
  }
  tasks_.wake_all();
  progress_.delegate_due_tasks();
  progress_.publish_news();
}

void Session::refuse_messages() {
  // A message that has arrived still goes to a receive that waits for it.
  Lock held = lock_with_all_reports(sizeof(wire::StopReceivingCommand));
  receiving_ = false;
  if (phase() == Phase::attached) write(wire::StopReceivingCommand{});
}

/// The agent takes the commands of different endpoints in no order, so it might otherwise accept a
/// send that was posted after this call had returned.
Result<> Session::stop_receiving() {
  refuse_messages();
  if (!await_echo()) return error(Operation::leave, Cause::agent_lost);
  await_leaving();
  return {};
}

bool Session::await_echo() {
  Lock held(lock_);
  const Epoch asked_in = epoch();
  const std::uint64_t echo = reports_.ask_for_echo();
  held.unlock();
  bool has_lost_agent = false;
  const auto is_decided = [&] {
    const Lock again(lock_);
    has_lost_agent = phase() == Phase::orphaned || epoch() != asked_in;
    // After a farewell the agent takes no command, and the leave may be waiting for this thread.
    return has_lost_agent || phase() != Phase::attached || reports_.has_heard(echo) || is_starved();
  };
  wait_until(is_decided, Deadline(forever));
  return !has_lost_agent;
}

bool Session::has_stopped_receiving() {
  const Lock held(lock_);
  return !receiving_;
}

Result<> Session::leave() {
  const std::lock_guard only_one(leave_mutex_);
  if (phase() == Phase::closed) return leave_result_;
  takes_copies_ = false;
  const Instant called_at = Clock::now();
  // A broken group's word of the culprit may still be waiting for a link. A partner that heard of
  // this leave first would blame the leaver. The wait fits into what a leave has left of its 5 s.
  constexpr TimeLimit time_to_pass_on_blame = at_most(250ms);
  wait_until([&] { return awaited_by_leave_ == 0; }, Deadline(time_to_pass_on_blame));
  refuse_messages();
  Result<> flushed = finish_sending();
  Result<> left = say_farewell(Clock::now() - called_at, !flushed);
  watchdog_.stop();
  progress_thread_.stop();
  background_.stop();

  GroupLog::Queues freed_without_the_lock;
  Lock held(lock_);
  attachment_.retire();
  fail_unfinished(Cause::closed);
  phase_ = Phase::closed;
  freed_without_the_lock = groups_.note_leave();
  progress_.finish_tasks(held);
  progress_.wake_sleepers();
  if (left) left = steps_.outcome();
  leave_result_ = std::move(flushed ? left : flushed);
  return leave_result_;
}

/// The farewell cancels what is unfinished, so no loss may cut the other sends short.
Result<> Session::finish_sending() {
  {
    const Lock held(lock_);
    buffered_.prepare_to_leave();
  }
  const Deadline usual_end(at_most(200ms));
  Result<> flushed = flush(usual_end, forever);
  // Other members may still need the last messages of a collective that has succeeded here.
  const auto steps_have_ended = [&] { return steps_.have_ended(); };
  if (flushed && wait_until(steps_have_ended, usual_end)) return flushed;
  // A receiver may be waiting for another message first, and must hear that none will come.
  takes_sends_ = false;
  notify(epoch(), wire::FlushCommand{.is_last = 1});
  Result<> rest = flush(Deadline(forever), forever);
  wait_until(steps_have_ended, Deadline(forever));
  return std::move(flushed || flushed.error().cause == Cause::timed_out ? rest : flushed);
}

Result<> Session::say_farewell(Duration flush_time, bool flush_failed) {
  wire::LeaveCommand command{.flush_failed = flush_failed,
                             .flush_ms = wire::in_age_units(flush_time)};
  Lock held = lock_with_room(sizeof(command));
  if (phase() == Phase::orphaned) {
    phase_ = Phase::closed;
    return error(Operation::leave, Cause::agent_lost);
  }
  // An error may name any rank of the job.
  RequestState& request = submit({Operation::leave, world_, any_source}, command, {});
  commands_.close();
  phase_ = Phase::leaving;
  const bool sent_in_vain = sent_in_vain_;
  held.unlock();
  wait(request);
  if (sent_in_vain) {
    return error(Operation::leave,
                 Refusal{Cause::agent_lost, "what was sent before that may have been dropped"});
  }
  if (request.cause != Cause::none) return tl::unexpected(request.error());
  return {};
}

void Session::await_leaving() {
  wait_until([&] { return phase() != Phase::leaving; }, Deadline(forever));
}

}  // namespace orrery::rank
