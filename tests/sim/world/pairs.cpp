#include "sim/world/pairs.hpp"

#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

struct alignas(wire::PairHeader) Cell {
  std::array<std::byte, wire::PairRing::cell_bytes> bytes{};
};

/// An endpoint that sends to itself gets both ends of a ring.
std::uint64_t key_of(std::uint64_t serial, bool is_for_sender) {
  return 2 * serial + (is_for_sender ? 1 : 0);
}

}  // namespace

class Pairs::Memory final : public core::PairMemory {
 public:
  Memory(std::shared_ptr<std::vector<Cell>> cells, Pairs& own, Pairs& peer)
      : cells_(std::move(cells)), own_(own), peer_(peer) {}

  [[nodiscard]] std::byte* start() const override {
    return reinterpret_cast<std::byte*>(cells_->data());
  }
  [[nodiscard]] bool peer_is_alive() const override {
    return peer_.process_.state != Process::State::dead ||
           peer_.world_.pair_bug == Bug::ignores_death;
  }
  /// No time passes in a post, so only a read has any use for that hint. It is often wrong.
  [[nodiscard]] bool peer_is_attentive() const override { return own_.is_reading_; }
  [[nodiscard]] Pairs& peer() const { return peer_; }

 private:
  std::shared_ptr<std::vector<Cell>> cells_;
  Pairs& own_;
  Pairs& peer_;
};

bool Pairs::share(Pairs& sender, Pairs& receiver, const wire::PairNotice& notice) {
  if (sender.has_bad_luck()) return false;
  const auto cells = std::make_shared<std::vector<Cell>>(
      wire::PairRing::bytes_for(notice.capacity) / sizeof(Cell));
  sender.handed_over_[key_of(notice.number, true)] =
      std::make_unique<Memory>(cells, sender, receiver);
  receiver.handed_over_[key_of(notice.number, false)] =
      std::make_unique<Memory>(cells, receiver, sender);
  return true;
}

bool Pairs::has_been_handed(const wire::PairNotice& granted) {
  return handed_over_.contains(key_of(granted.number, true)) && !has_bad_luck();
}

core::PairRings& Pairs::rings() {
  if (!rings_) {
    rings_.emplace(static_cast<PairHost&>(*this), matcher_, status_, words_, process_.id(),
                   world_.messages_before_ring.value_or(0), process_.agent().table().engines);
    if (world_.has_stripes) rings_->sender().separate_contexts();
  }
  return *rings_;
}

std::optional<wire::CompletionReport> Pairs::send(const wire::SendCommand& command,
                                                  const Operation& operation) {
  core::PairSender& sender = rings().sender();
  if (!world_.messages_before_ring || !sender.is_neighbour(command.peer)) return std::nullopt;
  if (operation.content.size() > wire::PairRing::longest_payload)
    sender.note_long_message(command.peer);
  if (sender.is_itself(command.peer) && command.protocol == Protocol::automatic &&
      operation.content.size() > wire::inline_limit && !operation.unmapped &&
      rings().receiver().take_own(command, operation.content)) {
    return wire::success_of(command, sender.incarnation_of(command));
  }
  // A bad buffer may show only at its end.
  const auto copy = [&](std::byte* target, ByteView source) {
    copy_bytes(target, source);
    return !operation.unmapped;
  };
  if (!core::PairSender::suits(command, operation.content.size()))
    return offer(command, operation, copy);
  const core::PairSender::Route route = sender.send(command, operation.content, copy);
  if (route > core::PairSender::Route::agent) sender.give_up(command, route);
  if (route != core::PairSender::Route::ring) return offer(command, operation, copy);
  world_.timeline.trace("{} is in its pair's ring", operation);
  return wire::success_of(command, sender.incarnation_of(command));
}

bool Pairs::read(const wire::AccessCommand& command, const Operation& operation) {
  if (!core::ShortReads::suits(command)) return false;
  is_reading_ = true;
  const bool is_asked = process_.library().direct().read(command) ||
                        (world_.messages_before_ring && rings().read(command));
  is_reading_ = false;
  if (!is_asked) return false;
  world_.timeline.trace("{} is asked of its owner", operation);
  advance_soon();
  return true;
}

void Pairs::note_region(const Region& region) {
  auto& readable = rings().reads().readable_regions();
  if (region.withdrawn == 0 && region.access != Access::write) {
    readable.emplace(region.key, region.memory);
  } else if (world_.pair_bug != Bug::serves_withdrawn) {
    readable.erase(region.key);
  }
}

