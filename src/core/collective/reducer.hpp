// The arithmetic of reductions.
#pragma once

#include <optional>

#include "orrery/collective_types.hpp"

namespace orrery::collective {

/// An `Operator` that has been checked, and has a function even if it is built in.
struct Reducer {
  /// Nothing if there is no such element or reduction, if the two don't go together, or if an
  /// operator of the application lacks its function or width.
  static std::optional<Reducer> of(const Operator& combine);

  /// The application's operators have this code, or the next if they commute.
  static constexpr std::uint8_t applications_code = 0xfe;
  [[nodiscard]] bool is_applications() const { return code >= applications_code; }

  Operator::Function function = nullptr;
  void* state = nullptr;
  std::size_t width = 1;
  /// The same at all members that name the same built-in operator, or any of their own.
  std::uint8_t code = 0;
  bool may_round = true;  ///< Whether floating-point modes can bear on its results.
};

}  // namespace orrery::collective
