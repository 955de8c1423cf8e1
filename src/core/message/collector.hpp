// Fetches the payloads that would have come with their envelopes, had they not been in the way of
// others. So their sends need no receive, while the budget has room.
//
//            room in the windows          the payload has come, and fits
//   noted --------------------> asked --------------------------------> kept, like an eager one
//     +--- matched, dropped, or no room in the budget ---+--> forgotten
//
// The envelope is an ordinary request to send until its payload is stored, so nothing here has to
// hear of its fate. The sender doesn't end a send whose payload is on its way, so each is answered.
#pragma once

#include <deque>
#include <map>

#include "core/endpoint/endpoints.hpp"
#include "core/link/links.hpp"
#include "core/pacing/ingress_scheduler.hpp"

namespace orrery::core {

class Collector {
 public:
  Collector(Environment& environment, Directory& directory, Links& links, Endpoints& endpoints)
      : environment_(environment), directory_(directory), links_(links), endpoints_(endpoints) {}

  /// Each time that a message is put somewhere: at `index` of its context's queue or of what is set
  /// aside, or else with its claim.
  void note(const Endpoint& endpoint, const Kept& message, PoolIndex index);

  [[nodiscard]] static bool is_own(wire::SliceId slice) { return slice >= first_slice; }
  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::DataFrame& frame, ByteView payload);

  /// Asks for what the windows now have room for.
  void flush();
  void tick();
  /// No answer will come from this machine.
  void abort(const Machine& machine);

 private:
  static constexpr wire::SliceId first_slice{std::uint64_t{1} << 63};
  /// Past this many from one machine, notes of messages that have gone are weeded out.
  static constexpr std::size_t first_weeding = 4096;

  struct Note {
    wire::SequenceNumber sequence;
    wire::PeerId source;
    wire::Slot target;
    Context context;
    PoolIndex index;
    std::optional<wire::RequestId> claim;
  };
  struct Question {
    Note note;
    wire::SliceId slice;
    std::uint64_t length;
    Instant asked_at;
    bool comes_late = false;  ///< If so, it has no share of the window any more.
  };
  struct Route {
    explicit Route(bool local) : source(local) {}

    std::deque<Note> notes;  ///< The cap on envelopes bounds those that are left by a weeding.
    std::size_t next_weeding = first_weeding;
    std::deque<Question> questions;  ///< Most answers come in order.
    IngressScheduler::Source source;
  };
  struct Found {
    Endpoint* endpoint = nullptr;
    Envelope* envelope = nullptr;  ///< Null unless it is still there, and still lacks its payload.
  };

  void add(const Note& note);
  Found find(const Note& note);
  bool has_room_for(const Found& found);
  void ask(Machine& machine, Route& route);
  void store(Machine& machine, const Note& note, ByteView payload);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
  IngressScheduler ingress_;
  std::map<wire::MachineId, Route> routes_;
  std::deque<wire::MachineId> turns_;  ///< Those with notes.
  std::vector<Note> put_off_;          ///< By their senders, until the next tick.
  wire::SliceId next_slice_ = first_slice;
};

}  // namespace orrery::core
