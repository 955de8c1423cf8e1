// Everything that the core does to the world. The core has no clock, socket or thread: an agent
// implements this with real ones, and the simulation with pretended ones.
#pragma once

#include "base/time.hpp"
#include "core/atomic.hpp"
#include "wire/frames.hpp"
#include "wire/greeting.hpp"
#include "wire/ledger.hpp"
#include "wire/reports.hpp"

namespace orrery::core {

/// The host's name for one attached process. It outlives the process until `release`.
using SessionId = Strong<struct SessionKind, std::uint32_t>;

/// One end of a slice on a bulk lane.
struct SliceJob {
  wire::SliceId slice;
  /// For the source's end: the name under which to report that the memory is let go of.
  std::uint64_t slice_ack = 0;
  SessionId session;
  wire::Extent memory;
  bool registered = false;
  /// How much had to be registered anew for this slice, which a real card would take time for.
  std::uint64_t registered_now = 0;
  /// For the source's end: whether the kernel may go on reading the memory after `slice_sent`,
  /// until the slice has landed or the machine is disconnected.
  bool may_lend = false;
  /// For the source's end: the memory is a request's buffer, which must not change, not a region.
  bool is_constant = false;
  /// For the source's end: if the port is shared by connection, how many this machine is due.
  std::uint32_t lanes_due = 0;
  /// For the target's end: the memory matters even if the transfer fails, so the padding of a slice
  /// whose source has gone must never be stored.
  bool guarded = false;
};

/// What TCP has carried on the present control connection to a machine.
struct Carried {
  std::uint64_t delivered = 0;
  std::uint64_t received = 0;
  bool has_undelivered = false;
};

/// No method may call back into the core.
class Host {
 public:
  virtual ~Host() = default;

  /// Reports reach a session in order, but for those that a `Holdback` lets pass. `payload` goes to
  /// `report.address` first; if it can't, the report fails with `bad_buffer` instead.
  virtual void complete(SessionId session, const wire::CompletionReport& report,
                        ByteView payload) = 0;
  virtual void announce(SessionId session, const wire::PeerReport& report) = 0;
  /// The same in a holdup, for a report that the session must not get before that has ended.
  virtual void complete_after_holdup(SessionId session, const wire::CompletionReport& report,
                                     ByteView payload) {
    complete(session, report, payload);
  }
  virtual void announce_after_holdup(SessionId session, const wire::PeerReport& report) {
    announce(session, report);
  }
  /// For the library alone, which judges a later agent's reports by it.
  virtual void acquaint(SessionId /*session*/, const wire::PeerReport& /*report*/) {}
  /// The endpoint has begun to leave, or has died. No peer has been told yet.
  virtual void note_departure(wire::PeerId /*endpoint*/) {}
  /// These take effect before they return. False if the memory isn't there, or is held up.
  virtual bool read(SessionId session, std::uint64_t address, ByteSpan into) = 0;
  virtual bool write(SessionId session, std::uint64_t address, ByteView bytes) = 0;
  /// The same. A host that has holdups makes it one copy, whose late bytes are those of `found`.
  virtual bool update(SessionId session, const Atomic& atomic, std::uint64_t& found) {
    return atomic.apply(
        found, [&](ByteSpan into) { return read(session, atomic.word.address, into); },
        [&](ByteView bytes) { return write(session, atomic.word.address, bytes); });
  }
  /// Whether a copy that the host no longer waits for may still touch the session's memory. That
  /// begins in a `read` or `write` which fails while its copy goes on, or in any other call that
  /// names the session, or in `disconnect`. It lasts until just before `Engine::holdup_ended`.
  /// Meanwhile a `read` or `write` that fails has done nothing.
  virtual bool is_held_up(SessionId /*session*/) { return false; }
  /// In a holdup: whether such a copy is of any of this memory.
  virtual bool may_yet_touch(SessionId /*session*/, wire::Extent /*memory*/) { return true; }
  /// Whether the session's word may be the very memory of another's. Only the first is looked at.
  virtual bool may_be_same_word(SessionId /*session*/, std::uint64_t /*address*/,
                                SessionId /*other*/, std::uint64_t /*other_address*/) {
    return false;
  }
  /// Asked after an access has failed. If true, `Engine::rank_died` is sure to follow.
  virtual bool is_exiting(SessionId /*session*/) { return false; }
  /// The same, but cheap enough to ask before anything is accepted for the session.
  virtual bool has_died(SessionId /*session*/) { return false; }
  /// The core will never name this session again.
  virtual void release(SessionId session) = 0;

