#include "mpi/pml/peers.hpp"

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/time.hpp"
#include "orrery/passing_look.hpp"

namespace orrery::mpi::pml {
namespace {

constexpr Tag notice_tag{0};
/// The confirmation of a rejection has this bit beside the serial.
constexpr std::uint64_t confirmation_bit = std::uint64_t{1} << 61;
/// The tags of assemblies have this bit, which no serial reaches.
constexpr std::uint64_t assembly_bit = std::uint64_t{1} << 63;
/// The immediate of a notice. The Relay's have 0.
constexpr std::uint64_t notice_of_rejection = 1;
constexpr std::uint64_t notice_of_revocation = 2;
constexpr std::uint64_t notice_of_skip = 3;
/// The sender has given the receiver up, though their agents have not.
constexpr std::uint64_t notice_of_parting = 4;
constexpr std::uint64_t notice_of_fork = 5;

template <typename Value>
Value read(const std::vector<std::byte>& notice) {
  Value value{};
  std::memcpy(&value, notice.data(), sizeof(value));
  return value;
}

/// After a failure the claim stays, since a sender that was only cut off may not have heard.
bool is_confirmed(Request& confirmation) {
  return confirmation.test() && confirmation.wait().has_value();
}

}  // namespace

Peers::Peers(const Endpoint& endpoint, Group world)
    : endpoint_(endpoint),
      world_(std::move(world)),
      lost_(world_.size()),
      incoming_(std::max({sizeof(Skip), sizeof(Fork), lost_.size() * sizeof(Rank)})) {
  listen();
  relay_ = std::make_unique<Relay>(endpoint_, world_, notice_tag);
  // The agent goes on watching every rank after the wildcard has ended. No notice has come yet.
  if (relay_->has_large_world()) listening_ = {};
}

Peers::News Peers::take_news(std::vector<Loss> adopted) {
  const PassingLook look;
  News news;
  while (!outgoing_.empty() && outgoing_.front().send.test()) outgoing_.pop_front();
  send_notices();
  rejected_.remove_if([](Rejected& rejected) { return is_confirmed(rejected.confirmation); });
  news.losses = relay_->take_news();
  if (relay_->take_sighting() && !listening_.valid()) listen();
  for (bool more = !isolated_; more;) {
    const bool heard = listening_.valid() && listening_.test();
    more = heard && listening_.wait().has_value();
    if (heard) take_notice(news, adopted);
    // A wildcard works again only once the losses are acknowledged.
    take_losses(news);
    if (isolated_) break;
    if (heard) listen_again();
  }
  if (!adopted.empty()) adopt(adopted, news);
  return news;
}

bool Peers::divided(std::span<const Rank> ranks) const {
  const auto has = [&](Rank rank) { return std::ranges::binary_search(ranks, rank); };
  if (relay_->is_revoked(ranks)) return true;
  return (any_lost_ && std::ranges::any_of(ranks, [&](Rank rank) { return is_lost(rank); })) ||
         std::ranges::any_of(cuts_, [&](auto cut) { return has(cut.first) && has(cut.second); });
}

void Peers::reject(Rank sender, Claim claim) {
  const std::uint64_t serial = claim.message().immediate;
  notify(sender, notice_tag, std::span(&serial, 1), notice_of_rejection);
  rejected_.push_back(
      {std::move(claim), world_.receive(sender, Tag{serial | confirmation_bit}, {})});
}

void Peers::confirm(const Rejection& rejection) {
  notify(rejection.receiver, Tag{rejection.serial | confirmation_bit}, {}, 0);
}

void Peers::tell(std::span<const Rank> ranks, const Word& word) {
  const auto bytes =
      std::visit([](const auto& one) { return ConstBytes(std::span(&one, 1)); }, word);
  const std::array kinds{notice_of_revocation, notice_of_skip, notice_of_fork};
  for (const Rank rank : ranks) {
    if (rank != world_.rank() && !is_lost(rank))
      notify(rank, notice_tag, bytes, kinds[word.index()]);
  }
}

Request Peers::trade(Rank to, Rank from, Tag tag, std::uint64_t value) {
  tag.value |= assembly_bit;
  notify(to, tag, {}, value);
  return world_.receive(from, tag, {});
}

std::vector<Rank> Peers::lost_ranks() const {
  std::vector<Rank> ranks;
  for (Rank rank; any_lost_ && rank.value < world_.size(); ++rank.value) {
    if (is_lost(rank)) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<Rank> Peers::blamed_ranks() const {
  std::vector<Rank> ranks = lost_ranks();
  for (const auto& [witness, rank] : cuts_) ranks.push_back(rank);
  std::ranges::copy(relay_->blamed_ranks(), std::back_inserter(ranks));
  return ranks;
}

void Peers::take_notice(News& news, std::vector<Loss>& adopted) {
  const Result<Completion> notice = listening_.wait();
  if (!notice) {
    if (is_own_loss(notice.error().cause)) lose_all(notice.error().cause, news);
  } else if (notice->immediate == notice_of_rejection) {
    news.rejections.push_back({notice->peer, read<std::uint64_t>(incoming_)});
  } else if (notice->immediate == notice_of_revocation) {
    news.revocations.push_back(read<Revocation>(incoming_));
  } else if (notice->immediate == notice_of_skip) {
    news.skips.emplace_back(notice->peer, read<Skip>(incoming_));
  } else if (notice->immediate == notice_of_fork) {
    news.forks.emplace_back(notice->peer, read<Fork>(incoming_));
  } else if (notice->immediate == notice_of_parting) {
    adopted.push_back({notice->peer, Cause::peer_returned});
  } else if (!is_lost(notice->peer)) {
    std::vector<Rank> ranks(notice->length / sizeof(Rank));
    std::memcpy(ranks.data(), incoming_.data(), ranks.size() * sizeof(Rank));
    for (const Rank rank : ranks) {
      if (!is_lost(rank)) news.losses |= cuts_.emplace(notice->peer, rank).second;
    }
  }
}

void Peers::take_losses(News& news) {
  while (const auto event = relay_->next_event()) {
    if (is_own_loss(event->cause)) return lose_all(event->cause, news);
    if (event->change == PeerChange::lost) endpoint_.give_up(*event);
    const Rank rank = world_.rank_of(*event);
    if (rank == no_rank || event->cause == Cause::peer_left) continue;
    lose({rank, event->cause == Cause::none ? Cause::peer_returned : event->cause}, news);
  }
}

void Peers::adopt(std::span<const Loss> losses, News& news) {
  const auto is_known = [&](Loss loss) {
    return is_own_loss(loss.cause) ? isolated_ : is_lost(loss.rank);
  };
  for (const auto end = Clock::now() + patience_for_verdict;
       !std::ranges::all_of(losses, is_known) && Clock::now() < end;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    take_losses(news);
  }
  for (const Loss& loss : losses) {
    if (is_known(loss)) continue;
    news.overrules_agent = true;
    relay_->note(loss);
    const std::size_t first = news.verdicts.size();
    is_own_loss(loss.cause) ? lose_all(loss.cause, news) : lose(loss, news);
    for (const Loss& verdict : std::span(news.verdicts).subspan(first))
      notify(verdict.rank, notice_tag, {}, notice_of_parting);
  }
}

void Peers::lose(Loss loss, News& news) {
  if (loss.cause == Cause::peer_died) dead_.insert(loss.rank);
  if (is_lost(loss.rank)) return;
  lost_[loss.rank.value] = any_lost_ = news.losses = true;
  news.verdicts.push_back(loss);
}

/// Messages to this rank itself may be lost too.
void Peers::lose_all(Cause cause, News& news) {
  for (Rank rank; rank.value < world_.size(); ++rank.value) lose({rank, cause}, news);
  isolated_ = true;
}

void Peers::listen() {
  listening_ = world_.receive(any_source, notice_tag, std::span(incoming_));
  listening_.announce(news_cookie);
}

void Peers::listen_again() {
  listening_ = {};
  if (!relay_->has_large_world() || world_.probe(any_source, notice_tag)) listen();
}

/// This is no buffer-only send, as the program's own may have used up the budget for those.
void Peers::notify(Rank rank, Tag tag, ConstBytes bytes, std::uint64_t immediate) {
  unsent_.push_back({rank, tag, immediate, {bytes.begin(), bytes.end()}, {}});
  send_notices();
}

/// Another rank waits for each, so one that finds no room is tried again, ahead of the rest.
void Peers::send_notices() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    Notice& notice = unsent_.front();
    notice.send = world_.send(notice.to, notice.tag, std::span(notice.bytes),
                              {.immediate = notice.immediate});
    if (notice.send.refused() && notice.send.wait().error().cause == Cause::try_again) return;
    outgoing_.push_back(std::move(notice));
  }
}

}  // namespace orrery::mpi::pml
