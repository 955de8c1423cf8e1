#include "core/message/admission.hpp"

namespace orrery::core {
namespace {

/// An eighth of the cap is split into at least this many reserves. The rest is first come.
constexpr std::uint64_t fewest_reserves = 8;
constexpr std::uint64_t largest_block = 256;
/// No count of a matcher ever rises by this much.
constexpr std::uint64_t never = std::uint64_t{1} << 62;

std::uint64_t reserve_count(Directory& directory) {
  return std::max<std::uint64_t>(fewest_reserves, directory.ranks_on(directory.self().id));
}

std::uint64_t envelopes_for_rings(std::uint64_t capacity) {
  return 2 * capacity / wire::PairRing::cell_bytes;
}

void count_pair_messages(MatcherLink& matcher, Statistics& statistics) {
  const auto growth = [](std::uint64_t& seen, std::uint64_t count) {
    return count - std::exchange(seen, count);
  };
  statistics.eager_messages += growth(matcher.pair_messages, matcher.status->pair_messages);
  statistics.eager_bytes += growth(matcher.pair_bytes, matcher.status->pair_bytes);
}

/// The rank may have written anything, so the result is forced between 0 and `most`.
std::uint64_t in_use(std::uint64_t charged, std::uint64_t returned, std::uint64_t most) {
  const std::uint64_t difference = charged - returned;
  return static_cast<std::int64_t>(difference) < 0 ? 0 : std::min(difference, most);
}

}  // namespace

Admission::Admission(const EnginePart& common, Backpressure& backpressure)
    : EnginePart(common),
      backpressure_(backpressure),
      reserve_(std::max<std::uint64_t>(1, environment_.settings.envelope_limit / 8 /
                                              reserve_count(directory_) /
                                              directory_.engines().per_machine())) {}

wire::Nack Admission::decline(Endpoint& endpoint, const Machine& machine) {
  ++environment_.statistics.declined_messages;
  // With so much free, it is this payload that is too long, and shorter ones are welcome.
  if (is_half_free(endpoint)) return wire::Nack::deferred;
  const bool is_first = endpoint.credit.declined.empty();
  endpoint.credit.declined.insert(machine.id);
  if (is_first) ask_for_credit(endpoint);
  return wire::Nack::declined;
}

void Admission::refresh(Endpoint& endpoint) {
  const wire::MatcherStatus* status = endpoint.matcher.status;
  if (status == nullptr) return;
  count_pair_messages(endpoint.matcher, environment_.statistics);
  Credit& credit = endpoint.credit;
  credit.seen = {status->envelopes_read.load(std::memory_order_relaxed),
                 status->envelopes_freed.load(std::memory_order_relaxed),
                 status->bytes_freed.load(std::memory_order_relaxed)};
  credit.lacks_memory = status->lacks_memory.load(std::memory_order_relaxed) != 0;
  credit.reads_ahead = status->reads_ahead.load(std::memory_order_relaxed) != 0;
  credit.unread = in_use(credit.envelopes_charged, credit.seen.envelopes_read, unread_limit);
  credit.bytes =
      in_use(credit.bytes_charged, credit.seen.bytes_freed, environment_.settings.unexpected_bytes);
  // Whatever a rank claims to keep, it gets no more of the cap than a flood would give it.
  set_envelopes(endpoint, in_use(credit.envelopes_charged, credit.seen.envelopes_freed,
                                 credit.envelopes + room_beside_rings(endpoint, 0)));
}

void Admission::refresh_all() {
  all_refreshed_at_ = environment_.now;
  endpoints_.for_each([&](Endpoint& endpoint) { refresh(endpoint); });
}

void Admission::review(Endpoint& endpoint) {
  refresh(endpoint);
  invite_if_ample(endpoint);
  ask_for_credit(endpoint);
}

void Admission::tick() {
  refresh_all();
  endpoints_.for_each([&](Endpoint& endpoint) {
    invite_if_ample(endpoint);
    if (!endpoint.holds.empty()) backpressure_.invite_in_turn(endpoint, room_for(endpoint));
  });
}

/// At most half of each budget is set aside.
std::uint64_t Admission::share_for_rings() const {
  const Settings& settings = environment_.settings;
  const std::uint64_t envelopes =
      settings.envelope_limit / reserve_count(directory_) / directory_.engines().per_machine();
  return std::min(settings.unexpected_bytes, envelopes * wire::PairRing::cell_bytes) / 4;
}

bool Admission::can_spare(const Endpoint& endpoint, std::uint64_t capacity) const {
  const Settings& settings = environment_.settings;
  return !is_tight(endpoint) &&
         is_in_budget(endpoint, 2 * capacity + settings.unexpected_bytes / 4) &&
         room_beside_rings(endpoint, ring_capacity_ + capacity) > settings.envelope_limit / 4;
}

bool Admission::is_tight(const Endpoint& endpoint) const {
  return endpoint.credit.needs_rings_back ||
         room_under_cap(endpoint) < environment_.settings.envelope_limit / 8;
}

void Admission::set_ring_capacity(Endpoint& endpoint, std::uint64_t capacity) {
  ring_capacity_ += capacity - std::exchange(endpoint.credit.ring_capacity, capacity);
  if (capacity == 0) endpoint.credit.needs_rings_back = false;
  if (has_siblings_) update_block();
}

bool Admission::finds_bytes(Endpoint& endpoint, std::uint64_t length) {
  refresh(endpoint);
  if (is_in_budget(endpoint, length)) return true;
  endpoint.credit.needs_rings_back = endpoint.credit.ring_capacity > 0;
  return false;
}

std::uint64_t Admission::taken_with(std::uint64_t capacity) const {
  const std::uint64_t reserves =
      std::min<std::uint64_t>(endpoints_.seats().size(), 2 * reserve_count(directory_));
  return environment_.statistics.waiting_envelopes - in_ranks_reserves_ - in_other_reserves_ +
         reserves * reserve_ + envelopes_for_rings(capacity);
}

void Admission::update_block() {
  const std::uint64_t block = std::clamp<std::uint64_t>(reserve_ / 8, 1, largest_block);
  const std::uint64_t taken = taken_with(ring_capacity_);
  if (taken <= of_this_engine_ && of_this_engine_ - taken < 2 * block - 1) return;
  const std::uint64_t before = std::exchange(of_this_engine_, taken + block - 1);
  of_all_engines_ += of_this_engine_ - before;
}

std::uint64_t Admission::room_beside_rings(const Endpoint& endpoint, std::uint64_t capacity) const {
  const std::uint64_t cap = environment_.settings.envelope_limit;
  const std::uint64_t limit = cap - std::min(cap, of_all_engines_ - of_this_engine_);
  const std::uint64_t total = environment_.statistics.waiting_envelopes;
  const std::uint64_t shared = limit - std::min(limit, taken_with(capacity));
  const std::uint64_t own = reserve_ - std::min(reserve_, endpoint.credit.envelopes);
  // An endpoint that came after the shared part was full has had nothing set aside for it.
  const std::uint64_t owed_to_ranks =
      directory_.is_rank(endpoint.id)
          ? 0
          : directory_.ranks_on(endpoint.id.machine) * reserve_ - in_ranks_reserves_;
  return std::min(shared + own, limit - std::min(limit, total + owed_to_ranks));
}

bool Admission::finds_room(Endpoint& endpoint) {
  all_refreshed_at_ != environment_.now ? refresh_all() : refresh(endpoint);
  return room_for(endpoint) > 0;
}

void Admission::set_envelopes(Endpoint& endpoint, std::uint64_t count) {
  const std::uint64_t before = std::exchange(endpoint.credit.envelopes, count);
  environment_.statistics.waiting_envelopes += count - before;
  (directory_.is_rank(endpoint.id) ? in_ranks_reserves_ : in_other_reserves_) +=
      std::min(count, reserve_) - std::min(before, reserve_);
  if (has_siblings_) update_block();
}

void Admission::invite_if_ample(Endpoint& endpoint) {
  if (!endpoint.credit.declined.empty() && is_half_free(endpoint)) {
    for (const wire::MachineId machine : std::exchange(endpoint.credit.declined, {})) {
      links_.reply(directory_[machine],
                   wire::ResumeFrame{.resume = wire::Resume::payloads, .target = endpoint.id.slot});
    }
  }
  if (!endpoint.holds.empty() && has_ample_room(endpoint)) backpressure_.invite_all(endpoint);
}

void Admission::ask_for_credit(Endpoint& endpoint) {
  const Credit& credit = endpoint.credit;
  Credit::Counts more{never, never, never};
  if (!credit.declined.empty())
    more.bytes_freed = credit.bytes - environment_.settings.unexpected_bytes / 2 + 1;
  if (Backpressure::has_uninvited(endpoint)) {
    // Each envelope that is freed adds one to the room, and takes an eighth off what is ample.
    const std::uint64_t room = room_under_cap(endpoint);
    if (room <= credit.envelopes / 8) more.envelopes_freed = (credit.envelopes - 8 * room) / 9 + 1;
    if (credit.unread > unread_limit / 2) more.envelopes_read = credit.unread - unread_limit / 2;
  } else if (credit.declined.empty()) {
    return;
  }
  endpoints_.notify(
      endpoint,
      wire::CreditNotice{.envelopes_read = credit.seen.envelopes_read + more.envelopes_read,
                         .envelopes_freed = credit.seen.envelopes_freed + more.envelopes_freed,
                         .bytes_freed = credit.seen.bytes_freed + more.bytes_freed});
}

}  // namespace orrery::core
