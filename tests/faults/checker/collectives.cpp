#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "faults/checker/checks.hpp"
#include "faults/teams.hpp"
#include "orrery/orrery.hpp"

namespace orrery::faults {
namespace {

/// When the group of a collective was made, to the next ms.
Time made_at(const Entry& call) {
  return call.posted - call.reported_length * millisecond;
}

/// The members of one round's group, in its order.
class Team {
 public:
  Team(const History& history, std::vector<Rank> members, Verdict& verdict)
      : history_(history),
        verdict_(verdict),
        members_(std::move(members)),
        weather_(own_faults()),
        open_losses_(find_open_losses()) {}

  void check(std::span<const Located> calls) {
    std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Located>> turns;
    std::vector<Located> failures;
    for (const Located call : calls) {
      turns[{call.entry->length, call.entry->tag}].push_back(call);
      if (reports_a_loss(*call.entry)) failures.push_back(call);
    }
    for (const auto& [turn, alike] : turns) {
      check_agreement(alike);
      for (const Located call : alike) {
        check_outcome(call, alike);
        check_deadline(call, alike, failures);
      }
    }
  }

 private:
  [[nodiscard]] std::vector<const Fault*> own_faults() const {
    std::vector<const Fault*> faults;
    for (const Fault& fault : history_.faults) {
      bool relevant = false;
      for (const Rank one : members_) {
        for (const Rank other : members_) {
          relevant |= fault.comes_between(history_.place(one.value), history_.place(other.value));
        }
      }
      if (relevant) faults.push_back(&fault);
    }
    return faults;
  }

  [[nodiscard]] bool is_a_member(Rank rank) const { return std::ranges::count(members_, rank) > 0; }

  /// The times from one member's loss of another until it acknowledged the return.
  [[nodiscard]] Outages find_open_losses() const {
    std::vector<Span> spans;
    for (const Rank member : members_) {
      for (const Life& life : history_.lives_of(member.value)) {
        for (const auto& [peer, notices] : life.notices_by_peer) {
          if (!is_a_member(peer)) continue;
          for (const Notice& notice : notices) {
            const Entry* answer = notice.return_answer;
            spans.push_back({notice.event->still_unfinished,
                             answer != nullptr ? answer->finished : life.header.last_look});
          }
        }
      }
    }
    return Outages(std::move(spans));
  }

  /// A zombie has the team's faults until it is replaced, and then its own.
  [[nodiscard]] Weather weather_at(const Life& life) const {
    const Exile* exile = history_.exile_of(life);
    if (exile == nullptr) return weather_;
    std::vector<const Fault*> faults = weather_.faults;
    std::erase_if(faults, [&](const Fault* fault) { return fault >= exile->replacement; });
    faults.push_back(&exile->pause);
    const auto [lowest, highest] = std::ranges::minmax(members_);
    if (history_.place(lowest.value).machine != history_.place(highest.value).machine) {
      faults.push_back(&exile->cut);
    }
    return Weather(std::move(faults));
  }

  [[nodiscard]] bool is_a_zombies(Located call) const {
    const Exile* exile = history_.exile_of(*call.life);
    return exile != nullptr && call.entry->posted > exile->pause.start;
  }

  /// Whether `call` is a zombie's, which was paused too early to have met `successor`.
  [[nodiscard]] bool has_missed(Located call, const Life& successor) const {
    return is_a_zombies(call) && history_.exile_of(*call.life)->pause.start < successor.start();
  }

  /// When the last member entered the same collective, leaving out those with no record to show.
  /// Where a zombie and its successor both entered, those that missed the successor are with the
  /// zombie.
  [[nodiscard]] Time all_entered(Located own, std::span<const Located> calls, bool trusting) const {
    std::vector<Time> entered(history_.size, never);
    for (const Located call : calls) {
      if (history_.are_rivals(*call.life, *own.life)) continue;
      Time& time = entered[call.life->rank()];
      if (time == never || !has_missed(own, *call.life) || is_a_zombies(call)) {
        time = call.entry->posted;
      }
    }
    Time last = 0;
    for (const Rank rank : members_) {
      if (entered[rank.value] == never && trusting && history_.may_lack_records(rank.value))
        continue;
      last = std::max(last, entered[rank.value]);
    }
    return last;
  }

  void check_agreement(std::span<const Located> calls) {
    Located first;
    for (const Located call : calls) {
      if (call.entry->value == 0) continue;
      if (!first) first = call;
      if (call.entry->value != first.entry->value) {
        return verdict_.violation("collective", "two members got different bits", {first, call});
      }
    }
  }

