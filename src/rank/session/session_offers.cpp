// Offers a synchronous or a long message to a neighbour, as core/bypass/pair_offer.hpp describes.
#include <absl/cleanup/cleanup.h>

#include "rank/memory/page_check.hpp"
#include "rank/session/post_patience.hpp"
#include "rank/session/session.hpp"
#include "rank/session/test_policy.hpp"

namespace orrery::rank {

using core::PairOffer;
using core::PairSender;
using wire::PairRecord;

/// The threads of a rank are so far apart, and the way through the agent costs them as much.
constexpr Duration patience_with_threads = 200us;

/// A bad or a slow page of the source would be blamed on the receive, so that is looked at first.
bool Session::copy_to_itself(const Intent& intent, const wire::SendCommand& command,
                             ByteView data) {
  // The other threads wait for the lock meanwhile.
  constexpr std::size_t longest = 8 * mebibyte;
  if (data.size() > longest || command.protocol != Protocol::automatic ||
      intent.fingerprint != nullptr || wire::is_packed(command.buffer.address) ||
      !may_use_ring(intent, command) || !reports_.placer().is_resident(command.buffer) ||
      !is_backed(memory_map_, data, Use::read) || !reports_.take_own(command, data)) {
    return false;
  }
  progress_.delegate_due_tasks();
  return has_sent_ = true;
}

/// A thread that takes a collective's step has no time to wait. One that computes beside its
/// messages has only for a short one, whose receiver is in the library.
PairSender::Prospect Session::prospect_of_offer(const Intent& intent,
                                                const wire::SendCommand& command) {
  PairSender::Prospect prospect = PairSender::Prospect::none;
  const bool may_need_offer =
      command.synchronous != 0 || command.buffer.length > wire::inline_limit;
  if (intent.fingerprint != nullptr || !may_need_offer || reports_.pairs() == nullptr ||
      !reports_.pairs()->sender().is_neighbour(command.peer) || !may_use_ring(intent, command)) {
    return prospect;
  }
  PairSender& sender = reports_.pairs()->sender();
  if (!test_policy.overlaps() ||
      (command.buffer.length <= wire::inline_limit && sender.is_attentive(command.peer))) {
    found_memory_for([&] { prospect = sender.prospect_of_offer(command); });
  }
  return prospect;
}

std::optional<Incarnation> Session::offer(Lock& held, const Intent& intent,
                                          const wire::SendCommand& command, ByteView data,
                                          PairSender::Prospect prospect) {
  std::optional<PairOffer> accepted;
  if (!reports_.pairs()->sender().needs_pool(command)) {
    accepted = negotiate(held, intent, command, PairRecord::offer, data);
  } else if (const wire::PooledPayload enquiry{.length = data.size()};
             prospect == PairSender::Prospect::good ||
             negotiate(held, intent, command, PairRecord::enquiry, bytes_of(enquiry))) {
    accepted = offer_from_pool(held, intent, command, data);
  }
  if (reports_.pairs() != nullptr)
    reports_.pairs()->sender().note_outcome(command, accepted.has_value());
  return accepted ? std::optional{accepted->incarnation} : std::nullopt;
}

/// The receiver gets the whole message or nothing, so it never depends on this endpoint afterwards.
std::optional<PairOffer> Session::offer_from_pool(Lock& held, const Intent& intent,
                                                  const wire::SendCommand& command, ByteView data) {
  for (auto& [block, offer] : accepted_blocks_) {
    if (!offer.memory || offer.is_still_read()) continue;
    send_pool_.give_back_from_neighbours(std::exchange(block, {}));
    offer = {};
  }
  auto* const entry =
      std::ranges::find_if(accepted_blocks_, [](const auto& each) { return each.first.empty(); });
  if (entry == accepted_blocks_.end() || !reports_.placer().is_resident(command.buffer)) return {};
  const ByteSpan block = send_pool_.take_for_neighbours(data.size());
  if (block.empty()) return {};
  entry->first = block;
  channel_->note_test(Clock::now());
  held.unlock();
  const bool is_copied = copy_buffer(block.data(), data);
  held.lock();
  const wire::PooledPayload place{send_pool_.offset_of(block.data()), block.size()};
  auto accepted = is_copied
                      ? negotiate(held, intent, command, PairRecord::pooled_offer, bytes_of(place))
                      : std::nullopt;
  if (accepted) {
    entry->second = *accepted;
  } else {
    send_pool_.give_back_from_neighbours(std::exchange(entry->first, {}));
  }
  return accepted;
}

/// One that is declined is made again, as the receive is often just about to be posted.
std::optional<PairOffer> Session::negotiate(Lock& held, const Intent& intent,
                                            const wire::SendCommand& command, PairRecord kind,
                                            ByteView payload) {
  const auto copy = [](std::byte* target, ByteView source) { return copy_buffer(target, source); };
  const std::size_t copied = kind == PairRecord::enquiry ? 0 : command.buffer.length;
  const std::thread::id thread = std::this_thread::get_id();
  if (std::exchange(last_offerer_, thread).value_or(thread) != thread) has_several_offerers_ = true;
  const bool has_threads = has_several_offerers_ && !test_policy.overlaps();
  const Duration patience =
      PairSender::patience_with_offer(copied) + (has_threads ? patience_with_threads : 0us);
  // A long burst of offers would otherwise pass for compute.
  const absl::Cleanup count_wait = [start = test_policy.overlaps() ? Instant{} : Clock::now()] {
    if (start != Instant{}) test_policy.note_wait(start, Clock::now());
  };
  PostPatience for_answer(patience, waits_.layout());
  std::optional<PostPatience> for_receive;
  while (may_use_ring(intent, command) &&
         intent.members->table.peer_of(intent.peer) == command.peer) {
    std::optional<PairOffer> offer;
    found_memory_for(
        [&] { offer = reports_.pairs()->sender().offer(command, kind, payload, copy); });
    held.unlock();
    if (!offer) {
      waits_.pause();
      // A thread that has the ring gets on faster if the lock's data stays in its cache.
      for (int pause = 0; has_threads && pause < 100; ++pause) spin_pause();
      held.lock();
      progress_.drain();
      if (!for_answer.lasts(reports_.pairs() != nullptr &&
                            reports_.pairs()->sender().is_attentive(command.peer))) {
        break;
      }
      continue;
    }
    // Most answers come sooner than the receiver's channel could be looked at.
    for (int looks = 0;
         offer->verdict() == PairOffer::Verdict::open &&
         (++looks % 16 != 0 || for_answer.lasts(offer->memory->peer_is_attentive()));) {
      // The receiver may be making an offer of its own.
      if (!reports_.has_input()) {
        waits_.pause();
      } else if (const Lock again(lock_, std::try_to_lock); again) {
        progress_.drain();
      }
    }
    const PairOffer::Verdict verdict = offer->close();
    held.lock();
    if (reports_.pairs() != nullptr) reports_.pairs()->sender().end_offer(*offer);
    if (verdict == PairOffer::Verdict::accepted) return offer;
    if (!for_receive) for_receive.emplace(patience);
    if (verdict != PairOffer::Verdict::declined || !for_receive->lasts(false)) break;
  }
  return std::nullopt;
}

}  // namespace orrery::rank