void Pairs::complete_read(const wire::CompletionReport& report, ByteView bytes) {
  ++answered_reads;
  wire::CompletionReport placed = report;
  if (!process_.write(report.address, bytes)) placed.cause = Cause::bad_buffer;
  process_.library().complete(placed);
}

/// No time passes in a post, so the receiver looks at once or too late.
std::optional<wire::CompletionReport> Pairs::offer(const wire::SendCommand& command,
                                                   const Operation& operation, Copy copy) {
  using core::PairSender;
  PairSender& sender = rings().sender();
  const PairSender::Prospect prospect = sender.prospect_of_offer(command);
  if (prospect == PairSender::Prospect::none) return std::nullopt;
  const auto negotiate = [&](wire::PairRecord kind,
                             ByteView payload) -> std::optional<Incarnation> {
    const auto made = sender.offer(command, kind, payload, copy);
    if (!made) return std::nullopt;
    Pairs& receiver = static_cast<Memory&>(*made->memory).peer();
    receiver.offered_ = operation.content;
    if (!has_bad_luck()) receiver.look_at_offer();
    const auto verdict = world_.pair_bug == Bug::never_withdraws ? made->verdict() : made->close();
    sender.end_offer(*made);
    if (verdict != core::PairOffer::Verdict::accepted) return std::nullopt;
    return made->incarnation;
  };
  const wire::PooledPayload place{.length = operation.content.size()};
  std::optional<Incarnation> taker;
  if (!sender.needs_pool(command)) {
    taker = negotiate(wire::PairRecord::offer, operation.content);
  } else if (prospect == PairSender::Prospect::good ||
             negotiate(wire::PairRecord::enquiry, bytes_of(place))) {
    taker = negotiate(wire::PairRecord::pooled_offer, bytes_of(place));
  }
  sender.note_outcome(command, taker.has_value());
  if (!taker) return std::nullopt;
  ++accepted_offers;
  world_.timeline.trace("{} was offered and accepted", operation);
  return wire::success_of(command, *taker);
}

/// The application then tests it a few times, at ever longer intervals.
bool Pairs::keep_in_stripe(const wire::ReceiveCommand& command) {
  if (!world_.has_stripes || process_.is_attaching() || command.mode != wire::ReceiveMode::take ||
      command.waits == 0 || command.buffer.length > wire::inline_limit) {
    return false;
  }
  rings().receiver().delegate_for(command);
  if (!rings().receiver().keep(command)) return false;
  const std::size_t stripe = core::PairReceiver::stripe_of(command.context);
  for (Duration delay = 1us; delay < 20ms; delay *= 4)
    world_.timeline.after(delay, [this, stripe] { match_in_stripe(stripe); });
  return true;
}

void Pairs::match_in_stripe(std::size_t stripe) {
  if (process_.halted() || process_.state == Process::State::dead ||
      process_.agent().state() != Agent::State::running) {
    return;
  }
  const auto deliver = [&](const wire::CompletionReport& report, ByteView payload) {
    if (!process_.write(report.address, payload)) return false;
    process_.library().complete(report);
    ++stripe_messages;
    return true;
  };
  if (!rings().receiver().match(stripe, deliver)) rings().receiver().recall_stripe(stripe);
}

void Pairs::look_at_offer() {
  if (is_computing || process_.halted() || process_.state == Process::State::dead) return;
  process_.library().read();
  poll();
}

bool Pairs::can_fill(wire::Extent buffer) {
  const sim::Memory::Block* block = process_.memory.find(buffer).block;
  return buffer.length == 0 || (block != nullptr && !block->unmapped);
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
    is_computing ? rings().expire(world_.now()) : rings().advance(world_.now());
  advance_soon();
  if (std::exchange(tick_is_due_, false) && rings().receiver().tick(world_.now())) start_ticking();
  // As for a thread that goes to sleep.
  if (!words_.empty() && has_bad_luck()) std::ignore = rings().receiver().try_to_arm();
}

std::unique_ptr<core::PairMemory> Pairs::map_ring(const wire::PairNotice& notice) {
  auto memory =
      std::move(handed_over_.extract(key_of(notice.number, notice.is_for_sender())).mapped());
  if (!notice.is_for_sender())
    wire::PairRing(memory->start(), notice.capacity).header().reads_pool = 1;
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
