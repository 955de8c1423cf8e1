#include "core/local/local_puller.hpp"

namespace orrery::core {
namespace {

/// A short transfer waits for one slice of every other, so slices shrink when there are many.
std::uint64_t slice_among(std::size_t pulls) {
  constexpr std::uint64_t round_bytes = 32 * LocalPuller::slice_bytes;
  constexpr std::uint64_t finest = 32 * kibibyte;
  return std::clamp(round_up(round_bytes / pulls, page_bytes), finest, LocalPuller::slice_bytes);
}

}  // namespace

void LocalPuller::answer(wire::Slot source, std::uint64_t offer, Cause cause, std::uint64_t value) {
  PairLink* link = receiver_.link_from(source);
  if (link == nullptr) return;
  wire::Offer& answered = link->header().offer(offer);
  if (answered.number.load(std::memory_order_relaxed) != offer) return;
  answered.cause.store(cause, std::memory_order_relaxed);
  answered.value.store(value, std::memory_order_relaxed);
  answered.answered.store(offer);
  link->wake_peer(false);
}

void LocalPuller::poll() {
  if (pulls_.empty()) return;
  Pull pull = pulls_.front();
  pulls_.pop_front();
  PairLink* link = receiver_.link_from(pull.report.peer.slot);
  // The sender replaces a ring only when it has no offer left in it.
  if (link == nullptr) return finish(pull, Cause::message_withdrawn);

  const Cause cause = copy_slice(pull, *link);
  if (!link->peer_is_alive()) {
    if (pull.abandoned) return finish(pull, Cause::message_withdrawn);
    // The application must hear of the death before an operation fails for it.
    of_dead_senders_.push_back(pull);
  } else if (cause == Cause::none && pull.copied < pull.buffer.length) {
    pulls_.push_back(pull);
  } else {
    finish(pull, cause);
  }
}

bool LocalPuller::abandon(wire::RequestId request) {
  const auto is_meant = [&](const Pull& pull) { return pull.report.request == request; };
  if (const auto copying = std::ranges::find_if(pulls_, is_meant); copying != pulls_.end()) {
    copying->abandoned = true;
    return true;
  }
  const auto waiting = std::ranges::find_if(of_dead_senders_, is_meant);
  if (waiting == of_dead_senders_.end()) return false;
  finish(*waiting, Cause::message_withdrawn);
  of_dead_senders_.erase(waiting);
  return true;
}

void LocalPuller::abort(wire::Slot source, Cause cause) {
  const auto fail_if_affected = [&](Pull& pull) {
    const bool affected = source == wire::no_slot || pull.report.peer.slot == source;
    if (affected) finish(pull, cause);
    return affected;
  };
  std::erase_if(pulls_, fail_if_affected);
  std::erase_if(of_dead_senders_, fail_if_affected);
}

Cause LocalPuller::copy_slice(Pull& pull, PairLink& link) {
  const wire::Offer& offer = link.header().offer(pull.offer);
  // The address is this offer's if the number is still there after it has been read.
  const std::uint64_t address = offer.address.load(std::memory_order_acquire);
  if (offer.number.load(std::memory_order_acquire) != pull.offer) return Cause::message_withdrawn;

  const std::uint64_t length =
      std::min(slice_among(pulls_.size() + 1), pull.buffer.length - pull.copied);
  const Cause cause =
      length == 0 ? Cause::none
                  : link.read_peer(address + pull.copied, pull.buffer.part(pull.copied, length));
  pull.copied += length;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (cause == Cause::system) link.header().takes_offers.store(false);
  return offer.number.load() == pull.offer ? cause : Cause::message_withdrawn;
}

void LocalPuller::finish(Pull& pull, Cause cause) {
  answer(pull.report.peer.slot, pull.offer, cause == Cause::closed ? Cause::peer_left : cause);
  if (cause == Cause::none) {
    usage_.pull_messages.add(1);
    usage_.pull_bytes.add(pull.buffer.length);
  } else {
    pull.report.cause = cause;
  }
  pull.report.protocol = Protocol::pull;
  host_.complete(pull.report);
}

}  // namespace orrery::core
