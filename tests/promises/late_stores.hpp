// Notices a write or an atomic that lands in a rank's region after its origin's time is over.
#pragma once

#include <list>
#include <span>
#include <vector>

#include "record.hpp"

class LateStores {
 public:
  // Each life adds to a counter of its own, and each rank writes to a stripe of its own.
  LateStores(std::span<u64> counters, std::span<u64> stripes)
      : counters(counters), stripes(stripes) {}

  // From now on, a store of one of these lives of the record's peer marks the record as `Touched`.
  void forbid(Record& record, const std::vector<u64>& lives) {
    Ban& ban = bans.emplace_back(&record, lives, now() + duration);
    for (const u64 life : lives) ban.counts.push_back(load(counters[life]));
    for (u64& word : stripe_of(record)) ban.stripe.push_back(load(word));
  }

  void look() {
    if (now() < next_look) return;
    next_look = now() + 20 * ms;
    bans.remove_if([&](const Ban& ban) {
      if (is_broken(ban)) ban.record->flags |= Touched;
      return now() > ban.until;
    });
  }

 private:
  static constexpr i64 duration = 10'000 * ms;  // Longer than a fault holds packets back.

  struct Ban {
    Record* record;
    std::vector<u64> lives;
    i64 until;
    std::vector<u64> counts{}, stripe{};
  };

  static u64 load(u64& word) { return std::atomic_ref(word).load(std::memory_order_relaxed); }

  [[nodiscard]] std::span<u64> stripe_of(const Record& record) const {
    return stripes.subspan(record.peer * MB / 8, MB / 8);
  }

  // The successor writes to the same stripe, so a changed word counts only if it names a
  // predecessor.
  [[nodiscard]] bool is_broken(const Ban& ban) const {
    for (u64 i = 0; i < ban.lives.size(); ++i)
      if (load(counters[ban.lives[i]]) != ban.counts[i]) return true;
    const std::span<u64> stripe = stripe_of(*ban.record);
    for (u64 at = 2; at < stripe.size(); ++at) {
      const u64 found = load(stripe[at]);
      if (found != ban.stripe[at] && std::ranges::count(ban.lives, id_of(found, at) >> 32) > 0)
        return true;
    }
    return false;
  }

  std::span<u64> counters, stripes;
  std::list<Ban> bans;
  i64 next_look = 0;
};
