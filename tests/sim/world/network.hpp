// Datagrams that may be lost, repeated and reordered, and connections that behave like TCP.
#pragma once

#include <map>
#include <memory>
#include <unordered_map>

#include "sim/world/outages.hpp"
#include "wire/greeting.hpp"
#include "wire/slices.hpp"

namespace orrery::sim {

struct NetworkShape {
  Duration latency = 50us;  ///< One way.
  Duration jitter{};
  std::uint64_t bytes_per_microsecond = 1250;      ///< What each machine can send.
  std::uint64_t inward_bytes_per_microsecond = 0;  ///< What it can receive. 0 for no limit.
  std::size_t socket_bytes = 256 * kibibyte;  ///< What a connection takes before it pushes back.
  std::size_t segment_bytes = 64 * kibibyte;  ///< The most that arrives at once.
  bool splits_writes = true;  ///< Whether some segments of a control stream are shorter than that.
  /// Of datagrams, in percent.
  std::uint64_t loss = 0;
  std::uint64_t duplication = 0;
  std::uint64_t reordering = 0;
  bool multicast = true;
  /// A machine's processor takes this long to send a datagram, and as long to receive one.
  Duration datagram_cost{};
  std::size_t receive_queue = 256;  ///< Datagrams that find so many waiting for it are dropped.
  /// As in an overlay network, a site that has not sent to another for half a minute has all its
  /// packets for that one held, for up to this long. Paths are only watched while it is set.
  std::optional<Duration> longest_hold;
};

struct Segment {
  enum class Kind : std::uint8_t { greeting, hello, frames, piece, close };

  Kind kind{};
  std::vector<std::byte> bytes;
  wire::SliceHeader slice;  ///< This and the next three are for a piece of a slice.
  std::uint64_t offset = 0;
  wire::SourceState source = wire::SourceState::intact;
  /// If the sender has lent its pages: brings `bytes` up to date with them, as the piece lands.
  std::function<void(ByteSpan)> read_again;
  Instant due;
};

class Station;

/// One end of a connection.
struct Socket {
  Station* station = nullptr;  ///< Null for the far end of a dial, until somebody accepts it.
  Site site = 0;
  std::uint16_t port = 0;
  Socket* other = nullptr;
  bool open = true;
  bool awaits_room = false;
  std::deque<Segment> outgoing;
  std::size_t outgoing_bytes = 0;
  Duration back_off{};
  std::uint64_t delivered_bytes = 0;
  std::uint64_t acknowledged_bytes = 0;  ///< All that a sender's kernel can know of those.
};
/// Keeps both ends alive.
using SocketHandle = std::shared_ptr<Socket>;

/// Whatever listens at an address.
class Station {
 public:
  virtual ~Station() = default;

  /// Runs `action` now, or after the station's pause. Never, if it ends first.
  virtual void when_awake(Action action) = 0;
  virtual void on_datagram(ByteView bytes) = 0;
  /// While it is awake. Returns whether it answers.
  virtual bool on_knock(const wire::Greeting& /*greeting*/) { return false; }
  /// Whether a card takes the segment without the station, which is paused.
  virtual bool takes_while_paused(const Socket& /*socket*/, const Segment& /*segment*/) {
    return false;
  }
  /// These come only then or while the station is awake, and for sockets that it has not closed.
  virtual void on_segment(const SocketHandle& socket, const Segment& segment) = 0;
  virtual void on_room(const SocketHandle& socket) = 0;
};

/// What one site has sent, not counting the headers of TCP, UDP and IP.
struct Traffic {
  std::uint64_t datagrams = 0;
  std::uint64_t datagram_bytes = 0;
  std::uint64_t control_bytes = 0;
  std::uint64_t bulk_bytes = 0;
  std::uint64_t dials = 0;
  std::uint64_t knocks = 0;
  std::uint64_t overflows = 0;  ///< Datagrams for this site that its receive queue had no room for.
};

class Network {
 public:
  Network(Timeline& timeline, const Outages& outages, NetworkShape initial, std::size_t sites);

