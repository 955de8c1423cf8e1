// Orrery's variables as they were in MPI_Init. They lead to the agent, which a rank needs only
// with its first window, and a program may have cleared its environment by then.
#pragma once

#include <string>
#include <utility>
#include <vector>

namespace orrery::mpi::osc {

class FirstEnvironment {
 public:
  void remember();
  /// Sets those that are missing now, and returns their names.
  [[nodiscard]] std::vector<std::string> lend() const;
  static void take_back(const std::vector<std::string>& names);

 private:
  std::vector<std::pair<std::string, std::string>> variables_;
};

}  // namespace orrery::mpi::osc
