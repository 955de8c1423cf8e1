// Everything that the core asks of a network: datagrams, one ordered control stream to each
// machine, and bulk transfers between the ranks' memories. The backends are in src/net.
//
// A bulk transfer is cut into slices, and its receiver drives it, whether it is a message, a read
// or a write. The target opens a buffer under a remote key, and the source writes with that key:
//
//   target                                       source
//   register_memory, expect_slice
//   Engine::slice_opened, unless open at once
//        |--- fetch and remote key, in the stream ->|
//        |                                       register_memory, send_slice
//        |<============ the bytes, on a lane =======|
//   Engine::slice_landed                         Engine::slice_sent
//
// A card honours a remote key until it is revoked, even while its agent is paused. So the network
// revokes it before it reports the slice as landed, and the core ends no transfer with a slice that
// `is_being_revoked`. Slices that are guarded or not registered land in the network's own buffers,
// and only a running agent stores them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/network_profile.hpp"
#include "core/session_id.hpp"
#include "wire/frames.hpp"
#include "wire/greeting.hpp"

namespace orrery::core {

/// The network's name for a registered range. The core only hands it back.
using MemoryKey = Strong<struct MemoryKeyKind, std::uint64_t>;
/// The keys of the adjoining ranges that cover a buffer, by rising address.
using MemoryKeys = absl::InlinedVector<MemoryKey, wire::slice_limit / mebibyte + 1>;

/// A range is registered for the slices of transfers, or as a region that a rank exposes.
enum class MemoryUse : std::uint8_t { slices, region };

enum class KeyState : std::uint8_t {
  pending,  ///< Its registration is under way, and may yet fail.
  ready,
  /// Its registration has failed, it lacks the rights, or the rank has other pages there by now.
  unusable,
};

/// How the target's end of a slice can be written to.
struct Opening {
  wire::RemoteKey key;
  bool registered = false;  ///< False if it will be copied, as after a registration has failed.
};

/// One end of a slice.
struct SliceJob {
  wire::SliceId slice;
  /// For the source's end: the name under which to report that the memory is let go of.
  std::uint64_t slice_ack = 0;
  SessionId session;
  wire::Extent memory;
  /// If so, `keys` cover the memory. If not, the network copies it through a buffer of its own.
  bool registered = false;
  MemoryKeys keys;
  /// For the source's end: the key of the target's opening.
  wire::RemoteKey remote_key;
  /// For the source's end: whether the network may go on reading the memory after `slice_sent`,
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

/// What the network has carried on the present control connection to a machine.
struct Carried {
  std::uint64_t delivered = 0;
  std::uint64_t received = 0;
  bool has_undelivered = false;
  bool backs_off = false;  ///< A packet has been repeated in vain, and waits for its next try.
};

/// One try of those that core/link/knocks.hpp describes.
struct Knock {
  wire::NetworkAddress address;
  wire::Greeting greeting;
  Instant at;
  Duration patience{};  ///< With a dial that is unheard.
};

/// These stay the same for as long as the network exists.
struct NetworkProperties {
  /// The port's rate and the cost of a registration. Zeroes mean unknown and free.
  NetworkProfile profile;
  /// Whether two ranks can be given a connection of their own, which bypasses their agents.
  bool has_direct_connections = false;
};

/// No method may wait, or call back into the core. Those with a body are optional.
class Network {
 public:
  virtual ~Network() = default;

  [[nodiscard]] virtual NetworkProperties properties() const = 0;

  // Datagrams, which may be lost, repeated or reordered.

  /// The network proves the secret over it, and checks that of those it receives.
  virtual void send_datagram(const wire::NetworkAddress& address, ByteView datagram) = 0;
  /// The same to all agents of the job that have rejoined it, wherever they are.
  virtual void multicast(ByteView /*datagram*/) {}

  // The control stream.

  /// Leads to `Engine::answered` or `Engine::connection_broke`, or to nothing. A dial that
  /// `insists` must get through as soon as a cut ends, since there is no time for another.
  virtual void dial(wire::MachineId machine, const wire::NetworkAddress& address,
                    const wire::Greeting& greeting, bool insists) = 0;
  /// Leads to `Engine::direct_connected`, or to nothing.
  virtual void dial_directly(wire::MachineId /*machine*/, const wire::Greeting& /*greeting*/) {}
  /// How much the control connection took. If not all, `Engine::writable` follows.
  virtual std::size_t transmit(wire::MachineId machine, ByteView bytes) = 0;
  /// Ends the control connection, any dial and all bulk lanes, and drops their slice jobs. On
  /// return, none of those touches memory any more, unless it is stranded or being revoked. Their
  /// events may still arrive.
  virtual void disconnect(wire::MachineId machine) = 0;

  // Registration. The core keeps the sum of all ranges within the pin budget.

