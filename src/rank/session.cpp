// A session's life: attaching, losing and regaining an agent, and leaving.
#include "rank/session.hpp"

#include "base/settings.hpp"
#include "rank/courtesy.hpp"

namespace orrery::rank {
namespace {

/// Asks again for a while if the agent is on its way out or being replaced.
Outcome<Attachment> attach_first(const Session::Placer& place, const Arena& arena,
                                 const StatusPage& status, SharedSettings settings,
                                 bootstrap::Placement& placement) {
  std::optional<Deadline> deadline;
  for (bool placed = false;; placed = placement.slot != wire::no_slot) {
    if (!placed) {
      auto found = place();
      if (!found) return tl::unexpected(found.error());
      placement = std::move(*found);
    }
    auto attachment = attach(placement, arena, status, {.settings = settings});
    if (attachment) return std::move(*attachment);
    if (!deadline) deadline.emplace(lease_duration);
    if (attachment.error().lasting || deadline->passed()) {
      return tl::unexpected(attachment.error().reason);
    }
    std::this_thread::sleep_for(20ms);
  }
}

/// A small arena is left to the application.
ByteSpan memory_for_bouncing(Arena& arena) {
  return arena.bytes().size() >= gibibyte ? arena.take(BounceBuffers::total_bytes) : ByteSpan{};
}

}  // namespace

Result<std::shared_ptr<Session>> Session::open(const Placer& place) {
  const auto settings = Settings::from_environment();
  if (!settings) return error(Operation::join, Cause::bad_setting, settings.error());
  const auto arena = Arena::of_this_process(Operation::join);
  if (!arena) return tl::unexpected(arena.error());
  auto status = StatusPage::create();
  if (!status) return error(Operation::join, Cause::system, status.error());
  bootstrap::Placement placement;
  auto attachment = attach_first(place, **arena, *status, SharedSettings::of(*settings), placement);
  if (!attachment) return error(Operation::join, Cause::system, attachment.error());

  std::shared_ptr<Session> session(new Session(std::move(placement), **arena, std::move(*status),
                                               std::move(*attachment), settings->buffered_bytes),
                                   std::mem_fn(&Session::disown));
  const auto started =
      session->progress_thread_.start(std::bind_front(&Session::drain_in_background, session.get()))
          .and_then([&] { return session->keeper_.start(session->attachments_.back()); });
  if (!started) return error(Operation::join, Cause::system, started.error());
  // Only now, so that the library's threads keep their priority.
  if (settings->give_way) give_way_to_agent();
  return session;
}

Session::Session(bootstrap::Placement placement, Arena& arena, StatusPage status, Attachment first,
                 std::uint64_t buffered_bytes)
    : status_(std::move(status)),
      copy_budget_(buffered_bytes),
      copies_(buffered_bytes),
      bounce_buffers_(memory_for_bouncing(arena)),
      restarted_(first.reply.restarted != 0),
      job_(std::move(first.table)),
      world_(new Members(Members::Origin::world)),
      keeper_(*this, std::move(placement), arena, status_) {
  world_->hold();
  for (const wire::PeerId peer : job_.ranks) world_->table.append(peer);
  world_->size = static_cast<int>(job_.ranks.size());
  world_->self = world_->table.rank_of(first.reply.self);
  use(std::move(first), false);
}

Session::~Session() {
  keeper_.stop();
  progress_thread_.stop();
  Arena::give_back(bounce_buffers_.memory());
  world_->release();
}

void Session::disown() {
  if (inherited()) return;
  Lock held(lock_);
  disowned_ = true;
  unlock_or_destroy(std::move(held));
}

void Session::unlock_or_destroy(Lock held) {
  const bool unused = disowned_ && handle_count_ == 0;
  held.unlock();
  if (unused) delete this;
}

void Session::use(Attachment attachment, bool survivor) {
  attachment.table = {};
  const Attachment& current = attachments_.emplace_back(std::move(attachment));
  channel_ = &current.channel();
  machine_ = current.reply.self.machine;
  commands_.emplace(*channel_, current.doorbell);
  reports_.emplace(channel_->reports.view());
  engine_.emplace(static_cast<RankHost&>(*this), static_cast<PairOpener&>(*this), channel_->usage,
                  core::RankEngine::Options{.self = current.reply.self, .survivor = survivor});
  if (current.reply.tracing != 0) engine_->tracer().start(*this);
  next_report_ = &reports_->next_word();
  polled_channel_ = channel_;
  layout_ = current.reply.cores;
}

/// Nothing touches a buffer afterwards, neither here nor from another rank.
void Session::end_attachment(Cause cause) {
  engine_.reset();
  busy_ = false;
  local_regions_.forget_all();
  for (std::uint32_t id = 0; id < requests_.capacity(); ++id) {
    RequestState& request = requests_[{id}];
    request.claims = false;
    if (request.finished()) continue;
    request.matched = false;
    request.completion = {};
    finish(request, cause);
  }
  publish_news();
}

wire::AttachReply Session::identity() {
  const Lock held(lock_);
  return attachments_.back().reply;
}

bool Session::lose_agent() {
  const Lock held(lock_);
  if (phase() == Phase::closed) return false;
  attachments_.back().retire();
  key_words_.revoke_all();
  // Each pass takes up to a ring's worth, and nobody writes any more.
  read_reports();
  end_attachment(Cause::agent_lost);
  phase_ = phase() == Phase::attached ? Phase::orphaned : Phase::closed;
  wake_sleepers();
  return phase() == Phase::orphaned;
}

const Attachment* Session::adopt(Attachment attachment) {
  const Lock held(lock_);
  if (phase() != Phase::orphaned) return nullptr;
  wake_sleepers();
  use(std::move(attachment), true);
  peers_.start_over();
  has_events_ = false;
  epoch_ = Epoch{epoch().value + 1};
  ++disturbances_;
  phase_ = Phase::attached;
  drain();
  return &attachments_.back();
}

Result<> Session::leave() {
  const std::lock_guard only_one(leave_mutex_);
  if (phase() == Phase::closed) return {};
  if (const Lock held(lock_); phase() == Phase::attached) {
    engine_->stop_receiving();
    note_work();
  }
  const Instant called_at = Clock::now();
  // The farewell cancels what is unfinished, so no loss may cut the other sends' time short.
  const Result<> flushed = flush(Deadline(forever), Deadline(forever));
  const Result<> left = say_farewell(Clock::now() - called_at, !flushed);
  keeper_.stop();
  progress_thread_.stop();

  const Lock held(lock_);
  attachments_.back().retire();
  end_attachment(Cause::closed);
  phase_ = Phase::closed;
  wake_sleepers();
  return flushed ? left : flushed;
}

Result<> Session::say_farewell(Duration flush_time, bool flush_failed) {
  wire::LeaveCommand command{
      .flush_failed = flush_failed,
      .flush_ms = static_cast<std::uint16_t>(std::min<Duration>(flush_time, 1min) / 1ms)};
  Lock held = lock_with_room(sizeof(command));
  if (phase() == Phase::orphaned) {
    phase_ = Phase::closed;
    return error(Operation::leave, Cause::agent_lost);
  }
  key_words_.revoke_all();
  // An error may name any rank of the job.
  RequestState& request = begin({Operation::leave, world_, any_source});
  command.request = request.id;
  engine_->leave(command);
  note_work();
  phase_ = Phase::leaving;
  held.unlock();
  wait(request);
  if (request.cause != Cause::none) return tl::unexpected(request.error());
  return {};
}

void Session::await_leaving() {
  wait_until([&] { return phase() != Phase::leaving; }, Deadline(forever));
}

}  // namespace orrery::rank
