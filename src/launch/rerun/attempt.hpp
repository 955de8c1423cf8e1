// One machine's part of each attempt in turn, as its steward sees it. A thread of its own takes the
// signals and ends the processes in time, since the steward's calls to its team may wait for long.
#pragma once

#include <mutex>

#include "base/descriptor.hpp"
#include "base/error_deadline.hpp"
#include "base/proc_files.hpp"
#include "launch/rerun/roles.hpp"

namespace orrery::launch {

/// For how long a machine may work after the others last answered it. It outlasts the loss of a
/// spare, and the forming of the next generation.
inline constexpr TimeLimit attempt_lease = error_deadline + 750ms + at_most(1250ms);

class Attempt {
 public:
  /// The launcher's signals must be blocked in every thread.
  Attempt(const Options& options, int machine);

  /// The thread's whole life.
  [[noreturn]] void watch();

  void start(Assignment assignment, const std::string& phrase);
  /// Unless it is `urgent`, one that is stopping by itself may give its status and last words.
  void stop(bool urgent);
  /// Its processes are killed then, unless the lease has been renewed.
  void renew_lease(Instant end);
  /// The team's generation is over, so a pause of this machine was not one of all.
  void insist_on_lease();
  /// Once its processes are gone, this one ends the job with that status, which is not 0.
  void end_job(int status);

  /// Fills in how it stands.
  void describe(RollEntry& entry);
  [[nodiscard]] std::optional<wire::NetworkAddress> agent();

 private:
  using Lock = std::scoped_lock<std::mutex>;

  void on_signal(int number);
  void ask_to_end(int number);
  void look(Instant now);
  void bury(std::optional<int> status);

  const Options& options_;
  const bootstrap::Environment environment_ = bootstrap::Environment::of_this_process();
  const std::filesystem::path program_ = proc::own_program();
  const std::filesystem::path folder_;
  /// Where each attempt begins to read, if the standard input is a file.
  const off_t input_offset_ = environment_.find(bootstrap::variable::restarted) == "1"
                                  ? 0
                                  : ::lseek(STDIN_FILENO, 0, SEEK_CUR);

  std::mutex mutex_;
  pid_t launcher_ = 0;
  Descriptor notes_;
  AttemptNote last_note_;
  bool has_failed_ = false;
  bool was_asked_to_end_ = false;
  Instant kill_at_;
  Instant lease_end_;
  bool has_slept_ = false;
  bool is_in_generation_ = false;
  int outcome_ = RollEntry::none;
  Instant exit_at_ = Instant::max();
};

}  // namespace orrery::launch
