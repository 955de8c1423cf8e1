#include "core/membership/member_facts.hpp"

namespace orrery::core {
namespace {

using wire::MemberState;
using Kind = MemberEvent::Kind;

class Join {
 public:
  Join(Joined& joined, const Whereabouts& where)
      : member_(joined.member), events_(joined.events), where_(where) {}

  void operator()(const wire::MemberFrame& frame) {
    if (frame.state == MemberState::left_earlier) return take_earlier_leave(frame);
    if (frame.state == MemberState::left_under_predecessor) return take_inherited_leave(frame);
    if (frame.state == MemberState::done_sending) {
      if (member_.incarnation != incarnation(frame.generation)) return;
      member_.is_done_sending = true;
      add(Kind::done_sending);
      return;
    }
    const bool has_left = frame.state == MemberState::left;
    mourn_skipped_successor(frame.generation);
    Member told = start(where_.agent, frame.generation);
    told.life = frame.life;
    told.state = frame.state;
    told.successor_due = has_left && frame.successor_due != 0;
    become(told);
    if (member_.state == MemberState::left) member_.failed_for_good |= frame.failed_for_good != 0;
    if (has_left) note_last_leaver(frame.generation);
  }

  /// The death of any other member than a leaver is told by the loss of the agent that it was
  /// under. The ranks of another job are no ranks here.
  void operator()(const wire::DeathNoticeFrame& frame) {
    if (where_.is_rank && member_.state == MemberState::left && member_.seniority < frame.seniority)
      become({.incarnation = frame.incarnation,
              .life = member_.life,
              .state = MemberState::dead,
              .seniority = frame.seniority});
  }

  void operator()(fact::Named named) {
    if (member_.state != MemberState::unknown) return;
    member_ = start(where_.agent, named.generation);
    if (where_.link_is_lost) lose(Cause::peer_unreachable);
  }

  void operator()(const fact::Foretold& foretold) {
    if (member_.state != MemberState::unknown) return;
    member_ = start(foretold.agent, foretold.generation);
    member_.foretold = true;
  }

  void operator()(fact::Met met) {
    if (std::exchange(member_.foretold, false) && met.loss != Cause::none) lose(met.loss);
  }

  void operator()(fact::Refilled) {
    if (where_.is_rank && member_.state == MemberState::left && !member_.successor_due &&
        !member_.failed_for_good && member_.last_leaver == incarnation(0)) {
      expect_successor(true);
    }
  }

  void operator()(fact::Vacated vacated) {
    // A start under an earlier agent may have died with that. If it has left, unheard of, then its
    // messages have been dropped.
    const bool is_whole = wire::is_start_under(where_.agent, member_.incarnation);
    if (vacated.has_left && is_whole && member_.state != MemberState::dead) {
      Member leaver = member_.as_present();
      leaver.state = MemberState::left;
      become(leaver);
    }
    if (member_.state == MemberState::left) return;
    if (member_.lost == Cause::none) lose(Cause::peer_died);
    member_.state = MemberState::dead;
    member_.lost = Cause::peer_died;
  }

  void operator()(fact::Evicted evicted) {
    // Once the stream has told of the loss, all that follows in it is from after a return.
    member_.evicted = member_.state == MemberState::present;
    lose(evicted.cause);
  }

  void operator()(fact::Silent silent) {
    // The epoch's end fences its frames, and its agent may never hear of the eviction.
    member_.evicted = false;
    if (member_.is_lost_with_machine()) lose(silent.cause);
  }

  void operator()(fact::Restored) {
    if (member_.state == MemberState::left || member_.state == MemberState::unknown) return;
    member_.lost = Cause::none;
    add(Kind::back);
  }

 private:
  [[nodiscard]] Incarnation incarnation(std::uint16_t generation) const {
    return wire::incarnation_of(where_.agent, where_.slot, generation);
  }
  [[nodiscard]] Member start(const wire::AgentId& agent, std::uint16_t generation) const {
    return Member::presumed(agent, where_.slot, generation);
  }
  MemberEvent& add(Kind kind) { return events_.emplace_back(MemberEvent{kind, member_}); }

  void lose(Cause cause) {
    member_.lost = cause;
    add(Kind::lost);
  }

  /// The slot's agent has told of that start, life and state.
  void become(const Member& told) {
    const bool was_known = member_.state != MemberState::unknown;
    if (member_.foretold) add(Kind::missed);
    if (!was_known || member_.foretold) member_ = told.as_present();
    // Each roster repeats the leave of a predecessor, which may be old news. And an address can be
    // newer than all that the stream has told so far.
    member_.stream_is_behind = wire::is_later(member_.incarnation, told.incarnation);
    if (member_.stream_is_behind) return;
    if (member_.state == MemberState::left && told.state == MemberState::left)
      return expect_successor(told.successor_due);
    // A roster may have been written before its agent heard of the eviction. That agent will yet
    // tell of the end of this life.
    if (member_.evicted && told.state == MemberState::present &&
        told.incarnation == member_.incarnation && told.life == member_.life) {
      member_.vouched = true;
      return;
    }
    // An address doesn't tell the life, and nothing goes out on that guess before the first roster.
    if (!member_.vouched && where_.link_is_opening && !where_.is_rank && !member_.watched_by_news)
      member_.life = told.life;
    if (member_.state == MemberState::left) pass_slot_to(told);
    settle(told, was_known);
  }

