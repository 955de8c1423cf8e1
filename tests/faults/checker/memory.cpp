#include <algorithm>
#include <map>

#include "faults/checker/checks.hpp"

namespace orrery::faults {
namespace {

struct Meaning {
  Finding finding;
  const char* check;
  const char* what;
};
constexpr std::array<Meaning, 7> meanings{{
    {wrong_bytes, "bytes", "it succeeded with the wrong bytes"},
    {overrun, "overrun", "bytes outside its buffer or its rights changed"},
    {touched_later, "touched-later", "its buffer changed after it had ended"},
    {stale_read, "stale-read", "it read a value older than one it had been told of"},
    {unsteady, "unsteady", "it didn't read what its own last write or read had left"},
    {vague_error, "cause", "the error doesn't name the setting"},
    {blanked, "visible", "the owner found zeros, which nobody had written"},
}};

/// What a window can hold, given the outcomes that its only visitor saw.
struct Expectation {
  const Entry* last_count = nullptr;  ///< The last that succeeded.
  std::uint64_t unsure_counts = 0;    ///< Those since, each of which may have been applied.
  const Entry* last_write = nullptr;
  std::vector<std::uint32_t> possible_words;

  [[nodiscard]] bool allows_count(std::uint64_t value) const {
    return last_count == nullptr ||
           (value > last_count->value && value <= last_count->value + 1 + unsure_counts);
  }
};

using Region = std::pair<Rank, Name>;

/// Keys die with their incarnation, and only a fault of the machine or its agent ends that.
bool keys_may_have_died(const History& history, Located exposed, Time by) {
  const Life& owner = *exposed.life;
  if (owner.leave != nullptr && owner.leave->own == exposed.entry->own) return false;
  return std::ranges::any_of(history.between(owner, owner.header.rank).faults, [&](auto* fault) {
    return fault->what != What::stop_rank && fault->start <= by &&
           fault->end + error_deadline >= exposed.entry->posted && fault->is_severe();
  });
}

void check_key(const History& history, Located access, Verdict& verdict) {
  const Entry& entry = *access.entry;
  const Time skew = history.tolerances.skew;
  if (entry.kind == Kind::trespass) {
    if (entry.succeeded()) verdict.violation("key", "a forbidden access succeeded", {access});
    return;
  }
  const Located exposed = history.find(entry.peer, entry.subject);
  if (!exposed) return;
  const Located withdrawn{exposed.life, exposed.life->withdrawal_of(entry.subject)};
  if (entry.succeeded()) {
    if (withdrawn && withdrawn.entry->succeeded() &&
        withdrawn.entry->finished + skew < entry.posted) {
      verdict.violation("key", "a key worked after its withdrawal", {withdrawn, access});
    }
    if (differ(entry.incarnation, exposed.entry->own)) {
      verdict.violation("key", "a key worked for another incarnation", {exposed, access});
    }
  } else if (entry.cause == Cause::bad_key &&
             !(withdrawn && withdrawn.entry->posted <= entry.finished + skew) &&
             !history.has_left(entry.peer, entry.finished) &&
             !keys_may_have_died(history, exposed, entry.finished + skew)) {
    verdict.violation("key", "a good key was refused", {exposed, access});
  }
}

void follow(Expectation& window, Located access, Verdict& verdict) {
  const auto [life, entry] = access;
  if (!entry->succeeded() && life->knew_lost(entry->peer, entry->posted)) return;
  if (entry->kind == Kind::write) {
    if (entry->succeeded()) {
      window.possible_words.clear();
      window.last_write = entry;
    }
    window.possible_words.push_back(static_cast<std::uint32_t>(entry->value));
  } else if (entry->succeeded()) {
    if (!window.allows_count(entry->value)) {
      verdict.violation("atomic", "an increment was lost, repeated or applied late",
                        {{life, window.last_count}, access});
    }
    window.last_count = entry;
    window.unsure_counts = 0;
  } else if (entry->cause != Cause::bad_key) {
    ++window.unsure_counts;
  }
}

void check_what_the_owner_found(const History& history, const Life& visitor, Region region,
                                const Expectation& window, Verdict& verdict) {
  const Life* owner = history.find(region.first, region.second).life;
  const Entry* found = owner ? owner->withdrawal_of(region.second) : nullptr;
  if (found == nullptr || !found->succeeded()) return;
  if (!window.allows_count(found->value)) {
    verdict.violation("visible", "the owner found another count than the visitor left",
                      {{&visitor, window.last_count}, {owner, found}});
  }
  if (window.last_write && std::ranges::count(window.possible_words, found->tag) == 0) {
    verdict.violation("visible", "the owner didn't find the visitor's last write",
                      {{&visitor, window.last_write}, {owner, found}});
  }
}

void check_shared_counters(std::map<Region, std::vector<Located>>& counters, Verdict& verdict) {
  const auto value = [](Located count) { return count.entry->value; };
  for (auto& [region, counts] : counters) {
    std::ranges::sort(counts, {}, value);
    const auto twin = std::ranges::adjacent_find(counts, {}, value);
    if (twin == counts.end()) continue;
    verdict.violation("atomic", "two increments found the same value", {twin[0], twin[1]});
  }
}

}  // namespace

void check_memory(const History& history, Verdict& verdict) {
  std::map<Region, std::vector<Located>> shared_counters;
  for (const Life& life : history.lives) {
    std::map<Region, Expectation> windows;
    for (const Entry& entry : life.entries) {
      const Located located{&life, &entry};
      for (const Meaning& meaning : meanings) {
        if (entry.findings & meaning.finding)
          verdict.violation(meaning.check, meaning.what, {located});
      }
      if (entry.kind == Kind::budget && entry.value > entry.subject) {
        verdict.violation("budget", "the agent went over a budget", {located});
      }
      if (!is_access(entry)) continue;
      check_key(history, located, verdict);
      if (has_stalled(history, life, entry.peer, entry.posted, life.pending_until(entry))) {
        verdict.violation("stall", "a one-sided access was slow to finish", {located});
      }
      const Region region{entry.peer, entry.subject};
      if (entry.kind == Kind::count || entry.kind == Kind::write) {
        follow(windows[region], located, verdict);
      } else if (entry.kind == Kind::count_shared && entry.succeeded()) {
        shared_counters[region].push_back(located);
      }
    }
    for (const auto& [region, window] : windows) {
      check_what_the_owner_found(history, life, region, window, verdict);
    }
  }
  check_shared_counters(shared_counters, verdict);
}

}  // namespace orrery::faults
