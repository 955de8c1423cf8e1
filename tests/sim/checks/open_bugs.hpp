// The open cases in tests/cases whose bugs the random work runs into.
#pragma once

#include <string_view>

namespace orrery::sim {

inline constexpr std::string_view late_errors_in_holdups = "held-up-rank-gets-its-errors-late";
inline constexpr std::string_view late_transfers_in_holdups =
    "slow-page-delays-its-ranks-other-transfers";
inline constexpr std::string_view hidden_successor = "cut-hides-a-leavers-successor";

}  // namespace orrery::sim
