#include "costs/budget.hpp"

#include <algorithm>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>
#include <vector>

#include "costs/call_counter.hpp"
#include "ipc/channel.hpp"

namespace orrery::test {
namespace {

constexpr int rounds_in_a_row = 8;
constexpr int tries_at_a_time = 16;
constexpr Duration patience = 40s;
constexpr int skipped = 77;

/// The memory that each endpoint of this process shares with the agent.
std::vector<const ipc::Channel*> find_channels() {
  std::vector<const ipc::Channel*> channels;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("orrery-channel") != std::string::npos)
      channels.push_back(reinterpret_cast<const ipc::Channel*>(std::stoull(line, nullptr, 16)));
  }
  return channels;
}

/// The cache lines of commands that the agent has taken. A command has at least one.
std::uint64_t command_lines() {
  static const std::vector<const ipc::Channel*> channels = find_channels();
  if (channels.empty()) std::abort();
  std::uint64_t lines = 0;
  for (const ipc::Channel* channel : channels)
    lines += channel->commands.released / cache_line_bytes;
  return lines;
}

struct Cost {
  int system_calls = INT_MAX;       ///< Of the cheapest round.
  std::uint64_t command_lines = 0;  ///< Of all, as the agent may take a command after its round.
};

Cost cost_of_rounds(const Budget& budget) {
  Cost cost;
  const std::uint64_t lines = command_lines();
  for (int count = 0; count < rounds_in_a_row; ++count) {
    const std::uint64_t calls = counted_calls();
    budget.round();
    cost.system_calls = std::min(cost.system_calls, static_cast<int>(counted_calls() - calls));
  }
  cost.command_lines = command_lines() - lines;
  return cost;
}

bool check(const Budget& budget, const std::function<bool(bool)>& at_both) {
  const auto excess = [&](const Cost& cost) {
    const bool is_off_path = (cost.command_lines == 0) != (budget.path == Path::past_the_agent);
    return std::pair(is_off_path, cost.system_calls);
  };
  const std::pair allowed(false, budget.system_calls);
  Cost least = cost_of_rounds(budget);
  const Instant end = Clock::now() + patience;
  do {
    for (int count = 0; count < tries_at_a_time; ++count)
      least = std::ranges::min(least, cost_of_rounds(budget), {}, excess);
  } while (!at_both(excess(least) <= allowed) && at_both(Clock::now() < end));
  const bool has_held = excess(least) <= allowed;
  std::printf("%s: %d system calls of %d, and %.1f lines of commands for the agent%s\n",
              budget.operation, least.system_calls, budget.system_calls,
              static_cast<double>(least.command_lines) / rounds_in_a_row,
              has_held ? "" : ": FAILED");
  return has_held;
}

}  // namespace

int check_budgets(std::span<const Budget> budgets, const std::function<bool(bool)>& at_both) {
  if (!at_both(start_counting_calls())) return skipped;
  bool have_held = true;
  for (const Budget& budget : budgets) have_held &= check(budget, at_both);
  return at_both(have_held) ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace orrery::test