  void check_outcome(Located call, std::span<const Located> calls) {
    const auto [life, entry] = call;
    const Time skew = history_.tolerances.skew;
    if (entry->succeeded() && static_cast<Operation>(entry->tag) != Operation::broadcast &&
        all_entered(call, calls, true) > entry->finished + skew) {
      verdict_.violation("collective", "it succeeded before every member had entered", {call});
    }
    if (!entry->failed()) return;
    const bool fits_a_leave = reports_a_loss(*entry) || entry->cause == Cause::peer_left ||
                              entry->cause == Cause::closed || entry->cause == Cause::cancelled;
    if (fits_a_leave && has_a_member_left(entry->finished)) return;
    const Time made = static_cast<Time>(entry->subject) * round_period - round_notice;
    const Weather weather = weather_at(*life);
    if (!reports_a_loss(*entry)) {
      verdict_.violation("cause", "nothing that the client did explains this", {call});
    } else if (!weather.excuses(made, entry->finished + skew) &&
               open_losses_.next_start(made) > entry->finished + skew) {
      verdict_.violation("false-alarm", "a collective failed, with no member lost", {call});
    } else if (entry->cause == Cause::group_broken && entry->reported_peer.value < 0) {
      verdict_.violation("collective", "the error names no member", {call});
    }
    time_error(history_, call, start_of_cause(*entry, weather), verdict_);
  }

  /// The start of the first fault that owed the error, and else of the last that allowed it.
  [[nodiscard]] static Time start_of_cause(const Entry& error, const Weather& weather) {
    Time start = never;
    for (const Fault* fault : weather.faults) {
      if (fault->start > error.finished) break;
      if (!fault->silences() || weather.severe_since(fault->start, fault->start) == never) continue;
      start = fault->start;
      if (fault->kills()
              ? fault->start >= made_at(error)
              : fault->is_severe() && fault->isolates() && fault->end >= error.finished) {
        break;
      }
    }
    return start;
  }

  /// Whether `fault` had to end the call, though no operation that names a member shows it: a kill
  /// since the group was made, or a cut between members that had all entered.
  [[nodiscard]] bool has_outlived(Located call, Time entered, const Fault& fault) const {
    const auto [life, entry] = call;
    if (fault.cuts()) {
      Fault met = fault;
      met.start = std::max(fault.start, entered - fault.margin);
      return entered != never && is_overdue(history_, call, no_rank, met);
    }
    if (!fault.kills() || fault.start < made_at(*entry)) return false;
    Fault lasting = fault;
    lasting.end = never;
    return is_overdue(history_, call, no_rank, lasting);
  }

  void check_deadline(Located call, std::span<const Located> calls,
                      std::span<const Located> failures) {
    const auto [life, entry] = call;
    const Time pending = life->pending_until(*entry) - history_.tolerances.skew;
    if (pending <= entry->posted + history_.tolerances.stall) return;
    for (const Rank rank : members_) {
      for (const Fault* fault : history_.between(*life, rank).faults) {
        if (fault->isolates() && is_overdue(history_, call, rank, *fault)) {
          return verdict_.violation(
              "collective", fmt::format("unfinished 5 s after {}", name(fault->what)), {call});
        }
      }
    }
    const Weather weather = weather_at(*life);
    const Time entered = all_entered(call, calls, false);
    for (const Fault* fault : weather.faults) {
      if (has_outlived(call, entered, *fault)) {
        return verdict_.violation(
            "collective", fmt::format("it outlived {} among its members", name(fault->what)),
            {call});
      }
    }
    if (const Entry* loss = first_loss_since(*life, made_at(*entry));
        loss != nullptr &&
        pending > history_.deadline(*life, std::max(loss->finished, entry->posted))) {
      return verdict_.violation("collective", "it outlived the event of a member's loss",
                                {call, {life, loss}});
    }
    for (const Located other : failures) {
      // A zombie and those that have turned to its successor are no longer in one group.
      if (is_a_zombies(other) || is_a_zombies(call)) continue;
      if (pending > history_.deadline(*life, std::max(other.entry->finished, entry->posted))) {
        return verdict_.violation("collective", "it hung, having failed at another member",
                                  {call, other});
      }
    }
    const Outages outages(outages_of(weather.faults, history_.tolerances.skew));
    if (outages.longest_calm({entered, pending}) >
        (entry->succeeded() ? history_.tolerances.stall : error_deadline)) {
      verdict_.violation("stall", "a collective was slow to finish", {call});
    }
  }

  [[nodiscard]] const Entry* first_loss_since(const Life& life, Time time) const {
    const Entry* first = nullptr;
    for (const Rank member : members_) {
      for (const Notice& notice : life.notices(member)) {
        if (notice.change() == PeerChange::lost && notice.event->still_unfinished > time &&
            (first == nullptr || notice.event < first)) {
          first = notice.event;
        }
      }
    }
    return first;
  }

  [[nodiscard]] bool has_a_member_left(Time by) const {
    return std::ranges::any_of(members_, [&](Rank rank) { return history_.has_left(rank, by); });
  }

  const History& history_;
  Verdict& verdict_;
  std::vector<Rank> members_;
  Weather weather_;
  Outages open_losses_;
};

}  // namespace

void check_collectives(const History& history, Verdict& verdict) {
  std::map<std::pair<std::uint64_t, std::vector<Rank>>, std::vector<Located>> rounds;
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) {
      if (entry.kind != Kind::collective) continue;
      auto team = life.mixes_collectives() ? mixed_team(life.header, entry.subject)
                                           : neighbouring_team(life.header);
      rounds[{entry.subject, std::move(team)}].push_back({&life, &entry});
    }
  }
  for (const auto& [round, calls] : rounds) Team(history, round.second, verdict).check(calls);
}

}  // namespace orrery::faults
