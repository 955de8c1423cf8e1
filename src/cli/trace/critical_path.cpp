#include "cli/trace/critical_path.hpp"

#include <algorithm>
#include <set>

#include "wire/team_recovery.hpp"

namespace orrery::cli {
namespace {

/// Whether a team has recovered, and its last generation has fewer ranks than `count`. It tells of
/// that by receives, which are recorded like any other.
bool outnumbers_last_generation(std::size_t count, const Recording& recording) {
  std::vector<wire::TeamRecovery::Figure> figures;
  for (const Transfer& transfer : recording.transfers) {
    if (transfer.posted.context == wire::team_report_context)
      figures.push_back({transfer.posted.tag, transfer.posted.sequence});
  }
  const auto recoveries = wire::TeamRecovery::decode(figures, 0);
  return !recoveries.empty() && count > recoveries.back().size;
}

using Kind = Delay::Kind;

/// A place on the path.
struct Point {
  Incarnation owner;
  std::int64_t time = 0;
};

bool is_eager(const Transfer& send) {
  return send.carrier == Protocol::eager && send.posted.synchronous == 0;
}

bool needs_peers_post(const Transfer& transfer) {
  using enum wire::Activity;
  const wire::Activity activity = transfer.posted.activity;
  return activity == receive || activity == probe || (activity == send && !is_eager(transfer));
}

/// The other end, unless this is a send that did not need its receive.
const Transfer* awaited_partner(const Recording& recording, const Transfer& transfer) {
  if (!transfer.partner) return nullptr;
  const Transfer& partner = recording.transfers[*transfer.partner];
  const bool is_send = transfer.posted.activity == wire::Activity::send;
  return is_send && (is_eager(transfer) || transfer.completed < partner.posted.time) ? nullptr
                                                                                     : &partner;
}

/// A receive that was posted only after its sender had begun to wait for it.
struct LateReceive {
  const Transfer* receive = nullptr;
  std::int64_t awaited_since = 0;
};
/// One process's, by the time of the post.
using LateReceives = std::map<std::int64_t, LateReceive>;

std::vector<LateReceives> find_late_receives(const Recording& recording) {
  std::vector<LateReceives> late(recording.waits.size());
  for (const std::vector<TracedWait>& waits : recording.waits) {
    for (const TracedWait& wait : waits) {
      if (!wait.transfer) continue;
      const Transfer* partner = awaited_partner(recording, recording.transfers[*wait.transfer]);
      if (partner != nullptr && partner->posted.activity == wire::Activity::receive &&
          partner->posted.time > wait.start) {
        late[recording.endpoints.at(partner->owner).process][partner->posted.time] = {partner,
                                                                                      wait.start};
      }
    }
  }
  return late;
}

/// Walks from the end of one step back to its start.
class Walk {
 public:
  Walk(const Recording& recording, const std::vector<LateReceives>& late_receives,
       std::int64_t start, Point end)
      : recording_(recording), late_receives_(late_receives), start_(start), here_(end) {}

  std::vector<Delay> delays() {
    while (here_.time > start_) go_back();
    std::vector<Delay> delays;
    delays.reserve(totals_.size());
    for (const auto& [key, total] : totals_) delays.push_back(total.delay);
    std::ranges::stable_sort(delays, std::greater{}, &Delay::length);
    return delays;
  }

 private:
  struct Total {
    Delay delay;
    std::int64_t longest = 0;
  };

  /// Passes one stretch of compute, and the wait before it.
  void go_back() {
    const std::vector<TracedWait>& waits = recording_.waits[process()];
    const auto next = std::ranges::lower_bound(waits, here_.time, {}, &TracedWait::start);
    if (next == waits.begin()) return pass_compute(start_);
    pass_compute(next[-1].end);
    pass_wait(next[-1]);
  }

  void pass_compute(std::int64_t since) {
    since = std::max(since, start_);
    const LateReceives& late = late_receives_[process()];
    // The next receive may be late already, though it is posted only after this stretch.
    auto next = late.upper_bound(here_.time);
    if (next != late.end()) ++next;
    for (auto entry = std::reverse_iterator(next); entry != late.rend() && entry->first > since;
         ++entry) {
      pass(Kind::compute, entry->first, post_);
      pass(Kind::late_post, std::max(since, entry->second.awaited_since), entry->second.receive);
    }
    pass(Kind::compute, since, post_);
  }

  /// Goes back to the start of the wait, or to the later of the posts that it had to wait for.
  void pass_wait(const TracedWait& wait) {
    const Transfer* transfer = awaited_in(wait);
    if (transfer == nullptr) return pass(Kind::other_wait, wait.start, nullptr);
    const Transfer* later = predecessor_in(wait, *transfer) != nullptr ? transfer : nullptr;
    if (const Transfer* partner = awaited_partner(recording_, *transfer);
        partner != nullptr &&
        partner->posted.time > (later != nullptr ? later->posted.time : wait.start)) {
      later = partner;
    }
    // Clocks that differ can lead the path in a circle, so it follows each transfer only once.
    if (later == nullptr || !followed_.insert(transfer).second)
      return pass_transfer(wait.start, *transfer);
    pass_transfer(later->posted.time, *transfer);
    here_.owner = later->owner;
    post_ = later;
  }

