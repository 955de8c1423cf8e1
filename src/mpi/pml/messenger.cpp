#include "mpi/pml/messenger.hpp"

#include <algorithm>
#include <array>

#include "wire/commands.hpp"
#include "wire/contexts.hpp"

namespace orrery::mpi::pml {
namespace {

/// The rest of the endpoint's requests are for probes, and for what the ranks tell each other.
constexpr std::size_t most_transfers = wire::request_limit - 4096;

}  // namespace

/// Holds the lock, and afterwards completes the transfers that have ended meanwhile.
class Messenger::Visit {
 public:
  explicit Visit(Messenger& messenger) : messenger_(messenger), held_(messenger.mutex_) {}
  Visit(Messenger& messenger, std::try_to_lock_t only_try)
      : messenger_(messenger), held_(messenger.mutex_, only_try) {}
  Visit(const Visit&) = delete;
  Visit& operator=(const Visit&) = delete;
  ~Visit() {
    if (!held_ || messenger_.ended_.empty()) return;
    const std::vector<Transfer*> ended = std::exchange(messenger_.ended_, {});
    held_.unlock();
    for (Transfer* transfer : ended) {
      transfer->complete();
      transfer->let_go();
    }
  }

  explicit operator bool() const { return held_.owns_lock(); }

 private:
  Messenger& messenger_;
  std::unique_lock<std::mutex> held_;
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
  std::unique_ptr<Communicator> made = Communicator::create(comm, *peers_, generations_);
  if (made == nullptr) return false;
  made->failures_before_making = failures_;
  if (OMPI_COMM_IS_INTER(comm) && Communicator::of(comm->c_local_comm) != nullptr) {
    Communicator::of(comm->c_local_comm)->share_fate_of(*made, *peers_);
  }
  comm->c_pml_comm = reinterpret_cast<mca_pml_comm_t*>(made.get());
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
  if (home.failures_after_making.value_or(failures_) != home.failures_before_making) {
    Generations::retire_number(comm);
  }
  communicators_.erase(comm);
  comm->c_pml_comm = nullptr;
}

bool Messenger::has_communicator(std::uint32_t number) {
  const Visit visit(*this);
  return find(number) != nullptr;
}

/// Open MPI passes MPI_PROC_NULL on only from a blocking collective among a graph's neighbours.
void Messenger::start(Transfer& transfer) {
  transfer.activate();
  if (transfer.call().peer == MPI_PROC_NULL) return transfer.complete();
  if (transfer.needs_carrier()) return start_carrier(transfer);
  if (!transfer.prepare()) return transfer.complete();
  post(transfer);
}

/// The carrier has a copy of the data, and nobody waits for it. So if it can't be posted, that is
/// the error of the program's own request.
void Messenger::start_carrier(Transfer& transfer) {
  const Call& call = transfer.call();
  auto* carrier = new Transfer(call, false);
  carrier->activate();
  carrier->hold();
  carrier->disown();
  if (would_fail(call.comm, call.peer, call.tag)) {
    transfer.req_status.MPI_ERROR = error_of_loss;
  } else if (!carrier->prepare() || post(*carrier) == Transfer::Posted::ended) {
    transfer.req_status.MPI_ERROR = carrier->req_status.MPI_ERROR;
  }
  carrier->let_go();
  transfer.complete();
}

Transfer::Posted Messenger::post(Transfer& transfer) {
  for (;; opal_progress()) {
    const Transfer::Posted posted = try_to_post(transfer);
    if (posted != Transfer::Posted::no_room) return posted;
  }
}

/// Buffer-only sends take some of the endpoint's requests too. Those come back without the
/// program's help, so it is worth waiting for room unless the program holds most of them itself.
Transfer::Posted Messenger::try_to_post(Transfer& transfer) {
  const Visit visit(*this);
  // A program that frees its requests may never wait.
  collect();
  auto posted = Transfer::Posted::ended;
  if (transfer.communicator().refuses(transfer.call().peer, transfer.call().tag, *peers_)) {
    transfer.abandon(error_of_loss);
  } else if (under_way_.size() >= most_transfers) {
    posted = Transfer::Posted::no_room;
  } else {
    posted = transfer.post(peers_->world(), ++last_serial_);
  }
  if (posted == Transfer::Posted::no_room) {
    if (under_way_.size() < wire::request_limit / 2) return posted;
    transfer.abandon(MPI_ERR_NO_MEM);
    posted = Transfer::Posted::ended;
  }
  transfer.hold();
  if (posted == Transfer::Posted::ended) {
    end(transfer);
  } else {
    under_way_.insert(&transfer);
    if (transfer.sends_to_itself()) unclaimed_.insert(transfer.serial());
  }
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
  if (under_way_.contains(&transfer)) return transfer.cancel();
  transfer.cancel_if_rejected();
}

/// Another thread may have ended the transfer, and have yet to complete it.
bool Messenger::may_yet_be_cancelled(Transfer& transfer) {
  const Visit visit(*this);
  return under_way_.contains(&transfer) ? unclaimed_.contains(transfer.serial())
                                        : !has_ended(&transfer);
}

int Messenger::progress() {
  const Visit visit(*this, std::try_to_lock);
  if (!visit || !peers_) return 0;
  collect();
  return static_cast<int>(ended_.size());
}

bool Messenger::would_fail(MPI_Comm comm, int rank, int tag) {
  const Visit visit(*this);
  take_news();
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
  Communicator::of(comm)->note_report(rank, tag, *peers_);
  ++failures_;
}

/// Only a claim that waits can see past the cap on envelopes.
Result<Claim> Messenger::claim(MPI_Comm comm, int rank, int tag) {
  const Visit visit(*this);
  const Communicator& home = *Communicator::of(comm);
  auto claim = home.group().claim(source_of(rank), home.filter_for(tag));
  if (!claim && claim.error().cause == Cause::envelope_limit)
    claim = home.group().claim(source_of(rank), home.filter_for(tag), std::chrono::seconds(1));
  if (claim && claim->message().peer == home.group().rank())
    unclaimed_.erase(claim->message().immediate);
  return claim;
}

std::vector<Rank> Messenger::lost_ranks() {
  const Visit visit(*this);
  take_news();
  return peers_->lost_ranks();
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

bool Messenger::wind_down() {
  const Visit visit(*this);
  // Otherwise each batch of cancelled receives would cost a walk over all the rest.
  while (collect()) {
  }
  if (under_way_.empty() && !peers_->notifying()) return false;
  for (Transfer* transfer : under_way_) {
    if (!transfer->sending()) transfer->cancel();
  }
  for (const auto& [comm, communicator] : communicators_) communicator->discard_messages(*peers_);
  return true;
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
  const bool real = found != communicators_.end() && found->first->c_contextid == number;
  return real ? found->second.get() : nullptr;
}

bool Messenger::collect() {
  std::array<std::uint64_t, 64> cookies;  // NOLINT(*-member-init): it is filled at once.
  const std::size_t count = endpoint_.take_finished(cookies);
  // A loss is reported before what it has failed, so it is known by the time that those end.
  take_news();
  for (const std::uint64_t cookie : std::span(cookies).first(count)) {
    auto* transfer = reinterpret_cast<Transfer*>(cookie);
    if (under_way_.contains(transfer) && transfer->settle(peers_->world())) end(*transfer);
  }
  return count == cookies.size();
}

void Messenger::take_news() {
  const Peers::News news = peers_->take_news();
  for (const Rejection& rejection : news.rejections) serve(rejection);
  if (!news.losses) return;
  for (const auto& [comm, communicator] : communicators_) communicator->review(*peers_);
  abandon_broken_collectives();
}

/// Unless a loss has sent the receiver to MPI_Finalize, it has freed the communicator.
void Messenger::serve(const Rejection& rejection) {
  const auto found = std::ranges::find(under_way_, rejection.serial, &Transfer::serial);
  if (found != under_way_.end()) {
    Transfer& transfer = **found;
    transfer.take_rejection(peers_->any_lost() ? error_of_loss : MPI_ERR_COMM);
    end(transfer);
  }
  peers_->confirm(rejection);
}

/// A collective that has failed frees its buffers without waiting for its other messages, so those
/// end first.
void Messenger::end(Transfer& transfer) {
  under_way_.erase(&transfer);
  if (transfer.sends_to_itself()) unclaimed_.erase(transfer.serial());
  if (transfer.failed_for_loss()) {
    Communicator& home = transfer.communicator();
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
  ended_.push_back(&transfer);
}

void Messenger::abandon_broken_collectives() {
  std::vector<Transfer*> doomed;
  for (Transfer* transfer : under_way_) {
    if (is_collective(transfer->call().tag) && transfer->communicator().broken()) {
      doomed.push_back(transfer);
    }
  }
  for (Transfer* transfer : doomed) {
    if (!transfer->settle(peers_->world())) transfer->abandon(error_of_loss);
    end(*transfer);
  }
}

}  // namespace orrery::mpi::pml
