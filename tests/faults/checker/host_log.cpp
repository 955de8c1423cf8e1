#include "faults/checker/host_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <stdexcept>
#include <string>

#include "faults/spans.hpp"

namespace orrery::faults {
namespace {

Time read_time(std::istream& log) {
  double seconds = 0;
  log >> seconds;
  return from_seconds(seconds);
}

std::set<Party> parties_of(const Ends& ends) {
  return {{false, ends[0].rank},
          {false, ends[1].rank},
          {true, ends[0].machine},
          {true, ends[1].machine}};
}

std::string line_for(const std::string& subject, const std::vector<Span>& spans, Span window) {
  const std::vector<Span> parts = clip(spans, window);
  if (parts.empty()) return {};
  std::string text = fmt::format("\n    {} for {:.1f} ms:", subject, to_ms(length_of(parts)));
  for (const Span part : parts) {
    text += fmt::format(" {:.1f}-{:.1f}", to_ms(part.start - window.start),
                        to_ms(part.end - window.start));
  }
  return text;
}

}  // namespace

Time HostLog::stalled_within(Span span) const {
  Time most = 0;
  for (const auto& [core, spans] : stalls) most = std::max(most, length_of(clip(spans, span)));
  return most;
}

Time HostLog::held_within(Span span, const Ends& ends) const {
  std::vector<Span> parts;
  for (const Party party : parties_of(ends)) {
    if (!holds.contains(party)) continue;
    std::ranges::copy(clip(holds.at(party), span), std::back_inserter(parts));
  }
  return length_of(unite(std::move(parts)));
}

std::string HostLog::describe(Span span, const Ends& ends) const {
  std::string text;
  for (const auto& [core, spans] : stalls) {
    text += line_for(fmt::format("core {} was stalled", core), spans, span);
  }
  for (const Party party : parties_of(ends)) {
    if (!holds.contains(party)) continue;
    const auto subject =
        fmt::format("{} {} was held", party.is_agent ? "agent" : "rank", party.number);
    text += line_for(subject, holds.at(party), span);
  }
  return text;
}

HostLog read_host_log(std::istream& log) {
  HostLog host;
  for (std::string word; log >> word;) {
    if (word == "network-rate") {
      log >> host.network_rate;
    } else if (word == "copy-rate") {
      log >> host.copy_rate;
    } else if (word == "round-trip") {
      host.round_trip = read_time(log);
    } else if (word == "stolen") {
      host.stolen = read_time(log);
    } else if (int core = 0; word == "stall" && log >> core) {
      host.stalls[core].push_back({read_time(log), read_time(log)});
    } else if (int number = 0; (word == "held-rank" || word == "held-agent") && log >> number) {
      host.holds[{word == "held-agent", number}].push_back({read_time(log), read_time(log)});
    } else {
      log.setstate(std::ios::failbit);
    }
    if (!log) throw std::runtime_error("the host log has a bad line that starts with " + word);
  }
  if (host.network_rate <= 0 || host.copy_rate <= 0) {
    throw std::runtime_error("the host log lacks a rate");
  }
  for (auto& [party, spans] : host.holds) spans = unite(std::move(spans));
  return host;
}

}  // namespace orrery::faults