  void pass_transfer(std::int64_t since, const Transfer& transfer) {
    const TracedEndpoint& own = recording_.endpoints.at(here_.owner);
    const wire::PeerId peer = transfer.posted.peer;
    if (peer.machine == own.place.machine) return pass(Kind::local, since, &transfer);
    if (transfer.partner || !needs_peers_post(transfer) || peer == wire::any_peer ||
        recording_.machines.contains({own.job, peer.machine}))
      return pass(Kind::network, since, &transfer);
    // Only from then on is it known that the peer had posted.
    const bool is_send = transfer.posted.activity == wire::Activity::send;
    if (const Transfer::Time met = is_send ? transfer.moving : transfer.matched)
      pass(Kind::network, std::max(since, *met), &transfer);
    pass(Kind::untraced, since, &transfer);
  }

  /// A collective posts many transfers within one wait, so the path may be at one of those posts.
  [[nodiscard]] const Transfer* awaited_in(const TracedWait& wait) const {
    if (here_.time >= wait.end || post_ == nullptr) return find(wait.transfer);
    const Transfer* predecessor = predecessor_in(wait, *post_);
    return predecessor != nullptr ? predecessor : post_;
  }

  [[nodiscard]] const Transfer* predecessor_in(const TracedWait& wait, const Transfer& post) const {
    const Transfer* predecessor = find(post.predecessor);
    return predecessor != nullptr && predecessor->completed >= wait.start ? predecessor : nullptr;
  }

  [[nodiscard]] std::size_t process() const { return recording_.endpoints.at(here_.owner).process; }

  [[nodiscard]] const Transfer* find(std::optional<std::size_t> index) const {
    return index ? &recording_.transfers[*index] : nullptr;
  }

  void pass(Kind kind, std::int64_t since, const Transfer* transfer) {
    const std::int64_t length = here_.time - std::max(since, start_);
    if (length <= 0) return;
    here_.time -= length;
    const Rank rank = recording_.endpoints.at(here_.owner).rank;
    const Rank peer = transfer != nullptr && kind != Kind::compute ? transfer->peer_rank : no_rank;
    Total& total = totals_[{kind, rank, peer}];
    total.delay = {kind, rank, total.delay.length + length,
                   length > total.longest ? transfer : total.delay.transfer};
    total.longest = std::max(total.longest, length);
  }

  const Recording& recording_;
  const std::vector<LateReceives>& late_receives_;
  std::int64_t start_;
  Point here_;
  const Transfer* post_ = nullptr;  ///< The path came to this rank by waiting for that post.
  std::set<const Transfer*> followed_;
  std::map<std::tuple<Kind, Rank, Rank>, Total> totals_;
};

/// For each mark in turn, the endpoint that made it last.
std::vector<Point> find_boundaries(const Recording& recording, const Series& series) {
  std::vector<Point> boundaries;
  for (const Incarnation owner : series) {
    const TracedEndpoint& endpoint = recording.endpoints.at(owner);
    if (boundaries.empty() || endpoint.marks.size() < boundaries.size())
      boundaries.resize(endpoint.marks.size());
    for (std::size_t mark = 0; mark < boundaries.size(); ++mark) {
      if (endpoint.marks[mark] >= boundaries[mark].time)
        boundaries[mark] = {owner, endpoint.marks[mark]};
    }
  }
  return boundaries;
}

}  // namespace

std::vector<Series> find_series(const Recording& recording) {
  Series all;
  std::set<std::size_t> processes;
  for (const auto& [owner, endpoint] : recording.endpoints) {
    if (endpoint.marks.empty()) continue;
    all.push_back(owner);
    processes.insert(endpoint.process);
  }
  if (all.empty()) return {};
  // Where spares have replaced all working ranks, no process has marked in two generations.
  if (processes.size() == all.size() && !outnumbers_last_generation(all.size(), recording))
    return {all};

  const auto marks_of = [&](Incarnation owner) -> const auto& {
    return recording.endpoints.at(owner).marks;
  };
  std::ranges::stable_sort(all, {}, [&](Incarnation owner) { return marks_of(owner).front(); });
  std::vector<Series> found(1);
  std::multiset<std::int64_t> later_ends;  // The last marks of this series that are still to come.
  for (const Incarnation owner : all) {
    later_ends.erase(later_ends.begin(), later_ends.lower_bound(marks_of(owner).front()));
    // A rank that was stopped may mark a step long after the others have given its generation up.
    if (2 * later_ends.size() < found.back().size()) {
      found.emplace_back();
      later_ends.clear();
    }
    found.back().push_back(owner);
    later_ends.insert(marks_of(owner).back());
  }
  return found;
}

std::vector<Step> find_steps(const Recording& recording) {
  const auto late_receives = find_late_receives(recording);
  std::vector<Step> steps;
  for (const Series& series : find_series(recording)) {
    const std::vector<Point> boundaries = find_boundaries(recording, series);
    for (std::size_t mark = 1; mark < boundaries.size(); ++mark) {
      const std::int64_t start = boundaries[mark - 1].time;
      const Point end = boundaries[mark];
      steps.push_back({steps.size() + 1, end.time - start,
                       Walk(recording, late_receives, start, end).delays()});
    }
  }
  return steps;
}

}  // namespace orrery::cli
