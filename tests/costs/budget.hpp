// Holds an operation to a number of system calls, and to a path.
//
// A busy host makes ranks sleep and leave their short cuts, which only ever adds to the counts. So
// an operation passes once each rank has kept to the path for a few rounds in a row, and to the
// number of calls in one of those.
#pragma once

#include <functional>
#include <span>

namespace orrery::test {

enum class Path { past_the_agent, through_the_agent };

/// What one round may cost the thread that makes it.
struct Budget {
  const char* operation;
  int system_calls;
  Path path;
  std::function<void()> round;
};

/// Both ranks call this, after their join. `at_both` says whether its argument is true at both.
/// It prints the counts, and returns the program's status.
int check_budgets(std::span<const Budget> budgets, const std::function<bool(bool)>& at_both);

}  // namespace orrery::test
