// What in a job's picture probably explains a hang.
//
// An agent sees what is posted, but not whether its rank is blocked on it or computing. So these
// are leads, each with its evidence, and not verdicts.
#pragma once

#include "cli/status/job_snapshot.hpp"

namespace orrery::cli {

struct Finding {
  enum class Kind : std::uint8_t {
    silent_machine,
    tag_mismatch,
    context_mismatch,
    cycle,
    collective,  ///< Ranks wait in one for members that have not entered it.
    straggler,   ///< Others wait for a rank that waits for nobody.
    standstill,  ///< Every rank waits, in a pattern that wildcards hide.
    envelope_limit,
  };

  Kind kind{};
  std::vector<PartyIndex> parties;  ///< For a cycle, each waits for the next.
  std::string text;
};

const char* name(Finding::Kind kind);

/// Younger waits are ordinary traffic, and may be over before the next machine is seen.
inline constexpr std::uint64_t suspicious_milliseconds = 1000;

/// Whether only another rank's program can end the wait, and has long failed to.
bool is_stuck(const Entry& operation);

/// In the order of their kinds, which puts causes before their effects.
std::vector<Finding> diagnose(const JobSnapshot& job_snapshot);

}  // namespace orrery::cli
