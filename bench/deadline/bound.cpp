#include "bench/deadline/bound.hpp"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

namespace orrery::bench {
namespace {

constexpr double never = std::numeric_limits<double>::infinity();
constexpr double seconds_per_overlap = 1e-6;

/// Each machine has three links: out, in, and its own memory.
class Links {
 public:
  using Path = std::array<std::size_t, 2>;

  Links(std::span<const Transfer> transfers, const Capacity& capacity) {
    for (const double port : capacity.port) rates.insert(rates.end(), {port, port, capacity.copy});
    for (const Transfer& transfer : transfers) {
      const std::size_t from = capacity.layout.machine_of(transfer.source);
      const std::size_t to = capacity.layout.machine_of(transfer.target);
      paths.push_back(from == to ? Path{3 * to + 2, 3 * to + 2} : Path{3 * from, 3 * to + 1});
    }
  }

  [[nodiscard]] bool is_local(std::size_t transfer) const {
    return paths[transfer][0] == paths[transfer][1];
  }
  [[nodiscard]] std::span<const std::size_t> of(std::size_t transfer) const {
    return std::span{paths[transfer]}.first(is_local(transfer) ? 1 : 2);
  }
  [[nodiscard]] bool carries(std::size_t link, std::size_t transfer) const {
    return paths[transfer][0] == link || paths[transfer][1] == link;
  }

  std::vector<double> rates;
  std::vector<Path> paths;
};

struct Flow {
  std::size_t transfer;
  double bytes_left;
  double rate = 0;
};

/// Fixes the flows of the tightest link at an equal share, then those of the next, and so on.
void share_fairly(std::vector<Flow>& flows, const Links& links) {
  std::vector<double> spare = links.rates;
  std::vector<int> users(spare.size());
  for (Flow& flow : flows) {
    flow.rate = 0;
    for (const std::size_t link : links.of(flow.transfer)) ++users[link];
  }
  const auto share = [&](std::size_t link) {
    return users[link] > 0 ? spare[link] / users[link] : never;
  };
  for (std::size_t unfixed = flows.size(); unfixed > 0;) {
    std::size_t tightest = 0;
    for (std::size_t link = 0; link < spare.size(); ++link) {
      if (share(link) < share(tightest)) tightest = link;
    }
    const double rate = share(tightest);
    for (Flow& flow : flows) {
      if (flow.rate > 0 || !links.carries(tightest, flow.transfer)) continue;
      flow.rate = rate;
      --unfixed;
      for (const std::size_t link : links.of(flow.transfer)) {
        spare[link] -= rate;
        --users[link];
      }
    }
  }
}

}  // namespace

std::vector<double> ideal_ends(std::span<const Transfer> transfers, std::span<const double> starts,
                               const Capacity& capacity) {
  const Links links(transfers, capacity);
  std::vector<std::size_t> waiting(transfers.size());
  std::iota(waiting.begin(), waiting.end(), 0);
  std::ranges::sort(waiting, std::greater{}, [&](std::size_t index) { return starts[index]; });

  std::vector<double> ends(transfers.size());
  std::vector<Flow> flows;
  for (double now = waiting.empty() ? 0 : starts[waiting.back()];
       !waiting.empty() || !flows.empty();) {
    for (; !waiting.empty() && starts[waiting.back()] <= now; waiting.pop_back()) {
      flows.push_back({waiting.back(), static_cast<double>(transfers[waiting.back()].length)});
    }
    share_fairly(flows, links);
    const auto end_of = [now](const Flow& flow) { return now + flow.bytes_left / flow.rate; };
    double next = waiting.empty() ? never : starts[waiting.back()];
    for (const Flow& flow : flows) next = std::min(next, end_of(flow));

    for (const Flow& flow : flows) ends[flow.transfer] = next;
    std::erase_if(flows, [&](const Flow& flow) { return end_of(flow) <= next; });
    for (Flow& flow : flows) flow.bytes_left -= flow.rate * (next - now);
    now = next;
  }
  return ends;
}

std::vector<double> wire_times(std::span<const Transfer> transfers, std::span<const double> starts,
                               const Capacity& capacity) {
  const Links links(transfers, capacity);
  const std::vector<double> ends = ideal_ends(transfers, starts, capacity);
  const auto time_on = [&](std::size_t link, std::size_t own) {
    double time = 0;
    for (std::size_t other = 0; other < transfers.size(); ++other) {
      const bool overlaps = starts[other] < ends[own] && starts[own] < ends[other];
      if (other != own && !(overlaps && links.carries(link, other))) continue;
      const std::uint64_t bytes = std::min(transfers[other].length, transfers[own].length);
      time += static_cast<double>(bytes) / links.rates[link] + seconds_per_overlap;
    }
    return time;
  };

  std::vector<double> times(transfers.size());
  for (std::size_t own = 0; own < transfers.size(); ++own) {
    for (const std::size_t link : links.of(own))
      times[own] = std::max(times[own], time_on(link, own));
    const int round_trips = transfers[own].first_contact ? 3 : 1;
    if (!links.is_local(own)) times[own] += round_trips * capacity.round_trip;
  }
  return times;
}

}  // namespace orrery::bench
