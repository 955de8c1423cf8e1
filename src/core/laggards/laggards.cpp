#include "core/laggards/laggards.hpp"

#include <algorithm>
#include <functional>
#include <map>

namespace orrery::core {
namespace {

using Machines = std::span<const wire::Pace>;
using wire::RankPace;

/// Smaller shares of the time are within what calm jobs show.
constexpr double notable_share = 0.1;
/// So much more than the typical machine's makes a slow one, whatever its ranks show.
constexpr double much_stolen = 0.25;
/// Cores that share their hardware differ by a tenth in speed, with equal work.
constexpr double much_more_work = 0.15;
constexpr double much_stalled = 0.4;
/// By this factor a slow link differs from the typical one.
constexpr double slow_factor = 3;
constexpr double long_trip_microseconds = 400;

double fraction(double share) {
  return share / 1000;
}

/// Where exactly half are slow, the typical one must be of the other half.
enum class Sound : std::uint8_t { is_high, is_low };

/// The median, or 0.
double typical(const auto& items, const auto& figure, Sound sound = Sound::is_high) {
  std::vector<double> values;
  values.reserve(items.size());
  for (const auto& item : items) values.push_back(std::invoke(figure, item));
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) - (sound == Sound::is_low ? 1 : 0)) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

/// Of one item for each machine. A spare's idle links and cores must not set the standard.
auto at_work(const auto& items, Machines machines) {
  std::vector<std::ranges::range_value_t<decltype(items)>> kept;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    if (!machines[index].ranks.empty()) kept.push_back(items[index]);
  }
  return kept;
}

/// The typical one of some ranks.
struct Norm {
  explicit Norm(std::span<const RankPace> ranks)
      : waiting(fraction(typical(ranks, &RankPace::waiting))),
        stolen(fraction(typical(ranks, &RankPace::stolen, Sound::is_low))),
        interrupts(fraction(typical(ranks, &RankPace::interrupts, Sound::is_low))),
        waits_per_second(typical(ranks, &RankPace::waits_per_second)) {}

  /// The share of its time that round trips of that length explain, if they are long.
  [[nodiscard]] double waiting_for_trips(double microseconds) const {
    if (microseconds < long_trip_microseconds) return 0;
    return std::min(waiting, waits_per_second * microseconds * 1e-6);
  }

  double waiting;
  double stolen;
  double interrupts;
  double waits_per_second;
};

/// Losses are compared as shares of a rank's work, since one with more work loses more in all. They
/// are the cause only if they explain half of its lag.
std::vector<Laggard> judge_ranks(const wire::Pace& machine, const Norm& norm) {
  std::vector<Laggard> laggards;
  for (const RankPace& rank : machine.ranks) {
    const double waiting = fraction(rank.waiting);
    const double lag = norm.waiting - waiting;
    if (lag < notable_share) continue;
    const double stolen = std::max(fraction(rank.stolen) - norm.stolen, 0.0);
    const double interrupts = std::max(fraction(rank.interrupts) - norm.interrupts, 0.0);
    Laggard found{.cause = Laggard::Cause::more_work, .share = lag};
    if ((stolen + interrupts) * (1 - waiting) >= lag / 2) {
      // Interrupts that the kernel hands to a thread of its own count as both.
      const bool is_stolen = stolen > 1.5 * interrupts;
      found = {.cause = is_stolen ? Laggard::Cause::stolen_time : Laggard::Cause::interrupts,
               .share = fraction(is_stolen ? rank.stolen : rank.interrupts)};
    } else if (lag < std::max(much_more_work, norm.waiting / 4)) {
      // Nothing but the lag speaks for more work, and long waits differ more by chance.
      continue;
    }
    auto alike = std::ranges::find(laggards, found.cause, &Laggard::cause);
    if (alike == laggards.end()) alike = laggards.insert(alike, found);
    alike->slots.push_back(rank.slot);
    alike->share = std::max(alike->share, found.share);
  }
  return laggards;
}

/// A link, by what both of its ends have seen.
struct Pair {
  double busy = 0;
  double stalled = 0;
  double bytes_per_second = 0;
  double round_trip = 0;

  void add(const wire::LinkPace& end) {
    busy = std::max(busy, fraction(end.busy));
    stalled = std::max(stalled, fraction(end.stalled));
    bytes_per_second += static_cast<double>(end.bytes_per_second);
    // Each end keeps its least sample, which a clock that was read early may have shortened.
    round_trip = std::max(round_trip, static_cast<double>(end.round_trip_microseconds));
  }
  [[nodiscard]] double rate() const { return bytes_per_second / std::max(busy, 0.001); }
  [[nodiscard]] Laggard as(Laggard::Cause cause, std::size_t machine, double share) const {
    return {cause, machine, machine, {}, share, busy >= notable_share ? rate() : 0, round_trip};
  }
};
using Pairs = std::map<std::size_t, Pair>;

