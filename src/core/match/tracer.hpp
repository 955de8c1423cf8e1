// Where the protocols say what has become of each transfer. Without a recorder, each note is one
// test of a pointer.
#pragma once

#include "wire/frames.hpp"
#include "wire/reports.hpp"
#include "wire/trace.hpp"

namespace orrery::core {

class Recorder {
 public:
  virtual ~Recorder() = default;
  /// Fills in the time, if there is none. Must not block, nor call back into the core.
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
                       .request = {static_cast<std::uint32_t>(owner.process)},
                       .rank = owner.rank,
                       .incarnation = incarnation});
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

  /// `report` is the operation's completion, as far as it is known.
  void reached(wire::Milestone milestone, wire::PeerId endpoint,
               const wire::CompletionReport& report, Protocol protocol = {},
               wire::SequenceNumber sequence = {}) const {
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
                       .sequence = sequence.value});
  }

  /// Records an event of the endpoint's library. False if no library would have sent it.
  [[nodiscard]] bool relay(wire::PeerId endpoint, wire::TraceEvent event) const {
    using enum wire::Milestone;
    const wire::Milestone kind = event.milestone;
    const bool is_post =
        kind == wire::Milestone::posted &&
        (event.activity == wire::Activity::receive || event.activity == wire::Activity::probe);
    if (recorder_ == nullptr ||
        !(is_post || kind == arrived || kind == matched || kind == completed ||
          kind == wire::Milestone::step || kind == waited))
      return false;
    event.slot = endpoint.slot;
    recorder_->record(event);
    return true;
  }

 private:
  static wire::TraceEvent event_of(const wire::SendCommand& command) {
    return {.activity = wire::Activity::send,
            .protocol = command.protocol,
            .synchronous = command.synchronous != 0,
            .peer = command.peer,
            .context = command.context,
            .tag = command.tag};
  }
  static wire::TraceEvent event_of(const wire::ReceiveCommand& command) {
    return {.activity = wire::activity_of(command.mode),
            .peer = command.source,
            .context = command.context,
            .tag = command.tag,
            .sequence = command.ignore};
  }
  static wire::TraceEvent event_of(const wire::ReceiveClaimedCommand& command) {
    return {.activity = wire::Activity::receive,
            .claimed = 1,
            .peer = wire::any_peer,
            .sequence = command.claim.value};
  }
  static wire::TraceEvent event_of(const wire::AccessCommand& command) {
    return {.activity = wire::activity_of(command.mode), .peer = command.peer};
  }

  Recorder* recorder_ = nullptr;
};

}  // namespace orrery::core
