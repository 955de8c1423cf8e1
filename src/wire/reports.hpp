// What an agent tells a rank: the records of the report ring, each led by its kind.
#pragma once

#include "wire/commands.hpp"

namespace orrery::wire {

enum class ReportKind : std::uint8_t {
  completion = 1,
  peer,
  acquaintance,
  vacancy,
  // The notices for the matcher, which rank_protocol.hpp describes.
  arrival,
  payload,
  recall,
  news,
  standing,
  discard,
  orphan,
  interruption,
  closed,
  search,
  echo,
  credit,
  pair,    ///< See pair_protocol.hpp.
  direct,  ///< See direct_protocol.hpp.
};

struct CompletionReport {
  ReportKind kind = ReportKind::completion;
  Cause cause{};
  Protocol protocol{};
  std::uint8_t matched = 0;  ///< Whether a receive or probe had found its message.
  RequestId request;
  PeerId peer = any_peer;  ///< The other party, or the lost member that failed a wildcard.
  /// How many bytes follow this record for the rank to copy to `address`.
  std::uint32_t unplaced = 0;
  std::uint64_t address = 0;
  Incarnation incarnation;
  Tag tag;
  std::uint64_t length = 0;
  std::uint64_t value = 0;  ///< Immediate data, unless the command says otherwise.
};

/// For a send whose payload has reached that incarnation of its peer.
constexpr CompletionReport success_of(const SendCommand& command, Incarnation incarnation) {
  return {.protocol = Protocol::eager,
          .request = command.request,
          .peer = command.peer,
          .incarnation = incarnation,
          .tag = command.tag,
          .length = command.buffer.length,
          .value = command.immediate};
}

/// Comes before the completions that the change fails.
///
/// As an `acquaintance` it reports no change. It tells a newly attached endpoint of a rank whose
/// incarnation is not the one that the job's table implies. As a `vacancy` it says that the peer
/// has left, and is in no group. With `no_slot`, the name of the peer's machine is free, and may
/// come to mean another.
struct PeerReport {
  ReportKind kind = ReportKind::peer;
  PeerChange change{};
  Cause cause{};
  std::uint8_t black_hole = 0;  ///< Not 0 if it is unreachable because large packets are dropped.
  PeerId peer;
  std::uint32_t serial = 0;
  std::uint8_t own_absence = 0;  ///< Not 0 if this endpoint's own stop or pause caused the loss.
  std::uint8_t never_heard = 0;  ///< As in a PeerEvent.
  std::uint16_t further = 0;     ///< See `peers_of`. They share the serial.
  Incarnation incarnation;

  /// What it says of one of its peers.
  [[nodiscard]] constexpr PeerReport of(PeerId one) const {
    PeerReport single = *this;
    single.peer = one;
    single.further = 0;
    single.incarnation = in_other_slot(incarnation, one - peer);
    return single;
  }
};

}  // namespace orrery::wire
