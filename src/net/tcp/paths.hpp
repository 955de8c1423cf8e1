// Which of this agent's cards lead to another agent. Its Nth card talks to the other's Nth.
//
// While there is traffic with an agent, each of those paths is probed. One has failed if it stays
// silent while another answers. So a pause, or a cut of all paths, is left to the core, to which a
// failed card is a short cut that ends in a reset. journal/several-cards.md has the reasons.
#pragma once

#include <map>

#include "net/bulk/bulk_lanes.hpp"
#include "net/tcp/udp_port.hpp"

namespace orrery::net {

class Paths {
 public:
  struct Choice {
    std::size_t best = 0;  ///< For datagrams and messages.
    CardSet usable{1};     ///< For slices. It includes the best.
  };

  /// `known` is as in the job's table. The cards of any other agent are learnt from its probes.
  Paths(const wire::Cards& own, std::vector<wire::Cards> known, const UdpPort& udp)
      : own_(own), known_(std::move(known)), udp_(udp) {}

  [[nodiscard]] bool are_several() const { return own_.size() > 1; }
  /// Traffic to that agent has its paths probed.
  Choice choose(const wire::NetworkAddress& agent, bool has_traffic = true);
  os::Route route(const wire::NetworkAddress& agent, std::size_t card);
  /// By card.
  std::vector<os::Route> routes(const wire::NetworkAddress& agent);
  /// Sends it on the best path, or on all from `doubt_all` until the next tick.
  void send(const wire::NetworkAddress& agent, ByteView datagram);
  void doubt_all() { doubts_all_ = true; }
  /// A connection on that card has delivered nothing for so long. If probes have passed all the
  /// while, the path drops what is larger, and is left alone for a time.
  void note_stall(const wire::NetworkAddress& agent, std::size_t card, Duration length);
  /// The same holds for a path that passes probes while dial after dial fails.
  void note_dial(const wire::NetworkAddress& agent, std::size_t card);
  void note_connection(const wire::NetworkAddress& agent);

  void receive(std::size_t card, const wire::CardProbe& probe);
  void tick(Instant now);

 private:
  struct Path {
    int misses = 0;         ///< The ticks in a row in which only other paths have answered.
    Instant heard_at;       ///< The tick before its last answer.
    Instant unanswered_at;  ///< When a probe last had to follow one without an answer.
    Instant avoided_until;
  };
  struct Peer {
    wire::Cards cards;
    std::array<Path, wire::Cards::limit> paths;
    bool is_used = false;  ///< Since its last probes.
    Instant probed_at;
    int dials = 0;  ///< Since the last connection, and each after a new answer to a probe.
    Instant dialled_at;
  };

  Peer& peer_at(const wire::NetworkAddress& agent);
  std::span<Path> paths_to(Peer& peer) const;
  void fail(Peer& peer, std::size_t card, Duration time);

  const wire::Cards own_;
  const std::vector<wire::Cards> known_;
  const UdpPort& udp_;
  std::map<std::pair<decltype(wire::NetworkAddress::host), std::uint16_t>, Peer> peers_;
  Instant now_ = Clock::now();
  CardSet warned_;
  bool doubts_all_ = false;
};

}  // namespace orrery::net
