// The fault log: a plain file with one fault on each line, as tests/faults/README.md describes.
//
//     START END WHAT TARGETS [OTHERS] [margin=SECONDS] [onset=SECONDS] [woken=TIME] [# comment]
#pragma once

#include <istream>
#include <string>
#include <vector>

#include "faults/record.hpp"

namespace orrery::faults {

/// From the contract: errors come within this time, and a silence up to that long causes none.
/// `--error-deadline` changes both.
inline Time error_deadline = 5 * second;
inline Time harmless_silence = 2 * second;
/// An error that falls due during a machine's own pause comes within this time of its waking.
inline constexpr Time waking_time = 500 * millisecond;

enum class What : std::uint8_t {
  kill_rank,
  fail_rank,  ///< It leaves the job, ends with the status 1, and is restarted.
  kill_agent,
  kill_machine,
  stop_rank,
  stop_agent,
  stop_machine,
  stop_launcher,
  cut,
  cut_one_way,
  reset,
  loss,
};

/// Where a rank runs.
struct Place {
  int rank;
  int machine;
};

struct Fault {
  /// It began no sooner than `start` and ended no later than `end`. A kill ends with the restart.
  Time start = 0;
  Time end = 0;
  What what{};
  std::vector<int> targets;  ///< Ranks or machines, sorted.
  std::vector<int> others;   ///< The far side of a network fault. If empty, all other machines.
  Time margin = 0;           ///< It was surely in force except this close to its start and end.
  /// A stop was seen to hold every thread this long after its start. Until then they may have run.
  Time onset = 0;
  /// A machine that counts as killed was only paused, and ran on from this time as a zombie.
  Time woken = never;

  [[nodiscard]] bool kills() const { return what <= What::kill_machine; }
  [[nodiscard]] bool cuts() const { return what == What::cut || what == What::cut_one_way; }
  [[nodiscard]] bool silences() const { return what <= What::stop_machine || cuts(); }
  /// Whether it may cause errors by itself.
  [[nodiscard]] bool is_severe() const {
    return kills() || (silences() && end - start > harmless_silence);
  }
  /// Whether its targets are lost to the whole job, and not just to some machines. A rank that
  /// fails need not be, since it leaves first.
  [[nodiscard]] bool isolates() const {
    return silences() && others.empty() && what != What::fail_rank;
  }
  [[nodiscard]] bool targets_ranks() const {
    return what == What::kill_rank || what == What::fail_rank || what == What::stop_rank;
  }
  [[nodiscard]] bool aims_at(Place place) const;
  /// Whether it pauses the rank there, or its agent.
  [[nodiscard]] bool pauses(Place place) const;
  [[nodiscard]] bool comes_between(Place one, Place other) const;
};

const char* name(What what);
/// Sorted by start. Throws on a line that it doesn't understand.
std::vector<Fault> read_fault_log(std::istream& log);

}  // namespace orrery::faults
