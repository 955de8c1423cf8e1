#include "wire/team_recovery.hpp"

#include <map>
#include <set>

namespace orrery::wire {
namespace {

enum class Kind : std::uint32_t { step, size_and_time, lost_count, lost_run };

constexpr std::size_t figure_limit = 3 + 6;

std::uint64_t join(std::uint32_t high, std::uint32_t low) {
  return std::uint64_t{high} << 32 | low;
}

std::pair<std::uint32_t, std::uint32_t> split(std::uint64_t word) {
  return {word >> 32, static_cast<std::uint32_t>(word)};
}

}  // namespace

std::vector<TeamRecovery::Figure> TeamRecovery::encode() const {
  std::vector<Figure> figures;
  const auto add = [&](Kind kind, std::uint64_t value) {
    figures.push_back({Tag{join(generation, static_cast<std::uint32_t>(kind))}, value});
  };
  add(Kind::step, step);
  add(Kind::size_and_time, join(size, milliseconds));
  add(Kind::lost_count, lost_count);
  for (std::size_t index = 0; index < lost.size(); ++index) {
    if (index > 0 && lost[index].value == lost[index - 1].value + 1) {
      ++figures.back().value;
    } else if (figures.size() < figure_limit) {
      add(Kind::lost_run, join(lost[index].value, lost[index].value));
    } else {
      break;
    }
  }
  return figures;
}

std::vector<TeamRecovery> TeamRecovery::decode(std::span<const Figure> figures,
                                               std::size_t rank_count) {
  std::map<std::uint32_t, std::map<Kind, std::uint64_t>> values;
  std::map<std::uint32_t, std::set<Rank>> ranks;
  for (const Figure& figure : figures) {
    const auto [number, kind] = split(figure.tag.value);
    if (Kind{kind} < Kind::lost_run) values[number][Kind{kind}] = figure.value;
    if (Kind{kind} != Kind::lost_run) continue;
    const auto [first, last] = split(figure.value);
    for (std::uint32_t rank = first; rank <= last && rank < rank_count; ++rank) {
      ranks[number].insert({static_cast<std::int32_t>(rank)});
    }
  }
  std::vector<TeamRecovery> recoveries;
  for (const auto& [number, value_of] : values) {
    if (value_of.size() < static_cast<std::size_t>(Kind::lost_run)) continue;
    const auto [slots, time] = split(value_of.at(Kind::size_and_time));
    recoveries.push_back({number, slots, value_of.at(Kind::step), time,
                          value_of.at(Kind::lost_count),
                          std::vector(ranks[number].begin(), ranks[number].end())});
  }
  return recoveries;
}

}  // namespace orrery::wire
