#include "sim/world/pairs.hpp"

#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

struct alignas(wire::PairHeader) Cell {
  std::array<std::byte, wire::PairRing::cell_bytes> bytes{};
};

}  // namespace

class Pairs::Memory final : public core::PairMemory {
 public:
  Memory(std::shared_ptr<std::vector<Cell>> cells, const Pairs& peer)
      : cells_(std::move(cells)), peer_(peer) {}

  [[nodiscard]] std::byte* start() const override {
    return reinterpret_cast<std::byte*>(cells_->data());
  }
  [[nodiscard]] bool peer_is_alive() const override {
    return peer_.process_.state != Process::State::dead ||
           peer_.world_.pair_bug == Bug::ignores_death;
  }

 private:
  std::shared_ptr<std::vector<Cell>> cells_;
  const Pairs& peer_;
};

bool Pairs::share(Pairs& sender, Pairs& receiver, const wire::PairNotice& notice) {
  if (sender.has_bad_luck()) return false;
  const auto cells = std::make_shared<std::vector<Cell>>(
      wire::PairRing::bytes_for(notice.capacity) / sizeof(Cell));
  sender.handed_over_[notice.number] = std::make_unique<Memory>(cells, receiver);
  receiver.handed_over_[notice.number] = std::make_unique<Memory>(cells, sender);
  return true;
}

core::PairRings& Pairs::rings() {
  if (!rings_) {
    rings_.emplace(static_cast<PairHost&>(*this), matcher_, status_, words_, process_.id(),
                   world_.messages_before_ring.value_or(0));
  }
  return *rings_;
}

std::optional<wire::CompletionReport> Pairs::send(const wire::SendCommand& command,
                                                  const Operation& operation) {
  core::PairSender& sender = rings().sender();
  if (!world_.messages_before_ring || !sender.is_neighbour(command.peer)) return std::nullopt;
  if (operation.content.size() > wire::PairRing::longest_payload)
    sender.note_long_message(command.peer);
  if (!core::PairSender::suits(command, operation.content.size())) return std::nullopt;
  // A bad buffer may show only at its end.
  const auto copy = [&](std::byte* target, ByteView source) {
    copy_bytes(target, source);
    return !operation.unmapped;
  };
  const core::PairSender::Route route = sender.send(command, operation.content, copy);
  if (route > core::PairSender::Route::agent) sender.give_up(command.peer, route);
  if (route != core::PairSender::Route::ring) return std::nullopt;
  world_.timeline.trace("{} is in its pair's ring", operation);
  return sender.report_of(command);
}

void Pairs::apply(ByteView notice) {
  const auto kind = static_cast<wire::ReportKind>(notice.front());
  const Bug bug = world_.pair_bug;
  if (process_.is_attaching() || (bug == Bug::skips_ring && kind == wire::ReportKind::arrival))
    return matcher_.apply(notice);
  if (kind != wire::ReportKind::pair) {
    rings().apply(notice);
    return;
  }
  auto pair = take<wire::PairNotice>(notice).value();
  if (bug == Bug::loses_wake_up && pair.event == wire::PairEvent::woken) return;
  if (bug == Bug::admits_early && pair.event == wire::PairEvent::admitted) ++pair.number;
  rings().apply(bytes_of(pair));
  advance_soon();
}

void Pairs::note_completion(wire::RequestId request) {
  if (rings_ && world_.pair_bug != Bug::copies_late) rings_->transfers().note_completion(request);
}

/// Now and then the application computes for long enough that a transfer is given up.
void Pairs::advance_soon() {
  if (!words_.has_transfers() || std::exchange(advances_soon_, true)) return;
  world_.timeline.after(is_computing || has_bad_luck() ? Duration{1ms} : between_calls, [this] {
    advances_soon_ = false;
    process_.library().read_soon(true);
  });
}

bool Pairs::read_buffer(std::uint64_t address, ByteSpan into) {
  return process_.read(address, into);
}

bool Pairs::write_buffer(std::uint64_t address, ByteView bytes) {
  chunk_bytes += bytes.size();
  return (world_.pair_bug == Bug::drops_chunk && has_bad_luck()) || process_.write(address, bytes);
}

void Pairs::seal(wire::PeerId peer) {
  if (rings_ && world_.pair_bug != Bug::skips_seal) rings_->seal(peer);
}

void Pairs::poll() {
  if (has_record()) rings().receiver().poll();
  if (words_.has_transfers())
    is_computing ? rings().transfers().expire(world_.now())
                 : rings().transfers().advance(world_.now());
  advance_soon();
  if (std::exchange(tick_is_due_, false) && rings().receiver().tick(world_.now())) start_ticking();
  // As for a thread that goes to sleep.
  if (!words_.empty() && has_bad_luck()) std::ignore = rings().receiver().try_to_arm();
}

std::unique_ptr<core::PairMemory> Pairs::map_ring(const wire::PairNotice& notice) {
  auto memory = std::move(handed_over_.extract(notice.number).mapped());
  return has_bad_luck() ? nullptr : std::move(memory);
}

void Pairs::submit(ByteView command) {
  process_.library().submit(command);
}

void Pairs::start_ticking() {
  if (world_.pair_bug == Bug::never_ticks) return;
  world_.timeline.after(core::PairReceiver::tick_interval, [this] {
    tick_is_due_ = true;
    process_.library().read_soon();
  });
}

bool Pairs::has_bad_luck() {
  return world_.rank_delay > 0ns && world_.random().one_in(20);
}

}  // namespace orrery::sim
