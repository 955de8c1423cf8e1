#pragma once

#include <string>
#include <vector>

#include "faults/checker/progress.hpp"

namespace orrery::faults {

/// Reports promise 5 job by job. Late transfers are counted apart from the other violations.
class Lateness {
 public:
  void add(std::string job, Punctuality punctuality);
  /// A table, and the worst transfers of the `examples` worst jobs.
  void print(std::size_t examples) const;

  [[nodiscard]] std::size_t total() const;
  [[nodiscard]] double worst_ratio() const;
  /// The members of a JSON object, for the jobs that had a late transfer.
  [[nodiscard]] std::string by_job() const;

 private:
  struct Job {
    std::string name;
    Punctuality punctuality;
  };

  /// The worst first.
  std::vector<Job> jobs_;
};

}  // namespace orrery::faults
