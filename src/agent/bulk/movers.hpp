// The bulk lanes and the threads that work them. Only the control thread calls in.
#pragma once

#include <map>
#include <memory>
#include <thread>

#include "agent/bulk/guests.hpp"
#include "agent/bulk/lane.hpp"
#include "agent/bulk/strain.hpp"
#include "agent/cores.hpp"
#include "transport/tcp/send_progress.hpp"

namespace orrery::agent {

class Movers {
 public:
  /// From one machine at a time. Any more are closed.
  static constexpr std::size_t incoming_limit = 16;

  /// `checked` is for the lanes that this machine dials.
  Movers(const CorePlan& cores, wire::MachineId self, bool checked);
  ~Movers();

  LaneBoard& board() { return board_; }

  /// Sends all lanes to other machines through an emulated port.
  void throttle(std::shared_ptr<transport::Port> outward, std::shared_ptr<transport::Port> inward) {
    outward_ = std::move(outward);
    inward_ = std::move(inward);
  }

  /// Queues a slice. Returns the number of a new lane to be dialled, if no other was idle. No slice
  /// is left to a lane that isn't open yet, as TCP repeats a lost dial only after a second.
  std::optional<std::uint64_t> send(wire::MachineId machine, const SliceEnd& source);
  /// Adds an idle lane, to be dialled. Nothing if there are as many as are of use for such slices.
  std::optional<std::uint64_t> add_lane(wire::MachineId machine, const core::SliceJob& job);
  void dialled(wire::MachineId machine, std::uint64_t lane, Descriptor socket);
  void accepted(wire::MachineId machine, Descriptor socket);
  /// On return, no lane of that machine touches memory any more.
  void disconnect(wire::MachineId machine);
  [[nodiscard]] bool is_open(std::uint64_t lane) { return find(lane) != nullptr; }
  /// Of the open lanes to another machine.
  transport::SendProgress send_progress(wire::MachineId machine);

  /// Whether work may be waiting that no mover is free for.
  [[nodiscard]] bool short_handed() const {
    return lanes_opened_ > 0 && busy_.load(std::memory_order_relaxed) >= cores_.movers;
  }
  enum class Help : std::uint8_t { brief, full };
  /// Moves one piece on the calling thread. False if none was waiting.
  bool lend_a_hand(Help help = Help::full);

  /// Whether there has been more to move than the movers can, for long enough to be worth guests.
  [[nodiscard]] bool overworked(Instant now) const { return strain_.lasts(now); }
  void seat_guests(std::span<const int> cores) { guests_.seat_on(cores); }

 private:
  struct LaneSet {
    std::span<std::shared_ptr<SourceLane>> opened() {
      return std::span{outgoing}.first(open_count);
    }

    std::vector<std::shared_ptr<SourceLane>> outgoing;  ///< The open ones come first.
    std::size_t open_count = 0;
    std::vector<SliceEnd> early;  ///< For the first lane that opens. The core's windows bound it.
    std::vector<std::shared_ptr<Lane>> incoming;
  };

  static void open(LaneSet& lanes, std::uint64_t number, Descriptor file);
  void add(const std::shared_ptr<Lane>& lane);
  std::shared_ptr<Lane> find(std::uint64_t number);
  void work(int index);
  void take_turn(std::uint64_t number, ByteSpan scratch, int pieces);
  void work_as_guest(std::vector<std::byte>& scratch);

  const CorePlan cores_;
  const wire::MachineId self_;
  const bool checked_;
  std::shared_ptr<transport::Port> outward_;
  std::shared_ptr<transport::Port> inward_;
  LaneBoard board_;
  Descriptor stop_ = make_doorbell();
  std::map<wire::MachineId, LaneSet> by_machine_;
  std::uint64_t lanes_opened_ = 0;
  std::vector<std::byte> helper_scratch_;
  std::atomic<int> busy_ = 0;
  Strain strain_;

  std::mutex mutex_;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<Lane>> by_number_;
  std::vector<std::jthread> threads_;  ///< Started with the first lane.
  Guests guests_{[this, scratch = std::vector<std::byte>()]() mutable { work_as_guest(scratch); }};
};

}  // namespace orrery::agent
