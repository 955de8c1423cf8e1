// The two ways in which a backend calls its user: it tells a Listener what has happened, and asks a
// Client what only the engine knows.
#pragma once

#include <vector>

#include "base/byte_queue.hpp"
#include "base/descriptor.hpp"
#include "core/network.hpp"

namespace orrery::net {

struct SliceEnd;

struct Event {
  enum class Kind : std::uint8_t {
    dialled,         ///< This side's dial has opened a control stream, which starts with a Hello.
    accepted,        ///< The other side's has, and the stream starts with frames.
    closed,          ///< `disconnect` has ended the stream. No other event comes within a call.
    received,        ///< Bytes have been appended to `Listener::stream_buffer`.
    writable,        ///< `transmit` takes bytes again.
    stream_damaged,  ///< A checksum of the stream has failed, and `broke` follows.
    lane_damaged,    ///< A checksum of a lane has failed, and `broke` follows.
    ended,           ///< The other side has ended the stream. This may repeat until `disconnect`.
    broke,           ///< The stream, a dial or a lane has failed in another way.
    opened,          ///< An expected slice can be written to now.
    sent,            ///< The source's end of a slice has let go of its memory.
    landed,          ///< An expected slice is in place, or has failed for `cause`.
    released,        ///< A stranded or revoked target has let go of its memory.
    stuck,           ///< A copy within this machine waits for a page. It will still land.
  };

  Kind kind;
  wire::MachineId machine;
  std::uint64_t number = 0;  ///< It is the `slice_ack` for `sent`, and otherwise the slice.
  Cause cause = Cause::none;
  bool source_registered = false;
  Instant carried_at{};  ///< When a throttle will have let the slice's last byte in.
  core::Opening opening;
};

class Listener {
 public:
  virtual void on_event(const Event& event) = 0;
  /// The sender has proved the secret.
  virtual void on_datagram(ByteView bytes) = 0;
  /// The backend appends the next bytes of that machine's stream to this buffer, leaves the earlier
  /// ones alone, and then reports `received`. Without that event, what it has appended is dropped.
  virtual ByteQueue& stream_buffer(wire::MachineId machine) = 0;

 protected:
  ~Listener() = default;
};

class Client {
 public:
  struct Accepted {
    wire::MachineId machine;
    wire::Hello answer;  ///< For a control connection, these are its first bytes.
  };

  /// A caller has proved the secret, and wants a control connection or a lane. Nothing refuses it.
  virtual std::optional<Accepted> accept(const wire::Greeting& greeting) = 0;
  /// Returns the answer for a caller that wants the job's table or a snapshot.
  virtual std::vector<std::byte> answer(wire::Purpose purpose) = 0;
  /// Offers a direct connection to its rank. `dialled` is the machine, if this side has dialled.
  virtual void hand_over(const Descriptor& socket, const wire::Greeting& greeting,
                         std::optional<wire::MachineId> dialled) = 0;

  virtual wire::NetworkAddress address_of(wire::MachineId machine) = 0;
  virtual Duration round_trip_to(wire::MachineId machine) = 0;
  /// Returns what a new lane must say, to belong to the present control connection.
  virtual wire::Greeting lane_greeting(wire::MachineId machine) = 0;
  /// A count that has grown whenever the rank has given up pages of its allocator in that range.
  virtual std::uint64_t page_changes(core::SessionId session, wire::Extent memory) = 0;
  /// Returns the way into the memory of the job's rank.
  virtual SliceEnd end_of(const core::SliceJob& job) = 0;

  /// While this is false, the backend leaves the machine's stream unread, which slows its sender.
  virtual bool wants_bytes(wire::MachineId machine) = 0;
  /// A datagram is being read so long after the time that the loop has last given the backend.
  virtual void note_delay(Duration delay) = 0;
  /// A read has stopped at its limit, so the next round must not wait for a batch.
  virtual void note_full_read() = 0;
  /// A connection has found no descriptor, so idle ones should be ended with `disconnect`.
  virtual void note_lack_of_descriptors() = 0;
  /// A slice has been given to the lanes, so their threads must be dispatched.
  virtual void note_queued_slice() = 0;

 protected:
  ~Client() = default;
};

}  // namespace orrery::net
