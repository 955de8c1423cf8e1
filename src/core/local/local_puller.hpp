// Copies the payloads that ranks of this machine have offered, once their receives have matched.
//
//   matched --> copying, a slice at a time --> the offer still stands --> done, at both ends
//                    |                    +--> the offer is withdrawn --> failed
//                    +--> the sender is dead: waits for the agent's report --> failed
//
// The sender never waits for the copy. It may withdraw the offer and reuse its buffer at any time,
// so the bytes count only if the offer is still there after the last of them.
#pragma once

#include <deque>

#include "core/local/local_receiver.hpp"

namespace orrery::core {

class LocalPuller {
 public:
  /// The most that one call of `poll` copies.
  static constexpr std::uint64_t slice_bytes = mebibyte;

  LocalPuller(RankHost& host, const LocalReceiver& receiver, wire::Usage& usage)
      : host_(host), receiver_(receiver), usage_(usage) {}

  void start(std::uint64_t offer, Context context, const wire::CompletionReport& report,
             wire::Extent buffer) {
    pulls_.push_back({offer, report, buffer, context, Stamp(host_.coarse_now())});
  }
  /// Ends the send behind an offer, unless it has been withdrawn.
  void answer(wire::Slot source, std::uint64_t offer, Cause cause, std::uint64_t value = 0);

  /// Whether `poll` has anything to copy.
  [[nodiscard]] bool busy() const { return !pulls_.empty(); }
  /// Copies a slice of the pull whose turn it is.
  void poll();

  /// Nobody will look at the receive's result, so it must not wait for the news of a death. False
  /// unless the request is one of these pulls.
  bool abandon(wire::RequestId request);
  /// Fails the pulls from one source, or from all of them for `no_slot`.
  void abort(wire::Slot source, Cause cause);

 private:
  friend class SnapshotWriter;

  /// The offers of each pair bound how many there are.
  struct Pull {
    std::uint64_t offer;
    wire::CompletionReport report;
    wire::Extent buffer;
    Context context;
    Stamp since;
    std::uint64_t copied = 0;
    bool abandoned = false;
  };

  Cause copy_slice(Pull& pull, PairLink& link);
  void finish(Pull& pull, Cause cause);

  RankHost& host_;
  const LocalReceiver& receiver_;
  wire::Usage& usage_;
  std::deque<Pull> pulls_;
  std::vector<Pull> of_dead_senders_;
};

}  // namespace orrery::core
