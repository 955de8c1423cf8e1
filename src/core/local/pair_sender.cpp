#include "core/local/pair_sender.hpp"

#include <bit>

#include "wire/matcher_commands.hpp"

namespace orrery::core {
namespace {

/// The agent sends payloads up to this size eagerly, and programs count on that, so none is
/// offered.
constexpr std::uint64_t eager_payload_limit =
    wire::PairMemory::payload_limit_for(wire::largest_pair_ring);
/// The agent may refuse only because the peer has not attached yet, or is lost for now.
constexpr std::uint32_t messages_after_refusal = 64;
/// A receiver that is between two calls finds an offer within this many polls by itself, and that
/// is quicker than its progress thread would be.
constexpr std::uint32_t polls_before_hurrying = 64;

template <typename Visit>
void for_each_bit(std::uint32_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<std::size_t>(std::countr_zero(bits)));
}

/// A receiver that is still copying must find this before it can find a reused buffer. No ordering
/// of the store itself would keep the application's later stores behind it.
void withdraw(wire::Offer& offer) {
  offer.number.store(0);
  std::atomic_thread_fence(std::memory_order_release);
}

}  // namespace

PairSender::PairSender(RankHost& host, WaitingSends& waiting, wire::PeerId peer,
                       std::uint32_t first_ring_after)
    : host_(host), waiting_(waiting), peer_(peer), until_asking_(first_ring_after) {}

PairSender::~PairSender() {
  for_each_bit(open_offers_, [&](std::size_t place) { withdraw(link_->header().offers[place]); });
}

bool PairSender::abandon_offer(wire::RequestId request) {
  const std::uint32_t before = open_offers_;
  for_each_bit(open_offers_, [&](std::size_t place) {
    if ((*offers_)[place].report.request == request && !take_answer(place))
      end_offer(place, Cause::cancelled);
  });
  return open_offers_ != before;
}

void PairSender::open(const wire::PairReport& report, std::unique_ptr<PairLink> link) {
  if (state_ != State::asked) return;
  until_asking_ = messages_after_refusal;
  state_ = link ? State::open : State::no_ring;
  if (!link) return;
  terms_ = report;
  link_ = std::move(link);
  writer_.emplace(link_->memory().ring());
}

void PairSender::abort(Cause cause) {
  for_each_bit(open_offers_, [&](std::size_t place) {
    if (!take_answer(place)) end_offer(place, cause);
  });
  while (!queue_.empty()) {
    if (const auto entry = dequeue(); !entry.abandoned) fail(entry.command.request, cause);
  }
  // An answer that is still to come is to a later state of affairs, so it stands.
  if (state_ == State::open) drop_ring();
}

void PairSender::poll() {
  for_each_bit(open_offers_, [&](std::size_t place) { take_answer(place); });
  if (open_offers_ != 0 && ++polls_since_offer_ == polls_before_hurrying) hurry();
  if (queue_.empty()) return;
  while (!queue_.empty()) {
    const WaitingSends::Entry& entry = waiting_.entries[queue_.front()];
    if (!entry.abandoned && !try_to_send(entry.command)) return;
    dequeue();
  }
  if (link_) link_->header().wants_room.store(false, std::memory_order_relaxed);
}

void PairSender::hurry() {
  if (open_offers_ != 0 && !writer_->backlog_below(1)) link_->wake_peer(true);
}

bool PairSender::try_to_send(const wire::SendCommand& command) {
  if (!may_use_ring(command)) {
    send_through_agent(command);
    return true;
  }
  const bool eager = command.synchronous == 0 && command.buffer.length <= eager_payload_limit;
  if (eager ? try_to_write(command) : try_to_offer(command)) return true;
  if (try_to_grow()) {
    send_through_agent(command);
    return true;
  }
  wire::SharedFlag& wants_room = link_->header().wants_room;
  if (!wants_room.load(std::memory_order_relaxed)) wants_room.store(true);
  link_->wake_peer(true);
  return false;
}

bool PairSender::may_use_ring(const wire::SendCommand& command) const {
  return state_ == State::open && !sealed_ && command.protocol == Protocol::automatic &&
         link_->header().admitted.load(std::memory_order_acquire) == sequence_ &&
         link_->peer_is_alive();
}

bool PairSender::may_offer(const wire::SendCommand& command) const {
  return command.buffer.length <= terms_.offer_limit && open_offers_ != UINT32_MAX &&
         link_->header().takes_offers.load(std::memory_order_relaxed);
}

