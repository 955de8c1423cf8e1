// Moves long messages through pair rings in chunks, while both ends are in the library. The
// sender's core then copies in as the receiver's copies out, and no system call moves a byte.
//
//   the agent's notice --> copying --+--> all is copied ---------------+--> `copied`, from the
//   receiver
//                                    +--> given up, by either end -----+
//                                    +--> the agent has ended the request
//
// The agent keeps both requests throughout. It completes them, and first moves whatever is left. So
// an end gives up at the least doubt, such as a page that is not in memory or a partner that has
// gone to compute, and that costs only time. journal/long-messages-through-rings.md has the
// figures.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/bypass/pair_sender.hpp"

namespace orrery::core {

class RingTransfers {
 public:
  /// A pair gives up once it has moved nothing for this long, which covers the waking of a sleeper.
  static constexpr Duration patience = 300us;
  /// An end that only tests now and then keeps a transfer moving, but at the pace of its calls. So
  /// one is also given up once it has fallen this far behind the pace that the agent would keep.
  static constexpr Duration greatest_lag = 10ms;

  RingTransfers(PairHost& host, PairSender& sender, PolledWords& words)
      : host_(host), sender_(sender), words_(words) {}
  RingTransfers(const RingTransfers&) = delete;
  RingTransfers& operator=(const RingTransfers&) = delete;
  ~RingTransfers() { words_.set_has_transfers(false); }

  void begin_push(const wire::PairNotice& notice);
  void decline_push(const wire::PairNotice& notice);
  void halt(const wire::PairNotice& notice);
  void begin_pull(const wire::PairNotice& notice, bool has_ring);
  /// False if it is dropped, as its transfer is over.
  bool take_chunk(wire::PeerId source, std::uint64_t serial, std::uint64_t offset, ByteView bytes);
  /// For each of the agent's completions, before the application can see it.
  void note_completion(wire::RequestId request) {
    if (words_.has_transfers()) forget(request);
  }

  /// For a thread that waits or tests, after it has read the rings: writes what they have room for.
  void advance(Instant now);
  /// Gives up the transfers that `advance` has not seen moving lately, and those that lag.
  void expire(Instant now);

 private:
  /// Each way. Further transfers are given up at once.
  static constexpr std::size_t limit = 64;

  struct Transfer {
    wire::PeerId peer;
    wire::RequestId request;
    std::uint64_t serial = 0;
    wire::Extent buffer;
    std::uint64_t copied = 0;
    std::uint64_t resident = 0;  ///< So many bytes have been found to be in memory.
    Instant expires_at;
    std::optional<Instant> begun_at;  ///< When `advance` first saw it.
    Duration earned{};                ///< What the agent would have taken for the bytes so far.
    bool has_moved = true;            ///< Any transfer of its pair, since the last `advance`.
  };
  using Transfers = absl::InlinedVector<Transfer, limit>;

  static void note_move(Transfers& transfers, wire::PeerId peer);
  void count_chunk(Transfer& transfer, std::uint64_t length);
  /// Whether the next bytes can be copied without waiting for a page.
  bool can_copy(Transfer& transfer, std::uint64_t length);
  /// Writes one chunk of the oldest transfer that has room, and puts that last. False without one.
  bool push_next();
  void end_push(const Transfer& transfer);
  void end_pull(const Transfer& transfer);
  void forget(wire::RequestId request);
  void publish() { words_.set_has_transfers(!pushes_.empty() || !pulls_.empty()); }

  PairHost& host_;
  PairSender& sender_;
  PolledWords& words_;
  Transfers pushes_;
  Transfers pulls_;
};

}  // namespace orrery::core
