// The datagram that keeps leases and spreads news: a Beat, perhaps a SlotSet, and any Notices.
// It may be lost, repeated or replayed, and says nothing that is harmful when it is old.
#pragma once

#include "wire/slot_set.hpp"

namespace orrery::wire {

struct Beat {
  Card sender;
  Incarnation wanted;       ///< Whom the sender takes the receiver for.
  std::uint64_t stamp = 0;  ///< If not 0, a challenge: the sender's own clock, to be echoed.
  std::uint64_t echo = 0;
  Duration job_age{};            ///< As in the JobTable. The receiver adopts it if its own is less.
  std::uint32_t epoch = 0;       ///< Of the link between the two.
  std::uint32_t connection = 0;  ///< The last that the sender had.
  std::uint8_t roster_changed = 0;  ///< Not 0 once one of the sender's ranks has failed.
  /// Not 0 if a SlotSet follows: those that have been silent for longer than is harmless.
  std::uint8_t lists_overdue = 0;
  std::uint16_t silence_ms = 0;  ///< The longest of any other endpoint of the sender.
  /// How many machines in a row, starting with the sender, have finished or are lost.
  std::uint16_t finished = 0;
  std::uint8_t wants_connection = 0;
  /// Not 0 if a count of `finished` may pass over a machine that still runs.
  std::uint8_t roll_call = 0;
  /// Not 0 if it, and any answer, can wait for the receiver's next tick.
  std::uint8_t unhurried = 0;
  std::array<std::uint8_t, 7> unused{};
};

/// News only ever asks a machine to look for itself. Nobody is given up on another's word.
enum class NoticeKind : std::uint8_t {
  look,       ///< Challenge `subject`, and pass this on while hops are left. A zombie is sent one
              ///< about its own place.
  introduce,  ///< Tell `subject` to look at the sender, who can't reach it.
  ask_for_card,  ///< Answer with a `look` if you know a successor of `subject`.
};

struct Notice {
  NoticeKind kind{};
  std::uint8_t hops_left = 0;
  std::uint16_t overdue = 0;  ///< Not 0 if it, or a rank of it, has been silent for two seconds.
  std::uint32_t version = 0;  ///< Tells the subject's fresh news from a repeat. 0 for a suspicion.
  Card subject;
};

/// Keeps a datagram within the smallest IPv6 packet.
inline constexpr std::size_t notices_per_beat = 19;
inline constexpr std::size_t beat_limit =
    sizeof(Beat) + sizeof(SlotSet) + notices_per_beat * sizeof(Notice);

}  // namespace orrery::wire
