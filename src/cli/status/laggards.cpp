#include "cli/status/views.hpp"

#include <algorithm>

namespace orrery::cli {
namespace {

using core::Laggard;

std::string figures_of_link(const Laggard& laggard) {
  std::string text = fmt::format("for {:.0f}% of the time, with a round trip of {:.2f} ms",
                                 100 * laggard.share, laggard.round_trip_microseconds / 1e3);
  if (laggard.bytes_per_second > 0)
    text += fmt::format(" and {:.2f} Gbit/s in both directions", 8e-9 * laggard.bytes_per_second);
  return text;
}

}  // namespace

const char* name(Laggard::Cause cause) {
  switch (cause) {
    case Laggard::Cause::stolen_time: return "stolen_time";
    case Laggard::Cause::interrupts: return "interrupts";
    case Laggard::Cause::link: return "link";
    case Laggard::Cause::more_work: return "more_work";
    case Laggard::Cause::network: return "network";
  }
  return "unknown";
}

std::vector<PartyIndex> parties_of(const JobSnapshot& job_snapshot, const Laggard& laggard) {
  std::vector<PartyIndex> parties;
  for (PartyIndex index = 0; const Party& party : job_snapshot.parties) {
    if (party.machine == laggard.machine && party.pace &&
        std::ranges::count(laggard.slots, party.pace->slot) > 0) {
      parties.push_back(index);
    }
    ++index;
  }
  return parties;
}

std::string sentence_on(const JobSnapshot& job_snapshot, const Laggard& laggard) {
  const std::vector<PartyIndex> parties = parties_of(job_snapshot, laggard);
  const std::string start =
      fmt::format("The others wait for {}machine {}",
                  parties.empty() ? "" : job_snapshot.name_of(parties) + " on ", laggard.machine);
  const std::string share =
      fmt::format("{}{:.0f}%", parties.size() > 1 ? "up to " : "", 100 * laggard.share);
  switch (laggard.cause) {
    case Laggard::Cause::stolen_time:
      return fmt::format("{}: the host or other programs take {} of the time.", start, share);
    case Laggard::Cause::interrupts:
      return fmt::format("{}: interrupts take {} of the time.", start, share);
    case Laggard::Cause::link:
      return fmt::format("{}: its link holds ranks up {}.", start, figures_of_link(laggard));
    case Laggard::Cause::more_work:
      return fmt::format("{}: more work, or a slower core, takes {} of the time.", start, share);
    case Laggard::Cause::network: break;
  }
  return fmt::format(
      "Ranks wait for the network. The link between machines {} and {} holds them "
      "up {}.",
      laggard.machine, laggard.peer, figures_of_link(laggard));
}

std::string laggards_as_text(const JobSnapshot& job_snapshot, std::size_t limit) {
  const auto& [waiting, laggards] = job_snapshot.verdict;
  if (!waiting) return "";
  std::string text =
      fmt::format("\nOf late, the typical rank has waited {:.0f}% of the time.\n", 100 * *waiting);
  for (auto next = laggards.begin(); next != laggards.end();) {
    const auto last = std::ranges::upper_bound(laggards, next->cause, {}, &Laggard::cause);
    std::vector<int> rest;
    for (std::size_t count = 0; next != last; ++next) {
      if (count++ < limit) {
        text += "! " + sentence_on(job_snapshot, *next) + '\n';
      } else {
        rest.push_back(static_cast<int>(next->machine));
      }
    }
    if (!rest.empty()) text += fmt::format("! And likewise on machines {}.\n", format_ranges(rest));
  }
  return text;
}

}  // namespace orrery::cli
