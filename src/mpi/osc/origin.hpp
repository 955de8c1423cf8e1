// What this member has sent to the targets of one window, and has yet to hear back about.
#pragma once

#include <deque>
#include <map>

#include "mpi/osc/access_policy.hpp"
#include "mpi/osc/request.hpp"
#include "mpi/osc/roster.hpp"

namespace orrery::mpi::osc {

/// What is to be done with an answer.
struct Expectation {
  void* result = nullptr;
  Pieces pieces;
  WindowRequest* request = nullptr;
  bool ends_request = false;
};

/// The point that a target's answers and transfers must reach for a flush to be over.
struct Mark {
  int target;
  std::uint64_t answers;
  std::uint64_t transfers;
  /// The last answer lets the target go on, and even leave. A loss after that is no error.
  bool releases_target = false;
};

/// A put or get that is contiguous at both ends.
struct PlainAccess {
  int target;
  std::size_t offset;
  Bytes bytes;
  bool reads;
  WindowRequest* request;
};

class Origin {
 public:
  /// `finished` is where requests go that only need completing.
  Origin(Roster& roster, WindowRequests& finished) : roster_(roster), finished_(finished) {}

  /// Returns the room for the record's body. The expectation counts if the record is answered.
  char* issue(int target, Record record, Expectation expectation = {});
  /// Begins a read or write, and returns true, unless records are the only way or the quicker one.
  bool try_to_transfer(const PlainAccess& access);
  /// Takes the outcomes of those that have finished. Returns whether there were any.
  bool settle_transfers();
  [[nodiscard]] bool has_transfers() const { return !transferring_.empty(); }
  /// A record may pass them, so one that ends an epoch must wait until there are none.
  [[nodiscard]] bool has_transfers(int target) const { return transferring_.contains(target); }
  /// Whether the target may have yet to carry out a record.
  [[nodiscard]] bool has_records(int target) const;
  /// Whether a flush has nothing to wait for, and no error to take.
  [[nodiscard]] bool is_settled(int target) const;
  /// While this is false, an access waits. No answer waits for a target's program, so that is not
  /// long.
  [[nodiscard]] bool has_room(int target) const;

  /// These ask for an answer to everything issued so far.
  Mark mark(int target);
  std::vector<Mark> mark_all();
  [[nodiscard]] bool has_reached(Mark mark) const;
  /// What has gone wrong with the records to that target. A loss is reported for good.
  int take_error(Mark mark);
  /// Until this, a lost target that has missed a record fails `mark_all`'s flushes in every thread.
  void end_epoch(int target);

  void take_answer(const Record& record, Body payload);
  /// The transfers that have failed for the old key are made again.
  void take_key(int target, Body key);
  /// The roster must have it as lost already.
  void lose(int target);

  /// By target, the error of a store of this epoch that has failed with nobody lost.
  std::map<int, int> failed_stores;

 private:
  /// For the bytes of records and their answers that are under way.
  static constexpr std::size_t budget = 4 << 20;
  /// A target that is slow to send its answers has to keep those, or the records behind them. So
  /// the origins share this much, though each has at least the second.
  static constexpr std::size_t kept_by_target = 64 << 20;
  static constexpr std::size_t least_share = 128 << 10;
  /// A record is answered if this much has gone to its target since the last that was.
  static constexpr std::size_t most_unconfirmed = 256 << 10;

  /// A read or write counts as this much, whatever its length.
  static constexpr std::size_t transfer_charge = 256;

  struct Transfer {
    Request native;
    PlainAccess access;
    std::uint32_t keys_taken;  ///< By its ledger, when it was begun.
  };

  struct Awaited {
    Expectation expectation;
    std::size_t charge;
  };

  struct Ledger {
    std::deque<Awaited> awaited;
    std::uint64_t answers = 0;
    std::size_t unconfirmed = 0;
    std::size_t charged = 0;  ///< For the records that are awaited.
    std::size_t fetches = 0;  ///< How many of those have a result.
    int error = MPI_SUCCESS;
    std::deque<Transfer> transfers;
    std::uint64_t transfers_ended = 0;
    std::uint32_t keys_taken = 0;
    bool awaits_key = false;
    AccessPolicy policy;

    [[nodiscard]] bool has_records() const { return unconfirmed != 0 || !awaited.empty(); }
    [[nodiscard]] bool is_settled() const {
      return !has_records() && transfers.empty() && error == MPI_SUCCESS;
    }
  };

  bool prefers_records(Ledger& ledger, const PlainAccess& access) const;
  [[nodiscard]] Transfer begin_transfer(const Ledger& ledger, const PlainAccess& access) const;
  void settle_transfers(int target, Ledger& ledger);
  void settle_oldest(Ledger& ledger, int error);
  void end_oldest_transfer(Ledger& ledger, int error);

  Roster& roster_;
  WindowRequests& finished_;
  std::map<int, Ledger> ledgers_;  ///< Of the targets that have been used.
  std::set<int> transferring_;
  std::size_t charged_ = 0;
};

}  // namespace orrery::mpi::osc
