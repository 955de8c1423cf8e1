#include "mpi/osc/origin.hpp"

#include <utility>

namespace orrery::mpi::osc {

char* Origin::issue(int target, Record record, Expectation expectation) {
  Ledger& ledger = ledgers_[target];
  ledger.unconfirmed += sizeof(record) + record.body_length();
  record.answered |= record.fetches || ledger.unconfirmed >= most_unconfirmed;
  if (record.answered) {
    std::size_t charge = std::exchange(ledger.unconfirmed, 0) + sizeof(Awaited);
    for (const Piece& piece : expectation.pieces) charge += sizeof(piece) + piece.length;
    charged_ += charge;
    ledger.awaited.push_back({std::move(expectation), charge});
  }
  if (roster_[target].lost) lose(target);
  return roster_.tell(target, record);
}

Mark Origin::mark(int target) {
  const Ledger& ledger = ledgers_[target];
  if (ledger.unconfirmed != 0) issue(target, {.answered = true});
  return {target, ledger.answers + ledger.awaited.size()};
}

std::vector<Mark> Origin::mark_all() {
  std::vector<Mark> marks;
  for (const auto& [target, ledger] : ledgers_) {
    if (ledger.unconfirmed != 0 || !ledger.awaited.empty() || ledger.error != MPI_SUCCESS) {
      marks.push_back(mark(target));
    }
  }
  return marks;
}

bool Origin::has_reached(Mark mark) const {
  return ledgers_.at(mark.target).answers >= mark.answers;
}

int Origin::take_error(int target) {
  if (roster_[target].lost) return error_of_loss;
  return std::exchange(ledgers_[target].error, MPI_SUCCESS);
}

void Origin::end_epoch(int target) {
  if (roster_[target].lost) ledgers_[target].error = MPI_SUCCESS;
}

void Origin::take_answer(const Record& record, Body payload) {
  Ledger& ledger = ledgers_[record.sender];
  if (ledger.awaited.empty()) return;
  const Expectation& expectation = ledger.awaited.front().expectation;
  scatter(payload.data(), payload.size(), expectation.result, expectation.pieces);
  settle_oldest(ledger, record.detail);
}

void Origin::lose(int target) {
  const auto found = ledgers_.find(target);
  if (found == ledgers_.end()) return;
  Ledger& ledger = found->second;
  if (std::exchange(ledger.unconfirmed, 0) != 0) ledger.error = error_of_loss;
  while (!ledger.awaited.empty()) settle_oldest(ledger, error_of_loss);
}

void Origin::settle_oldest(Ledger& ledger, int error) {
  const auto& [expectation, charge] = ledger.awaited.front();
  if (error != MPI_SUCCESS) {
    ledger.error = error;
    if (expectation.request != nullptr) expectation.request->error = error;
  }
  if (expectation.ends_request) finished_.push_back(expectation.request);
  charged_ -= charge;
  ++ledger.answers;
  ledger.awaited.pop_front();
}

}  // namespace orrery::mpi::osc
