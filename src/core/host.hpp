// Everything that the core does to its own machine: to the ranks, and to the ledger. The rest of
// the world is behind network.hpp. The core has no clock, socket or thread: an agent implements
// both interfaces with real ones, and the simulation with pretended ones.
#pragma once

#include "base/time.hpp"
#include "core/budgets.hpp"
#include "core/session_id.hpp"
#include "wire/frames.hpp"
#include "wire/ledger.hpp"
#include "wire/pair_protocol.hpp"
#include "wire/rank_protocol.hpp"
#include "wire/snapshot.hpp"

namespace orrery::core {

struct Environment;
struct Machine;

/// Why an agent gives a machine up.
enum class Evidence : std::uint8_t { lease_ended, no_connection, black_hole, told, broken_stream };

/// No method may call back into the core.
class Host {
 public:
  virtual ~Host() = default;

  /// Reports reach a session in order. `payload` is within `wire::inline_limit`, and the rank
  /// copies it to `report.address`.
  virtual void complete(SessionId session, const wire::CompletionReport& report,
                        ByteView payload) = 0;
  /// False while too many payloads wait for the rank. The engine then queues copies for them.
  virtual bool takes_payload(SessionId /*session*/) { return true; }
  virtual void announce(SessionId session, const wire::PeerReport& report) = 0;
  /// A notice for the session's matcher, in order with the reports. The two views make one record,
  /// whose payload is within `wire::payload_limit`. The rank must read every notice within a few
  /// milliseconds even if its application makes no call, and an urgent one at once.
  virtual void notify(SessionId session, ByteView notice, ByteView payload, bool is_urgent) = 0;
  /// What that matcher publishes. It is never null, and lasts until the session is released.
  virtual const wire::MatcherStatus* status_of(SessionId session) = 0;
  /// The same for the sends of a direct connection. Only a host that hands over no socket has none.
  virtual wire::KeptSends* kept_sends_of(SessionId /*session*/, std::size_t /*place*/) {
    return nullptr;
  }
  /// Lists that matcher's waiting receives and messages, up to `share` of each.
  virtual void add_to(wire::Snapshot& /*snapshot*/, SessionId /*session*/, wire::Slot /*slot*/,
                      std::size_t /*share*/) {}
  virtual wire::Pace pace() { return {}; }
  /// The same for all engines of the agent, from each one's start.
  virtual Budgets& budgets() { return own_budgets_; }
  /// Adds what the agent's other engines have counted by their last tick.
  virtual void add_siblings(Statistics& /*statistics*/) {}
  /// Gives both sessions the zeroed memory of the ring that the notice is about to announce.
  virtual bool share_ring(SessionId /*sender*/, SessionId /*receiver*/,
                          const wire::PairNotice& /*notice*/) {
    return false;
  }
  /// The same in two steps, where the other end has another engine of this agent. The receiver's
  /// notice comes first.
  virtual bool share_ring_end(SessionId /*session*/, const wire::PairNotice& /*notice*/) {
    return false;
  }
  /// Whether that rank had better copy the buffer into a pair ring itself: a thread of it is
  /// waiting in the library, and the agent has no mapping to copy from. It is only a hint.
  virtual bool should_push(SessionId /*session*/, wire::Extent /*buffer*/) { return false; }
  virtual bool has_spare_cores() { return false; }
  /// For the library alone, which judges a later agent's reports by it.
  virtual void acquaint(SessionId /*session*/, const wire::PeerReport& /*report*/) {}
  /// The endpoint has begun to leave, or has died. No peer has been told yet.
  virtual void note_departure(wire::PeerId /*endpoint*/) {}
  /// The machine is about to be given up.
  virtual void note_loss(const Machine& /*machine*/, Evidence /*why*/, const Environment& /*at*/) {}
  /// The bytes at that place in the rank, if all are in its send pool, and otherwise none. The pool
  /// is the library's shared memory, so reading it never waits for the rank.
  virtual ByteView pooled(SessionId session, wire::Extent memory) = 0;
  /// Asked after a copy or a slice has failed, and must not wait for the rank. If true,
  /// `Engine::rank_died` is sure to follow.
  virtual bool is_exiting(SessionId /*session*/) { return false; }
  /// The same, but cheap enough to ask before anything is accepted for the session.
  virtual bool has_died(SessionId /*session*/) { return false; }
  /// The core will never name this session again.
  virtual void release(SessionId session) = 0;

  /// Writes a line of the ledger, which is there for a successor by the time that this returns.
  virtual void record(std::size_t /*number*/, const wire::LedgerLine& /*line*/) {}

  /// A clock that runs while the core works. It decides only where a `BatchLimit` ends.
  virtual Instant work_clock() { return {}; }

  /// Unpredictable.
  virtual std::uint64_t random() = 0;

 private:
  Budgets own_budgets_;
};

}  // namespace orrery::core
