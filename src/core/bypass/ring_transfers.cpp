#include "core/bypass/ring_transfers.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// The host is asked about this much of a buffer at once.
constexpr std::uint64_t residence_window = 2 * mebibyte;
/// In one call, so that the other direction and the endpoint's other threads get their turns.
constexpr int most_chunks = 4;
/// About what the agent moves, for all of an endpoint's transfers together.
constexpr std::uint64_t bytes_per_nanosecond = 4;

template <typename List, typename Unwanted>
void remove_from(List& list, Unwanted unwanted) {
  list.erase(std::remove_if(list.begin(), list.end(), unwanted), list.end());
}

}  // namespace

void RingTransfers::begin_push(const wire::PairNotice& notice) {
  if (pushes_.size() == limit) return decline_push(notice);
  pushes_.push_back({notice.peer, notice.request, notice.number, notice.buffer});
  publish();
}

void RingTransfers::decline_push(const wire::PairNotice& notice) {
  end_push({notice.peer, notice.request, notice.number, notice.buffer});
}

void RingTransfers::halt(const wire::PairNotice& notice) {
  remove_from(pushes_, [&](const Transfer& transfer) { return transfer.serial == notice.number; });
  take_chunk(notice.peer, notice.number, 0, {});
  publish();
}

void RingTransfers::begin_pull(const wire::PairNotice& notice, bool has_ring) {
  Transfer transfer{notice.peer, notice.request, notice.number, notice.buffer};
  if (!has_ring || pulls_.size() == limit || !can_copy(transfer, 1)) return end_pull(transfer);
  pulls_.push_back(transfer);
  publish();
}

bool RingTransfers::take_chunk(wire::PeerId source, std::uint64_t serial, std::uint64_t offset,
                               ByteView bytes) {
  auto* transfer = std::ranges::find(pulls_, serial, &Transfer::serial);
  if (transfer == pulls_.end() || transfer->peer != source) return false;
  const bool is_copied = !bytes.empty() && offset == transfer->copied &&
                         transfer->buffer.holds(offset, bytes.size()) &&
                         can_copy(*transfer, bytes.size()) &&
                         host_.write_buffer(transfer->buffer.address + offset, bytes);
  if (is_copied) count_chunk(*transfer, bytes.size());
  note_move(pulls_, source);
  if (!is_copied || transfer->copied == transfer->buffer.length) {
    end_pull(*transfer);
    pulls_.erase(transfer);
    publish();
  }
  return is_copied;
}

void RingTransfers::advance(Instant now) {
  for (int count = 0; count < most_chunks && push_next(); ++count) continue;
  for (Transfers* transfers : {&pushes_, &pulls_}) {
    for (Transfer& transfer : *transfers) {
      if (!transfer.begun_at) transfer.begun_at = now;
      // A partner that is in the library has other bytes to move first.
      if (std::exchange(transfer.has_moved, false) ||
          (now >= transfer.expires_at && sender_.is_attentive(transfer.peer))) {
        transfer.expires_at =
            std::min(now + patience, *transfer.begun_at + transfer.earned + greatest_lag);
      }
    }
  }
  expire(now);
}

void RingTransfers::expire(Instant now) {
  for (Transfers* transfers : {&pushes_, &pulls_}) {
    remove_from(*transfers, [&](const Transfer& transfer) {
      if (now < transfer.expires_at) return false;
      transfers == &pushes_ ? end_push(transfer) : end_pull(transfer);
      return true;
    });
  }
  publish();
}

void RingTransfers::note_move(Transfers& transfers, wire::PeerId peer) {
  for (Transfer& transfer : transfers) transfer.has_moved |= transfer.peer == peer;
}

void RingTransfers::count_chunk(Transfer& transfer, std::uint64_t length) {
  transfer.copied += length;
  const std::uint64_t shared_length = length * (pushes_.size() + pulls_.size());
  transfer.earned += std::chrono::nanoseconds(shared_length / bytes_per_nanosecond);
}

bool RingTransfers::can_copy(Transfer& transfer, std::uint64_t length) {
  if (transfer.copied + length <= transfer.resident) return true;
  const std::uint64_t window = std::min(residence_window, transfer.buffer.length - transfer.copied);
  transfer.resident = transfer.copied + window;
  return host_.is_resident(transfer.buffer.part(transfer.copied, window));
}

bool RingTransfers::push_next() {
  for (auto* transfer = pushes_.begin(); transfer != pushes_.end(); ++transfer) {
    const std::uint64_t offset = transfer->copied;
    const std::uint64_t length = std::min<std::uint64_t>(sender_.room_for_chunk(transfer->peer),
                                                         transfer->buffer.length - offset);
    if (length == 0) continue;
    const bool is_written =
        can_copy(*transfer, length) && sender_.send_chunk(transfer->peer, transfer->serial, offset,
                                                          transfer->buffer.part(offset, length));
    count_chunk(*transfer, length);
    note_move(pushes_, transfer->peer);
    if (!is_written) end_push(*transfer);
    const bool is_over = !is_written || transfer->copied == transfer->buffer.length;
    std::rotate(transfer, transfer + 1, pushes_.end());
    if (is_over) pushes_.pop_back();
    return true;
  }
  return false;
}

/// Only the receiver knows how far it has come. It may be computing, so it is woken to say that.
void RingTransfers::end_push(const Transfer& transfer) {
  if (sender_.send_chunk(transfer.peer, transfer.serial, 0, {})) sender_.wake(transfer.peer);
}

void RingTransfers::end_pull(const Transfer& transfer) {
  host_.submit(bytes_of(wire::PairCommand{.request = wire::PairRequest::copied,
                                          .peer = transfer.peer,
                                          .number = transfer.serial,
                                          .bytes = transfer.copied,
                                          .receive = transfer.request}));
}

void RingTransfers::forget(wire::RequestId request) {
  for (Transfers* transfers : {&pushes_, &pulls_})
    remove_from(*transfers, [&](const Transfer& transfer) { return transfer.request == request; });
  publish();
}

}  // namespace orrery::core
