#include "faults/checker/host_log.hpp"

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

}  // namespace

Time HostLog::stalled_within(Span span) const {
  Time most = 0;
  for (const auto& [core, spans] : stalls) {
    Time sum = 0;
    for (auto stall = std::ranges::upper_bound(spans, span.start, {}, &Span::end);
         stall != spans.end() && stall->start < span.end; ++stall) {
      sum += std::min(stall->end, span.end) - std::max(stall->start, span.start);
    }
    most = std::max(most, sum);
  }
  return most;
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