  /// Begins to pin the pages that lie there now. Returns nothing if it is clear at once that they
  /// can't be, as when the agent doesn't map them. Their slices are then copied.
  virtual std::optional<MemoryKey> register_memory(SessionId session, wire::Extent memory,
                                                   MemoryUse use, Access rights) = 0;
  /// The core asks before each slice. The engine is flushed when a region's key stops pending. A
  /// slice may be posted with a pending key: it waits in the network, and is copied if that fails.
  virtual KeyState state_of(MemoryKey /*key*/, Access /*needed*/) { return KeyState::ready; }
  /// Every slice with this key has been reported, revoked, stranded or said to be stuck by now.
  virtual void deregister_memory(MemoryKey key) = 0;

  // Bulk transfers.

  /// Leads to `Engine::slice_landed`, and first to `Engine::slice_opened` if it returns nothing.
  /// A slice that comes with any other key than its opening's touches no memory.
  virtual std::optional<Opening> expect_slice(wire::MachineId machine, const SliceJob& job) = 0;
  /// Leads to `Engine::slice_sent`. For this machine itself, it is a copy into the expected slice.
  virtual void send_slice(wire::MachineId machine, const SliceJob& job) = 0;
  /// A hint that slices for this machine, which is connected, will soon follow.
  virtual void open_lanes(wire::MachineId /*machine*/) {}
  /// Whether it can't afford lanes to or from that machine at present. Slices then travel in the
  /// control stream. It is never so for this machine itself.
  virtual bool lacks_lanes(wire::MachineId /*machine*/) { return false; }

  // Cancelling a slice.

  /// The source has refused an expected slice, whose remote key is now revoked.
  virtual void forget_slice(wire::MachineId machine, wire::SliceId slice) = 0;
  /// Asked straight after that, and after `disconnect`. If true, the card may still store the
  /// slice, and `Engine::slice_released` follows as soon as it can't, whatever the peer does.
  virtual bool is_being_revoked(wire::SliceId /*slice*/) { return false; }
  /// Has a guarded slice thrown away if it comes. False, with nothing done, if it has begun to
  /// land.
  virtual bool discard_slice(wire::MachineId /*machine*/, wire::SliceId /*slice*/) { return false; }
  /// Gives up an expected slice from this machine itself, wherever it has got to. On return, it
  /// changes no memory any more, unless it is stranded, and `Engine::slice_sent` doesn't
  /// wait for a slow page of the target. False, with nothing done, if copies never wait for one.
  virtual bool recall_slice(wire::SliceId /*slice*/) { return false; }
  /// A slice's end is stranded if its lane was in the midst of a copy when the slice was dropped.
  /// These are asked straight afterwards. If true, `Engine::slice_sent` follows that copy.
  virtual bool still_reads(std::uint64_t /*slice_ack*/) { return false; }
  /// If true, `Engine::slice_released` does.
  virtual bool still_stores(wire::SliceId /*slice*/) { return false; }
  /// How many bytes of a guarded slice from another machine have been stored, from its start. The
  /// core asks once, when nothing of it can land any more, and the network then forgets it.
  virtual std::uint64_t take_stored_bytes(wire::SliceId /*slice*/) { return 0; }

  // The state of a path, by which the core tells a slow one from a dead one.

  /// Whether the present dial has sent something that the other machine has yet to acknowledge.
  virtual bool dial_is_unheard(wire::MachineId /*machine*/) { return false; }
  /// The other end takes it to `Engine::accept`. The network leaves out those that would only add
  /// to a queue.
  virtual void knock(wire::MachineId /*machine*/, const Knock& /*knock*/) {}
  /// `Knock::at` of one that the machine's agent has answered since this was last asked.
  virtual std::optional<Instant> take_answered_knock(wire::MachineId /*machine*/) { return {}; }
  virtual Carried carried_in_stream(wire::MachineId /*machine*/) { return {}; }
  /// Whether the network has more than this much of the control stream still to carry there. If
  /// not, what is unacknowledged waits for an agent.
  virtual bool link_is_behind(wire::MachineId /*machine*/, std::uint64_t /*bytes*/) { return true; }
  /// Whether the network has lately delivered the control stream at several Gbit/s.
  virtual bool link_is_fast(wire::MachineId /*machine*/) { return false; }
  /// Whether the present connection to this machine, or its bulk lanes, have yet to deliver a large
  /// packet, and are trying in vain to do so.
  virtual bool large_packets_are_stuck(wire::MachineId /*machine*/) { return false; }
  /// How many bytes the present lanes from this machine have brought, whole slices or not.
  virtual std::uint64_t received_on_lanes(wire::MachineId /*machine*/) { return 0; }
  /// Asked at each tick: the longest that one of the present lanes to this machine has tried in
  /// vain to deliver a byte. Waiting for the receiver to make room doesn't count.
  virtual Duration time_stuck_lanes(wire::MachineId /*machine*/, Duration /*elapsed*/) {
    return {};
  }
  /// The same as of that call, but with the time that TCP may need to repair a loss left in.
  virtual Duration lanes_silent_for(wire::MachineId /*machine*/) { return {}; }
};

}  // namespace orrery::core
