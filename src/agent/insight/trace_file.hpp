// Records an agent's transfers for `orrery trace`.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/descriptor.hpp"
#include "base/settings.hpp"
#include "base/time.hpp"
#include "core/match/tracer.hpp"
#include "wire/job_table.hpp"

namespace orrery::agent {

/// A thread of its own writes the file, so a slow disk can't cost the agent its leases. At either
/// limit, recording ends for good with a mark that says so: a trace has no silent holes.
class TraceFile final : public core::Recorder {
 public:
  static constexpr std::size_t unwritten_limit = 64 * mebibyte / sizeof(wire::TraceEvent);
  static constexpr std::size_t event_limit = 256 * mebibyte / sizeof(wire::TraceEvent);

  /// Creates a file in the setting `trace_folder`.
  static Outcome<std::unique_ptr<TraceFile>> create(const Settings& settings,
                                                    const wire::JobTable& table,
                                                    wire::MachineId self);

  /// `calendar_offset` turns the steady clock's readings into the calendar's.
  TraceFile(Descriptor file, Duration calendar_offset);
  ~TraceFile() override;

  void record(wire::TraceEvent event) override;
  void tick();
  /// Hands what has been recorded to the writer. The rest is lost if the agent is killed.
  void flush();

 private:
  using Batch = std::vector<wire::TraceEvent>;

  void write_until_closed();

  const Descriptor file_;
  const Duration calendar_offset_;
  Batch recent_;
  int quiet_ticks_ = 0;
  std::size_t room_ = event_limit;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Batch> handed_;
  std::size_t unwritten_ = 0;
  bool closed_ = false;
  std::jthread writer_{[this] { write_until_closed(); }};
};

}  // namespace orrery::agent
