#include "mpi/pml/relay.hpp"

#include <algorithm>
#include <climits>
#include <functional>

namespace orrery::mpi::pml {
namespace {

/// Up to here, every rank can afford to tell every other of a loss.
constexpr int largest_small_world = 128;
/// A notice takes up to six hops among 4,000 ranks, and a loss leaves it half a second.
constexpr std::chrono::milliseconds interval{50};
constexpr std::chrono::milliseconds interval_in_small_world{250};
/// A claim from any source fails while the loss of a member of its context is unacknowledged, as it
/// is at a rank that computes. So each rank hears in a context that has no other member.
constexpr std::uint32_t first_inbox_context = 1U << 30;

std::byte bit_of(Rank rank) {
  return std::byte{1} << rank.value % CHAR_BIT;
}

bool has(std::span<const std::byte> set, Rank rank) {
  return (set[rank.value / CHAR_BIT] & bit_of(rank)) != std::byte{};
}

bool is_empty(std::span<const std::byte> set) {
  return std::ranges::count(set, std::byte{}) == std::ssize(set);
}

}  // namespace

Relay::Relay(const Endpoint& endpoint, Group world, Tag tag)
    : endpoint_(endpoint),
      world_(std::move(world)),
      tag_(tag),
      everybody_(set_of({})),
      cut_off_(set_of({})) {
  for (Rank rank; rank.value < world_.size(); ++rank.value)
    everybody_[rank.value / CHAR_BIT] |= bit_of(rank);
  // Thousands of ranks on one host would run out of process ids.
  ticker_.emplace(has_large_world() ? interval : interval_in_small_world, !has_large_world(),
                  [this] { look(); });
}

bool Relay::has_large_world() const {
  return world_.size() > largest_small_world;
}

std::optional<PeerEvent> Relay::next_event() {
  const std::scoped_lock held(mutex_);
  take_events();
  if (events_.empty()) return std::nullopt;
  const PeerEvent oldest = events_.front();
  events_.pop_front();
  return oldest;
}

void Relay::note(Loss loss) {
  const std::scoped_lock held(mutex_);
  tell_of(std::span(&loss, 1));
}

bool Relay::is_revoked(std::span<const Rank> ranks) {
  const std::scoped_lock held(mutex_);
  if (revoked_.empty()) return false;
  const RankSet whole = set_of(ranks);
  const auto is_within = [&](const RankSet& part) {
    return std::ranges::equal(part, whole,
                              [](auto some, auto all) { return (some & all) == some; });
  };
  ask_about(whole);
  send_notices();
  return std::ranges::any_of(revoked_, is_within);
}

std::vector<Rank> Relay::blamed_ranks() {
  const std::scoped_lock held(mutex_);
  return {blamed_.begin(), blamed_.end()};
}

bool Relay::is_sending() {
  const std::scoped_lock held(mutex_);
  send_notices();
  return !outgoing_.empty();
}

Relay::RankSet Relay::set_of(std::span<const Rank> ranks) const {
  RankSet set(world_.size() / CHAR_BIT + 1);
  for (const Rank rank : ranks) set[rank.value / CHAR_BIT] |= bit_of(rank);
  return set;
}

std::vector<Rank> Relay::ranks_in(const RankSet& set) const {
  std::vector<Rank> ranks;
  for (Rank rank; rank.value < world_.size(); ++rank.value) {
    if (has(set, rank)) ranks.push_back(rank);
  }
  return ranks;
}

void Relay::look() {
  if (has_large_world()) {
    receive_notices();
    const Result<Completion> other = world_.probe(any_source, tag_);
    if (other || other.error().cause == Cause::envelope_limit) has_sighting_ = true;
  }
  const std::scoped_lock held(mutex_);
  take_events();
  send_notices();
}

/// Only a claim that waits can see past the cap on envelopes.
void Relay::receive_notices() {
  std::unique_lock held(mutex_);
  const Group* inbox = inbox_of(world_.rank());
  for (held.unlock(); inbox != nullptr; held.unlock()) {
    auto claim = inbox->claim(any_source, tag_);
    if (!claim && claim.error().cause == Cause::envelope_limit)
      claim = inbox->claim(any_source, tag_, interval);
    if (!claim) return;
    const Rank witness{static_cast<std::int32_t>(claim->message().immediate)};
    std::vector<std::byte> bytes(2 * everybody_.size());
    const bool has_come = std::move(*claim).receive(std::span(bytes)).wait().has_value();
    const RankSet set(bytes.begin(), bytes.begin() + std::ssize(everybody_));
    const RankSet lost(bytes.begin() + std::ssize(everybody_), bytes.end());
    held.lock();
    if (!has_come) continue;
    if (is_empty(lost)) {
      ask_about(set);
    } else if (revoke(set, lost, witness)) {
      has_news_ = true;
    }
  }
}

void Relay::take_events() {
  std::vector<Loss> losses;
  while (const auto change = endpoint_.next_event()) {
    events_.push_back(*change);
    losses.push_back({world_.rank_of(*change), change->cause});
  }
  if (!losses.empty()) tell_of(losses);
}

void Relay::tell_of(std::span<const Loss> losses) {
  std::vector<Rank> unseen_by_others;
  for (const auto [rank, cause] : losses) {
    is_isolated_ = is_isolated_ || is_own_loss(cause);
    if (is_isolated_) return;
    if (rank == no_rank || cause == Cause::peer_died || cause == Cause::peer_left ||
        has(cut_off_, rank))
      continue;
    cut_off_[rank.value / CHAR_BIT] |= bit_of(rank);
    unseen_by_others.push_back(rank);
  }
  if (unseen_by_others.empty()) return;
  if (has_large_world()) {
    answer(everybody_);
    for (const RankSet& set : questioned_) answer(set);
  } else {
    const auto list = std::as_bytes(std::span(unseen_by_others));
    const auto bytes = std::make_shared<const std::vector<std::byte>>(list.begin(), list.end());
    for (const Rank rank : ranks_in(everybody_)) {
      if (rank != world_.rank() && !has(cut_off_, rank)) outgoing_.push_back({rank, 0, bytes, {}});
    }
  }
  send_notices();
}

void Relay::ask_about(const RankSet& set) {
  if (questioned_.insert(set).second && !revoked_.contains(set) && !answer(set))
    pass_on(set, set_of({}), world_.rank());
}

bool Relay::answer(const RankSet& set) {
  RankSet lost = set;
  std::ranges::transform(set, cut_off_, lost.begin(), std::bit_and{});
  if (is_empty(lost)) return false;
  revoke(set, lost, world_.rank());
  return true;
}

bool Relay::revoke(const RankSet& set, const RankSet& lost, Rank witness) {
  if (!revoked_.insert(set).second) return false;
  // At the other end of the cut, it is the witness who is lost.
  const bool is_across = has(lost, world_.rank()) || has(cut_off_, witness);
  std::ranges::copy(is_across ? std::vector{witness} : ranks_in(lost),
                    std::inserter(blamed_, blamed_.end()));
  pass_on(set, lost, witness);
  return true;
}

void Relay::pass_on(const RankSet& set, const RankSet& lost, Rank witness) {
  const auto bytes = std::make_shared<std::vector<std::byte>>(set);
  bytes->insert(bytes->end(), lost.begin(), lost.end());
  const std::vector<Rank> members = ranks_in(set);
  const std::size_t size = members.size();
  const std::size_t own = std::ranges::lower_bound(members, world_.rank()) - members.begin();
  std::set<Rank> neighbours;
  for (std::size_t distance = 1; distance < size; distance *= 2)
    neighbours.insert({members[(own + distance) % size], members[(own + size - distance) % size]});
  for (const Rank neighbour : neighbours)
    outgoing_.push_back({neighbour, static_cast<std::uint64_t>(witness.value), bytes, {}});
}

const Group* Relay::inbox_of(Rank rank) {
  if (const auto found = inboxes_.find(rank); found != inboxes_.end()) return &found->second;
  const auto made = world_.subgroup(Context{first_inbox_context + rank.value}, std::span(&rank, 1));
  return made ? &(inboxes_[rank] = *made) : nullptr;
}

/// A send fails only if its target has left or the two have lost each other, so that the target
/// needs no notice. One that finds no room is tried again.
void Relay::send_notices() {
  outgoing_.remove_if([&](Notice& notice) {
    if (!notice.send.valid()) {
      const Group* group = has_large_world() ? inbox_of(notice.to) : &world_;
      if (group == nullptr) return true;
      notice.send = group->send(group == &world_ ? notice.to : Rank{0}, tag_,
                                std::span(*notice.bytes), {.immediate = notice.immediate});
    }
    if (!notice.send.test()) return false;
    const Result<Completion> sent = std::exchange(notice.send, {}).wait();
    return sent || sent.error().cause != Cause::try_again;
  });
}

}  // namespace orrery::mpi::pml
