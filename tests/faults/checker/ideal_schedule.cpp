#include "faults/checker/ideal_schedule.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <queue>
#include <vector>

namespace orrery::faults {
namespace {

struct Link {
  double rate = 0;
  std::size_t started = 0;
  std::size_t finished = 0;
  /// While rates are being shared out: what is left, and how many flows still want some.
  double spare = 0;
  std::size_t wanting = 0;

  [[nodiscard]] double fair_share() const { return spare / static_cast<double>(wanting); }
};

struct Running {
  /// It finishes when its route's `served` reaches this.
  double last_byte = 0;
  Flow* flow = nullptr;
  /// How many flows had finished on each of its links when it started.
  std::array<std::size_t, 2> finished_before{};

  bool operator<(const Running& other) const { return last_byte > other.last_byte; }
};

/// The flows from one machine to another. They all get the same rate.
struct Route {
  std::vector<Link*> links;
  std::priority_queue<Running> running;
  double rate = 0;
  /// The bytes that a flow would have moved if it had been there since the route was last idle.
  double served = 0;

  [[nodiscard]] double seconds_to_a_finish() const {
    return std::max(0.0, running.top().last_byte - served) / rate;
  }
  [[nodiscard]] double fair_share() const {
    return std::min(links.front()->fair_share(), links.back()->fair_share());
  }
};

class Schedule {
 public:
  Schedule(int machines, const HostLog& host) : host_(host) {
    for (int machine = 0; machine < machines; ++machine) {
      machines_.push_back({{host.network_rate}, {host.network_rate}, {host.copy_rate}});
    }
  }

  void start(Flow& flow) {
    run_until(flow.start);
    Route& route = route_of(flow);
    if (route.running.empty()) {
      route.served = 0;
      busy_.push_back(&route);
    }
    route.running.push({route.served + flow.bytes,
                        &flow,
                        {route.links.front()->finished, route.links.back()->finished}});
    for (Link* link : route.links) ++link->started;
    const auto pair = std::minmax(flow.from_machine, flow.to_machine);
    const Time first_contact = first_contacts_.try_emplace(pair, flow.start).first->second;
    flow.wire_time =
        (flow.start <= first_contact + 2 * host_.round_trip ? 3 : 1) * host_.round_trip;
    share_out();
  }

  void run_until(Time time) {
    while (!busy_.empty()) {
      Route& next = **std::ranges::min_element(busy_, {}, &Route::seconds_to_a_finish);
      const Time finish = now_ + from_seconds(next.seconds_to_a_finish());
      const double seconds = to_seconds(std::min(finish, time) - now_);
      for (Route* route : busy_) route->served += route->rate * seconds;
      if (finish > time) break;
      now_ = finish;
      finish_a_flow(next);
    }
    now_ = time;
  }

 private:
  struct Machine {
    Link out;
    Link in;
    Link local;
  };

  Route& route_of(const Flow& flow) {
    Route& route = routes_[{flow.from_machine, flow.to_machine}];
    if (!route.links.empty()) return route;
    Machine& from = machines_.at(flow.from_machine);
    Machine& to = machines_.at(flow.to_machine);
    route.links = &from == &to ? std::vector{&from.local} : std::vector{&from.out, &to.in};
    return route;
  }

  void finish_a_flow(Route& route) {
    const Running done = route.running.top();
    route.running.pop();
    const std::size_t overlapping = std::max(route.links.front()->started - done.finished_before[0],
                                             route.links.back()->started - done.finished_before[1]);
    done.flow->wire_time += now_ - done.flow->start + static_cast<Time>(overlapping) * microsecond;
    for (Link* link : route.links) ++link->finished;
    if (route.running.empty()) std::erase(busy_, &route);
    share_out();
  }

  /// Progressive filling: the route with the smallest fair share gets it, and leaves the rest of
  /// its links to the others.
  void share_out() {
    for (const Route* route : busy_) {
      for (Link* link : route->links) {
        link->spare = link->rate;
        link->wanting = link->started - link->finished;
      }
    }
    for (auto unserved = busy_.begin(); unserved != busy_.end(); ++unserved) {
      std::iter_swap(unserved,
                     std::ranges::min_element(unserved, busy_.end(), {}, &Route::fair_share));
      Route& route = **unserved;
      route.rate = route.fair_share();
      for (Link* link : route.links) {
        link->spare -= route.rate * static_cast<double>(route.running.size());
        link->wanting -= route.running.size();
      }
    }
  }

  const HostLog& host_;
  std::vector<Machine> machines_;
  std::map<std::pair<int, int>, Route> routes_;
  std::map<std::pair<int, int>, Time> first_contacts_;
  std::vector<Route*> busy_;
  Time now_ = 0;
};

}  // namespace

void schedule_ideally(std::span<Flow> flows, int machines, const HostLog& host) {
  std::vector<std::pair<Time, Flow*>> by_start;
  by_start.reserve(flows.size());
  for (Flow& flow : flows) by_start.emplace_back(flow.start, &flow);
  std::ranges::sort(by_start);
  Schedule schedule(machines, host);
  for (const auto& [start, flow] : by_start) schedule.start(*flow);
  schedule.run_until(never);
}

}  // namespace orrery::faults
