// The confirming side of every transfer that is not eager. A matched request-to-send, a large
// read and a large write all come down to fetching slices into this machine's memory.
//
//   waiting for a turn --> slice asked for --> landed --+--> done, when all have
//            ^                   |     |                |
//            +-- interrupted ----+     +-- refused -----+--> failed, when none is outstanding
//
// Each slice is pulled if both ends can register it, and is copied through the agents' buffers if
// not. So a transfer never waits for a pin, and pins only the window in flight.
//
// A slice that comes in the control stream lands through the copy queue. One whose lane is closed
// in the midst of a copy is stranded until that has ended, and one that a card can still store
// until its key is revoked. None of these takes up a window meanwhile, but
// its transfer can't end. A transfer rests while the memory at either end can take no more slices.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/endpoint/engine_part.hpp"
#include "core/message/machine_lists.hpp"
#include "core/pacing/fair_queue.hpp"
#include "core/pacing/ingress_scheduler.hpp"
#include "core/transfer/regions.hpp"

namespace orrery::core {

struct Pull {
  enum class Purpose : std::uint8_t { receive, read, write };

  Purpose purpose{};
  Protocol proposal{};
  Endpoint* endpoint = nullptr;
  wire::Extent target;
  /// Its `peer` is the source. Its `cause` is the outcome if all goes well. A write has no request.
  wire::CompletionReport report;
  wire::SequenceNumber sequence;  ///< Of the send or write.
  Key key;  ///< Of the region that is read, or of the local one that is written.
  std::uint64_t source_offset = 0;
  /// The two ranks copy it through their pair ring, and nothing is fetched before `take_over`.
  bool is_left_to_ranks = false;
  bool is_of_collective = false;
};

class Puller final : EnginePart, CopyClient {
 public:
  Puller(const EnginePart& common, PinCache& pins, Regions& regions)
      : EnginePart(common), pins_(pins), regions_(regions) {}

  /// `payload` is the whole of it, if that has come already.
  void start(const Pull& pull, ByteView payload = {});

  /// Fetches what follows the bytes that the ranks have copied. False, with nothing done, unless
  /// the transfer is from that source and was left to them.
  bool take_over(PoolIndex index, wire::PeerId source, std::uint64_t copied);

  /// The request of a receive or a read has been dropped, so no more of it is fetched. As for a
  /// receive into an empty buffer, the send succeeds.
  void drop(PoolIndex index);

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::DataFrame& frame, ByteView payload) {
    return receive_shared(machine, frame, payload, nullptr);
  }
  /// The same, but a payload that lies in the buffer `shared` is stored from there.
  bool receive_shared(Machine& machine, const wire::DataFrame& frame, ByteView payload,
                      SharedBytes shared);
  /// The fetch of a slice leaves only once the network has opened its place.
  void opened(Machine& machine, wire::SliceId slice, Opening opening);
  void landed(Machine& machine, wire::SliceId slice, Cause cause, bool source_registered);

  /// The slice, from this machine, gives up its pins and its window. Until it has landed, no other
  /// between its two endpoints is asked for.
  void note_stuck(wire::SliceId id);
  /// Returns the endpoint that the slice was stranded in, or null if it was not.
  Endpoint* released(wire::SliceId id);
  /// The transfers that were put off ask again.
  void wake_resting();

  /// Asks for what the windows now have room for.
  void flush();
  void tick(Duration elapsed);

  /// The bulk lanes are gone, so their slices will be asked for again.
  void interrupt(Machine& machine);
  void note_damage(wire::MachineId machine) {
    route_from(machine).fruitless_connections = 0;
    IngressScheduler::damaged(route_from(machine).source);
  }
  /// Comes just before `abort`, if the source's loss is announced first. A rank of its machine in
  /// whose memory a write is stranded then hears of the loss only after that has landed.
  void recall_slices(wire::PeerId source) { recall_slices(transfers_from(source)); }
  /// Its pulls fail as soon as the source has answered what it was asked.
  void abort(wire::PeerId source, Cause cause) { abort(transfers_from(source), cause); }
  /// The same for the pulls into an endpoint of this machine.
  void abort(const Endpoint& endpoint, Cause cause);
  /// After `abort` and `interrupt`: its pulls end without the answers that are still due.
  void forsake(wire::PeerId source, Cause cause);
  /// The same for the pulls into an endpoint of this machine.
  void forsake(const Endpoint& endpoint, Cause cause);
  /// Adds the machines whose lanes have a slice for the endpoint.
  void collect_sources(const Endpoint& endpoint, std::set<wire::MachineId>& machines) const;
  /// Adds the members with which a transfer has failed, but has slices outstanding.
  void collect_unfinished_aborts(const Machine& machine, Starts& members) const;
  /// Whether a transfer has failed for a stop, but has a slice on one of the machine's lanes.
  [[nodiscard]] bool has_slices_after_stop(const Machine& machine) const;
  /// Such transfers do without the slices that come in the control stream.
  void forsake_stream_after_stop(const Machine& machine);
  /// Comes before the target is told that the origin is lost or has left. From then on, none of
  /// these writes stores anything, unless `Endpoint::has_late_store` says so.
  void end_writes(wire::PeerId origin, const Endpoint& target, Cause cause);
  /// If a failed write to or from the endpoint still has a slice on a lane, which may be far
  /// behind the control stream, that is discarded. If it has begun to land, the connection is
  /// replaced.
  void fence_writes(wire::PeerId party);
  /// Comes before the news of its loss, which its stranded writes keep from their targets.
  void strand_slices(const Machine& machine);
  /// No answer will come from this machine.
  void abort(Machine& machine, Cause cause);
  /// If its process dies now, with slices still to be read, there will be no news of that. The
  /// transfers that have more to ask for fail.
  void note_left(wire::PeerId source);
  [[nodiscard]] bool has_stuck_slices() const;
  /// Aborts the transfers with a stuck slice whose send or region has ended, which frees the end
  /// that the lane is not waiting for. `is_on_offer` is asked about this machine's sends.
  void abort_stuck_leftovers(absl::FunctionRef<bool(wire::SequenceNumber)> is_on_offer);
  /// The writes to those regions end without the slices that are on their way.
  void end_writes_to(const std::set<Key>& keys);

