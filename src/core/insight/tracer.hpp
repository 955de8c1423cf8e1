// Where the protocols say what has become of each transfer. Without a recorder, each note is one
// test of a pointer.
#pragma once

#include "core/match/posted_queue.hpp"
#include "wire/frames.hpp"
#include "wire/reports.hpp"
#include "wire/trace.hpp"

namespace orrery::core {

constexpr wire::Activity activity_of(ReceiveMode mode) {
  return mode == ReceiveMode::take ? wire::Activity::receive : wire::Activity::probe;
}

class Recorder {
 public:
  virtual ~Recorder() = default;
  /// Fills in the time, unless the event has one. Must not block, nor call back into the core.
  virtual void record(wire::TraceEvent event) = 0;
};

class Tracer {
 public:
  void start(Recorder& recorder) { recorder_ = &recorder; }
  [[nodiscard]] bool recording() const { return recorder_ != nullptr; }

  void attached(wire::PeerId endpoint, Incarnation incarnation, wire::Owner owner) const {
    if (recorder_ == nullptr) return;
    recorder_->record({.milestone = wire::Milestone::attached,
                       .slot = endpoint.slot,
                       .rank = owner.rank,
                       .incarnation = incarnation});
  }

  void died(wire::PeerId endpoint) const {
    if (recorder_ == nullptr) return;
    recorder_->record({.milestone = wire::Milestone::died, .slot = endpoint.slot});
  }

  /// Ignores commands that start no transfer.
  template <typename Command>
  void posted(wire::PeerId endpoint, const Command& command) const {
    if constexpr (requires { event_of(command); }) {
      if (recorder_ == nullptr) [[likely]] {
        return;
      }
      wire::TraceEvent event = event_of(command);
      event.milestone = wire::Milestone::posted;
      event.slot = endpoint.slot;
      event.request = command.request;
      event.length = command.buffer.length;
      recorder_->record(event);
    }
  }

  void posted_receive(wire::PeerId endpoint, const PostedReceive& receive, Context context) const {
    if (recorder_ == nullptr) [[likely]] {
      return;
    }
    recorder_->record({.milestone = wire::Milestone::posted,
                       .activity = activity_of(receive.mode),
                       .slot = endpoint.slot,
                       .request = receive.request,
                       .peer = receive.pattern.source,
                       .context = context,
                       .tag = receive.pattern.tag,
                       .length = receive.buffer.length});
  }

  /// For an event that a rank's matcher has noted, and whose time it has filled in. One that no
  /// matcher notes is dropped, as a scribbler could rename endpoints or end the trace with it.
  void pass_on(wire::PeerId endpoint, wire::TraceEvent event) const {
    using wire::Milestone;
    const Milestone milestone = event.milestone;
    const bool of_matcher = milestone == Milestone::posted || milestone == Milestone::arrived ||
                            milestone == Milestone::matched || milestone == Milestone::completed;
    event.slot = endpoint.slot;
    // Those who read a trace index tables with these.
    const bool sound = event.activity <= wire::Activity::atomic &&
                       event.protocol <= Protocol::pipeline && event.cause <= Cause::system;
    if (recorder_ != nullptr && of_matcher && sound) recorder_->record(event);
  }

  /// `report` is the operation's completion, as far as it is known.
  void reached(wire::Milestone milestone, wire::PeerId endpoint,
               const wire::CompletionReport& report, Protocol protocol = {},
               wire::Ticket ticket = {}) const {
    if (recorder_ == nullptr) [[likely]] {
      return;
    }
    recorder_->record({.milestone = milestone,
                       .protocol = protocol,
                       .cause = report.cause,
                       .slot = endpoint.slot,
                       .request = report.request,
                       .peer = report.peer,
                       .incarnation = report.incarnation,
                       .tag = report.tag,
                       .length = report.length,
                       .ticket = ticket.value});
  }

 private:
  static wire::TraceEvent event_of(const wire::SendCommand& command) {
    return {.activity = wire::Activity::send,
            .protocol = command.protocol,
            .synchronous = command.synchronous,
            .peer = command.peer,
            .context = command.context,
            .tag = command.tag};
  }
  static wire::TraceEvent event_of(const wire::AccessCommand& command) {
    return {.activity = wire::activity_of(command.mode), .peer = command.peer};
  }

  Recorder* recorder_ = nullptr;
};

}  // namespace orrery::core
