#include "agent/insight/pace_meter.hpp"

#include "agent/core_clock.hpp"
#include "base/cpu_counts.hpp"

namespace orrery::agent {
namespace {

constexpr std::uint64_t ticks_per_reading = 1s / core::tick_interval.usual();
/// A rank that has neither run nor waited for this long is a spare, or hangs.
constexpr Duration longest_rest = 3s;
/// With less unacknowledged than this, a control stream is not limited by its link's rate.
constexpr std::uint64_t busy_stream_bytes = 32 * kibibyte;

double seconds(Duration span) {
  return std::chrono::duration<double>(span).count();
}

wire::Share as_share(double share) {
  return static_cast<wire::Share>(std::lround(1000 * std::clamp(share, 0.0, 1.0)));
}

}  // namespace

bool PaceMeter::tick(Instant now) {
  const double waited = read_accounts(now);
  watch_links(now, seconds(now - std::exchange(ticked_at_, now)), waited);
  const std::uint64_t turn = ++ticks_ % ticks_per_reading;
  bool is_any_active = false;
  for (auto& [id, process] : processes_) {
    if (id % ticks_per_reading == turn) read_clocks(id, process);
    is_any_active |= is_active(process);
  }
  if (turn == 0 && is_any_active) read_cores();
  return turn == 0;
}

void PaceMeter::publish(absl::FunctionRef<wire::Pace()> of_machine) const {
  std::optional<wire::Pace> latest;
  sessions_.for_each([&](const Session& session) {
    if (session.channel.pace.is_wanted.exchange(0) == 0) return;
    if (!latest) latest = of_machine();
    session.channel.pace.write(*latest);
  });
}

double PaceMeter::read_accounts(Instant now) {
  for (auto& [id, process] : processes_) {
    process.slot.reset();
    process.waited_at_last_tick = std::exchange(process.waits, {}).waited;
  }
  sessions_.for_each([&](const Session& session) {
    if (session.endpoint == nullptr) return;
    Process& process = processes_[session.memory.process()];
    const ipc::WaitAccount& account = session.channel.waits;
    process.slot = session.endpoint->id.slot;
    process.waits.waited += 1e-9 * account.waited_until(now);
    process.waits.count += account.waits.load(std::memory_order_relaxed);
    process.waits.sampled += 1e-9 * account.sampled.load(std::memory_order_relaxed);
    process.waits.sampled_cpu += 1e-9 * account.sampled_cpu.load(std::memory_order_relaxed);
  });
  std::erase_if(processes_, [](const auto& entry) { return !entry.second.slot; });
  double waited = 0;
  for (auto& [id, process] : processes_) {
    if (process.waits.waited <= process.waited_at_last_tick) continue;
    waited += (process.waits.waited - process.waited_at_last_tick) / processes_.size();
    process.active_at = now;
  }
  return waited;
}

void PaceMeter::read_clocks(pid_t id, Process& process) {
  const std::optional<CoreTimes> times = CoreClock(id, id).read();
  if (!times) return;
  const Duration ran = std::exchange(process.ran, times->ran);
  if (ran != 0ns && ran != times->ran) process.active_at = times->at;
  process.cores = ipc::cores_of(id);
  const auto [waited, count, sampled, sampled_cpu] = process.waits;
  process.recent.note(times->at, {waited, count, sampled, sampled_cpu, seconds(times->ran),
                                  seconds(times->queued), seconds(process_cpu_time(id))});
}

void PaceMeter::read_cores() {
  const std::vector<CoreCounts> counts = read_core_counts();
  const Instant now = Clock::now();
  cores_.resize(counts.size());
  for (std::size_t number = 0; const CoreCounts& core : counts) {
    cores_[number++].note(now, {core.idle + core.disk, core.interrupts, core.stolen});
  }
  own_cpu_.note(now, {seconds(process_cpu_time(::getpid()))});
}

/// Slices are timed exactly. The control stream is only looked at, at each tick.
void PaceMeter::watch_links(Instant now, double span, double waited) {
  for (const core::Machine* machine : directory_.met()) {
    const core::Link& seen = machine->link;
    if (directory_.is_self(*machine) || !seen.is_in_use()) continue;
    Link& link = links_[machine->id];
    const std::uint64_t delivered = std::max(seen.stream.acknowledged(), seen.stream.epoch_start());
    const double landing =
        seconds(seen.intake.busy - std::exchange(link.intake_busy, seen.intake.busy));
    const double busy =
        std::max(landing, seen.stream.end() - delivered >= busy_stream_bytes ? span : 0);
    link.busy += busy;
    link.stalled += span > 0 ? busy * std::min(waited / span, 1.0) : 0;
    if (ticks_ % ticks_per_reading != 0) continue;
    link.recent.note(now,
                     {link.busy, link.stalled, static_cast<double>(seen.intake.bytes + delivered)});
  }
}

bool PaceMeter::is_active(const Process& process) const {
  return ticked_at_ - process.active_at < longest_rest;
}

PaceMeter::CoreShares PaceMeter::shares_of(const ipc::CoreSet& cores) const {
  CoreShares sum;
  for (std::size_t number = 0; number < cores_.size(); ++number) {
    if (!cores[number]) continue;
    const auto [idle, interrupts, stolen] = cores_[number].rates();
    sum = {sum.count + 1, sum.busy + std::max(1 - idle - stolen, 0.0), sum.interrupts + interrupts,
           sum.stolen + stolen};
  }
  return sum;
}

/// `foreign` is how many of the machine's cores other programs keep busy.
wire::RankPace PaceMeter::pace_of(const Process& process, double foreign) const {
  const auto [waited, count, sampled, sampled_cpu, ran, queued, cpu] = process.recent.rates();
  const CoreShares cores = shares_of(process.cores);
  const double core_count = std::max(cores.count, 1.0);
  const double working = std::max(1 - waited, 0.001);
  const double ran_in_waits = sampled > 0 ? waited * std::min(sampled_cpu / sampled, 1.0) : 0;
  const double by_host = cores.stolen / core_count;
  const double wanted = std::max(ran + queued + by_host, working);
  // Off its core, a rank may also sleep or make way for the job's own threads. So no more than
  // others have taken counts, and no less than the hypervisor has.
  const double stolen = std::clamp((working - (ran - ran_in_waits)) / working, by_host / wanted,
                                   (by_host + std::min(queued, foreign)) / wanted);
  return {.slot = *process.slot,
          .waiting = as_share(waited),
          .stolen = as_share(stolen),
          .interrupts = as_share(cores.interrupts / core_count),
          .waits_per_second = static_cast<std::uint32_t>(std::min(count, 1e9))};
}

wire::Pace PaceMeter::pace() const {
  ipc::CoreSet all = own_cores_;
  double job_cpu =
      own_cpu_.rates().front() / static_cast<double>(directory_.engines().per_machine());
  for (const auto& [id, process] : processes_) {
    all |= process.cores;
    job_cpu += process.recent.rates().back();
  }
  const CoreShares cores = shares_of(all);
  // A machine that wants next to no time can't tell how much it would get.
  wire::Pace pace{.stolen = as_share(cores.stolen / std::max(cores.busy + cores.stolen, 0.25))};
  for (const auto& [id, process] : processes_) {
    if (process.recent.are_settled() && is_active(process))
      pace.ranks.push_back(pace_of(process, std::max(cores.busy - job_cpu, 0.0)));
  }
  for (const core::Machine* machine : directory_.met()) {
    const auto link = links_.find(machine->id);
    if (link == links_.end() || !machine->link.is_in_use()) continue;
    const auto [busy, stalled, bytes] = link->second.recent.rates();
    pace.links.push_back({.peer = machine->id,
                          .busy = as_share(busy),
                          .stalled = as_share(stalled),
                          .round_trip_microseconds =
                              static_cast<std::uint64_t>(engine_.round_trip_to(*machine) / 1us),
                          .bytes_per_second = static_cast<std::uint64_t>(bytes)});
  }
  std::ranges::stable_sort(pace.links, std::greater(), &wire::LinkPace::bytes_per_second);
  return pace;
}

}  // namespace orrery::agent