std::vector<Pairs> pairs_of(Machines machines) {
  std::vector<Pairs> pairs(machines.size());
  for (std::size_t machine = 0; machine < machines.size(); ++machine) {
    for (const wire::LinkPace& link : machines[machine].links) {
      if (link.peer.value >= machines.size()) continue;
      pairs[machine][link.peer.value].add(link);
      pairs[link.peer.value][machine].add(link);
    }
  }
  return pairs;
}

/// A machine's links as one. A slow machine slows one link of each neighbour, so the times are
/// those of the least busy links that carry a third of the bytes, and one link alone proves
/// nothing.
Pair port_of(const Pairs& pairs) {
  Pair port;
  std::vector<Pair> links;
  for (const auto& [peer, pair] : pairs) {
    port.bytes_per_second += pair.bytes_per_second;
    port.round_trip = links.empty() ? pair.round_trip : std::min(port.round_trip, pair.round_trip);
    links.push_back(pair);
  }
  std::ranges::sort(links, {}, &Pair::busy);
  for (double left = port.bytes_per_second / 3; const Pair& link : links) {
    if ((left -= link.bytes_per_second) > 0) continue;
    port.busy = link.busy;
    if (&link != &links.back()) port.stalled = link.stalled;
    break;
  }
  return port;
}

/// A machine with more traffic has busier links, but no slower ones. One whose ranks lag for
/// another reason may be slow on its links for that reason too.
void judge_links(Machines machines, const Norm& norm, std::vector<Laggard>& found) {
  const std::vector<Pairs> pairs = pairs_of(machines);
  std::vector<Pair> ports(machines.size());
  std::ranges::transform(pairs, ports.begin(), port_of);
  const double usual_rate = typical(at_work(ports, machines), &Pair::rate);
  const double usual_trip = typical(at_work(ports, machines), &Pair::round_trip, Sound::is_low);
  Laggard worst{.cause = Laggard::Cause::network};
  for (std::size_t machine = 0; machine < machines.size(); ++machine) {
    for (const auto& [peer, pair] : pairs[machine]) {
      const double share =
          std::max(pair.stalled, norm.waiting_for_trips(std::min(pair.round_trip, usual_trip)));
      if (share > worst.share) (worst = pair.as(worst.cause, machine, share)).peer = peer;
    }
    if (pairs[machine].size() < 2 || std::ranges::count(found, machine, &Laggard::machine) > 0)
      continue;
    const Pair& port = ports[machine];
    const double for_trips = Norm(machines[machine].ranks).waiting_for_trips(port.round_trip);
    if (port.stalled >= notable_share && slow_factor * port.rate() < usual_rate) {
      found.push_back(port.as(Laggard::Cause::link, machine, port.stalled));
    } else if (port.round_trip > slow_factor * usual_trip && for_trips >= much_stalled) {
      found.push_back(port.as(Laggard::Cause::link, machine, for_trips));
    }
  }
  if (worst.share >= much_stalled && std::ranges::none_of(found, &Laggard::is_fault_of_machine))
    found.push_back(worst);
}

}  // namespace

Verdict find_laggards(Machines machines) {
  std::vector<RankPace> ranks;
  for (const wire::Pace& machine : machines) {
    ranks.insert(ranks.end(), machine.ranks.begin(), machine.ranks.end());
  }
  if (ranks.empty()) return {};
  const Norm norm(ranks);
  if (norm.waiting < notable_share) return {norm.waiting};

  std::vector<Laggard> found;
  const double usual_stolen =
      fraction(typical(at_work(machines, machines), &wire::Pace::stolen, Sound::is_low));
  for (std::size_t index = 0; const wire::Pace& machine : machines) {
    std::vector<Laggard> own = judge_ranks(machine, norm);
    // Such a machine's transfers are slow too, so its ranks may wait as long as any.
    if (!machine.ranks.empty() && fraction(machine.stolen) >= usual_stolen + much_stolen &&
        std::ranges::count(own, Laggard::Cause::stolen_time, &Laggard::cause) == 0) {
      own.push_back({.cause = Laggard::Cause::stolen_time, .share = fraction(machine.stolen)});
    }
    for (Laggard& laggard : own) found.emplace_back(std::move(laggard)).machine = index;
    ++index;
  }
  judge_links(machines, norm, found);
  std::ranges::stable_sort(
      found, {}, [](const Laggard& laggard) { return std::pair(laggard.cause, -laggard.share); });
  return {norm.waiting, std::move(found)};
}

}  // namespace orrery::core
