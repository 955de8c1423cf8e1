#include "faults/checker/progress.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "faults/checker/ideal_schedule.hpp"
#include "faults/checker/verdict.hpp"

namespace orrery::faults {
namespace {

constexpr Time slack = 50 * millisecond;

/// A delivered message, or a one-sided access, which has no `send`.
struct Transfer {
  Located operation;
  Located send;
};

/// Each transfer has the flow of the same index. The flows of collectives follow those.
struct Load {
  std::vector<Transfer> transfers;
  std::vector<Flow> flows;
};

void add_transfer(const History& history, Located operation, Load& load) {
  const auto [life, entry] = operation;
  const int here = history.place(life->rank()).machine;
  if (is_delivery(*entry)) {
    const Located send = history.find(entry->reported_peer, entry->value);
    if (!send) return;
    load.transfers.push_back({operation, send});
    load.flows.push_back({std::max(entry->called(), send.entry->called()),
                          std::min(entry->length, send.entry->length),
                          history.place(send.life->rank()).machine, here});
  } else if (is_access(*entry) && entry->succeeded()) {
    const int there = history.place(entry->peer.value).machine;
    const bool reads = entry->kind == Kind::read;
    load.transfers.push_back({operation, {}});
    load.flows.push_back(
        {entry->called(), entry->length, reads ? there : here, reads ? here : there});
  }
}

/// Collectives have no bound of their own, but they share the links. Their schedules are private,
/// so each member counts as sending the values once, to the next machine, when the last has
/// entered.
void add_collectives(const History& history, Load& load) {
  std::map<std::tuple<std::uint64_t, std::uint32_t, std::uint32_t>, std::vector<Located>> turns;
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) {
      if (entry.collective_bytes == 0 || !entry.succeeded()) continue;
      turns[{entry.subject, entry.length, entry.tag}].push_back({&life, &entry});
    }
  }
  for (const auto& [turn, calls] : turns) {
    Time entered = 0;
    for (const Located call : calls) entered = std::max(entered, call.entry->posted);
    for (const auto [life, entry] : calls) {
      const int machine = history.place(life->rank()).machine;
      load.flows.push_back({std::min(entered, entry->finished), entry->collective_bytes, machine,
                            (machine + 1) % history.machines()});
    }
  }
}

/// The last time at which the transfer was seen unfinished, and the first at which it was not.
Span finish_of(const Transfer& transfer) {
  const Entry& operation = *transfer.operation.entry;
  Span finish{operation.still_unfinished, operation.finished};
  // A buffer-only send's entry times its copy, and a dropped one's times the drop.
  const Entry* send = transfer.send.entry;
  if (send != nullptr && send->kind != Kind::send_buffered && send->succeeded()) {
    finish = {std::max(finish.start, send->still_unfinished), std::max(finish.end, send->finished)};
  }
  return finish;
}

Time next_outage(const History& history, const Transfer& transfer, Time time) {
  const auto [life, entry] = transfer.operation;
  if (!transfer.send) return history.outages(*life, entry->peer).next_start(time);
  return std::min(history.outages(*life, entry->reported_peer).next_start(time),
                  history.outages(*transfer.send.life, life->header.rank).next_start(time));
}

Ends ends_of(const History& history, const Transfer& transfer) {
  const auto [life, entry] = transfer.operation;
  return {history.place(life->rank()),
          history.place(transfer.send ? transfer.send.life->rank() : entry->peer.value)};
}

/// A transfer that the promise covers.
struct Timing {
  const Transfer* transfer;
  /// From its start to the last time at which it was seen unfinished.
  Span span;
  Time bound;
  Time subtracted;

  [[nodiscard]] Time raw() const { return span.end - span.start; }
  [[nodiscard]] bool is_late() const { return raw() - subtracted > bound; }
  [[nodiscard]] double over_bound(Time time) const {
    return static_cast<double>(time) / static_cast<double>(bound);
  }
  [[nodiscard]] double raw_ratio() const { return over_bound(raw()); }
  [[nodiscard]] double ratio() const { return over_bound(raw() - subtracted); }
};

LateTransfer describe(const History& history, const HostLog& host, const Timing& timing) {
  std::string evidence;
  for (const Located located : {timing.transfer->send, timing.transfer->operation}) {
    if (located) evidence += "\n    " + describe(located, history.origin());
  }
  evidence += host.describe(timing.span, ends_of(history, *timing.transfer));
  return {timing.raw(), timing.subtracted, timing.bound, evidence};
}

/// Adds the transfer to `result`. Returns nothing if it is set apart.
std::optional<Timing> judge(const History& history, const HostLog& host, const Transfer& transfer,
                            const Flow& flow, Punctuality& result) {
  const Time start = flow.start + history.tolerances.skew;
  const Time bound = 2 * flow.wire_time + slack;
  const Span finish = finish_of(transfer);
  const Time outage = next_outage(history, transfer, start);
  if (outage <= std::min(start + bound, finish.end)) {
    ++result.apart;
    result.apart_over_bound += finish.start > start + bound;
    return std::nullopt;
  }
  ++result.judged;
  // An outage that comes after the bound is no excuse, but the time from then on isn't counted.
  const Time end = std::min(finish.start, outage);
  const bool over = end > start + bound;
  // The holds show what stalls in turn did to the transfer's own threads. They miss a stall that
  // delayed a timer or the kernel's work, which one core's stalls stand for. The two never add up.
  const Time stalled = over ? host.stalled_within({start, end}) : 0;
  const Time held = over ? host.held_within({start, end}, ends_of(history, transfer)) : 0;
  const Timing timing{&transfer, {start, end}, bound, std::max(stalled, held)};
  if (timing.is_late()) {
    ++result.late;
    ++result.late_by_second[(start - history.origin()) / second];
  }
  result.saved_by_stalls += over && !timing.is_late();
  result.saved_by_holds += timing.raw() - stalled > bound && !timing.is_late();
  result.unsure += !over && finish.end > start + bound;
  result.worst_ratio = std::max(result.worst_ratio, timing.ratio());
  return timing;
}

std::array<double, 3> percentiles_of(std::vector<double> ratios) {
  if (ratios.empty()) return {};
  const auto worst_of = [&](std::ptrdiff_t every) {
    const auto place = ratios.end() - 1 - std::ssize(ratios) / every;
    std::ranges::nth_element(ratios, place);
    return *place;
  };
  return {worst_of(10), worst_of(100), worst_of(1000)};
}

}  // namespace

Punctuality check_progress(const History& history, const HostLog& host) {
  Load load;
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) add_transfer(history, {&life, &entry}, load);
  }
  add_collectives(history, load);
  schedule_ideally(load.flows, history.machines(), host);
  Punctuality result{.stolen = host.stolen};
  std::vector<double> raw_ratios;
  std::vector<Timing> late;
  for (std::size_t index = 0; index < load.transfers.size(); ++index) {
    const auto timing = judge(history, host, load.transfers[index], load.flows[index], result);
    if (!timing) continue;
    raw_ratios.push_back(timing->raw_ratio());
    if (timing->is_late()) late.push_back(*timing);
  }
  result.percentiles = percentiles_of(std::move(raw_ratios));
  std::ranges::sort(late, {}, &Timing::ratio);
  const std::size_t described = std::min(late.size(), Punctuality::most_described);
  for (const Timing& timing : std::span(late).last(described)) {
    result.latest.push_back(describe(history, host, timing));
  }
  return result;
}

}  // namespace orrery::faults
