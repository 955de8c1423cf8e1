// What an atomic does to its word.
#pragma once

#include <optional>

#include "wire/commands.hpp"

namespace orrery::core {

struct Atomic {
  wire::AccessMode mode{};
  wire::Extent word;  ///< Of 4 or 8 bytes.
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;

  /// `found` gets the old value, or 0 in a mode that needs no right to read. False if `read` or
  /// `write` was.
  template <typename Read, typename Write>
  bool apply(std::uint64_t& found, Read read, Write write) const {
    std::uint64_t old = 0;
    if (!read(writable_bytes_of(old).first(word.length))) return false;
    found = mode == wire::AccessMode::accumulate || mode == wire::AccessMode::store ? 0 : old;
    const std::optional<std::uint64_t> next = next_value(old);
    return !next || write(bytes_of(*next).first(word.length));
  }

  /// What it leaves in place of the old value, if it stores anything.
  [[nodiscard]] std::optional<std::uint64_t> next_value(std::uint64_t old) const {
    using enum wire::AccessMode;
    const std::uint64_t wanted = word.length == 4 ? expected & 0xffffffff : expected;
    if (mode == load || (mode == compare_swap && old != wanted)) return std::nullopt;
    return operand + (mode == fetch_add || mode == accumulate ? old : 0);
  }
};

}  // namespace orrery::core
