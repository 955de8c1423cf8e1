// Measures how long a rank's thread is kept from its core, with no help from the rank.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "base/descriptor.hpp"
#include "base/proc_files.hpp"
#include "base/time.hpp"

namespace orrery::agent {

/// The kernel's accounts of one thread, since it began.
struct CoreTimes {
  /// How long the thread wanted its core and did not have it. If it never slept, that is all the
  /// time in which it did not run, and so includes what a hypervisor has stolen. Otherwise only
  /// `queued` is certain. A yield counts too, such as that of a rank which waits in the library.
  ///
  /// The kernel adds to `ran` only at its ticks, so the result may be off by a tick, and negative.
  /// Such errors cancel in a sum over adjacent spans.
  [[nodiscard]] Duration kept_since(const CoreTimes& before) const {
    return has_slept_since(before) ? queued - before.queued : at - before.at - (ran - before.ran);
  }
  [[nodiscard]] bool has_slept_since(const CoreTimes& before) const {
    return !is_runnable || !before.is_runnable || sleeps != before.sleeps;
  }

  Instant at;
  Duration ran{};
  Duration queued{};         ///< Runnable, while another thread had the core.
  std::uint64_t sleeps = 0;  ///< How often it has blocked or been stopped.
  bool is_runnable = false;
};

/// It holds two descriptors, which never come to mean another thread. A reading takes about 10 us,
/// and doesn't wait for the thread. Readings of two clocks for one thread can be compared.
class CoreClock {
 public:
  /// A process's main thread has the id of the process.
  CoreClock(pid_t process, pid_t thread)
      : schedule_(proc::open("/proc/{}/task/{}/schedstat", process, thread)),
        status_(proc::open("/proc/{}/task/{}/status", process, thread)) {}

  /// Nothing if the thread is gone, or /proc doesn't show it.
  /// The first file reads "RAN QUEUED TURNS".
  [[nodiscard]] std::optional<CoreTimes> read() const {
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

 private:
  Descriptor schedule_;
  Descriptor status_;
};

}  // namespace orrery::agent
