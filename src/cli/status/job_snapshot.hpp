// A job's censuses put together, with endpoints known by the processes that own them.
#pragma once

#include "cli/status/survey.hpp"
#include "cli/wording.hpp"
#include "core/laggards/laggards.hpp"
#include "wire/contexts.hpp"
#include "wire/team_recovery.hpp"

namespace orrery::cli {

/// An index into `JobSnapshot::parties`.
using PartyIndex = std::size_t;
inline constexpr PartyIndex anybody = ~PartyIndex{0};

/// A rank with all its endpoints, or an endpoint that belongs to no rank.
struct Party {
  std::string name;
  Rank rank = no_rank;
  std::size_t machine = 0;
  bool seen = false;  ///< Whether its machine answered. If not, nothing below is known.
  int process = 0;    ///< 0 unless it is attached.
  Cause absence = Cause::none;
  bool holds_senders = false;
  bool is_spare = false;         ///< It has no slot in its team's generation.
  std::uint64_t operations = 0;  ///< Listed or not, like the next two.
  std::uint64_t messages = 0;
  std::uint64_t losses = 0;
  std::uint64_t unexpected_bytes = 0;
  std::optional<wire::RankPace> pace;

  /// "running", "stopped", "dead", "left", "unattached" or "unknown".
  [[nodiscard]] const char* state() const;
};

/// An operation of `party`, or a message for it from `peer`.
struct Entry {
  PartyIndex party;
  PartyIndex peer;
  wire::Pending pending;

  [[nodiscard]] Label label() const {
    return Label::of(pending.context, pending.tag, pending.ignore);
  }
};

struct Loss {
  PartyIndex party;
  PartyIndex peer;
  wire::SnapshotLoss details;
};

struct MachineSight {
  std::string address;
  Outcome<wire::SnapshotHeader> header;  ///< Or why it gave none.
  std::vector<int> lost_machines;
  wire::Pace pace;  ///< Its links' peers are places in `JobSnapshot::machines`.
};

/// Each machine is seen at one moment, but not all at the same one.
struct JobSnapshot {
  static JobSnapshot of(const JobAccess& job, const std::vector<Response>& responses);

  std::string job;
  wire::Fingerprint world;
  std::vector<MachineSight> machines;
  std::vector<Party> parties;  ///< The table's ranks first, in order.
  std::vector<Entry> operations;
  std::vector<Entry> messages;
  std::vector<Loss> losses;
  std::vector<wire::TeamRecovery> recoveries;
  core::Verdict verdict;
  std::optional<Rank> focus;  ///< Set by `narrow_to`.

  [[nodiscard]] std::string name_of(PartyIndex party) const {
    return party == anybody ? "any rank" : parties[party].name;
  }
  /// Such as "ranks 0-7, 12".
  [[nodiscard]] std::string name_of(std::vector<PartyIndex> several) const;
  /// Of one of the parties' counts.
  [[nodiscard]] std::uint64_t total(std::uint64_t Party::*count) const;
  /// Drops the entries and losses in which the rank has no part.
  void narrow_to(Rank rank);
};

}  // namespace orrery::cli
