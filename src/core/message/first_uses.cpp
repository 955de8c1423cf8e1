#include "core/message/first_uses.hpp"

#include <algorithm>
#include <span>

namespace orrery::core {

Protocol FirstUses::choose(std::uint64_t length) {
  Contest& contest = contest_for(length);
  const std::uint32_t choice = ++contest.choices;
  if (!contest.pull.is_telling() || !contest.pipeline.is_telling()) {
    return choice % 2 == 0 ? Protocol::pull : Protocol::pipeline;
  }
  const bool pull_is_quicker = contest.pull.median() < contest.pipeline.median();
  const bool retries = choice % retry_every == 0;
  return pull_is_quicker != retries ? Protocol::pull : Protocol::pipeline;
}

void FirstUses::note(std::uint64_t length, Protocol protocol, Duration taken) {
  Contest& contest = contest_for(length);
  Record& record = protocol == Protocol::pull ? contest.pull : contest.pipeline;
  record.add(std::chrono::duration_cast<Duration>(taken * (1.0 * mebibyte / length)));
}

Duration FirstUses::Record::median() const {
  auto sorted = times_;
  const auto known = std::span{sorted}.first(std::min<std::size_t>(count_, sorted.size()));
  std::ranges::sort(known);
  return known[known.size() / 2];
}

}  // namespace orrery::core
