// The agents' trace files, read back as transfers with both their ends joined.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "wire/job_table.hpp"
#include "wire/trace.hpp"

namespace orrery::cli {

struct TracedWait {
  std::int64_t start = 0;
  std::int64_t end = 0;
  std::optional<std::size_t> transfer;  ///< The last of its endpoint's to complete during it.
  bool has_timed_out = false;
};

struct TracedThread {
  bool marks_steps = false;
  std::vector<TracedWait> waits;
};

/// In the order of their starts. They are those of the threads that mark steps. If those never
/// wait, they are all that a transfer has ended. One that is taken up again at once after its
/// timeout, as in MPI's calls, counts as one with the next.
std::vector<TracedWait> waits_of_process(const std::map<std::uint32_t, TracedThread>& threads);

/// One operation, as its own machine saw it. Times are as in the files.
struct Transfer {
  using Time = std::optional<std::int64_t>;

  wire::TraceEvent posted;  ///< With the peer, tag and length of the message that it matched.
  Incarnation owner;
  Rank peer_rank = no_rank;  ///< Unless the peer is of another table, or has no rank.
  Time sent, parked, arrived, matched, moving, completed;
  Time cut_short;  ///< Its agent stopped recording then, so its outcome is not known.
  Time abandoned;  ///< Another process took its owner's slot then, so it will never complete.
  std::uint64_t sequence = 0;
  std::uint64_t ignore = 0;  ///< The tag's bits that are still open.
  Protocol setting{};
  Protocol proposal{};
  Protocol carrier{};
  Cause cause = Cause::none;
  /// The receive of a send, or the send of a receive, if that was recorded too.
  std::optional<std::size_t> partner;
  /// The last transfer of its owner to have completed before this one was posted.
  std::optional<std::size_t> predecessor;
};

struct TracedEndpoint {
  Rank rank;
  std::uint64_t job = 0;
  wire::PeerId place;
  std::vector<std::int64_t> marks;  ///< The times at which its application marked steps.
  std::size_t process = 0;          ///< Its place in `Recording::waits`.
};

struct Recording {
  using Files = std::set<std::filesystem::path>;

  /// Reads every trace file in the folder. Given those that were there `before` a job, it reads
  /// only that job's, which is the last to have started a new one.
  static Outcome<Recording> read(const std::filesystem::path& folder,
                                 const std::optional<Files>& before = {});
  static Files files_in(const std::filesystem::path& folder);

  std::vector<Transfer> transfers;  ///< Each endpoint's are in the order posted.
  std::map<Incarnation, TracedEndpoint> endpoints;
  std::set<std::pair<std::uint64_t, wire::MachineId>> machines;  ///< With a file, by their job.
  std::vector<std::vector<TracedWait>> waits;  ///< Of each process, in the order of their starts.
  std::int64_t start = INT64_MAX;
  std::int64_t end = 0;
  std::vector<std::pair<wire::MachineId, std::int64_t>> cuts;  ///< Where agents stopped recording.
};

/// Why the transfer went by the protocol that it did. It is worked out from what happened at both
/// ends, so an agent spends nothing on it. Empty if no protocol was chosen.
std::string protocol_reason(const Recording& recording, const Transfer& transfer);

}  // namespace orrery::cli
