// The bulk lanes and the threads that work them. Only the control thread calls in.
#pragma once

#include <bitset>
#include <map>
#include <memory>

#include "net/bulk/card_meter.hpp"
#include "net/bulk/copy_workers.hpp"
#include "net/bulk/lane_watch.hpp"
#include "net/bulk/offloads.hpp"
#include "net/tcp/tcp_lanes.hpp"
#include "os/send_progress.hpp"
#include "wire/cards.hpp"
#include "wire/engine_map.hpp"

namespace orrery::net {

using CardSet = std::bitset<wire::Cards::limit>;

class BulkLanes {
 public:
  /// From one machine at a time. Any more are closed.
  static constexpr std::size_t incoming_limit = 8 * wire::Cards::limit;

  /// `checked` says whether all lanes to and from other machines carry checksums. Those between
  /// the engines of one agent cross no network, and have none.
  BulkLanes(ipc::Cores& cores, wire::MachineId self, bool checked, wire::EngineMap engines = {});
  ~BulkLanes();

  LaneBoard& board() { return board_; }

  /// The two ends of each later lane between machines are of these kinds, and get `shared` first.
  template <typename Sending, typename Receiving>
  void make_lanes_as(auto... shared) {
    make_sending_ = [=](auto&&... rest) { return std::make_shared<Sending>(shared..., rest...); };
    make_receiving_ = [=](auto&&... rest) {
      return std::make_shared<Receiving>(shared..., std::forward<decltype(rest)>(rest)...);
    };
  }
  /// Has each later lane to or from another machine pass through an emulated port.
  void throttle(std::shared_ptr<Port> outward, std::shared_ptr<Port> inward) {
    outward_ = std::move(outward);
    inward_ = std::move(inward);
  }

  /// Queues a slice on one of the cards. Returns a lane to be dialled, if none there was idle. No
  /// slice is left to a lane that isn't open yet, as TCP repeats a lost dial only after a second.
  std::optional<std::uint64_t> send(wire::MachineId machine, const SliceEnd& source,
                                    CardSet cards = 1);
  /// Adds an idle lane, to be dialled. Nothing if there are as many as are of use for such slices.
  std::optional<std::uint64_t> add_lane(wire::MachineId machine, const core::SliceJob& job,
                                        std::size_t card = 0);
  /// Both ends of a lane have the same seed. See os::Handshake.
  void dialled(wire::MachineId machine, std::uint64_t lane, Descriptor socket, std::uint32_t seed);
  /// Forgets a lane that could not be dialled. False if no other is open or opening.
  bool do_without(wire::MachineId machine, std::uint64_t lane);
  void accepted(wire::MachineId machine, Descriptor socket, std::uint32_t seed);
  /// On return, no lane of that machine touches memory any more, except that of a stranded end.
  void disconnect(wire::MachineId machine);
  [[nodiscard]] bool is_open(std::uint64_t lane) { return find(lane) != nullptr; }
  std::size_t card_of(std::uint64_t lane) { return find(lane)->card; }
  /// Of the open lanes to another machine.
  os::SendProgress send_progress(wire::MachineId machine);
  /// As in core::Network.
  std::uint64_t received_on_lanes(wire::MachineId machine);
  Duration time_stuck_lanes(wire::MachineId machine, Duration elapsed);
  /// Gives the card of each lane to that machine, and for how long the lane has been silent.
  void visit_cards(wire::MachineId machine, absl::FunctionRef<void(std::size_t, Duration)> visit);
  /// Another machine whose lanes hold descriptors, and have carried nothing for a while.
  [[nodiscard]] std::optional<wire::MachineId> find_idle_machine(Instant now) const;
  /// The other machines that have lanes, or for which a slice has been expected.
  [[nodiscard]] std::vector<wire::MachineId> users_of_lanes() const;
  void note_use(wire::MachineId machine) { by_machine_[machine].used_at = Clock::now(); }

  CopyWorkers& workers() { return workers_; }
  Offloads& offloads() { return offloads_; }

  LaneWatch& watch() { return watch_; }
  /// Leaves a stuck lane within this machine to its slice, and returns that, unless it is no news.
  /// Every slice that waits for such a lane then ends with `try_again`, as it may get stuck too.
  std::optional<wire::SliceId> pass_by(const Lane& stuck);
  /// As `core::Network::recall_slice`. False if the slice has ended, and so is reported as landed.
  bool recall(wire::SliceId slice);

 private:
  struct LaneSet {
    std::span<std::shared_ptr<SourceLane>> opened() {
      return std::span{outgoing}.first(open_count);
    }

    std::vector<std::shared_ptr<SourceLane>> outgoing;  ///< The open ones come first.
    std::size_t open_count = 0;
    std::vector<SliceEnd> early;  ///< For the first lane that opens. The core's windows bound it.
    std::vector<std::shared_ptr<Lane>> incoming;
    /// By number, for the outgoing lanes that may have bytes to deliver.
    std::map<std::uint64_t, os::StuckTimer> timers;
    std::map<std::uint64_t, os::LossWatch> losses;  ///< By number.
    std::array<CardMeter, wire::Cards::limit> meters;
    Instant used_at = Clock::now();
  };

  static void open(LaneSet& lanes, std::uint64_t number, Descriptor file, std::uint32_t seed = 0);
  static std::size_t choose_card(LaneSet& lanes, CardSet cards, std::uint64_t length);
  Descriptor take_doorbell();
  Summing summing_for(wire::MachineId machine);
  void add(const std::shared_ptr<Lane>& lane);
  std::shared_ptr<Lane> find(std::uint64_t number);
  Lane::Turn take_turn(std::uint64_t number, ByteSpan scratch, int pieces);

  const ipc::Cores& cores_;
  const wire::MachineId self_;
  const bool checked_;
  const wire::EngineMap engines_;
  template <typename End, typename... Rest>
  using Make =
      std::function<std::shared_ptr<End>(LaneBoard&, wire::MachineId, std::uint64_t, Rest...)>;
  Make<SourceLane, Summing> make_sending_;
  Make<ReceivingLane, Descriptor, std::uint32_t, Summing> make_receiving_;
  std::shared_ptr<Port> outward_;
  std::shared_ptr<Port> inward_;
  LaneBoard board_;
  std::map<wire::MachineId, LaneSet> by_machine_;
  std::map<wire::MachineId, LaneBreaks> breaks_;
  std::uint64_t lanes_opened_ = 0;
  /// For the first local lanes, which must not depend on a descriptor being free.
  std::vector<Descriptor> spare_doorbells_;

  AdaptiveMutex mutex_;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<Lane>> by_number_;
  LaneWatch watch_;
  Offloads offloads_{board_};
  CopyWorkers workers_;  ///< Last, so that its threads stop before the lanes go.
};

}  // namespace orrery::net
