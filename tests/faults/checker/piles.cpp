// The lane that is no queue: each receive has a filter of its own, so its matches are replayed.
#include <algorithm>
#include <list>
#include <map>
#include <unordered_map>

#include "faults/checker/checks.hpp"

namespace orrery::faults {
namespace {

bool is_in_a_pile(const Entry& entry) {
  return entry.lane == Lane::pile;
}

/// Goes through one life's receives and probes in the order posted.
class Replay {
 public:
  Replay(const History& history, const Life& receiver, Verdict& verdict)
      : history_(history), receiver_(receiver), verdict_(verdict), skew_(history.tolerances.skew) {
    for (const Entry& entry : receiver.entries) {
      if (!is_in_a_pile(entry) || !is_delivery(entry)) continue;
      if (const Located send = match_of(entry)) deliveries_[send.entry] = &entry;
    }
    for (const Life& sender : history.lives) gather(sender);
  }

  void run() {
    for (const Entry& entry : receiver_.entries) {
      if (!is_in_a_pile(entry) || is_send(entry)) continue;
      if (is_blind(entry)) {
        blind_.push_back(&entry);
        continue;
      }
      const Located send = match_of(entry);
      if (send) take(entry, send);
      if (send && entry.kind == Kind::probe &&
          has_stalled(history_, receiver_, entry.reported_peer,
                      std::max(entry.posted, send.entry->posted) + skew_, entry.finished)) {
        verdict_.violation("held", "a probe was slow to find its message", {here(entry), send});
      }
      check_wait(entry, send ? send.entry->posted - skew_ : entry.still_unfinished);
    }
  }

 private:
  struct Offer {
    const Entry* send;
    /// When the last earlier send that this life received was posted, or zero.
    Time after;
  };

  [[nodiscard]] Located here(const Entry& entry) const { return {&receiver_, &entry}; }

  [[nodiscard]] Located match_of(const Entry& receive) const {
    return receive.value == 0 ? Located{} : history_.find(receive.reported_peer, receive.value);
  }

  [[nodiscard]] const Entry* delivery_of(const Entry& send) const {
    const auto found = deliveries_.find(&send);
    return found == deliveries_.end() ? nullptr : found->second;
  }

  void gather(const Life& sender) {
    Time after = 0;
    for (const Entry& send : sender.entries) {
      if (!is_in_a_pile(send) || !is_send(send) || send.peer != receiver_.header.rank) continue;
      const bool delivered = delivery_of(send) != nullptr;
      if (delivered || send.state != State::dropped) unmatched_[&sender].push_back({&send, after});
      if (delivered) after = send.posted;
    }
  }

  /// It must have matched the sender's first message that fits, and that no earlier receive took.
  void take(const Entry& receive, Located send) {
    const bool found_one = is_delivery(receive) || receive.succeeded();
    std::list<Offer>& offers = unmatched_[send.life];
    auto offer = offers.begin();
    while (offer != offers.end() && offer->send < send.entry) {
      const bool skipped = found_one && accepts(receive, *offer->send);
      if (skipped) check_skip(receive, send, *offer);
      offer = skipped ? offers.erase(offer) : std::next(offer);
    }
    if (offer != offers.end() && offer->send == send.entry) {
      if (receive.kind == Kind::receive) offers.erase(offer);
    } else if (const Entry* taker = delivery_of(*send.entry);
               receive.kind == Kind::probe && taker != nullptr && taker < &receive) {
      verdict_.violation("order", "a probe found what an earlier receive took",
                         {here(*taker), here(receive), send});
    }
  }

  void check_skip(const Entry& receive, Located send, Offer offer) {
    const Entry& sent = *offer.send;
    const Located skipped{send.life, &sent};
    if (const Entry* later = delivery_of(sent)) {
      return verdict_.violation("order", "a later receive got an earlier message",
                                {skipped, send, here(receive), here(*later)});
    }
    if (std::ranges::any_of(blind_, [&](const Entry* blind) {
          return could_have_taken(*blind, sent, skew_) && accepts(*blind, sent) &&
                 (blind->peer == any_source || blind->peer == send.life->header.rank);
        })) {
      return;
    }
    const Rank source = send.life->header.rank;
    const bool told =
        receiver_.answer_between(source, offer.after - skew_, receive.finished) != nullptr ||
        (offer.after == 0 &&
         send.life->answer_between(sent.peer, sent.posted, send.entry->posted) != nullptr);
    const bool owed = sent.succeeded() && sent.incarnation == receive.own &&
                      sent.own == receive.incarnation &&
                      !receiver_.gave_up_between(source, sent.posted - skew_, receive.finished);
    if (told && !owed) return;
    verdict_.violation(told ? "kept" : "hole", "a message that fits was skipped, and never came",
                       {skipped, send, here(receive)});
  }

  /// Until `until`, it had matched nothing. So nothing that fits may have been there for long, or
  /// have gone to a later receive.
  void check_wait(const Entry& receive, Time until) {
    if (until <= receive.posted) return;
    for (const auto& [sender, offers] : unmatched_) {
      if (receive.peer != any_source && receive.peer != sender->header.rank) continue;
      for (const auto& [send, after] : offers) {
        if (send->posted > until) break;
        if (!accepts(receive, *send)) continue;
        const Entry* later = delivery_of(*send);
        if (later != nullptr && later->finished < until) {
          return verdict_.violation("order", "a message passed a receive that was waiting",
                                    {here(receive), here(*later), {sender, send}});
        }
        if (later == nullptr && send->posted < receiver_.start()) continue;
        if (has_stalled(history_, receiver_, sender->header.rank,
                        std::max(send->posted, receive.posted) + skew_,
                        later ? until : std::min(until, sender->pending_until(*send)))) {
          return verdict_.violation("held", "it waited for long beside a message that fits",
                                    {here(receive), {sender, send}, {&receiver_, later}});
        }
      }
    }
  }

  const History& history_;
  const Life& receiver_;
  Verdict& verdict_;
  Time skew_;
  std::unordered_map<const Entry*, const Entry*> deliveries_;
  /// For each sender, in order, what the receives so far have not matched.
  std::map<const Life*, std::list<Offer>> unmatched_;
  std::vector<const Entry*> blind_;
};

}  // namespace

void check_piles(const History& history, Verdict& verdict) {
  for (const Life& life : history.lives) {
    if (std::ranges::any_of(life.entries, is_in_a_pile)) Replay(history, life, verdict).run();
  }
}

}  // namespace orrery::faults
