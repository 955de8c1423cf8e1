#include "base/spelling.hpp"

#include <algorithm>

#include "base/classic_text.hpp"

namespace orrery {
namespace {

constexpr std::size_t shortest_abbreviation = 4;

/// Without the prefixes that all options or all variables share, which would make them look alike.
std::string plain(std::string_view word) {
  std::string result(word);
  std::ranges::transform(result, result.begin(), [](unsigned char letter) {
    return letter == '-' ? '_' : lower_case(letter);
  });
  result.erase(0, result.find_first_not_of('_'));
  const std::string_view prefix = "orrery_";
  return result.starts_with(prefix) ? result.substr(prefix.size()) : result;
}

/// How many letters must be added, dropped, changed or swapped with a neighbour.
std::size_t slips_between(const std::string& one, const std::string& other) {
  std::vector slips(one.size() + 1, std::vector<std::size_t>(other.size() + 1));
  for (std::size_t row = 0; row <= one.size(); ++row) {
    for (std::size_t column = 0; column <= other.size(); ++column) {
      std::size_t& least = slips[row][column] = row + column;
      if (row == 0 || column == 0) continue;
      least = std::min({slips[row - 1][column] + 1, slips[row][column - 1] + 1,
                        slips[row - 1][column - 1] + (one[row - 1] != other[column - 1] ? 1 : 0)});
      const bool swapped = row > 1 && column > 1 && one[row - 1] == other[column - 2] &&
                           one[row - 2] == other[column - 1];
      if (swapped) least = std::min(least, slips[row - 2][column - 2] + 1);
    }
  }
  return slips.back().back();
}

}  // namespace

std::optional<std::string> closest(std::string_view word,
                                   const std::vector<std::string>& candidates) {
  const std::string given = plain(word);
  const std::size_t allowed = given.size() < 6 ? 1 : 2;
  std::optional<std::string> best;
  std::size_t fewest = allowed + 1;
  for (const std::string& candidate : candidates) {
    const std::string meant = plain(candidate);
    std::size_t slips = slips_between(given, meant);
    if (given.size() >= shortest_abbreviation && meant.starts_with(given)) {
      slips = std::min(slips, allowed);
    }
    if (slips >= fewest) continue;
    fewest = slips;
    best = candidate;
  }
  return best;
}

std::string suggestion(std::string_view word, const std::vector<std::string>& candidates) {
  const auto meant = closest(word, candidates);
  return meant ? "; did you mean " + *meant + "?" : "";
}

}  // namespace orrery
