#pragma once

#include <mutex>

#include "faults/client/options.hpp"
#include "faults/record.hpp"
#include "orrery/orrery.hpp"

namespace orrery::faults {

/// Writes this process's record. Any thread may append, and entries never move.
class Recorder {
 public:
  /// Takes the rank and the job's size from the launcher's environment, so as to record the join.
  explicit Recorder(const Options& options);

  /// The true wall clock, even if the machine's is stepped or faked.
  [[nodiscard]] Time now() const;
  [[nodiscard]] Header& header() const { return *header_; }
  [[nodiscard]] Name name(const Entry& entry) const;

  /// Appends `entry`, posted now.
  Entry& append(const Entry& entry);
  /// Ends a call that blocked until now.
  void finish(Entry& entry, Cause cause = Cause::none) const;
  template <typename Value>
  void finish(Entry& entry, const Result<Value>& result) const {
    if (!result) entry.reported_peer = result.error().peer;
    finish(entry, result ? Cause::none : result.error().cause);
  }

 private:
  void grow();

  Time clock_origin_;
  int file_;
  Header* header_ = nullptr;
  Entry* entries_ = nullptr;
  std::mutex mutex_;
  std::size_t count_ = 0;
  std::size_t capacity_ = 0;
};

/// Copies a completion, or an error and the message that it had matched, into `entry`.
void describe(Entry& entry, const Result<Completion>& result);
/// Notes when the call was made. Storing can wait for the record's file, so do it after the call.
void note_call(Entry& entry, Time called);
/// Stores the state after all else, so that a kill leaves no finished entry half written.
void seal(Entry& entry, State state);

}  // namespace orrery::faults
