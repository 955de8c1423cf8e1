#include "agent/core_clock.hpp"

#include "base/proc_files.hpp"

namespace orrery::agent {

CoreClock::CoreClock(pid_t process, pid_t thread)
    : schedule_(proc::open("/proc/{}/task/{}/schedstat", process, thread)),
      status_(proc::open("/proc/{}/task/{}/status", process, thread)) {}

/// The first file reads "RAN QUEUED TURNS".
std::optional<CoreTimes> CoreClock::read() const {
  std::array<char, 8 * kibibyte> buffer;
  const Instant now = Clock::now();
  const std::string_view schedule = proc::start_of(schedule_, buffer);
  const auto ran = proc::number_after("", schedule);
  const auto queued = proc::number_after(" ", schedule);
  const std::string_view status = proc::start_of(status_, buffer);
  const auto sleeps = proc::number_after("\nvoluntary_ctxt_switches:\t", status);
  if (!ran || !queued || !sleeps) return std::nullopt;
  return CoreTimes{.at = now,
                   .ran = *ran * 1ns,
                   .queued = *queued * 1ns,
                   .sleeps = static_cast<std::uint64_t>(*sleeps),
                   .is_runnable = status.find("\nState:\tR") != std::string_view::npos};
}

}  // namespace orrery::agent
