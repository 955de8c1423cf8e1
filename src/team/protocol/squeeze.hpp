// Shortens a list of numbers that mostly rise in even steps, or stay the same. It is written as the
// steps, in as few bytes as each needs, and a run of equal steps is written once.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace orrery::team {

using Words = std::vector<std::uint32_t>;

std::vector<std::byte> squeeze(std::span<const std::uint32_t> words);

/// Takes one list off the front of `bytes`. Nothing if they don't begin with one.
std::optional<Words> expand(std::span<const std::byte>& bytes);

}  // namespace orrery::team