bool PairSender::try_to_write(const wire::SendCommand& command) {
  const bool fits = command.buffer.length <= wire::PairMemory::payload_limit_for(terms_.capacity);
  if (const auto payload = fits ? host_.readable(command.buffer) : std::nullopt) {
    const wire::PairRecord record{
        .context = command.context, .tag = command.tag, .immediate = command.immediate};
    if (!writer_->stage(record, {payload->data(), command.buffer.length})) return false;
    if (publish()) {
      host_.complete(success_of(command, Protocol::eager));
      return true;
    }
  }
  if (!fits) try_to_grow();
  send_through_agent(command);
  return true;
}

bool PairSender::try_to_offer(const wire::SendCommand& command) {
  if (may_offer(command)) {
    const auto place = static_cast<std::size_t>(std::countr_one(open_offers_));
    const std::uint64_t number = ++offer_count_ * wire::PairHeader::offer_limit + place;
    const wire::PairRecord record{
        .context = command.context,
        .offered_length = static_cast<std::uint32_t>(command.buffer.length),
        .tag = command.tag,
        .immediate = command.immediate,
        .offer = number};
    if (!writer_->stage(record)) return false;
    wire::Offer& offer = link_->header().offer(number);
    offer.address.store(command.buffer.address, std::memory_order_release);
    offer.number.store(number, std::memory_order_release);
    if (publish()) {
      if (!offers_) offers_ = std::make_unique<OpenOffers>();
      (*offers_)[place] = {success_of(command, Protocol::pull), number, command.context,
                           Stamp(host_.coarse_now())};
      open_offers_ |= std::uint32_t{1} << place;
      polls_since_offer_ = 0;
      return true;
    }
  }
  send_through_agent(command);
  return true;
}

bool PairSender::publish() {
  sealed_ = !writer_->publish_unless_sealed();
  if (!sealed_) link_->wake_peer(false);
  return !sealed_;
}

/// Offers live in the ring's memory, so it is replaced only while there are none.
bool PairSender::try_to_grow() {
  if (terms_.may_grow == 0 || open_offers_ != 0) return false;
  drop_ring();
  ask_for_ring(true);
  return true;
}

void PairSender::send_through_agent(wire::SendCommand command) {
  if (state_ == State::no_ring && until_asking_-- == 0) ask_for_ring(false);
  command.sequence = sequence_ = sequence_ % wire::last_sequence + 1;
  host_.forward(command);
}

void PairSender::ask_for_ring(bool larger) {
  state_ = State::asked;
  host_.submit(bytes_of(wire::PairCommand{.larger = larger, .receiver = peer_.slot}));
}

void PairSender::drop_ring() {
  state_ = State::no_ring;
  sealed_ = false;
  until_asking_ = 0;
  writer_.reset();
  link_.reset();
}

void PairSender::enqueue(const wire::SendCommand& command) {
  const PoolIndex index = waiting_.entries.add({command, Stamp(host_.coarse_now())});
  queue_.push(waiting_.entries, index);
  if (command.request.value >= waiting_.by_request.size())
    waiting_.by_request.resize(command.request.value + 1, no_index);
  waiting_.by_request[command.request.value] = index;
}

WaitingSends::Entry PairSender::dequeue() {
  const PoolIndex index = queue_.pop(waiting_.entries);
  const WaitingSends::Entry entry = waiting_.entries[index];
  waiting_.entries.remove(index);
  if (!entry.abandoned) waiting_.by_request[entry.command.request.value] = no_index;
  return entry;
}

/// False if the offer has no answer yet.
bool PairSender::take_answer(std::size_t place) {
  const wire::Offer& offer = link_->header().offers[place];
  if (offer.answered.load(std::memory_order_acquire) != (*offers_)[place].number) return false;
  // The receiver may have scribbled here, and applications index tables with a cause.
  const Cause cause = std::min(offer.cause.load(std::memory_order_relaxed), Cause::system);
  end_offer(place, cause == Cause::message_withdrawn ? Cause::bad_buffer : cause,
            offer.value.load(std::memory_order_relaxed));
  return true;
}

void PairSender::end_offer(std::size_t place, Cause cause, std::uint64_t value) {
  if (cause != Cause::none) withdraw(link_->header().offers[place]);
  open_offers_ &= ~(std::uint32_t{1} << place);
  wire::CompletionReport& report = (*offers_)[place].report;
  report.cause = cause;
  if (cause == Cause::group_broken) report.value = value;
  host_.complete(report);
}

wire::CompletionReport PairSender::success_of(const wire::SendCommand& command,
                                              Protocol protocol) const {
  return {.protocol = protocol,
          .request = command.request,
          .peer = peer_,
          .incarnation = terms_.incarnation,
          .tag = command.tag,
          .length = command.buffer.length,
          .value = command.immediate};
}

void PairSender::fail(wire::RequestId request, Cause cause) {
  host_.complete({.cause = cause, .request = request, .peer = peer_});
}

}  // namespace orrery::core