  wire::NetworkAddress new_address(Site site);
  void listen(const wire::NetworkAddress& address, Station& station);
  /// A machine that is still `powered` refuses connections. One that is not says nothing.
  void unlisten(const wire::NetworkAddress& address, bool powered);

  void send_datagram(Site from, const wire::NetworkAddress& to, ByteView bytes);

  SocketHandle dial(Station& station, const wire::NetworkAddress& from,
                    const wire::NetworkAddress& to, const wire::Greeting& greeting);
  /// A handshake, one packet of full size and an answer, none of which is repeated.
  void knock(const wire::NetworkAddress& from, const wire::NetworkAddress& to,
             const wire::Greeting& greeting, Action answered);
  /// A handshake of TCP alone, which the kernel of a paused machine answers too.
  void call_host(const wire::NetworkAddress& from, const wire::NetworkAddress& to, Action answered);
  [[nodiscard]] std::size_t room(const Socket& socket) const {
    return shape.socket_bytes - std::min(shape.socket_bytes, socket.outgoing_bytes);
  }
  void send(const SocketHandle& socket, Segment segment);
  /// What was sent before may or may not arrive. Unless `tells`, the other end is left half open.
  void close(const SocketHandle& socket, bool tells = true);

  /// Whether a datagram between the two, in either direction, was missing at some time in that
  /// span. One that is held up counts as lost until it arrives. Cuts are left to `Outages`.
  [[nodiscard]] bool lost_a_datagram(Site one, Site other, Instant from, Instant until) const;
  /// The same for those that never arrive.
  [[nodiscard]] bool dropped_a_datagram(Site one, Site other, Instant from, Instant until) const;
  [[nodiscard]] const Traffic& traffic(Site site) const { return sites_[site].traffic; }
  /// When the site's processor will have finished with the datagrams that it has begun.
  [[nodiscard]] Instant busy_until(Site site) const { return sites_[site].processor_busy_until; }

  NetworkShape shape;
  /// If set, says which segments the path drops, while datagrams pass. The checks know nothing of
  /// it.
  std::function<bool(const Socket&, const Segment&)> drops;

 private:
  struct Port {
    Site site;
    Station* station = nullptr;
    bool powered = true;
  };
  struct Datagram {
    std::uint16_t port = 0;
    std::vector<std::byte> bytes;
  };
  struct Interface {
    Instant processor_busy_until;
    std::deque<Datagram> receive_queue;
    Instant busy_until;
    Instant inward_busy_until;
    Traffic traffic;
  };

  /// From when a datagram was sent until it came late, or should have come.
  struct Absence {
    Instant start;
    Instant end;
    bool dropped = false;
  };

  struct Path {
    Instant used_at{-1h};
    Instant opens_at;
  };

  Duration hold(Site from, Site to);
  Duration charge_for_datagram(Site site);
  void arrive(Datagram datagram);
  void serve_receive_queue(Site site);
  void hand_over(const Datagram& datagram);
  void note_absence(Site from, Site to, Duration length, bool dropped);
  SocketHandle make_sockets(const wire::NetworkAddress& from, const wire::NetworkAddress& to);
  void carry_once(const SocketHandle& socket, Segment segment, Action arrived);
  Duration flight_time();
  void schedule(const SocketHandle& socket, Instant when);
  void attempt(const SocketHandle& socket);
  void deliver(const SocketHandle& socket);
  void refuse(const SocketHandle& socket);

  Timeline& timeline_;
  const Outages& outages_;
  std::vector<Port> ports_{1};  ///< Port 0 is nobody's.
  std::vector<Interface> sites_;
  std::map<std::pair<Site, Site>, std::vector<Absence>> absences_;  ///< The lower site is first.
  std::map<std::pair<Site, Site>, Path> paths_;
};

}  // namespace orrery::sim
