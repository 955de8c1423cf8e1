#include "faults/checker/host_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <string>

namespace orrery::faults {
namespace {

Time read_time(std::istream& log) {
  double seconds = 0;
  log >> seconds;
  return from_seconds(seconds);
}

/// The parts of `spans` that lie within `window`.
std::vector<Span> clip(const std::vector<Span>& spans, Span window) {
  std::vector<Span> parts;
  for (auto span = std::ranges::upper_bound(spans, window.start, {}, &Span::end);
       span != spans.end() && span->start < window.end; ++span) {
    parts.push_back({std::max(span->start, window.start), std::min(span->end, window.end)});
  }
  return parts;
}

Time length_of(const std::vector<Span>& spans) {
  Time sum = 0;
  for (const Span span : spans) sum += span.end - span.start;
  return sum;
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

std::string HostLog::describe(Span span) const {
  std::string text;
  for (const auto& [core, spans] : stalls) {
    text += line_for(fmt::format("core {} was stalled", core), spans, span);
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
    } else {
      log.setstate(std::ios::failbit);
    }
    if (!log) throw std::runtime_error("the host log has a bad line that starts with " + word);
  }
  if (host.network_rate <= 0 || host.copy_rate <= 0) {
    throw std::runtime_error("the host log lacks a rate");
  }
  return host;
}

}  // namespace orrery::faults
