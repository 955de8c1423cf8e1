// The record of what ranks asked for and what they were told, which the checks judge.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "sim/world/outages.hpp"
#include "wire/reports.hpp"

namespace orrery::sim {

class Agent;
class Process;
struct Operation;

struct Moment {
  Instant time;
  Step step = 0;
};

struct Region {
  Process* owner = nullptr;
  wire::Extent memory;
  Access access{};
  Key key;             ///< 0 until it is exposed.
  Step closing = 0;    ///< When its withdrawal was asked for.
  Step withdrawn = 0;  ///< When that returned.
  /// How each write's content lies against it. Two alike would store the same bytes in one place.
  std::set<std::uintptr_t> alignments;
};

struct Operation {
  enum class Kind : std::uint8_t {
    send,
    receive,
    receive_claimed,
    access,
    expose,
    withdraw,
    resolve,
    statistics,
    leave,
  };

  Kind kind{};
  std::uint64_t number = 0;  ///< Its place in the history. A message carries it as immediate data.
  Process* owner = nullptr;
  wire::RequestId request;
  wire::PeerId peer = wire::any_peer;
  wire::Extent buffer;
  bool unmapped = false;  ///< Whether the buffer is a bad one on purpose.
  bool cancelled = false;
  bool abandoned = false;
  bool recalled = false;  ///< Only that and the above cancel a send.
  /// Its agent has answered the recall with `cancelled`, though a stuck store or a death may keep
  /// that from it.
  bool taken_back = false;

  Context context;
  Tag tag;
  std::uint64_t ignore = 0;
  bool synchronous = false;
  bool has_gone_directly = false;
  wire::ReceiveMode receive_mode{};
  bool waits = true;
  Operation* claim = nullptr;  ///< Of a claimed receive.
  bool keeps_claim = false;    ///< Whether that has a number of its own, so that the claim lasts.

  wire::AccessMode access_mode{};
  Region* region = nullptr;  ///< Null for a forged key.
  std::uint64_t offset = 0;
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;

  ByteView content;   ///< What a send or write carries.
  Instant called_at;  ///< When the rank made the call.
  Moment posted;      ///< When the agent took it, or for a receive, the matcher.
  Moment completed;
  bool at_once = false;  ///< Whether it completed within its own command.
  std::optional<wire::CompletionReport> report;
  /// The same from the moment that it is made, though its process may never get to read it.
  std::optional<wire::CompletionReport> outcome;
  Instant ready_at;                    ///< When that reached the process's side.
  bool was_refused_by_zombie = false;  ///< With `bad_key`, as things stood then.
  /// Its send was still waiting at the match, or its payload was short and its copy pending.
  bool may_use_up_message = false;

  [[nodiscard]] bool done() const { return report.has_value(); }
  [[nodiscard]] bool ended_with(Cause cause) const { return report && report->cause == cause; }
  [[nodiscard]] bool succeeded() const { return ended_with(Cause::none); }
  /// To a silence, after which the same incarnation may return.
  [[nodiscard]] bool lost_its_peer() const {
    return ended_with(Cause::peer_unreachable) || ended_with(Cause::peer_stopped);
  }
  [[nodiscard]] bool wildcard() const { return kind == Kind::receive && peer == wire::any_peer; }
  [[nodiscard]] bool accepts_tag_of(const Operation& message) const {
    return context == message.context && ((tag.value ^ message.tag.value) & ~ignore) == 0;
  }
  [[nodiscard]] Duration took() const { return completed.time - posted.time; }
};

/// What a process has been told of a peer, and has made of it.
struct Standing {
  enum class State : std::uint8_t { good, lost, returned };

  State state = State::good;
  bool loss_acknowledged = false;
  std::uint32_t lost_serial = 0;
  std::uint32_t returned_serial = 0;
  std::optional<Incarnation> known;  ///< The one that it is dealing with, once it has been named.
  Instant lost_at;
  Incarnation returned_as;
  Instant returned_at = Instant::min();
  std::map<std::uint64_t, Step> returns;  ///< When each incarnation was last said to be back.
  Step return_published = 0;              ///< When the last of those was put into the ring.
  Step gave_up = 0;
  Step acknowledged_at = 0;         ///< When the process last made that call.
  Step wildcards_freed_at = 0;      ///< When it last did so for a loss that it had not before.
  std::vector<Moment> resumptions;  ///< Acknowledgements of a return.
  std::vector<Moment> loss_acknowledgements;
  /// Those of a restart that later news had followed, by the restart's serial.
  std::map<std::uint32_t, Moment> overtaken_resumptions;

  [[nodiscard]] bool fails_wildcards() const { return state != State::good && !loss_acknowledged; }
  [[nodiscard]] bool returned_after(Incarnation incarnation, Step step) const {
    const auto found = returns.find(incarnation.value);
    return found != returns.end() && found->second > step;
  }
  [[nodiscard]] bool resumed_between(Step first, Step last) const {
    return std::ranges::any_of(
        resumptions, [&](Moment moment) { return first < moment.step && moment.step < last; });
  }
};

/// Sees everything that passes between ranks and agents. It must not post from these calls.
class Observer {
 public:
  virtual ~Observer() = default;

  virtual void posted(Operation&) {}
  /// The buffer is still there to be looked at.
  virtual void completed(Operation&) {}
  /// True if the process is to be spared a report, which may be about a whole machine.
  virtual bool intercepts(Process&, const wire::PeerReport&) { return false; }
  /// The process's standing has been brought up to date.
  virtual void announced(Process&, const wire::PeerReport&) {}
  /// Comes before the bytes change. Either the agent or the owner itself is storing them.
  virtual void storing(Region&, std::uint64_t /*offset*/, ByteView, bool /*by_agent*/) {}
  /// The agent has handled an event, or has flushed.
  virtual void stepped(Agent&) {}
  /// The process's matcher is about to act on a notice, and then has.
  virtual void noticing(Process&, ByteView /*notice*/) {}
  virtual void noticed(Process&, ByteView /*notice*/) {}
  /// The agent is about to forget the process's endpoint.
  virtual void releasing(Process&) {}
  virtual void exiting(Agent&) {}
  /// The agent is about to be replaced, at its own request, by one with a new seat.
  virtual void rejoining(Agent&) {}
  /// The run is over. If `drained`, every live rank has received all that it could.
  virtual void conclude(bool /*drained*/) {}
};

}  // namespace orrery::sim

template <>
struct fmt::formatter<orrery::wire::PeerId> : formatter<string_view> {
  format_context::iterator format(orrery::wire::PeerId peer, format_context& context) const;
};
template <>
struct fmt::formatter<orrery::Cause> : formatter<string_view> {
  format_context::iterator format(orrery::Cause cause, format_context& context) const;
};
template <>
struct fmt::formatter<orrery::sim::Process> : formatter<string_view> {
  format_context::iterator format(const orrery::sim::Process&, format_context& context) const;
};
template <>
struct fmt::formatter<orrery::sim::Operation> : formatter<string_view> {
  format_context::iterator format(const orrery::sim::Operation&, format_context& context) const;
};
