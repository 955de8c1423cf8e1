// The matcher's way out, which all its parts share.
#pragma once

#include "base/invariant.hpp"
#include "core/match/matcher_host.hpp"
#include "core/match/tracer.hpp"

namespace orrery::core {

struct MatcherOutput {
  template <Plain Command>
  void submit(const Command& command) {
    host.submit(bytes_of(command));
  }
  /// Every receive that the agent has not taken over ends here, once.
  void complete(const wire::CompletionReport& report) {
    tracer.reached(wire::Milestone::completed, {}, report, report.protocol);
    host.complete(report);
  }
  void fail(wire::RequestId request, Cause cause, wire::PeerId peer, std::uint64_t value = 0) {
    ORRERY_INVARIANT(cause != Cause::none);
    complete({.cause = cause, .request = request, .peer = peer, .value = value});
  }

  MatcherHost& host;
  Tracer tracer;
};

}  // namespace orrery::core