  [[nodiscard]] std::size_t size() const { return transfers_.size(); }
  [[nodiscard]] bool empty() const { return transfers_.empty(); }
  [[nodiscard]] bool has_transfers_from(wire::MachineId machine) const {
    return by_machine_.has(machine);
  }

 private:
  friend class SnapshotTaker;

  struct Range {
    std::uint64_t offset;
    std::uint64_t length;
  };

  /// A source that lends its pages may give the link up while some are still on their way, and its
  /// rank then reuses them. Only a word from the source after the last slice rules that out.
  enum class Confirmation : std::uint8_t { needless, owed, asked };

  struct Queued {
    FairQueue::Place place;
    bool in_stream;
  };

  /// Transfers with the same ends and way are congested together.
  struct Ends {
    wire::PeerId target;
    wire::MachineId source;
    bool in_stream;

    auto operator<=>(const Ends&) const = default;
  };

  struct Transfer {
    Pull pull;
    std::uint64_t asked = 0;
    std::vector<Range> gaps;  ///< Interrupted slices.
    std::uint32_t outstanding = 0;
    std::uint32_t landing = 0;  ///< Slices that are stranded, or in the copy queue.
    std::optional<Queued> turn;
    bool rests = false;  ///< Whether it waits in `resting_` or `congested_`.
    bool small = false;  ///< Whether it comes in the control stream.
    bool all_registered = true;
    bool came_eagerly = false;
    bool needs_no_answer = false;  ///< Its source has had one, or its link has been lost.
    bool awaits_death_notice =
        false;  ///< The source is exiting, and the rank must hear that first.
    Confirmation confirmation = Confirmation::needless;
    Cause failure = Cause::none;
    std::optional<Instant> dropped_at;

    /// The next to ask for. A gap is asked for whole, unless that is too much for the stream.
    Range take_range(std::uint64_t most, std::uint64_t longest_on_lane);
    void do_without_lanes() {
      small = true;
      all_registered = false;
    }
    [[nodiscard]] bool comes_in_stream() const;
    /// Whether it would have gone eagerly, had the stream had room.
    [[nodiscard]] bool takes_one_turn() const;
    /// By which it queues: all that is left for the lanes, or one slice of the stream.
    [[nodiscard]] std::uint64_t length_in_line() const;
    [[nodiscard]] Ends ends() const {
      return {pull.endpoint->id, pull.report.peer.machine, comes_in_stream()};
    }
    [[nodiscard]] bool wants_more() const {
      return failure == Cause::none && (asked < pull.target.length || !gaps.empty());
    }
  };

  struct Slice {
    PoolIndex transfer;
    Range range;
    Instant asked_at;
    std::uint64_t fetch_position = UINT64_MAX;  ///< Where its fetch begins in the stream.
    bool in_stream = false;
    Pins pins;
    bool is_being_revoked = false;  ///< If it is stranded for that, and not by a slow page.
    bool recalled = false;
    bool has_window = true;  ///< Not once its source has said that it comes late.
  };

  /// A slice in the copy queue.
  struct Landing {
    PoolIndex transfer;
    std::uint64_t length;
  };

  /// Transfers are asked for in the order in which they would end if all shared the link. If they
  /// did share it, one that had fallen a little behind would have to share with all that came next.
  /// Small ones have their own queue and window, and come back in the control stream, so no block
  /// delays them.
  struct Route {
    explicit Route(bool local) : source(local) {}

    void end_stall() {
      stall = {};
      awaited.reset();
      progress.note_success();
    }

