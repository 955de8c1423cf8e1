#pragma once

#include <string>
#include <vector>

#include "faults/checker/progress.hpp"

namespace orrery::faults {

/// Reports promise 5 job by job. Late transfers are counted apart from the other violations.
class Lateness {
 public:
  void add(std::string job, Punctuality punctuality);
  /// The evidence for each late transfer, with the worst job last, and then a table of the jobs.
  [[nodiscard]] std::string report() const;

  [[nodiscard]] std::size_t total() const;
  /// Members of a JSON object: the totals, and the worst transfer of each job that was late.
  [[nodiscard]] std::string summary() const;

 private:
  struct Job {
    std::string name;
    Punctuality punctuality;
  };

  [[nodiscard]] std::size_t sum_of(std::size_t Punctuality::*count) const;

  /// The worst first.
  std::vector<Job> jobs_;
};

}  // namespace orrery::faults
