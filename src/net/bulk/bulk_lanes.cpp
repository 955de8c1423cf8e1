#include "net/bulk/bulk_lanes.hpp"

#include <algorithm>

#include "net/local/copying_lane.hpp"
#include "os/socket.hpp"

namespace orrery::net {
namespace {

/// Only a link that is fast enough for the receiver to ask for slices like this gets more lanes
/// than it is due, so that several cores at either end can share a block.
constexpr std::size_t fast_slice_bytes = 512 * kibibyte;
constexpr std::size_t most_lanes = 8;
/// Ports may be shared by connection, so a machine with many transfers needs more than one to get
/// ahead of those that are held to a slice at a time.
constexpr std::size_t least_lanes = 2;
constexpr Duration idle_time = 500ms;

}  // namespace

BulkLanes::BulkLanes(ipc::Cores& cores, wire::MachineId self, bool checked, wire::EngineMap engines)
    : cores_(cores),
      self_(self),
      checked_(checked),
      engines_(engines),
      workers_(cores, board_, std::bind_front(&BulkLanes::take_turn, this)) {
  make_lanes_as<SendingLane, ReceivingLane>();
  std::generate_n(std::back_inserter(spare_doorbells_), least_lanes, os::make_doorbell);
}

BulkLanes::~BulkLanes() {
  board_.licensed_until = Instant::max();
}

/// The one that would deliver half of the slice first, unless its lanes are all being dialled.
std::size_t BulkLanes::choose_card(LaneSet& lanes, CardSet cards, std::uint64_t length) {
  std::array<std::tuple<bool, bool, double>, wire::Cards::limit> ranks;
  for (std::size_t card = 0; card < cards.size(); ++card) {
    const auto is_on_card = [&](const auto& lane) { return lane->card == card; };
    std::uint64_t queued = 0;
    for (const auto& lane : lanes.opened())
      if (is_on_card(lane))
        queued += lane->backlog_bytes() + os::undelivered_bytes(lane->file()).value_or(0);
    lanes.meters[card].sample(queued, Clock::now());
    const bool is_dialled = std::ranges::any_of(lanes.outgoing, is_on_card) &&
                            std::ranges::none_of(lanes.opened(), is_on_card);
    ranks[card] = {!cards[card], is_dialled, lanes.meters[card].seconds_to_deliver(length / 2)};
  }
  return std::ranges::min_element(ranks) - ranks.begin();
}

std::optional<std::uint64_t> BulkLanes::send(wire::MachineId machine, const SliceEnd& source,
                                             CardSet cards) {
  LaneSet& lanes = by_machine_[machine];
  const std::size_t card = cards == 1 ? 0 : choose_card(lanes, cards, source.job.memory.length);
  const bool idle = std::ranges::any_of(lanes.opened(), [&](const auto& lane) {
    return lane->card == card && lane->backlog_bytes() == 0;
  });
  const auto added = idle ? std::nullopt : add_lane(machine, source.job, card);
  if (const std::span ready = lanes.opened(); ready.empty()) {
    lanes.early.push_back(source);
  } else {
    // Lent pages leave a lane's backlog at once, long before the other end has copied them. So
    // among equals, the lane that has rested longest is next, or one thread there would do it all.
    const auto shortest = std::ranges::min_element(ready, {}, [&](const auto& lane) {
      return std::tuple{lane->is_stuck(), lane->card != card, lane->backlog_bytes()};
    });
    std::rotate(shortest, shortest + 1, ready.end());
    ready.back()->push(source);
    lanes.meters[ready.back()->card].add(source.job.memory.length);
    lanes.timers.try_emplace(ready.back()->number());
  }
  return machine != self_ ? added : std::nullopt;
}

std::optional<std::uint64_t> BulkLanes::add_lane(wire::MachineId machine, const core::SliceJob& job,
                                                 std::size_t card) {
  std::vector<std::shared_ptr<SourceLane>>& lanes = by_machine_[machine].outgoing;
  const bool fast = cores_.has_many_to_borrow() || (cores_.layout() != wire::CoreLayout::unknown &&
                                                    job.memory.length >= fast_slice_bytes);
  // A loss slows only its own lane.
  const bool lossy = std::ranges::any_of(by_machine_[machine].losses,
                                         [](const auto& entry) { return entry.second.is_lossy(); });
  const std::size_t useful =
      fast || lossy ? most_lanes : std::clamp<std::size_t>(job.lanes_due, least_lanes, most_lanes);
  const auto counts = [&](const auto& lane) { return lane->card == card && !lane->is_stuck(); };
  if (std::cmp_greater_equal(std::ranges::count_if(lanes, counts), useful)) return std::nullopt;
  // An idle eventfd is always writable, which lets a copy take its turns like any socket.
  Descriptor doorbell = machine == self_ ? take_doorbell() : Descriptor{};
  if (machine == self_ && !doorbell) return std::nullopt;
  const std::uint64_t number = ++lanes_opened_;
  if (machine == self_) {
    lanes.push_back(std::make_shared<CopyingLane>(board_, machine, number));
  } else {
    lanes.push_back(make_sending_(board_, machine, number, summing_for(machine)));
  }
  lanes.back()->card = card;
  if (outward_ && machine != self_) lanes.back()->throttle(*outward_);
  add(lanes.back());
  if (machine == self_) open(by_machine_[machine], number, std::move(doorbell));
  return number;
}

std::optional<wire::SliceId> BulkLanes::pass_by(const Lane& stuck) {
  const std::span lanes = by_machine_[self_].opened();
  const auto found = std::ranges::find(lanes, stuck.number(), &SourceLane::number);
  const auto slice = found != lanes.end() ? (*found)->mark_stuck() : std::nullopt;
  if (!slice) return std::nullopt;
  for (const auto& lane : lanes) {
    for (const SliceEnd& source : lane->take_waiting()) {
      board_.post({Event::Kind::sent, self_, source.job.slice_ack});
      if (!board_.claim(self_, source.job.slice)) continue;  // It has been recalled.
      board_.post({Event::Kind::landed, self_, source.job.slice.value, Cause::try_again});
    }
  }
  return slice;
}

bool BulkLanes::recall(wire::SliceId slice) {
  // In this order, a lane can't begin the slice unseen.
  const bool was_expected = board_.claim(self_, slice).has_value();
  return was_expected || std::ranges::any_of(by_machine_[self_].opened(),
                                             [&](const auto& lane) { return lane->recall(slice); });
}

Descriptor BulkLanes::take_doorbell() {
  if (spare_doorbells_.empty()) return os::make_doorbell();
  Descriptor doorbell = std::move(spare_doorbells_.back());
  spare_doorbells_.pop_back();
  return doorbell;
}

void BulkLanes::dialled(wire::MachineId machine, std::uint64_t lane, Descriptor socket,
                        std::uint32_t seed) {
  // Closing must drop what is unsent, as that may be pages of a buffer that is about to be reused.
  os::abort_on_close(socket);
  open(by_machine_[machine], lane, std::move(socket), seed);
}

void BulkLanes::open(LaneSet& lanes, std::uint64_t number, Descriptor file, std::uint32_t seed) {
  const auto found = std::ranges::find(lanes.outgoing, number, &SourceLane::number);
  if (found == lanes.outgoing.end()) return;
  for (const SliceEnd& source : std::exchange(lanes.early, {})) (*found)->push(source);
  lanes.timers.try_emplace(number);
  (*found)->start(std::move(file), seed);
  std::swap(*found, lanes.outgoing[lanes.open_count++]);
}

bool BulkLanes::do_without(wire::MachineId machine, std::uint64_t lane) {
  std::vector<std::shared_ptr<SourceLane>>& lanes = by_machine_[machine].outgoing;
  std::erase_if(lanes, [&](const auto& other) { return other->number() == lane; });
  const std::lock_guard lock(mutex_);
  by_number_.erase(lane);
  return !lanes.empty();
}

void BulkLanes::accepted(wire::MachineId machine, Descriptor socket, std::uint32_t seed) {
  std::vector<std::shared_ptr<Lane>>& lanes = by_machine_[machine].incoming;
  if (lanes.size() == incoming_limit) return;
  const auto lane = make_receiving_(board_, machine, ++lanes_opened_, std::move(socket), seed,
                                    summing_for(machine));
  if (inward_) lane->throttle(*inward_);
  lanes.push_back(lane);
  add(lane);
  lane->start();
}

void BulkLanes::disconnect(wire::MachineId machine) {
  const auto remove = [&](const auto& lanes) {
    for (const auto& lane : lanes) {
      lane->close();
      const std::lock_guard lock(mutex_);
      by_number_.erase(lane->number());
    }
  };
  if (const auto lanes = by_machine_.extract(machine)) {
    remove(lanes.mapped().outgoing);
    remove(lanes.mapped().incoming);
    if (!lanes.mapped().outgoing.empty() || !lanes.mapped().incoming.empty())
      breaks_[machine].note(Clock::now());
  }
  board_.forget_all(machine);
}

os::SendProgress BulkLanes::send_progress(wire::MachineId machine) {
  os::SendProgress progress;
  if (const auto lanes = by_machine_.find(machine); lanes != by_machine_.end()) {
    for (const auto& lane : lanes->second.opened()) lane->add_to(progress);
  }
  return progress;
}

std::uint64_t BulkLanes::received_on_lanes(wire::MachineId machine) {
  std::uint64_t most = 0;
  std::uint64_t sum = 0;
  for (const auto& lane : by_machine_[machine].incoming) {
    const std::uint64_t received = lane->received();
    most = std::max(most, received);
    sum += received;
  }
  // The handshakes of many lanes must not add up to what looks like data.
  return most > kibibyte ? sum : 0;
}

Duration BulkLanes::time_stuck_lanes(wire::MachineId machine, Duration elapsed) {
  const auto found = by_machine_.find(machine);
  if (found == by_machine_.end()) return {};
  LaneSet& lanes = found->second;
  Duration longest{};
  for (const auto& lane : lanes.opened()) {
    const auto timer = lanes.timers.find(lane->number());
    if (timer == lanes.timers.end()) continue;
    // In this order, no byte can pass from the backlog to the socket unseen.
    const bool has_backlog = lane->backlog_bytes() > 0;
    const os::Flow flow = os::Flow::of(lane->file());
    longest = std::max(longest, timer->second.sample(flow, elapsed));
    lanes.losses[lane->number()].sample(lane->file(), flow);
    if (!has_backlog && !flow.has_undelivered) lanes.timers.erase(timer);
  }
  return longest;
}

void BulkLanes::visit_cards(wire::MachineId machine,
                            absl::FunctionRef<void(std::size_t, Duration)> visit) {
  const auto found = by_machine_.find(machine);
  if (found == by_machine_.end()) return;
  for (const auto& lane : found->second.outgoing) {
    const auto timer = found->second.timers.find(lane->number());
    visit(lane->card, timer != found->second.timers.end() ? timer->second.silent_for() : 0ns);
  }
}

std::optional<wire::MachineId> BulkLanes::find_idle_machine(Instant now) const {
  for (const auto& [machine, lanes] : by_machine_) {
    const bool holds_descriptors = lanes.open_count > 0 || !lanes.incoming.empty();
    if (machine != self_ && holds_descriptors && lanes.timers.empty() &&
        now - lanes.used_at >= idle_time) {
      return machine;
    }
  }
  return std::nullopt;
}

std::vector<wire::MachineId> BulkLanes::users_of_lanes() const {
  std::vector<wire::MachineId> machines;
  for (const auto& [machine, lanes] : by_machine_) {
    if (machine != self_) machines.push_back(machine);
  }
  return machines;
}

Summing BulkLanes::summing_for(wire::MachineId machine) {
  return {checked_ && !engines_.are_siblings(machine, self_), breaks_[machine].only_copies_until};
}

void BulkLanes::add(const std::shared_ptr<Lane>& lane) {
  const std::lock_guard lock(mutex_);
  by_number_.emplace(lane->number(), lane);
}

std::shared_ptr<Lane> BulkLanes::find(std::uint64_t number) {
  const std::lock_guard lock(mutex_);
  const auto found = by_number_.find(number);
  return found != by_number_.end() ? found->second : nullptr;
}

Lane::Turn BulkLanes::take_turn(std::uint64_t number, ByteSpan scratch, int pieces) {
  if (number == Offloads::lane) return offloads_.take_turn(pieces > 1);
  const auto lane = find(number);
  if (!lane) return {};
  watch_.enter(lane);
  const Lane::Turn turn = lane->take_turn(scratch, pieces);
  watch_.leave();
  return turn;
}

}  // namespace orrery::net