    FairQueue large;
    FairQueue small;
    IngressScheduler::Source source;
    CongestionWindow small_window{{.least_bytes = 128 * kibibyte,
                                   .first_bytes = 256 * kibibyte,
                                   .most_bytes = 2 * mebibyte,
                                   .queueing = 5ms}};
    std::uint64_t short_bytes = 0;
    std::size_t short_turns = 0;  ///< Those in `large` of transfers that take only one.
    std::map<wire::SliceId, Slice> slices;
    std::map<wire::SliceId, wire::FetchFrame> unopened;
    std::set<wire::SliceId> stuck;
    std::size_t on_lanes = 0;
    bool may_have_drop = false;  ///< False only if none of those is of a dropped request.
    Stall stall;
    /// The oldest transfer on the lanes when the stall began. Its end or refusal ends the stall.
    std::optional<PoolIndex> awaited;
    ByteProgress progress;
    /// Those in a row that have ended soon, with slices on their lanes, and no damage or landing.
    int fruitless_connections = 0;
    Instant held_up_at{-1h};  ///< When the source was last seen not to answer.
    bool listed = false;
  };

  static constexpr int most_fruitless_connections = 3;

  /// The sum of some routes' small windows.
  struct SmallLoad {
    std::uint64_t used_bytes = 0;
    std::uint64_t proven_bytes = 0;
    std::size_t sources = 0;
  };

  Route& route_from(wire::MachineId machine);
  [[nodiscard]] bool keeps_a_drop_waiting(const Route& route) const;
  void watch_lanes(Machine& machine, Route& route, Duration elapsed);
  [[nodiscard]] std::vector<PoolIndex> transfers_from(wire::PeerId source) const;
  [[nodiscard]] bool source_has_left(const Transfer& transfer) const;
  void abort(const std::vector<PoolIndex>& aborted, Cause cause);
  std::vector<wire::SliceId> recall_slices(const std::vector<PoolIndex>& transfers);

  // In puller_turns.cpp.
  void give_turn(PoolIndex index);
  static void end_turn(Route& route, Transfer& transfer);
  void withdraw_turn(Transfer& transfer);
  bool can_ask(const Machine& machine) const;
  SmallLoad small_load_of_long_links();
  void take_small_turns(Machine& machine, Route& route, std::optional<SmallLoad>& load);
  bool may_take_large_turn(Route& route);
  std::size_t transfers_at_port();
  bool take_large_turn();
  void probe(Machine& machine, Route& route);
  [[nodiscard]] bool is_catching_up(const Route& route) const;
  void serve(Machine& machine, Route& route, FairQueue& turns, std::uint64_t most);
  /// Returns the slice's length.
  std::uint64_t ask(Machine& machine, Route& route, PoolIndex index, std::uint64_t most);
  bool would_get_stuck(const Route& route, const Transfer& transfer) const;
  [[nodiscard]] static bool is_congested(const Transfer& transfer);
  void resume_congested();
  std::optional<Opening> expect_on_lane(Machine& machine, Route& route, Slice& slice,
                                        const wire::FetchFrame& fetch);
  void send_fetch(Machine& machine, Slice& slice, wire::FetchFrame fetch, Opening opening);

  // In puller_landing.cpp.
  void place(Route& route, wire::SliceId id, ByteView payload, SharedBytes shared);
  void land(PoolIndex index, std::uint64_t offset, ByteView payload, SharedBytes shared = nullptr);
  void copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) override;
  void cancel_landings(const std::vector<PoolIndex>& aborted);
  void end_landing(PoolIndex token, Cause cause);
  bool strand_if_in_use(Route& route, wire::SliceId id);
  void leave_window(Route& route, wire::SliceId id, const Slice& slice);
  /// For a write on a lane, returns how much of it has been stored.
  std::uint64_t let_go_of_memory(wire::SliceId id, const Slice& slice);
  void keep_as_gap(const Slice& slice, std::uint64_t stored);

  /// Frees what the slice holds, and returns what `let_go_of_memory` does.
  std::uint64_t retire(Route& route, wire::SliceId id, const Slice& slice);
  void note_failure(Transfer& transfer, Cause cause);
  void ask_again(Route& route, wire::SliceId id);
  void rest(PoolIndex index);
  void settle(Route& route, wire::SliceId id, Cause cause);
  void review(PoolIndex index);
  void answer_source(Transfer& transfer, Protocol protocol);
  void finish(PoolIndex index);

  PinCache& pins_;
  Regions& regions_;
  IngressScheduler ingress_{&environment_.host.budgets().incoming};
  Pool<Transfer> transfers_;
  MachineLists by_machine_;
  std::map<wire::MachineId, Route> routes_;
  std::vector<Machine*> listed_;
  std::vector<PoolIndex> resting_;       ///< Until the next tick, or the end of what they have met.
  std::map<Ends, FairQueue> congested_;  ///< Until their target's memory has caught up.
  Pool<Landing> landings_;
  std::map<wire::SliceId, Slice> stranded_;
  wire::SliceId last_slice_;
};

}  // namespace orrery::core