  /// A death or stop may be over by the time that it is heard of. It counts all the same.
  void settle(const Member& told, bool was_known) {
    const bool succeeded = told.incarnation != member_.incarnation;
    const bool is_dead = told.state == MemberState::dead;
    const Cause cause = succeeded || is_dead ? Cause::peer_died : Cause::peer_stopped;
    const bool away = is_dead || told.state == MemberState::stopped;
    // One that was forsaken may have gone on sending until its agent heard of that.
    const bool forsaken = member_.state == MemberState::present &&
                          (member_.lost == Cause::peer_stopped || member_.lost == Cause::peer_died);
    const bool lost_anew = member_.lost == Cause::none || succeeded || forsaken;
    if (lost_anew && (away || succeeded || told.life != member_.life)) lose(cause);
    // A new agent knows nothing of an unfinished leave, and tells of that process's end as a death.
    if (is_dead && !wire::is_start_under(where_.agent, member_.incarnation))
      add(Kind::died_leaving).successor = told.incarnation;

    const bool follows_death = succeeded || member_.follows_death;
    member_ = told;
    member_.vouched = true;
    member_.follows_death = follows_death;
    member_.lost = away ? cause : Cause::none;
    if (told.state == MemberState::left) {
      // A roster can tell of thousands that nothing here has ever had to do with.
      if (was_known) add(Kind::left);
      add(Kind::successor_news);
    }
    add(Kind::settled).follows_loss = succeeded;
  }

  /// If the successor is away already, its loss follows.
  void pass_slot_to(const Member& successor) {
    // A launcher restarts only a rank that has failed, but a machine rejoins with all of its ranks.
    const bool has_failed = std::exchange(member_.successor_due, false) ||
                            member_.failed_for_good || !where_.agent.rejoined() ||
                            wire::is_start_under(where_.agent, member_.incarnation);
    add(Kind::makes_way).has_failed = has_failed;
    member_ = successor.as_present();
    add(Kind::succeeded);
  }

  /// For a member that has left.
  void expect_successor(bool due) {
    member_.successor_due = due;
    add(Kind::successor_news);
    // The successor that was lost has left too, or has ended without joining.
    if (!due && std::exchange(member_.lost, Cause::none) != Cause::none) add(Kind::back);
  }

  void note_last_leaver(std::uint16_t generation) {
    if (member_.state == MemberState::left &&
        !wire::is_later(member_.last_leaver.value_or(member_.incarnation), incarnation(generation)))
      member_.last_leaver = incarnation(generation);
  }

  /// A roster names every start that has left. So one that it skips after a leaver has died.
  void mourn_skipped_successor(std::uint16_t generation) {
    if (member_.state != MemberState::left || !where_.is_rank) return;
    const Incarnation last = member_.last_leaver.value_or(member_.incarnation);
    const Incarnation next =
        wire::is_start_under(where_.agent, last) ? wire::successor_of(last) : incarnation(0);
    if (!wire::is_later(incarnation(generation), next)) return;
    become({.incarnation = next,
            .life = member_.life,
            .state = MemberState::dead,
            .seniority = wire::seniority_of(where_.agent, next)});
  }

  /// It matters only if this machine knows of somebody in that slot, and only for that incarnation.
  void take_earlier_leave(wire::MemberFrame frame) {
    if (member_.state == MemberState::unknown) return;
    const std::uint16_t last = frame.generation;
    mourn_skipped_successor(last - std::min(last, frame.predecessors));
    note_last_leaver(last);
    for (; frame.predecessors > 0 &&
           wire::is_later(incarnation(frame.generation), member_.incarnation);
         --frame.predecessors) {
      --frame.generation;
      --frame.life.value;
    }
    frame.state = MemberState::left;
    frame.successor_due = 1;
    (*this)(frame);
    note_last_leaver(last);
  }

  /// The speaker's own first start in that slot never was, so nobody must be told of its return.
  void take_inherited_leave(const wire::MemberFrame& frame) {
    Member first = start(where_.agent, frame.generation);
    if (member_.state == MemberState::unknown ||
        wire::is_later(member_.incarnation, first.incarnation))
      return;
    first.life = {};
    first.state = MemberState::dead;
    // A machine that has had a link, and yet missed the leave, has dropped the leaver's messages.
    if (member_.state != MemberState::left) become(member_.vouched ? first : leaver_in(frame));
    // The new agent may not know of a restart that was announced to its predecessor.
    if (member_.state == MemberState::left && frame.successor_due != 0) expect_successor(true);
    note_last_leaver(frame.generation);
  }

  /// A leave counts only for the start that made it, so an earlier one here has ended otherwise. A
  /// later one is only presumed from a table, and stands for the leaver.
  [[nodiscard]] Member leaver_in(const wire::MemberFrame& frame) const {
    const Incarnation leaver = wire::in_other_slot(frame.leaver, where_.slot.value);
    const wire::Seniority its_agent{where_.agent.seated_at,
                                    where_.agent.replacements - frame.agents_since};
    const bool is_later =
        wire::is_later(leaver, member_.incarnation) || member_.seniority < its_agent;
    return {.incarnation = is_later ? leaver : member_.incarnation,
            .life = member_.life,
            .state = MemberState::left,
            .seniority = wire::Seniority::under(where_.agent, 0)};
  }

  Member& member_;
  decltype(Joined::events)& events_;
  const Whereabouts& where_;
};

}  // namespace

Joined join(const Member& known, const Fact& fact, const Whereabouts& where) {
  Joined joined{known};
  std::visit(Join(joined, where), fact);
  return joined;
}

}  // namespace orrery::core
