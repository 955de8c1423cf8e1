#include "core/collective/stager.hpp"

#include <atomic>
#include <utility>

#include "base/streaming_copy.hpp"

namespace orrery::collective {
namespace {

/// The bytes follow the stamp at this offset, which keeps them aligned.
constexpr std::size_t header_bytes = cache_line_bytes;

std::atomic_ref<std::uint64_t> stamp_of(ByteView block) {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(const_cast<std::byte*>(block.data())));
}

bool has_failed(const std::optional<Ending>& ending) {
  return ending && ending->cause != Cause::none;
}

}  // namespace

/// A send that must not wait for its receive can't wait for a receipt.
bool Stager::try_to_stage(Slot slot, const Envelope& envelope, ByteView data) {
  if (envelope.end == SendEnd::arrived || !transport_.shares_memory_with(envelope.peer))
    return false;
  const SharedBlock* earlier = block_with(data);
  const SharedBlock block =
      earlier != nullptr ? *earlier : transport_.take_block(header_bytes + data.size());
  if (block.bytes.empty()) return false;
  if (earlier == nullptr) {
    stamp_of(block.bytes).store(block.stamp, std::memory_order_relaxed);
    copy_for_other_cores(&block.bytes[header_bytes], data);
  }
  Message& message = messages_[slot] = {
      .state = State::offered,
      .envelope = envelope,
      .data = data,
      .block = block,
      .offer = {block.offset, block.stamp, static_cast<std::uint32_t>(data.size()), slot}};
  // Its receive comes first, so that the receipt counts even if its sender exits at once.
  transport_.receive(receipt_of(slot), {envelope.peer, Stream::receipts, envelope.signature},
                     writable_bytes_of(message.receipt));
  transport_.send(slot, {envelope.peer, envelope.stream, {envelope.signature.value | is_an_offer}},
                  bytes_of(message.offer));
  return true;
}

/// A schedule doesn't change the bytes of a send until it has released that.
const SharedBlock* Stager::block_with(ByteView data) const {
  const auto found = std::ranges::find_if(messages_, [&](const Message& other) {
    return other.state == State::offered && other.data.data() == data.data() &&
           other.data.size() == data.size();
  });
  return found != messages_.end() ? &found->block : nullptr;
}

std::optional<Ending> Stager::follow_up(Slot slot) {
  const Message& message = messages_[slot];
  const std::optional<Ending> own = transport_.ending(slot);
  if (message.is_cancelled)
    return !message.has_receipt() || transport_.ending(receipt_of(slot)) ? own : std::nullopt;
  if (!own || has_failed(own)) return own;
  return message.state == State::offered ? await_receipt(slot) : take_offer(slot, *own);
}

/// Whatever is not the expected offer is passed on as it is, so that a disagreement shows.
std::optional<Ending> Stager::take_offer(Slot slot, Ending arrival) {
  Message& message = messages_[slot];
  const auto [peer, stream, signature, end] = message.envelope;
  const std::uint64_t difference =
      (arrival.immediate ^ signature.value) & ~(asks_for_segment | mode_bits_of(signature));
  if (difference != is_an_offer || arrival.length != sizeof(Offer)) return arrival;
  arrival.immediate &= ~is_an_offer;
  if (message.state == State::awaiting_offer) {
    ByteView front = message.buffer;
    const Offer offer = take<Offer>(front).value();
    arrival.length = offer.length;
    if (offer.length != message.buffer.size()) return arrival;
    const bool is_intact =
        transport_.read_block(peer, offer.offset, header_bytes + offer.length, [&](ByteView block) {
          copy_bytes(message.buffer.data(), block.subspan(header_bytes));
          std::atomic_thread_fence(std::memory_order_acquire);
          return stamp_of(block).load(std::memory_order_relaxed) == offer.stamp;
        });
    if (!is_intact) return Ending{Cause::message_withdrawn, peer};
    message.state = State::copied;
    message.receipt = offer.slot;
    transport_.send(receipt_of(slot), {peer, Stream::receipts, signature},
                    bytes_of(message.receipt));
  }
  arrival.length = message.buffer.size();
  const std::optional<Ending> receipt = transport_.ending(receipt_of(slot));
  return !receipt || has_failed(receipt) ? receipt : arrival;
}

std::optional<Ending> Stager::await_receipt(Slot slot) {
  const Message& message = messages_[slot];
  for (Slot other = 0; other < messages_.size(); ++other) {
    Message& send = messages_[other];
    if (send.state != State::offered || send.envelope.peer != message.envelope.peer ||
        send.has_read_receipt) {
      continue;
    }
    const std::optional<Ending> receipt = transport_.ending(receipt_of(other));
    if (has_failed(receipt)) return receipt;
    send.has_read_receipt = receipt.has_value();
    if (receipt && send.receipt < messages_.size()) messages_[send.receipt].is_copied = true;
  }
  if (!message.is_copied || !message.has_read_receipt) return std::nullopt;
  return Ending{.peer = message.envelope.peer};
}

void Stager::cancel(Slot slot) {
  messages_[slot].is_cancelled = true;
  transport_.cancel(slot);
  if (messages_[slot].has_receipt()) transport_.cancel(receipt_of(slot));
}

void Stager::forget(Slot slot) {
  Message& message = messages_[slot];
  if (message.has_receipt()) transport_.release(receipt_of(slot));
  const bool has_block = std::exchange(message.state, State::ordinary) == State::offered;
  if (!has_block || block_with(message.data) != nullptr) return;
  stamp_of(message.block.bytes).store(0, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_release);
  transport_.give_back(message.block);
}

}  // namespace orrery::collective
