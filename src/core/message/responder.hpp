// The source's side of a fetch: answers it on a lane or in the control stream, with no help from
// any rank.
//
// An answer in the stream needs a copy, unless its bytes are in the rank's send pool. If that copy
// is slow, the other agent is told that the answer comes late, and takes back its share of the
// window. Until then, its further fetches from that rank are refused with `try_again`. So are all
// fetches for lanes while one is stranded in the rank's memory. Whoever was refused is told when to
// ask again.
#pragma once

#include "core/batch_limit.hpp"
#include "core/message/answer_queue.hpp"
#include "core/message/collection_window.hpp"
#include "core/pacing/egress_scheduler.hpp"
#include "core/transfer/puller.hpp"
#include "core/transfer/regions.hpp"

namespace orrery::core {

class Responder final : EnginePart, CopyClient {
 public:
  /// Slices that one machine may have asked for and not got. Its congestion window keeps it far
  /// below this, so passing it breaks the protocol.
  static constexpr std::size_t slice_limit = std::size_t{1} << 20;

  Responder(const EnginePart& common, PinCache& pins, Regions& regions, Sender& sender,
            EgressScheduler& egress, Puller& puller)
      : EnginePart(common),
        pins_(pins),
        regions_(regions),
        sender_(sender),
        egress_(egress),
        puller_(puller) {}

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::FetchFrame& frame);

  /// Answers the fetches that there is now room for.
  void flush();
  /// Whether `flush` has left some of those for want of time.
  [[nodiscard]] bool waits_for_next_round() const { return out_of_time_; }
  /// If so, `flush` must come again within `CopyQueue::slow_after`.
  [[nodiscard]] bool awaits_copies() const { return !reads_.empty(); }
  /// The link to this machine is lost.
  void abort(const Machine& machine);

  void sent(wire::MachineId machine, std::uint64_t slice_ack);
  /// The host has dropped this machine's slices.
  void interrupt(wire::MachineId machine);
  /// Adds the machines whose lanes have yet to read a slice of the endpoint's memory.
  void collect_readers(const Endpoint& endpoint, std::set<wire::MachineId>& machines) const;
  /// The machines whose lanes have yet to read a slice of one of those regions.
  [[nodiscard]] std::set<wire::MachineId> readers_of(const std::set<Key>& keys) const;
  /// The slice, for this machine, gives up its pins, for which another rank's region may wait.
  void note_stuck(wire::SliceId slice);

 private:
  /// Memory that is kept valid for a slice: part of a parked operation's buffer, or of a region.
  struct Source {
    Endpoint* owner = nullptr;
    wire::Extent memory;
    PoolIndex operation = no_index;
    Key key;
    Pins pins;
    bool is_local = false;  ///< Whether only this machine's memory keeps it, and no connection.
    wire::SliceId slice;    ///< Set once it is on a lane.
  };

  /// A fetch whose bytes are being read for the control stream.
  struct Read {
    Machine* machine = nullptr;  ///< Null once it has been answered, or the link has been lost.
    Source source;               ///< Without an owner once it has ended.
    wire::FetchFrame frame;
    Instant queued_at;
    bool is_paced = false;  ///< Whether it has room reserved in the machine's AnswerQueue.
    bool is_late = false;
  };

  bool answer_in_turn(Machine& machine, const wire::FetchFrame& frame);
  bool answer_waiting(BatchLimit& batch_limit);
  void serve(Machine& machine, const wire::FetchFrame& frame, bool is_paced = false);
  void refuse_for_now(Machine& machine, const wire::FetchFrame& frame, const Source& source);
  void invite_refused();
  void send_in_stream(const Read& read, ByteView bytes);
  void send_on_lane(Machine& machine, const wire::FetchFrame& frame, Source source);
  tl::expected<Source, Cause> borrow(Machine& machine, const wire::FetchFrame& frame);
  void unpin(Source& source);
  void make_local(Source& source);
  void give_back(const Source& source);

  // In responder_reads.cpp.
  void queue_read(Read read);
  void copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) override;
  void review_reads();
  void declare_late(Read& read);
  [[nodiscard]] Cause obstacle_to(const Read& read);
  void answer(Read& read, Cause cause, ByteView bytes = {}, SharedBytes shared = nullptr);
  void end_read(PoolIndex token);

  PinCache& pins_;
  Regions& regions_;
  Sender& sender_;
  EgressScheduler& egress_;
  Puller& puller_;
  std::map<wire::MachineId, std::map<std::uint64_t, Source>> on_lanes_;  ///< By slice ACK.
  /// Those that a closed lane may still be reading, by slice ACK.
  std::map<std::uint64_t, Source> stranded_;
  Pool<Read> reads_;
  /// How many of those are late, for each rank and the machine that has asked.
  std::map<std::pair<const Endpoint*, wire::MachineId>, std::size_t> late_reads_;
  Instant next_review_;
  std::set<wire::MachineId> refused_;  ///< With `try_again`, and not yet told to.
  CollectionWindow collections_;
  std::map<wire::MachineId, AnswerQueue> answers_;
  std::deque<Machine*> listed_;  ///< Those with fetches in `answers_`, in the order of their turns.
  bool out_of_time_ = false;
  std::uint64_t last_slice_ack_ = 0;
};

}  // namespace orrery::core
