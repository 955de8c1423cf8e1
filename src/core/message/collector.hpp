// Fetches the payloads that would have come with their envelopes, had they not been in the way of
// others. So their sends need no receive, and no running rank, while the budget has room.
//
//            room in the windows          the payload has come, and fits
//   noted --------------------> asked --------------------------------> collected
//     |                          +--> offered, if a receive has matched by then
//     +--------------------------+--> given way to the fetch of a receive
//     +--------------------------+--> uncollected: dropped, recalled, or no room in the budget
//
// Each of the four ends sends the matcher its one PayloadNotice. The sender doesn't end a send
// whose payload is on its way, so each payload is answered, even if its note has ended.
#pragma once

#include <absl/container/btree_map.h>

#include "core/message/admission.hpp"
#include "core/pacing/ingress_scheduler.hpp"

namespace orrery::core {

class Collector : EnginePart {
 public:
  Collector(const EnginePart& common, Admission& admission)
      : EnginePart(common), admission_(admission) {}

  /// Whether the budget would hold a new message's payload beside those that are being collected.
  bool has_room_for(Endpoint& endpoint, std::uint64_t length) {
    return admission_.fits(
        endpoint, endpoint.collecting_bytes + length + admission_.read_ahead_bytes(endpoint));
  }
  /// False if that payload is being collected already.
  bool add(Endpoint& endpoint, const Machine& machine, Context context, const wire::Ticket& ticket,
           std::uint64_t length, bool waits_for_tick = false);
  /// False, with nothing changed, unless the payload is being collected and the condition holds.
  bool give_way(const Machine& machine, wire::SequenceNumber sequence,
                wire::FetchCondition condition);

  [[nodiscard]] static bool is_own(wire::SliceId slice) { return slice >= first_slice; }
  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::DataFrame& frame, ByteView payload);

  /// Asks for what the windows now have room for.
  void flush();
  /// For those that have been put off.
  void ask_again();
  /// No answer will come from this machine.
  void abort(const Machine& machine);
  void abort(const Endpoint& target);
  void abort(const Endpoint& target, wire::PeerRange sources, wire::SequenceNumber first,
             wire::SequenceNumber last);

 private:
  static constexpr wire::SliceId first_slice{std::uint64_t{1} << 63};

  struct Note {
    Endpoint* target;
    wire::Ticket ticket;
    Context context;
    std::uint32_t length;
    Instant noted_at;
    bool is_asked = false;
    bool is_matched = false;  ///< A receive has matched it since it was asked for.
  };
  struct Question {
    wire::SequenceNumber sequence;
    wire::SliceId slice;
    std::uint64_t length;
    Instant asked_at;
    bool comes_late = false;  ///< If so, it has no share of the window any more.
  };
  using Notes = absl::btree_map<wire::SequenceNumber, Note>;
  struct Route {
    explicit Route(bool local) : source(local) {}

    Notes notes;                               ///< The budgets of their targets bound them.
    std::deque<wire::SequenceNumber> unasked;  ///< Some of their notes may have ended.
    std::vector<wire::SequenceNumber> put_off;
    std::deque<Question> questions;  ///< Most answers come in order.
    IngressScheduler::Source source;
  };

  void queue(wire::MachineId machine, Route& route, wire::SequenceNumber sequence);
  Notes::iterator end(Route& route, Notes::iterator note, wire::Collection outcome,
                      ByteView payload = {});
  void put_off(Route& route, Notes::iterator note);
  void do_without_room(Route& route, Notes::iterator note);
  void ask(Machine& machine, Route& route);
  bool store(Machine& machine, Route& route, Notes::iterator note, ByteView payload);

  Admission& admission_;
  IngressScheduler ingress_{&environment_.host.budgets().collected};
  std::map<wire::MachineId, Route> routes_;
  std::deque<wire::MachineId> turns_;  ///< Those with notes that have not been asked for.
  bool has_put_off_ = false;
  wire::SliceId next_slice_ = first_slice;
};

}  // namespace orrery::core
