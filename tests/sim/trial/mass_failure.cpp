#include "sim/trial/mass_failure.hpp"

#include <malloc.h>

#include <numeric>

#include "sim/checks/deadline.hpp"

namespace orrery::sim {
namespace {

constexpr Duration patience_with_returns = 40s;
/// After the last return, the job gets this long to fall back to its usual traffic.
constexpr Duration settling_time = 15s;

class MassFailure final : Observer {
 public:
  explicit MassFailure(const MassFailurePlan& plan)
      : plan_(plan),
        world_({.machines = plan.machines,
                .ranks_per_machine = plan.ranks_per_machine,
                .network = {.jitter = 50us, .loss = plan.loss, .datagram_cost = plan.datagram_cost},
                .seed = plan.seed}),
        fails_(plan.machines),
        sent_(plan.machines) {
    world_.observers.push_back(this);
    choose_victims();
  }

  MassFailureResult run() {
    if (plan_.linked) link_all();
    run_for(3s);
    result_.calm_rate = result_.final_rate;
    result_.mean_rate = result_.peak_rate = 0;
    world_.run_for(world_.random().between(0s, 500ms));
    sample_rates();
    result_.mean_rate = result_.peak_rate = 0;

    failed_at_ = world_.now();
    Outage* cut = plan_.fault == MassFailurePlan::Fault::cut ? &world_.cut(victims_) : nullptr;
    world_.timeline.after(plan_.length, [this, cut] { end_fault(cut); });
    if (cut == nullptr) {
      for (const Site site : victims_) world_.pause(site);
    }
    run_for(plan_.length + error_deadline);
    while (result_.still_lost > 0 && world_.now() - ended_at_ < patience_with_returns) run_for(1s);
    run_for(settling_time);

    const std::size_t pairs = victims_.size() * (plan_.machines - victims_.size());
    if (!is_harmless())
      result_.untold = pairs * plan_.ranks_per_machine * plan_.ranks_per_machine - told_;
    for (Site site = 0; site < plan_.machines; ++site)
      result_.overflows += world_.network.traffic(site).overflows;
    result_.state_bytes = largest_state();
    return result_;
  }

 private:
  [[nodiscard]] bool is_harmless() const { return plan_.length <= harmless_silence; }

  void choose_victims() {
    std::vector<Site> sites(plan_.machines);
    std::iota(sites.begin(), sites.end(), Site{0});
    if (plan_.pattern == MassFailurePlan::Pattern::drawn) world_.random().shuffle(sites);
    const std::size_t step = plan_.pattern == MassFailurePlan::Pattern::spaced ? plan_.one_in : 1;
    while (victims_.size() < plan_.machines / plan_.one_in) {
      victims_.push_back(sites[victims_.size() * step]);
      fails_[victims_.back()] = true;
    }
  }

  void link_all() {
    for (Site from = 0; from < plan_.machines; ++from) {
      for (Site to = 0; to < from; ++to) first_rank(from).send(first_rank(to).id(), {});
      world_.run_for(10ms);
    }
  }
  Process& first_rank(Site site) { return world_.rank(site * plan_.ranks_per_machine); }

  void end_fault(Outage* cut) {
    ended_at_ = world_.now();
    if (cut != nullptr) return world_.heal(*cut);
    for (const Site site : victims_) world_.wake(world_.agent(site));
  }

  /// Among dense machines, a report for each pair of ranks would take hours.
  bool intercepts(Process& process, const wire::PeerReport& report) override {
    if (report.further > 0) announced(process, report);
    return report.further > 0;
  }

  void announced(Process& process, const wire::PeerReport& report) override {
    // The process's own record of the reports would take gigabytes.
    process.reports.clear();
    process.standings.clear();
    const std::uint64_t peers = 1U + report.further;
    if (report.change != PeerChange::lost) {
      result_.still_lost -= peers;
      result_.slowest_return = world_.now() - ended_at_;
      return;
    }
    result_.still_lost += peers;
    const bool fails_here = fails_[process.agent().site()];
    const bool fails_there = fails_[report.peer.machine.value];
    if (is_harmless() || (!fails_here && !fails_there)) {
      result_.false_losses += peers;
    } else if (!fails_here && world_.now() < ended_at_) {
      result_.slowest_loss = world_.now() - failed_at_;
      if (result_.slowest_loss <= error_deadline) told_ += peers;
    }
  }

  /// The most that ending one engine gives back to the heap, for a victim and for a survivor.
  std::uint64_t largest_state() {
    const auto heap_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
    const auto survivor = static_cast<Site>(std::ranges::find(fails_, false) - fails_.begin());
    std::uint64_t most = 0;
    for (const Site site : {victims_.front(), survivor}) {
      const std::uint64_t before = heap_bytes();
      world_.agent(site).discard_engine();
      most = std::max(most, before - std::min(before, heap_bytes()));
    }
    return most;
  }

  void run_for(Duration duration) {
    for (; duration > 0ns; duration -= 1s) {
      world_.run_for(1s);
      sample_rates();
    }
  }

  void sample_rates() {
    std::uint64_t sum = 0;
    std::uint64_t most = 0;
    std::uint64_t senders = 0;
    for (Site site = 0; site < plan_.machines; ++site) {
      const std::uint64_t total = world_.network.traffic(site).datagrams;
      const std::uint64_t sent = total - std::exchange(sent_[site], total);
      sum += sent;
      most = std::max(most, sent);
      if (sent > 0) ++senders;
    }
    result_.final_rate = sum / std::max<std::uint64_t>(senders, 1);
    result_.mean_rate = std::max(result_.mean_rate, result_.final_rate);
    result_.peak_rate = std::max(result_.peak_rate, most);
    if (!plan_.verbose) return;
    fmt::print(stderr, "{:5.1f} s: mean {}, most {}, {} lost, {} falsely\n",
               seconds(world_.now().time_since_epoch()), result_.final_rate, most,
               result_.still_lost, result_.false_losses);
  }

  MassFailurePlan plan_;
  World world_;
  std::vector<Site> victims_;
  std::vector<bool> fails_;          ///< By site.
  std::vector<std::uint64_t> sent_;  ///< By site, until the last sample.
  Instant failed_at_;
  Instant ended_at_ = Instant::max();
  std::uint64_t told_ = 0;
  MassFailureResult result_;
};

}  // namespace

MassFailureResult run_mass_failure(const MassFailurePlan& plan) {
  return MassFailure(plan).run();
}

}  // namespace orrery::sim
