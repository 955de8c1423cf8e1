// What the members of a window say to each other. A parcel is a row of records, which its receiver
// carries out one at a time and in order. That alone makes accumulates atomic and ordered.
#pragma once

#include <cfenv>
#include <cstdint>
#include <span>

#include "mpi/op/arithmetic.hpp"

namespace orrery::mpi::osc {

/// Each process numbers its own windows, and never uses a number twice.
using WindowNumber = std::uint64_t;

enum class Kind : std::uint8_t {
  access,     ///< With no pieces, it only asks for an answer. `detail` is a `Reading`.
  answer,     ///< To the oldest unanswered record. `detail` is MPI's error code.
  lock,       ///< `detail` is a `Mode`.
  verdict,    ///< On a lock. `detail` is a `Verdict`.
  unlock,     ///< It is answered, and also withdraws a request for the lock.
  nudge,      ///< The sender has released a claim on the lock, for which others may wait.
  post,       ///< The sender has opened an exposure epoch.
  complete,   ///< Ends an access epoch. `detail` is the error of a failed store.
  shortfall,  ///< Likewise, for a store that has failed before the barrier numbered `attempt`.
  warning,    ///< The sender may end its exposure without the receiver. See `Latecomers`.
  heed,       ///< The reply to that.
  stale_key,  ///< The sender's key to the receiver's part no longer works.
  key,        ///< The payload is the one that does, if there is any.
  arrival,    ///< At a barrier. `detail` is the round, and `attempt` the sender's refused fences.
  refusal,    ///< Of a fence. `detail` is the barriers so far, and `attempt` as in an arrival.
  breakdown,  ///< The sender's barriers fail past `detail`. `attempt` is 1 if that is for a
              ///< refusal. This and the next may have a `Blame` for their payload.
  departure,  ///< The sender no longer has the window, and has passed `detail` barriers.

  // These are drawn in lock_batches.hpp. `detail` is the batch, once there is one.
  join,
  share,   ///< The payload is a `Cover`.
  shared,  ///< `detail` is a `Verdict`.
  admission,
  rejection,
  leave,
  unshare,
  recall,
  recalled,
};

/// Nobody waits for such a record, so its receiver may have freed the window in good order.
inline bool may_outlast_window(Kind kind) {
  return kind == Kind::departure || kind == Kind::nudge || kind >= Kind::leave;
}

/// What an access does to the target's bytes, after it has fetched them.
enum class Effect : std::uint8_t {
  none,
  replace,
  combine,
  swap,  ///< The payload is the new value, and then the one to compare with.
};

/// Tells apart the accesses that fetch in an epoch of MPI_Win_start.
enum class Reading : std::uint8_t { other, exposed_get, exposed_atomic };

/// The target's pieces follow, and then the payload.
struct Record {
  Kind kind = Kind::access;
  Effect effect = Effect::none;  ///< In an answer, that of an access which has failed.
  /// At the end of an access epoch, whether any of its accesses did. In an answer, whether its
  /// sender was waiting in MPI.
  bool fetches = false;
  bool answered = false;
  std::int32_t detail = 0;
  std::uint32_t piece_count = 0;
  std::uint32_t payload_length = 0;
  op::Arithmetic arithmetic;  ///< Every access but a put or get has the element's size and extent.
  std::uint16_t attempt = 0;  ///< Of a lock, from 0.
  std::int32_t sender = 0;    ///< Its rank in the window.
  WindowNumber window = 0;
  WindowNumber senders_window = 0;
  femode_t modes{};  ///< The origin's floating-point modes, without traps, if it combines.

  [[nodiscard]] std::size_t pieces_length() const { return piece_count * sizeof(Piece); }
  [[nodiscard]] std::size_t body_length() const { return pieces_length() + payload_length; }
};

using Body = std::span<const char>;

}  // namespace orrery::mpi::osc
