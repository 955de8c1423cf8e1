#include "cli/trace/step_report.hpp"

#include <algorithm>

#include "cli/table.hpp"
#include "cli/wording.hpp"

namespace orrery::cli {
namespace {

constexpr std::size_t steps_explained = 5;
constexpr std::size_t delays_shown = 4;
/// A delay is left out if the step is over this many times as long.
constexpr std::int64_t negligible = 50;
constexpr std::int64_t bars = 8;
constexpr std::size_t longest_bar = 40;

std::string format_time(std::int64_t nanoseconds) {
  return fmt::format("{:.{}f} ms", static_cast<double>(nanoseconds) / 1e6,
                     nanoseconds < 10'000'000 ? 2 : 1);
}

/// The steps are in order of length.
std::string draw_spread(const std::vector<Step>& steps) {
  const std::int64_t least = steps.front().length;
  const std::int64_t width = (steps.back().length - least) / bars + 1;
  std::vector<std::size_t> counts((steps.back().length - least) / width + 1);
  for (const Step& step : steps) ++counts[(step.length - least) / width];
  const std::size_t most = std::ranges::max(counts);
  Table table;
  for (std::int64_t from = least; const std::size_t count : counts) {
    table.add({"from " + format_time(from), std::to_string(count),
               std::string((count * longest_bar + most - 1) / most, '#')});
    from += width;
  }
  return table.text();
}

/// Such as "receive of 8 MB from rank 2, tag 7".
std::string describe(const Transfer& transfer) {
  const wire::TraceEvent& posted = transfer.posted;
  std::string text = fmt::format(
      "{} of {} {} {}", name(posted.activity), format_bytes(posted.length),
      preposition(posted.activity),
      transfer.peer_rank != no_rank ? fmt::format("rank {}", transfer.peer_rank.value) : "a peer");
  if (has_tag(posted.activity)) text += ", " + Label::of(posted.context, posted.tag).text();
  return text;
}

Table::Row describe(const Delay& delay) {
  const auto row = [&](const char* kind, const char* link) -> Table::Row {
    std::string text = fmt::format("rank {}", delay.rank.value);
    if (delay.transfer != nullptr) text += link + describe(*delay.transfer);
    return {format_time(delay.length), kind, text};
  };
  switch (delay.kind) {
    case Delay::Kind::compute: return row("compute", ", before its ");
    case Delay::Kind::late_post: return row("late post", " kept the sender waiting for its ");
    case Delay::Kind::network: return row("network", " waited for its ");
    case Delay::Kind::local: return row("local copy", " waited for its ");
    case Delay::Kind::untraced: return row("peer not in trace", " waited for its ");
    default: return row("other wait", "");
  }
}

std::string explain(const Step& step, std::string_view remark) {
  Table table;
  for (const Delay& delay :
       std::span{step.delays}.first(std::min(delays_shown, step.delays.size())))
    if (delay.length * negligible >= step.length) table.add(describe(delay));
  return fmt::format("Step {}{} took {}:\n{}", step.number, remark, format_time(step.length),
                     table.text());
}

}  // namespace

std::string describe_steps(std::vector<Step> steps) {
  std::ranges::stable_sort(steps, {}, &Step::length);
  const std::size_t median = (steps.size() - 1) / 2;
  std::string text = fmt::format("{} took from {} to {}\n{}", count_of(steps.size(), "step"),
                                 format_time(steps.front().length),
                                 format_time(steps.back().length), draw_spread(steps));
  for (std::size_t slow = 1; slow <= steps_explained && steps.size() - slow > median; ++slow)
    text += explain(steps[steps.size() - slow], "");
  text += explain(steps[median], ", the median,");
  text.pop_back();
  return text;
}

std::string describe_uneven_marks(const Recording& recording) {
  std::pair<std::size_t, int> fewest;
  std::pair<std::size_t, int> most;
  for (const Series& series : find_series(recording)) {
    std::vector<std::pair<std::size_t, int>> counts;
    for (const Incarnation owner : series) {
      const TracedEndpoint& endpoint = recording.endpoints.at(owner);
      counts.emplace_back(endpoint.marks.size(), endpoint.rank.value);
    }
    const auto [low, high] = std::ranges::minmax(counts);
    if (high.first - low.first > most.first - fewest.first)
      std::tie(fewest, most) = std::pair{low, high};
  }
  if (fewest.first == most.first) return {};
  return fmt::format("rank {} ended {} and rank {} only {}, so the later ones are left out",
                     most.second, count_of(most.first - 1, "step"), fewest.second,
                     fewest.first - 1);
}

}  // namespace orrery::cli
