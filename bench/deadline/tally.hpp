#pragma once

#include <map>
#include <string>

#include "bench/deadline/cases.hpp"
#include "bench/deadline/timings.hpp"
#include "bench/harness/report.hpp"

namespace orrery::bench {

/// Judges each transfer against its bound, and keeps the worst of each group.
class Tally {
 public:
  /// Returns true if the case must be played again. That is when a request was found unfinished by
  /// a test that came before its deadline, because a stalled host or a late post had moved the
  /// deadline. Such a test proves nothing, but if this is the last play the transfer counts as
  /// late.
  bool add(const Case& played, const Timings& timings, const Capacity& capacity, bool last_play);

  /// One sentence for each transfer that was late.
  [[nodiscard]] const std::vector<std::string>& late() const { return late_; }
  void write(Report& report) const;

 private:
  struct Result {
    double taken = 0;    ///< Until the bytes landed, or until a test found the request unfinished.
    double stalled = 0;  ///< The part of `taken` that the contract lets off.
    double bound = 1;
    bool unready = false;

    /// More than one if the transfer was late.
    [[nodiscard]] double share() const;
    [[nodiscard]] bool tested_early() const { return unready && taken - stalled <= bound; }
    [[nodiscard]] std::string describe() const;
  };
  struct Group {
    Result worst;
    double longest = 0;
    std::uint64_t late = 0;
  };

  void add(const std::string& name, const Result& result);

  std::map<std::string, Group> groups_;
  std::vector<std::string> late_;
  std::uint64_t transfers_ = 0;
  std::uint64_t unready_ = 0;
  std::uint64_t saved_by_stalls_ = 0;
  std::uint64_t repeated_plays_ = 0;
  double longest_stall_ = 0;
  double longest_blink_ = 0;
  bool stalls_measured_ = true;
};

}  // namespace orrery::bench
