// The trace and the metrics of one agent. Neither exists unless its setting asks for it.
#pragma once

#include "agent/crew.hpp"
#include "agent/insight/metrics_server.hpp"
#include "agent/insight/trace_file.hpp"
#include "core/engine.hpp"

namespace orrery::agent {

class Instruments {
 public:
  /// One that can't be set up is reported on standard error. The job goes on without it.
  Instruments(const Settings& settings, const os::Poller& poller, core::Engine& engine, Crew& crew);

  void serve_metrics(Instant now) { metrics_->serve(now); }
  void tick() {
    if (trace_) trace_->tick();
  }
  /// Once an endpoint has gone, its launcher may kill the agent at any time.
  void note_release() {
    if (trace_) trace_->flush();
  }

 private:
  std::unique_ptr<TraceFile> trace_;
  std::unique_ptr<MetricsServer> metrics_;
};

}  // namespace orrery::agent
