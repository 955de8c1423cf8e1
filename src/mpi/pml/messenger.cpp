#include "mpi/pml/messenger.hpp"

#include <algorithm>

#include "base/coarse_clock.hpp"
#include "mpi/coll/block.hpp"
#include "mpi/numbers.hpp"
#include "wire/contexts.hpp"

namespace orrery::mpi::pml {
namespace {

/// The caller holds it, and the program has no request for it.
Transfer* make_carrier(const Call& call) {
  auto* carrier = new Transfer(call, false);
  carrier->activate();
  carrier->hold();
  carrier->disown();
  return carrier;
}

/// The messenger keeps no account of such a call beside its table.
bool is_between_ranks(const Call& call) {
  return !is_collective(call.tag) && !is_send_to_itself(call);
}

/// The local group of an intercommunicator has its identity, but none of the program's calls.
bool is_whole(MPI_Comm comm) {
  return OMPI_COMM_IS_INTER(comm) ||
         std::ssize(Communicator::of(comm)->members()) == ompi_comm_size(comm);
}

/// Keeps Open MPI from giving out the number of a communicator that it is destroying.
/// The farewell takes the stand-in out of the table again, and none may be put there after that.
void retire_number(MPI_Comm comm) {
  if (ompi_mpi_state >= OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT) return;
  opal_pointer_array_set_item(&ompi_mpi_communicators, static_cast<int>(ompi_comm_get_cid(comm)),
                              MPI_COMM_NULL);
  store_number(comm, static_cast<std::uint32_t>(MPI_UNDEFINED));
}

}  // namespace

/// Holds the lock, and afterwards completes the transfers that have ended meanwhile.
class Messenger::Visit {
 public:
  explicit Visit(Messenger& messenger) : messenger_(messenger), held_(messenger.lock_) {}
  Visit(Messenger& messenger, std::try_to_lock_t only_try)
      : messenger_(messenger), held_(messenger.lock_, only_try) {}
  ~Visit() {
    if (!held_ || messenger_.first_ended_ == nullptr) return;
    Transfer* next = std::exchange(messenger_.first_ended_, nullptr);
    held_.unlock();
    while (Transfer* transfer = next) {
      next = std::exchange(transfer->next_ended, nullptr);
      transfer->complete();
      transfer->let_go();
    }
  }

  explicit operator bool() const { return held_.owns_lock(); }

