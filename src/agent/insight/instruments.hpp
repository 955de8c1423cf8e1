// The trace and the metrics of one agent. Neither exists unless its setting asks for it.
#pragma once

#include "agent/crew.hpp"
#include "agent/insight/metrics_server.hpp"
#include "agent/insight/trace_file.hpp"
#include "core/engine.hpp"
#include "os/warnings.hpp"

namespace orrery::agent {

class Instruments {
 public:
  /// One that can't be set up is reported on standard error. The job goes on without it.
  Instruments(const Settings& settings, const os::Poller& poller, core::Engine& engine,
              Crew& crew) {
    const wire::AgentId& self = engine.directory().self().agent_id;
    if (!settings.trace_folder.empty()) {
      if (auto file = TraceFile::create(settings, engine.current_table(), self.machine)) {
        trace_ = std::move(*file);
        engine.tracer().start(*trace_);
      } else {
        do_without("trace", self, file.error());
      }
    }
    if (!settings.metrics.empty() && engine.directory().engines().index_of(self.machine) == 0) {
      if (auto listener = listen_for_scrapers(settings, self)) {
        metrics_ = std::make_unique<MetricsServer>(std::move(*listener), [&] {
          return format_metrics(crew.with_siblings(0, engine.snapshot()));
        });
        poller.watch(metrics_->descriptor(), EPOLLIN, {os::Source::metrics});
      } else {
        do_without("metrics", self, listener.error());
      }
    }
  }

  void serve_metrics(Instant now) { metrics_->serve(now); }
  void tick() {
    if (trace_) trace_->tick();
  }
  /// Once an endpoint has gone, its launcher may kill the agent at any time.
  void note_release() {
    if (trace_) trace_->flush();
  }

 private:
  /// Machines that talk over loopback share a host, so each adds its number to the port.
  static Outcome<Descriptor> listen_for_scrapers(const Settings& settings,
                                                 const wire::AgentId& self) {
    return os::resolve(settings.metrics).and_then([&](wire::NetworkAddress address) {
      if (os::is_loopback(self.address)) address.port += self.machine.value;
      return os::listen_at(address);
    });
  }

  static void do_without(std::string_view what, const wire::AgentId& self,
                         const std::string& reason) {
    os::warn(fmt::format("machine {} has no {}: {}", self.machine.value, what, reason));
  }

  std::unique_ptr<TraceFile> trace_;
  std::unique_ptr<MetricsServer> metrics_;
};

}  // namespace orrery::agent
