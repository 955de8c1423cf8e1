#include "faults/checker/progress.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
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

std::string describe(const History& history, const Transfer& transfer, Time took, Time bound) {
  std::string text = fmt::format("{:.1f} ms, with a bound of {:.1f}", 1000 * to_seconds(took),
                                 1000 * to_seconds(bound));
  for (const Located located : {transfer.send, transfer.operation}) {
    if (located) text += "\n    " + describe(located, history.origin());
  }
  return text;
}

void judge(const History& history, const HostLog& host, const Transfer& transfer, const Flow& flow,
           Punctuality& result) {
  const Time start = flow.start + history.tolerances.skew;
  const Time bound = 2 * flow.wire_time + slack;
  const Span finish = finish_of(transfer);
  const Time outage = next_outage(history, transfer, start);
  if (outage <= std::min(start + bound, finish.end)) {
    ++result.apart;
    result.apart_over_bound += finish.start > start + bound;
    return;
  }
  ++result.judged;
  // An outage that comes after the bound is no excuse, but the time from then on isn't counted.
  const Time end = std::min(finish.start, outage);
  const bool over = end > start + bound;
  const Time took = end - start - (over ? host.stalled_within({start, end}) : 0);
  if (took > bound) {
    ++result.late;
    ++result.late_by_second[(start - history.origin()) / second];
  }
  result.saved_by_stalls += over && took <= bound;
  result.unsure += !over && finish.end > start + bound;
  const double ratio = static_cast<double>(took) / static_cast<double>(bound);
  if (ratio <= result.worst_ratio) return;
  result.worst_ratio = ratio;
  result.worst_example = describe(history, transfer, took, bound);
}

}  // namespace

Punctuality check_progress(const History& history, const HostLog& host) {
  Load load;
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) add_transfer(history, {&life, &entry}, load);
  }
  add_collectives(history, load);
  schedule_ideally(load.flows, history.machines(), host);
  Punctuality result;
  for (std::size_t index = 0; index < load.transfers.size(); ++index) {
    judge(history, host, load.transfers[index], load.flows[index], result);
  }
  return result;
}

}  // namespace orrery::faults