 private:
  Messenger& messenger_;
  std::unique_lock<ThreadLock> held_;
};

/// The claims of rejected messages must outlast the leave, which fails their sends.
Messenger::~Messenger() {
  static_cast<void>(endpoint_.leave());
}

Result<> Messenger::meet(std::span<const Address> addresses) {
  const Visit visit(*this);
  return endpoint_.group(wire::fabric_notice_context, addresses).map([&](Group world) {
    peers_.emplace(endpoint_, std::move(world));
  });
}

bool Messenger::add(MPI_Comm comm) {
  const Visit visit(*this);
  std::unique_ptr<Communicator> made = Communicator::create(comm, *peers_, generations_, groups_);
  if (made == nullptr) return false;
  made->failures_before_making = failures_;
  if (OMPI_COMM_IS_INTER(comm) && Communicator::of(comm->c_local_comm) != nullptr) {
    Communicator::of(comm->c_local_comm)->share_fate_of(*made, *peers_);
  }
  comm->c_pml_comm = reinterpret_cast<mca_pml_comm_t*>(made.get());
  ORRERY_INVARIANT(!communicators_.contains(comm));
  tenancies_.insert(made->tenancy());
  collective_contexts_.take(made->group_for_collectives().context());
  communicators_[comm] = std::move(made);
  return true;
}

void Messenger::remove(MPI_Comm comm) {
  const Visit visit(*this);
  if (Communicator::of(comm) == nullptr) return;
  take_news();
  const Communicator& home = *Communicator::of(comm);
  home.discard_messages(*peers_);
  freed_.insert(home.mailbox());
  past_forks_.add(home.identity(), home.forks);
  tenancies_.extract(home.tenancy());
  collective_contexts_.give_back(home.group_for_collectives().context(), home.broken());
  // The context of broken collectives stays closed, and would come round again with the number.
  if (home.broken() ||
      home.failures_after_making.value_or(failures_) != home.failures_before_making) {
    retire_number(comm);
  }
  communicators_.erase(comm);
  comm->c_pml_comm = nullptr;
}

bool Messenger::has_communicator(std::uint32_t number) {
  const Visit visit(*this);
  return find(number) != nullptr;
}

std::uint32_t Messenger::first_fit_number(MPI_Comm made, std::uint32_t least) {
  const Visit visit(*this);
  for (;; least += numbers_per_context - least % numbers_per_context) {
    const Tenancy wanted = tenancy_of(made, least);
    const auto tenant = tenancies_.lower_bound({wanted.first, 0});
    if (tenant == tenancies_.end() || tenant->first != wanted.first || *tenant == wanted)
      return least;
  }
}

bool Messenger::would_share_collectives(MPI_Comm made, std::uint32_t number) {
  const Visit visit(*this);
  return collective_contexts_.is_taken(next_collective_context(made, number, generations_));
}

bool Messenger::try_to_send_at_once(const Call& call) {
  const coll::Block data(call.buffer, call.count, call.type);
  if (call.kind != Call::Kind::send || call.peer == MPI_PROC_NULL ||
      !is_buffer_only(call, data.bytes()) || !(data.is_empty() || data.is_contiguous())) {
    return false;
  }
  const Communicator& home = *Communicator::of(call.comm);
  if (!is_plain(call)) {
    const Visit visit(*this);
    if (is_of_schedule(call.tag)) step_has_ended_.store(true, std::memory_order_relaxed);
    if (home.refuses(call.peer, call.tag, *peers_)) return false;
  }
  return home.group()
      .send_buffered(Rank{call.peer}, home.tag_for(call.tag), {data.first_byte(), data.bytes()},
                     {.immediate = home.stamp_for(call.tag)})
      .has_value();
}

bool Messenger::is_plain(const Call& call) {
  if (coarse_now() != news_taken_at_.load() || windows_have_losses()) [[unlikely]] {
    const Visit visit(*this);
    take_recent_news();
  }
  return !has_losses_ && is_between_ranks(call);
}

/// Open MPI passes MPI_PROC_NULL on only from a blocking collective among a graph's neighbours.
void Messenger::start(Transfer& transfer) {
  transfer.activate();
  if (transfer.call().peer == MPI_PROC_NULL) return transfer.complete();
  if (transfer.needs_carrier()) return start_carrier(transfer);
  if (transfer.prepare()) {
    post(transfer);
    return;
  }
  if (transfer.spoils_collective())
    revoke_collectives(transfer.call().comm, transfer.req_status.MPI_ERROR);
  transfer.complete();
}

/// Where the communicator is broken, the post refuses the transfer.
void Messenger::start_collective(Transfer& transfer,
                                 const std::function<Request(const Group&)>& start) {
  transfer.activate();
  const Communicator& home = transfer.communicator();
  if (!home.broken()) transfer.adopt(start(home.group_for_collectives()));
  post(transfer);
}

/// The carrier has a copy of the data, and nobody waits for it. So if it can't be posted, that is
/// the error of the program's own request.
void Messenger::start_carrier(Transfer& transfer) {
  const Call& call = transfer.call();
  Transfer* carrier = make_carrier(call);
  if (would_fail(call.comm, call.peer, call.tag)) {
    transfer.req_status.MPI_ERROR = error_of_loss;
  } else if (!carrier->prepare() || post(*carrier) == Transfer::Posted::ended) {
    transfer.req_status.MPI_ERROR = carrier->req_status.MPI_ERROR;
  }
  carrier->let_go();
  transfer.complete();
}

bool Messenger::send_copy(const Call& call) {
  Transfer* carrier = make_carrier(call);
  const bool is_posted = carrier->prepare_copy() && (post(*carrier) != Transfer::Posted::ended ||
                                                     carrier->req_status.MPI_ERROR == MPI_SUCCESS);
  carrier->let_go();
  return is_posted;
}

Transfer::Posted Messenger::post(Transfer& transfer) {
  transfer.hold();
  if (is_plain(transfer.call()) && !transfer.has_copy()) {
    const Transfer::Posted posted = post_without_lock(transfer);
    if (posted != Transfer::Posted::no_room) return posted;
  }
  for (;; opal_progress()) {
    const Transfer::Posted posted = try_to_post(transfer);
    if (posted != Transfer::Posted::no_room) return posted;
  }
}

/// Whoever takes in the first loss sets the flag before it searches the table. So it either finds
/// this transfer, or the flag is seen here.
Transfer::Posted Messenger::post_without_lock(Transfer& transfer) {
  const auto posted =
      under_way_.add(transfer) && !has_losses_ ? transfer.post() : Transfer::Posted::no_room;
  switch (posted) {
    case Transfer::Posted::under_way: transfer.leave_alone(); break;
    case Transfer::Posted::ended: finish(transfer); break;
    case Transfer::Posted::no_room: under_way_.remove(transfer); break;
  }
  return posted;
}

/// Buffer-only sends take some of the endpoint's requests too. Those come back without the
/// program's help, so it is worth waiting for room unless the program holds most of them itself.
Transfer::Posted Messenger::try_to_post(Transfer& transfer) {
  const Visit visit(*this);
  // A program that frees its requests may never wait.
  if (under_way_.has_many_unannounced() || transfer.has_copy()) collect_all();
  take_recent_news();
  under_way_.add(transfer);
  auto posted = Transfer::Posted::ended;
  if (transfer.communicator().refuses(transfer.call().peer, transfer.call().tag, *peers_)) {
    transfer.abandon(error_of_loss);
  } else if (under_way_.size() > TransferTable::limit && transfer.is_message()) {
    posted = Transfer::Posted::no_room;
  } else {
    posted = transfer.post();
  }
  if (posted != Transfer::Posted::under_way) under_way_.remove(transfer);
  if (posted == Transfer::Posted::no_room) {
    if (under_way_.size() < wire::request_limit / 2) return posted;
    transfer.abandon(MPI_ERR_NO_MEM);
    posted = Transfer::Posted::ended;
  }
  account_for(transfer, true);
  posted == Transfer::Posted::ended ? conclude(transfer) : transfer.leave_alone();
  return posted;
}

/// Programs look only once whether a send to themselves was cancelled, and receive it if not. So
/// that is decided here, which waits for no other rank.
void Messenger::cancel(Transfer& transfer) {
  transfer.hold();
  begin_cancel(transfer);
  while (transfer.sends_to_itself() && may_yet_be_cancelled(transfer)) opal_progress();
  transfer.let_go();
}

void Messenger::begin_cancel(Transfer& transfer) {
  const Visit visit(*this);
  const auto is_meant = [&](const Transfer& other) { return &other == &transfer; };
  if (!under_way_.attend_to(transfer.cookie(), is_meant)) return transfer.cancel_if_rejected();
  transfer.cancel();
  transfer.leave_alone();
}

/// Another thread may have ended the transfer, and have yet to complete it.
bool Messenger::may_yet_be_cancelled(Transfer& transfer) {
  const Visit visit(*this);
  return transfer.is_under_way() ? unclaimed_.contains(transfer.serial()) : !has_ended(&transfer);
}

int Messenger::progress() {
  const Visit visit(*this, std::try_to_lock);
  if (!visit || !peers_) return 0;
  if (step_has_ended_) step_has_ended_.store(false, std::memory_order_relaxed);
  take_recent_news();
  if (progress_made_at_.load() != news_taken_at_.load()) progress_made_at_ = news_taken_at_.load();
  return static_cast<int>(collect());
}

Messenger::Turn Messenger::wait(Transfer* only, Timeout timeout) {
  if (step_has_ended_ || must_poll(only)) return Turn::declined;
  if (only != nullptr && !must_watch_all()) return attend(*only, timeout);
  const Visit visit(*this);
  if (collect(timeout) == 0) return Turn::fruitless;
  if (has_freed_receives) collect_all();
  return Turn::fruitful;
}

/// That loop serves one thread at a time. It still runs in each tick, for the work of others.
bool Messenger::needs_progress_loop() const {
  return step_has_ended_ || must_watch_all() || companion != nullptr ||
         coarse_now() != progress_made_at_.load();
}

bool Messenger::test(Transfer& transfer) {
  if (needs_progress_loop()) return false;
  attend(transfer, {});
  return true;
}

Messenger::Turn Messenger::attend(Transfer& transfer, Timeout timeout) {
  if (!under_way_.try_to_attend(transfer)) return Turn::declined;
  const bool has_outcome = (timeout == Timeout{} || transfer.wait(timeout)) && transfer.settle();
  has_outcome ? finish(transfer) : transfer.leave_alone();
  return has_outcome ? Turn::fruitful : Turn::fruitless;
}

void Messenger::finish(Transfer& transfer) {
  const bool needs_lock = transfer.req_status.MPI_ERROR != MPI_SUCCESS || has_losses_ ||
                          !is_between_ranks(transfer.call());
  under_way_.remove(transfer);
  if (needs_lock) {
    const Visit visit(*this);
    return conclude(transfer);
  }
  transfer.complete();
  transfer.let_go();
}

bool Messenger::enter_collective(MPI_Comm comm, bool may_wait, bool is_landmark) {
  for (Communicator& home = *Communicator::of(comm);; opal_progress()) {
    const Visit visit(*this);
    take_recent_news();
    if (home.broken()) return false;
    home.must_hold_call =
        home.skipped_calls.is_in_doubt() || home.held_calls != home.released_calls;
    if (home.must_hold_call && may_wait) continue;
    home.skipped_calls.note_entry(is_landmark);
    look_for_deserter(home);
    return !home.broken();
  }
}

bool Messenger::may_release(MPI_Comm comm, std::uint64_t held_call) {
  const Visit visit(*this);
  const Communicator& home = *Communicator::of(comm);
  ORRERY_INVARIANT(home.released_calls <= held_call && held_call < home.held_calls);
  return home.released_calls == held_call && (home.broken() || !home.skipped_calls.is_in_doubt());
}

void Messenger::settle_freed_receives() {
  if (!has_freed_receives) return;
  const Visit visit(*this);
  collect_all();
}

/// The argument that was refused may be the communicator.
void Messenger::skip_collective(MPI_Comm comm, bool is_landmark,
                                std::optional<std::uint64_t> calls) {
  const Visit visit(*this);
  if (!communicators_.contains(comm) || Communicator::of(comm)->broken()) return;
  Communicator& home = *Communicator::of(comm);
  if (calls && *calls != home.skipped_calls.calls()) return;
  const Skip skip = home.skipped_calls.make_own(home.identity(), is_landmark);
  peers_->tell(home.members(), skip);
  take_skip(skip, peers_->world().rank());
}

Route Messenger::take_fork(MPI_Comm comm, Route route) {
  const Visit visit(*this);
  Communicator& home = *Communicator::of(comm);
  const Route former = home.forks.take(route);
  compare_forks(home);
  return former;
}

void Messenger::revoke_collectives(MPI_Comm comm, int error) {
  const Visit visit(*this);
  revoke_for_own_error(*Communicator::of(comm), error);
}

bool Messenger::would_fail(MPI_Comm comm, int rank, int tag) {
  const Visit visit(*this);
  take_recent_news();
  if (!Communicator::of(comm)->refuses(rank, tag, *peers_)) return false;
  ++failures_;
  return true;
}

bool Messenger::refuses(MPI_Comm comm, int rank, int tag) {
  if (!would_fail(comm, rank, tag)) return false;
  note_report(comm, rank, tag);
  return true;
}

/// The communicator of a nonblocking collective may have been freed by now.
void Messenger::note_report(MPI_Comm comm, int rank, int tag) {
  const Visit visit(*this);
  if (!communicators_.contains(comm)) return;
  take_news();
  Communicator& home = *Communicator::of(comm);
  home.note_report(rank, tag, *peers_);
  ++failures_;
  if (!home.is_only_revoked() && (home.broken() || peers_->any_lost())) has_told_of_loss_ = true;
}

void Messenger::note_error() {
  const Visit visit(*this);
  if (!peers_->blamed_ranks().empty()) has_told_of_loss_ = true;
}

/// Only a claim that waits can see past the cap on envelopes.
Result<Claim*> Messenger::claim(MPI_Comm comm, int rank, int tag) {
  const Visit visit(*this);
  Communicator& home = *Communicator::of(comm);
  auto claim = home.group().claim(source_of(rank), home.filter_for(tag));
  if (!claim && claim.error().cause == Cause::envelope_limit)
    claim = home.group().claim(source_of(rank), home.filter_for(tag), std::chrono::seconds(1));
  if (!claim) return tl::unexpected(claim.error());
  if (claim->message().peer == home.group().rank()) unclaimed_.erase(claim->message().immediate);
  auto kept = std::make_unique<Claim>(std::move(*claim));
  Claim* address = kept.get();
  home.claims.emplace(address, std::move(kept));
  return address;
}

bool Messenger::is_from_lost_rank(MPI_Comm comm, const Completion& message) {
  if (!has_overruled_agent_) return false;
  const Visit visit(*this);
  return drop_messages_if_lost(*Communicator::of(comm), message.peer.value);
}

Claim Messenger::take_back(MPI_Comm comm, const Claim* claim) {
  const Visit visit(*this);
  const auto kept = Communicator::of(comm)->claims.extract(claim);
  ORRERY_INVARIANT(!kept.empty());
  return std::move(*kept.mapped());
}

std::vector<Rank> Messenger::lost_ranks() {
  const Visit visit(*this);
  take_news();
  return peers_->lost_ranks();
}

bool Messenger::has_died(Rank rank) {
  const Visit visit(*this);
  return peers_->has_died(rank);
}

bool Messenger::divided(std::span<const Rank> ranks) {
  const Visit visit(*this);
  take_news();
  return peers_->divided(ranks);
}

Request Messenger::trade(Rank to, Rank from, Tag tag, std::uint64_t value) {
  const Visit visit(*this);
  return peers_->trade(to, from, tag, value);
}

bool Messenger::has_receives() {
  const Visit visit(*this);
  collect_all();
  return !under_way_.select(std::mem_fn(&Transfer::receiving)).empty();
}

bool Messenger::finish_sends() {
  const Visit visit(*this);
  collect_all();
  take_news();
  discard_unwanted_messages(false);
  const Result<> flushed = endpoint_.flush({});
  return (!flushed && flushed.error().cause == Cause::timed_out) ||
         !under_way_.select(std::mem_fn(&Transfer::sending)).empty();
}

bool Messenger::wind_down() {
  const Visit visit(*this);
  // Otherwise each batch of cancelled receives would cost a walk over all the rest.
  collect_all();
  take_news();
  if (under_way_.size() == 0 && !peers_->notifying()) return false;
  under_way_.for_each(std::mem_fn(&Transfer::receiving), [](Transfer& receive) {
    receive.cancel();
    receive.leave_alone();
  });
  discard_unwanted_messages(true);
  return true;
}

void Messenger::discard_unwanted_messages(bool of_farewell) {
  for (const auto& [comm, communicator] : communicators_) {
    communicator->discard_messages(*peers_, of_farewell || comm != MPI_COMM_WORLD);
    communicator->discard_claims(*peers_);
  }
}

void Messenger::discard_late_messages() {
  const Visit visit(*this);
  take_news();
  for (const Mailbox mailbox : freed_) {
    const Communicator* heir = find(mailbox.number);
    if (heir == nullptr || heir->mailbox() != mailbox) discard_messages(mailbox, *peers_);
  }
}

/// While a number is being chosen, or after that has failed, Open MPI's table has the parent there.
const Communicator* Messenger::find(std::uint32_t number) const {
  const auto found = communicators_.find(ompi_comm_lookup(number));
  const bool real = found != communicators_.end() && ompi_comm_get_cid(found->first) == number;
  return real ? found->second.get() : nullptr;
}

std::size_t Messenger::collect(Timeout timeout) {
  TransferTable::Cookies room;  // NOLINT(*-member-init): it is filled at once.
  const auto cookies = under_way_.take_finished(endpoint_, room, timeout);
  for (const std::uint64_t cookie : cookies) {
    if (cookie == news_cookie) take_news();
    Transfer* transfer = under_way_.try_to_attend(cookie);
    if (transfer == nullptr) continue;
    const bool has_outcome = transfer->settle();
    has_outcome ? under_way_.remove(*transfer) : transfer->leave_alone();
    if (has_outcome) conclude(*transfer);
  }
  return cookies.size();
}

void Messenger::collect_all() {
  while (collect() == std::tuple_size_v<TransferTable::Cookies>) {
  }
}

/// The endpoint reports a loss before what that has failed.
void Messenger::conclude(Transfer& transfer) {
  if (transfer.receiving() && !transfer.failed_for_loss() &&
      drop_messages_if_lost(transfer.communicator(), transfer.req_status.MPI_SOURCE))
    transfer.abandon(error_of_loss);
  if (transfer.failed_for_loss()) take_news();
  end(transfer);
}

void Messenger::take_recent_news() {
  const Instant now = coarse_now();
  const Instant before = news_taken_at_;
  if (now != before) news_taken_at_ = now;
  if (now != before || windows_have_losses()) take_news();
  constexpr Duration time_to_stall = std::chrono::milliseconds(500);
  if (now.time_since_epoch() / time_to_stall != before.time_since_epoch() / time_to_stall)
    tell_of_stalled_forks();
}

bool Messenger::windows_have_losses() const {
  const Companion* windows = companion;
  return windows != nullptr && windows->has_losses();
}

/// The windows hear of a loss before any call can report it.
void Messenger::take_news() {
  const Peers::News news = peers_->take_news(windows_have_losses() ? companion.load()->take_losses()
                                                                   : std::vector<Loss>{});
  if (news.losses) has_losses_ = true;
  if (!news.verdicts.empty() && companion != nullptr) companion.load()->adopt(news.verdicts);
  for (const Rejection& rejection : news.rejections) serve(rejection);
  for (const Revocation& revocation : news.revocations) revoke(revocation);
  for (const auto& [member, skip] : news.skips) take_skip(skip, member);
  for (const auto& [member, fork] : news.forks) hear_of_fork(fork, member);
  if (news.losses || !news.revocations.empty()) collective_contexts_.note_failure();
  if (!news.losses) return;
  loss_message_.add(peers_->blamed_ranks());
  for (const auto& [comm, communicator] : communicators_) communicator->review(*peers_);
  abandon_broken_collectives();
  if (news.overrules_agent) overrule_agent();
}

/// A receive from any source may have matched a survivor's message, so it is only cancelled.
void Messenger::overrule_agent() {
  has_overruled_agent_ = true;
  const auto is_doomed = [&](const Transfer& transfer) {
    return transfer.communicator().refuses(transfer.call().peer, transfer.call().tag, *peers_);
  };
  under_way_.for_each(is_doomed, [&](Transfer& transfer) {
    if (transfer.call().peer != MPI_ANY_SOURCE) return end_for_loss(transfer);
    transfer.fail_unless_matched();
    transfer.leave_alone();
  });
}

bool Messenger::drop_messages_if_lost(const Communicator& home, int rank) {
  if (!has_overruled_agent_ || rank < 0 || !peers_->is_lost(home.in_world(rank))) return false;
  home.discard_messages_from(Rank{rank}, *peers_);
  return true;
}

/// Unless a loss has sent the receiver to MPI_Finalize, it has freed the communicator.
void Messenger::serve(const Rejection& rejection) {
  const auto is_meant = [&](const Transfer& send) { return send.serial() == rejection.serial; };
  under_way_.for_each(is_meant, [&](Transfer& send) {
    send.take_rejection(peers_->any_lost() ? error_of_loss : MPI_ERR_COMM);
    under_way_.remove(send);
    end(send);
  });
  peers_->confirm(rejection);
}

Communicator* Messenger::find_by_identity(std::uint64_t identity) {
  for (const auto& [comm, home] : communicators_) {
    if (home->identity() == identity && is_whole(comm)) return home.get();
  }
  return nullptr;
}

void Messenger::take_skip(const Skip& skip, Rank member) {
  Communicator* home = find_by_identity(skip.communicator);
  if (home == nullptr) return;
  home->skipped_calls.note(skip, member, home->members().size());
  look_for_deserter(*home);
}

/// A member tells those whose messages it waits for. In one of Orrery's collectives it tells the
/// next member, since somewhere round the ring that is one which has gone another way.
void Messenger::tell_of_stalled_forks() {
  std::set<const Communicator*> stalled;
  for (const auto& [comm, home] : communicators_) {
    if (home->is_at_fork && is_whole(comm) && home->forks.has_just_stalled())
      stalled.insert(home.get());
  }
  if (stalled.empty()) return;
  const auto is_awaited = [&](const Transfer& transfer) {
    return is_collective(transfer.call().tag) && stalled.contains(&transfer.communicator());
  };
  std::set<std::pair<const Communicator*, Rank>> told;
  under_way_.for_each(is_awaited, [&](Transfer& transfer) {
    const Call& call = transfer.call();
    const Communicator& home = transfer.communicator();
    const int next = (ompi_comm_rank(call.comm) + 1) % ompi_comm_size(call.comm);
    const Rank other = home.in_world(call.peer >= 0 ? call.peer : next);
    if (told.emplace(&home, other).second)
      peers_->tell(std::span(&other, 1), home.forks.latest(home.identity()));
    transfer.leave_alone();
  });
}

/// The member that tells may be the only one left in a call that the others have finished.
void Messenger::hear_of_fork(const Fork& fork, Rank member) {
  if (Communicator* home = find_by_identity(fork.communicator)) {
    home->forks.hear(fork);
    compare_forks(*home);
  } else if (past_forks_.differ_from(fork)) {
    peers_->tell(std::span(&member, 1), Revocation{fork.communicator, member});
  }
}

void Messenger::compare_forks(Communicator& home) {
  if (!home.forks.find_disagreement() || home.broken()) return;
  opal_output(0, "orrery: the members' lengths or operators differ in a collective");
  revoke_for_own_error(home, MPI_ERR_ARG);
}

void Messenger::look_for_deserter(const Communicator& home) {
  const Revocation revocation{home.identity(), home.skipped_calls.deserter()};
  if (revocation.culprit == no_rank) return;
  peers_->tell(std::span(&revocation.culprit, 1), revocation);
  revoke(revocation);
}

void Messenger::revoke(const Revocation& revocation) {
  bool is_news = false;
  for (const auto& [comm, home] : communicators_) {
    if (home->identity() == revocation.communicator)
      is_news |= home->revoke(revocation.culprit, *peers_);
  }
  if (!is_news) return;
  loss_message_.blame(revocation.culprit);
  abandon_broken_collectives();
}

void Messenger::revoke_for_own_error(Communicator& home, int error) {
  if (home.broken() || home.members().size() == 1) return;
  home.own_error = error;
  revoke({home.identity(), peers_->world().rank()});
}

void Messenger::account_for(const Transfer& transfer, bool has_entered) {
  if (is_of_schedule(transfer.call().tag)) {
    steps_under_way_.store(has_entered ? steps_under_way_ + 1 : steps_under_way_ - 1,
                           std::memory_order_relaxed);
    if (!has_entered) step_has_ended_.store(true, std::memory_order_relaxed);
  }
  if (!transfer.sends_to_itself()) return;
  if (has_entered)
    unclaimed_.insert(transfer.serial());
  else
    unclaimed_.erase(transfer.serial());
}

void Messenger::end_for_loss(Transfer& transfer) {
  if (!transfer.settle()) transfer.abandon(error_of_loss);
  under_way_.remove(transfer);
  end(transfer);
}

/// A collective that has failed frees its buffers without waiting for its other messages, so those
/// end first.
void Messenger::end(Transfer& transfer) {
  account_for(transfer, false);
  if (transfer.req_status.MPI_ERROR != MPI_SUCCESS) has_failed_any_ = true;
  if (transfer.spoils_collective())
    revoke_for_own_error(transfer.communicator(), transfer.req_status.MPI_ERROR);
  if (transfer.failed_for_loss()) {
    Communicator& home = transfer.communicator();
    if (transfer.culprit().value >= 0) loss_message_.blame(home.in_world(transfer.culprit().value));
    if (is_collective(transfer.call().tag) && !home.broken()) {
      home.break_collectives();
      abandon_broken_collectives();
    }
    if (transfer.owned()) {
      // This loss has had its turn with the wildcards. Other failures count once they are reported.
      if (transfer.call().peer == MPI_ANY_SOURCE && !is_collective(transfer.call().tag)) {
        home.note_report(MPI_ANY_SOURCE, transfer.call().tag, *peers_);
      }
      ++failures_;
    }
  }
  ORRERY_INVARIANT(transfer.next_ended == nullptr &&
                   (first_ended_ == nullptr || last_ended_ != &transfer));
  (first_ended_ == nullptr ? first_ended_ : last_ended_->next_ended) = &transfer;
  last_ended_ = &transfer;
}

void Messenger::abandon_broken_collectives() {
  const auto is_doomed = [&](const Transfer& transfer) {
    return transfer.communicator().refuses(MPI_PROC_NULL, transfer.call().tag, *peers_);
  };
  under_way_.for_each(is_doomed, [&](Transfer& transfer) { end_for_loss(transfer); });
}

}  // namespace orrery::mpi::pml
