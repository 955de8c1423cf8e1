// The traffic that the deadline is tried on. Every rank works out the same lists.
#pragma once

#include "bench/deadline/transfer.hpp"
#include "bench/harness/options.hpp"

namespace orrery::bench {

struct Case {
  std::string_view name;
  /// Transfers between one pair of ranks are listed in the order in which they are sent.
  std::vector<Transfer> transfers;

  /// Whether it times first contact, and so must be played before any other case, and only once.
  [[nodiscard]] bool is_cold() const {
    return !transfers.empty() && transfers.front().first_contact;
  }
};

/// Small transfers are spread over the time that the large ones need, hence the capacity. A cold
/// case comes first.
std::vector<Case> deadline_cases(const Options& options, const Capacity& capacity);

}  // namespace orrery::bench