  /// Writes a line of the ledger, which is there for a successor by the time that this returns.
  virtual void record(std::size_t /*number*/, const wire::LedgerLine& /*line*/) {}

  /// The host proves the secret over it, and checks that of those it receives.
  virtual void send_datagram(const wire::NetworkAddress& address, ByteView datagram) = 0;
  /// The same to all agents of the job that have rejoined it, wherever they are. A network without
  /// multicast drops it.
  virtual void multicast(ByteView /*datagram*/) {}

  /// Leads to `Engine::answered` or `Engine::connection_broke`, or to nothing.
  virtual void dial(wire::MachineId machine, const wire::NetworkAddress& address,
                    const wire::Greeting& greeting) = 0;
  /// How much the control connection took. If not all, `Engine::writable` follows.
  virtual std::size_t transmit(wire::MachineId machine, ByteView bytes) = 0;
  /// Ends the control connection, any dial and all bulk lanes, and drops their slice jobs. On
  /// return, none of those touches memory any more, unless its session is held up. Their events may
  /// still arrive.
  virtual void disconnect(wire::MachineId machine) = 0;
  /// Whether the present connection to this machine, or its bulk lanes, have yet to deliver a large
  /// packet, and are trying in vain to do so.
  virtual bool large_packets_are_stuck(wire::MachineId /*machine*/) { return false; }

  /// Whether the present dial has sent something that the other host's TCP has yet to answer.
  virtual bool dial_is_unheard(wire::MachineId /*machine*/) { return false; }
  virtual Carried carried_in_stream(wire::MachineId /*machine*/) { return {}; }
  /// How many bytes the present lanes from this machine have brought, whole slices or not.
  virtual std::uint64_t received_on_lanes(wire::MachineId /*machine*/) { return 0; }
  /// Asked at each tick: the longest that one of the present lanes to this machine has tried in
  /// vain to deliver a byte. Waiting for the receiver to make room doesn't count.
  virtual Duration time_stuck_lanes(wire::MachineId /*machine*/, Duration /*elapsed*/) {
    return {};
  }

  /// Whether it can't afford lanes to or from that machine at present. Slices then travel in the
  /// control stream. It is never so for this machine itself.
  virtual bool lacks_lanes(wire::MachineId /*machine*/) { return false; }
  /// A hint that slices for this machine, which is connected, will soon follow.
  virtual void open_lanes(wire::MachineId /*machine*/) {}
  /// Leads to `Engine::slice_sent`. For this machine itself, the host copies straight into the
  /// expected slice.
  virtual void send_slice(wire::MachineId machine, const SliceJob& job) = 0;
  /// Leads to `Engine::slice_landed`. Slices that nobody expects are read and thrown away.
  virtual void expect_slice(wire::MachineId machine, const SliceJob& job) = 0;
  /// The source has refused an expected slice.
  virtual void forget_slice(wire::MachineId machine, wire::SliceId slice) = 0;
  /// Has an expected slice thrown away if it comes. False, with nothing done, if it has begun to
  /// land.
  virtual bool discard_slice(wire::MachineId /*machine*/, wire::SliceId /*slice*/) { return false; }
  /// Gives up an expected slice from this machine itself, wherever it has got to. On return, it
  /// changes no memory any more, unless its target is held up, and `Engine::slice_sent` doesn't
  /// wait for a slow page. False, with nothing done, if the host's copies never wait for one.
  virtual bool recall_slice(wire::SliceId /*slice*/) { return false; }

  /// How many bytes of a guarded slice from another machine have been stored, from its start. The
  /// core asks when the slice has landed or been dropped, and the host then forgets it. If the
  /// session was held up, it asks once more afterwards, for the bytes that have been stored since.
  virtual std::uint64_t take_stored_bytes(wire::SliceId /*slice*/) { return 0; }

  /// When a card would have registered a region of this length. The engine is flushed by then.
  virtual Instant register_region(std::uint64_t /*bytes*/) { return {}; }

  /// A clock that runs while the core works. It decides only where a `BatchLimit` ends.
  virtual Instant work_clock() { return {}; }

  /// Unpredictable.
  virtual std::uint64_t random() = 0;
};

}  // namespace orrery::core
