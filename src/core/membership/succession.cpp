#include "core/membership/succession.hpp"

namespace orrery::core {
namespace {

/// Several tries fit into a lease, so that a few lost datagrams cause no loss of a machine.
constexpr Duration advertising_interval = 250ms;

/// Ties a refusal to the start that it was meant for, since the next may have the same address.
std::uint32_t refusal_mark(const wire::Card& refused) {
  return static_cast<std::uint32_t>(refused.incarnation.value);
}

/// A refusal's `overdue` if its sender has lost the successor, but is a zombie itself. A live
/// successor would not answer it either.
constexpr std::uint16_t lost_to_a_zombie = 2;

std::optional<bool> is_successor_lost(const wire::Notice& refusal) {
  if (refusal.overdue == lost_to_a_zombie) return std::nullopt;
  return refusal.overdue != 0;
}

}  // namespace

bool Succession::settle_identity(Machine& machine, const wire::Beat& beat) {
  const bool for_us = beat.wanted == directory_.self().card.incarnation;
  if (beat.sender == machine.card) {
    if (!for_us && beat.stamp != 0) herald_.challenge(machine);
    if (for_us && directory_.in_job(machine.id)) bounds_.note(beat);
    return for_us;
  }
  const bool wants_answer = beat.stamp != 0 || beat.wanted == wire::anybody;
  if (!beat.sender.succeeds(machine.card) || bounds_.may_precede(beat, machine.card)) {
    if (wants_answer)
      turn_away(beat.sender, machine.card,
                machine.link.state == LinkState::lost && machine.lease.ignored());
    return false;
  }
  const auto challenged_at = for_us ? herald_.challenge_time(beat.echo) : std::nullopt;
  if (challenged_at && environment_.now - *challenged_at < Lease::suspicion_age) {
    const wire::Card predecessor = machine.card;
    links_.replace(machine, beat.sender);
    if (directory_.in_job(machine.id)) bounds_.note(beat);
    // It may be a zombie that will never challenge this agent again, and the only one to know
    // others.
    if (predecessor.address != beat.sender.address) turn_away(predecessor, machine.card, false);
    if (machine.neighbour) brief(machine);
    return true;
  }
  if (wants_answer) challenge_claimant(beat.sender, beat.stamp);
  return false;
}

void Succession::challenge_claimant(const wire::Card& claimant, std::uint64_t echo) {
  herald_.send(claimant.address, {.sender = directory_.self().card,
                                  .wanted = claimant.incarnation,
                                  .stamp = herald_.stamp(),
                                  .echo = echo,
                                  .job_age = herald_.job_age()});
}

void Succession::look_for_successor(const wire::Beat& beat, ByteView notices) {
  dispute_.compare_clocks(beat);
  const wire::Card& own = directory_.self().card;
  while (const auto notice = take<wire::Notice>(notices)) {
    const wire::Card& card = notice->subject;
    if (card.job != own.job || card.machine != own.machine) continue;
    if (card.succeeds(successor_.value_or(own))) {
      successor_ = card;
      dispute_.note_rival(card);
    }
    const bool turned_away = beat.wanted == Incarnation{};
    if (turned_away && card.seated_at < own.seated_at && notice->version == refusal_mark(own))
      doubted_ = true;
    if (turned_away && card == successor_)
      dispute_.note_refusal(beat.sender, is_successor_lost(*notice));
  }
}

void Succession::tick() {
  if (!successor_) return;
  dispute_.tick();
  if (!dispute_.open()) point_to_successor();
}

/// Those who still deal with this agent may have no other way to learn where its successor is.
void Succession::point_to_successor() {
  if (environment_.now - pointed_at_ < news_interval) return;
  pointed_at_ = environment_.now;
  for (const Machine* machine : directory_.met()) {
    if (directory_.is_self(*machine) || !machine->lease.fresh(environment_.now)) continue;
    herald_.tell(machine->id, {.kind = wire::NoticeKind::look, .subject = *successor_});
  }
}

void Succession::search_for_moved_machines() {
  if (!directory_.self().card.rejoined() ||
      environment_.now - advertised_at_ < advertising_interval)
    return;
  advertised_at_ = environment_.now;
  herald_.advertise();
}

/// Its table may lack machines that have moved, as theirs may lack it. Waiting for either to miss
/// the other would take a lease, and by then nobody who knows both may be left.
void Succession::brief(const Machine& newcomer) {
  for (const Machine* machine : directory_.met()) {
    const bool rejoined = directory_.in_job(machine->id) && machine->card.rejoined();
    if (!rejoined || machine == &newcomer || directory_.is_self(*machine)) continue;
    herald_.tell(newcomer.id, {.kind = wire::NoticeKind::look, .subject = machine->card});
  }
}

/// A zombie can't tell a successor from a cut, unless it is told.
void Succession::turn_away(const wire::Card& zombie, const wire::Card& successor,
                           bool successor_lost) {
  wire::Notice notice{.kind = wire::NoticeKind::look,
                      .overdue = successor_lost,
                      .version = refusal_mark(zombie),
                      .subject = successor};
  if (successor_lost && this->successor()) notice.overdue = lost_to_a_zombie;
  herald_.send(zombie.address, {.sender = directory_.self().card, .job_age = herald_.job_age()},
               {&notice, 1});
}

}  // namespace orrery::core
