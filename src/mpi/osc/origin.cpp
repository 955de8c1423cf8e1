#include "mpi/osc/origin.hpp"

#include <algorithm>
#include <utility>

namespace orrery::mpi::osc {
namespace {

/// Below this, the copies into a parcel and out of it cost less than a transfer of its own.
constexpr std::size_t short_access = 16 << 10;
/// Up to here they still do if the target is waiting in MPI. Through a ring, all that fits into the
/// budget does.
constexpr std::size_t longest_in_records = 512 << 10;

int error_of(const Result<Completion>& outcome) {
  if (outcome) return MPI_SUCCESS;
  switch (outcome.error().cause) {
    case Cause::bad_buffer: return MPI_ERR_BUFFER;
    case Cause::bad_key:  // The target has found no room to expose its part again.
    case Cause::system: return MPI_ERR_NO_MEM;
    default: return error_of_loss;
  }
}

}  // namespace

char* Origin::issue(int target, Record record, Expectation expectation) {
  Ledger& ledger = ledgers_[target];
  ledger.unconfirmed += sizeof(record) + record.body_length();
  record.answered |= record.fetches || ledger.unconfirmed >= most_unconfirmed;
  if (record.answered) {
    std::size_t charge = std::exchange(ledger.unconfirmed, 0) + sizeof(Awaited);
    for (const Piece& piece : expectation.pieces) charge += sizeof(piece) + piece.length;
    charged_ += charge;
    ledger.charged += charge;
    if (!expectation.pieces.empty()) ++ledger.fetches;
    ledger.awaited.push_back({std::move(expectation), charge});
  }
  if (roster_[target].lost) lose(target);
  return roster_.tell(target, record);
}

/// A short access stays behind the records before it. A program that asks for a request means to
/// compute meanwhile, and so probably does its target.
bool Origin::prefers_records(Ledger& ledger, const PlainAccess& access) const {
  const std::size_t length = access.bytes.size();
  if (length < short_access && (!access.reads || ledger.has_records())) return true;
  const Outlet* ring = roster_.outlet_to(access.target);
  if (length > (ring != nullptr ? budget : longest_in_records) || access.request != nullptr ||
      (ring != nullptr && ring->is_stalled) || ledger.policy.take_transfer())
    return false;
  ledger.policy.note_record(Clock::now(), length);
  return true;
}

bool Origin::try_to_transfer(const PlainAccess& access) {
  const Member& target = roster_[access.target];
  if (!target.key || target.lost || access.target == roster_.own_rank()) return false;
  Ledger& ledger = ledgers_[access.target];
  if (prefers_records(ledger, access)) return false;
  ledger.transfers.push_back(begin_transfer(ledger, access));
  charged_ += transfer_charge;
  transferring_.insert(access.target);
  return true;
}

Origin::Transfer Origin::begin_transfer(const Ledger& ledger, const PlainAccess& access) const {
  const Member& target = roster_[access.target];
  const Remote remote{target.peer, target.key.value_or(Key{}), access.offset};
  return {roster_.exchange().transfer(remote, access.bytes, access.reads), access,
          ledger.keys_taken};
}

bool Origin::settle_transfers() {
  const std::size_t charged_before = charged_;
  std::erase_if(transferring_, [&](int target) {
    Ledger& ledger = ledgers_[target];
    settle_transfers(target, ledger);
    return ledger.transfers.empty();
  });
  return charged_ != charged_before;
}

void Origin::settle_transfers(int target, Ledger& ledger) {
  while (!ledger.awaits_key && !ledger.transfers.empty() &&
         ledger.transfers.front().native.test()) {
    Transfer& oldest = ledger.transfers.front();
    const Result<Completion> outcome = oldest.native.wait();
    if (outcome || outcome.error().cause != Cause::bad_key || !roster_[target].key) {
      end_oldest_transfer(ledger, error_of(outcome));
    } else if (oldest.keys_taken != ledger.keys_taken) {
      oldest = begin_transfer(ledger, oldest.access);
    } else {
      ledger.awaits_key = true;
      roster_.tell(target, {.kind = Kind::stale_key});
    }
  }
}

void Origin::take_key(int target, Body key) {
  Key fresh;
  std::ranges::copy(key, reinterpret_cast<char*>(&fresh.value));
  const bool is_new = !key.empty() && roster_[target].key != fresh;
  roster_.set_key(target, is_new ? std::optional(fresh) : std::nullopt);
  ++ledgers_[target].keys_taken;
  ledgers_[target].awaits_key = false;
  settle_transfers();
}

void Origin::end_oldest_transfer(Ledger& ledger, int error) {
  const PlainAccess access = ledger.transfers.front().access;
  if (error != MPI_SUCCESS && !access.reads && !roster_[access.target].lost)
    failed_stores[access.target] = error;
  WindowRequest* request = access.request;
  ledger.transfers.pop_front();
  ++ledger.transfers_ended;
  charged_ -= transfer_charge;
  if (error != MPI_SUCCESS) ledger.error = error;
  if (request == nullptr) return;
  request->error = error;
  finished_.push_back(request);
}

bool Origin::has_room(int target) const {
  const std::size_t share = std::max(kept_by_target / roster_.size(), least_share);
  if (charged_ < std::min(share, budget)) return true;
  const auto found = ledgers_.find(target);
  // A silent target may hold the whole budget, so one that owes nothing gets more room.
  if (found == ledgers_.end() || (found->second.awaited.empty() && found->second.transfers.empty()))
    return charged_ < 2 * budget;
  return charged_ < budget && (found->second.fetches == 0 || found->second.charged < share);
}

bool Origin::has_records(int target) const {
  const auto found = ledgers_.find(target);
  return found != ledgers_.end() && found->second.has_records();
}

bool Origin::is_settled(int target) const {
  const auto found = ledgers_.find(target);
  return found == ledgers_.end() || found->second.is_settled();
}

Mark Origin::mark(int target) {
  const Ledger& ledger = ledgers_[target];
  if (ledger.unconfirmed != 0) issue(target, {.answered = true});
  return {target, ledger.answers + ledger.awaited.size(),
          ledger.transfers_ended + ledger.transfers.size()};
}

std::vector<Mark> Origin::mark_all() {
  std::vector<Mark> marks;
  for (const auto& [target, ledger] : ledgers_) {
    if (!ledger.is_settled()) marks.push_back(mark(target));
  }
  return marks;
}

bool Origin::has_reached(Mark mark) const {
  const Ledger& ledger = ledgers_.at(mark.target);
  return ledger.answers >= mark.answers && ledger.transfers_ended >= mark.transfers;
}

int Origin::take_error(Mark mark) {
  int& error = ledgers_[mark.target].error;
  if (!roster_[mark.target].lost) return std::exchange(error, MPI_SUCCESS);
  return mark.releases_target && error == MPI_SUCCESS ? MPI_SUCCESS : error_of_loss;
}

void Origin::end_epoch(int target) {
  failed_stores.erase(target);
  if (roster_[target].lost) ledgers_[target].error = MPI_SUCCESS;
}

void Origin::take_answer(const Record& record, Body payload) {
  Ledger& ledger = ledgers_[record.sender];
  if (ledger.awaited.empty()) return;
  if (ledger.policy.awaits_answer()) ledger.policy.note_answer(Clock::now(), record.fetches);
  const Expectation& expectation = ledger.awaited.front().expectation;
  scatter(payload.data(), payload.size(), expectation.result, expectation.pieces);
  if (record.effect != Effect::none) failed_stores[record.sender] = record.detail;
  settle_oldest(ledger, record.detail);
}

void Origin::lose(int target) {
  const auto found = ledgers_.find(target);
  if (found == ledgers_.end()) return;
  Ledger& ledger = found->second;
  if (std::exchange(ledger.unconfirmed, 0) != 0) ledger.error = error_of_loss;
  while (!ledger.awaited.empty()) settle_oldest(ledger, error_of_loss);
  while (!ledger.transfers.empty()) end_oldest_transfer(ledger, error_of_loss);
  transferring_.erase(target);
}

void Origin::settle_oldest(Ledger& ledger, int error) {
  const auto& [expectation, charge] = ledger.awaited.front();
  if (error != MPI_SUCCESS) {
    ledger.error = error;
    if (expectation.request != nullptr) expectation.request->error = error;
  }
  if (expectation.ends_request) finished_.push_back(expectation.request);
  charged_ -= charge;
  ledger.charged -= charge;
  if (!expectation.pieces.empty()) --ledger.fetches;
  ++ledger.answers;
  ledger.awaited.pop_front();
}

}  // namespace orrery::mpi::osc
