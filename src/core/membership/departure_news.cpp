#include "core/membership/departure_news.hpp"

namespace orrery::core {
namespace {

/// So many fit into one datagram. A leaver in a later slot is left out.
constexpr std::size_t slots_told_to_strangers =
    wire::notices_per_heartbeat * wire::departures_per_notice;
/// In a large job, each turn sends about one datagram to every neighbour. After a burst, the turns
/// cost about as much as the heartbeats of a calm job do.
constexpr std::size_t burst_of_turns = 12;
constexpr std::size_t ticks_between_turns = 4;
/// When all machines end at once, each is sent this many datagrams in a tick, which a socket holds.
constexpr std::size_t told_in_a_tick = 128;
/// A job that ends all at once is over by then, and has no use for the news.
constexpr std::size_t quiet_ticks_after_finish = 750ms / tick_interval.usual();

std::vector<wire::Notice> notices_of(const Departures& departures, const wire::AgentId& subject,
                                     std::size_t runs) {
  std::vector<wire::Notice> notices;
  const std::vector<std::uint32_t>& words = departures.words();
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (words[index] == 0) continue;
    notices.push_back({wire::NoticeKind::departures, 0, static_cast<std::uint16_t>(index),
                       words[index], subject});
  }
  const std::size_t limit = notices.size() + runs;
  departures.ended_tenures().for_each([&](SlotRange range, std::uint16_t tenure) {
    if (notices.size() < limit) notices.push_back(notice_of_tenure(range, tenure, subject));
  });
  return notices;
}

bool has_ranks(const Machine& machine, const Directory& directory) {
  for (wire::Slot slot; slot.value < directory.ranks_on(machine.id); ++slot.value) {
    const bool is_dead = slot.value < machine.members.size() &&
                         machine.members[slot].state == wire::MemberState::dead;
    if (!is_dead && !machine.departures.has_left(slot)) return true;
  }
  return false;
}

}  // namespace

DepartureNews::DepartureNews(const DetectorPart& common)
    : DetectorPart(common), waits_(directory_.job_size()), turns_(burst_of_turns) {}

bool DepartureNews::announce(wire::Slot slot, std::uint16_t generation) {
  Machine& self = directory_.self();
  if (directory_.is_rank({self.id, slot})) {
    self.departures.note(slot, generation > 0);
  } else {
    self.departures.note_tenure({slot, slot}, wire::first_of_tenure(generation));
  }
  pass_on_changes(self);
  if (expects_clean_up_ && !has_ranks(self, directory_)) begin_telling_all();
  return self.departures.ended_tenures().run_count() <= directory_.announced_runs(self.id);
}

void DepartureNews::begin_telling_all() {
  untold_.clear();
  unconfirmed_.clear();
  for (std::size_t distance = 1; distance < directory_.job_size(); ++distance)
    untold_.push_back(&directory_[directory_.after_self(distance)]);
  // The pong of an ordinary ping would not show that the notices have arrived.
  stamp_ = wire::leaseless_stamp | heartbeat_writer_.stamp();
  telling_since_ = environment_.now;
  tell_some();
}

/// A machine whose ranks have left is told once too, as it may be waiting for this one in turn.
void DepartureNews::tell_some() {
  std::erase_if(unconfirmed_, [this](const Machine* machine) { return !needs_news(*machine); });
  if (environment_.now - telling_since_ >= lease_duration) unconfirmed_.clear();
  std::deque<Machine*>& queue = untold_.empty() ? unconfirmed_ : untold_;
  if (queue.empty()) return;
  const Machine& self = directory_.self();
  const auto notices =
      notices_of(self.departures, self.agent_id, directory_.announced_runs(self.id));
  for (std::size_t count = std::min(queue.size(), told_in_a_tick); count > 0; --count) {
    Machine* machine = queue.front();
    queue.pop_front();
    wire::Heartbeat heartbeat = heartbeat_writer_.heartbeat_for(*machine);
    for (std::span rest = notices; !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), wire::notices_per_heartbeat));
      rest = rest.subspan(part.size());
      if (rest.empty() && needs_news(*machine)) heartbeat.stamp = stamp_;
      heartbeat_writer_.send(machine->agent_id.address, heartbeat, part);
    }
    if (heartbeat.stamp != 0) unconfirmed_.push_back(machine);
  }
}

bool DepartureNews::needs_news(const Machine& machine) const {
  return machine.link.state != LinkState::lost && machine.finished == 0 &&
         has_ranks(machine, directory_);
}

void DepartureNews::hear_pong(const Machine& machine, std::uint64_t pong) {
  if (pong != 0 && pong == stamp_) std::erase(unconfirmed_, &machine);
}

std::vector<wire::Notice> DepartureNews::inherited_notices_for(const Machine& listener) const {
  // A machine of another job would take a pong with such a notice for a farewell, and drop it.
  if (!directory_.in_job(listener.id)) return {};
  wire::AgentId predecessor = directory_.self().agent_id;
  --predecessor.replacements;
  return notices_of(inherited_, predecessor, 0);
}

void DepartureNews::hear_of_tenures(Machine& subject, const wire::Notice& notice) {
  const SlotRange range{{static_cast<std::uint16_t>(notice.version)},
                        {static_cast<std::uint16_t>(notice.version >> 16)}};
  const wire::PeerId first{subject.id, range.first};
  if (notice.subject != subject.agent_id || range.last == wire::no_slot ||
      directory_.is_rank(first) || !directory_.is_announced(first)) {
    return;
  }
  subject.departures.note_tenure(range, wire::first_of_tenure(notice.overdue));
  pass_on_changes(subject);
}

void DepartureNews::hear(Machine& subject, const wire::Notice& notice) {
  if (notice.subject != subject.agent_id ||
      notice.overdue * wire::departures_per_notice >= directory_.ranks_on(subject.id)) {
    return;
  }
  std::vector<wire::PeerId> leavers;
  for (std::size_t index = 0; index < wire::departures_per_notice; ++index) {
    const wire::Slot slot{
        static_cast<std::uint16_t>(notice.overdue * wire::departures_per_notice + index)};
    if (subject.departures.has_left(slot)) leavers.push_back({subject.id, slot});
  }
  subject.departures.merge(notice.overdue, notice.version);
  std::ranges::copy_if(leavers, std::back_inserter(refilled_), [&](wire::PeerId leaver) {
    return !subject.departures.has_left(leaver.slot);
  });
  if (holds_leaves_up() && !needs_news(subject)) std::erase(unconfirmed_, &subject);
  pass_on_changes(subject);
}

/// A machine of another job may have addresses from here and yet no link. Once this agent has
/// ended, it would take the leavers for lost. It may as well have ended itself, so no answer is
/// awaited.
void DepartureNews::tell_strangers() {
  const Machine& self = directory_.self();
  Departures departures;
  const std::size_t slots = std::min(self.members.size(), slots_told_to_strangers);
  for (wire::Slot slot; slot.value < slots; ++slot.value) {
    const Member& member = self.members[slot];
    const bool is_first = member.incarnation == wire::incarnation_of(self.agent_id, slot, 0);
    if (member.state == wire::MemberState::left && is_first)
      departures.note(slot, member.successor_due);
  }
  const std::vector<wire::Notice> notices = notices_of(departures, self.agent_id, 0);
  if (notices.empty()) return;
  for (const Machine* machine : directory_.met()) {
    const LinkState state = machine->link.state;
    if (directory_.stranger_with(machine->agent_id) != machine) continue;
    if (state == LinkState::dormant || state == LinkState::opening)
      heartbeat_writer_.inform(*machine, notices);
  }
}

/// True if that is what the heartbeat is for. It then has no other effect, and earns its sender no
/// name, since that of a machine which never gets a link would not be used again.
bool DepartureNews::hear_from_stranger(const wire::AgentId& sender, ByteView notices) {
  auto notice = take<wire::Notice>(notices);
  if (!notice || notice->kind != wire::NoticeKind::departures) return false;
  Machine* machine = directory_.stranger_with(sender);
  for (; machine != nullptr && notice; notice = take<wire::Notice>(notices)) {
    if (notice->kind == wire::NoticeKind::departures && notice->subject == sender &&
        notice->overdue < wire::notices_per_heartbeat) {
      machine->departures.merge(notice->overdue, notice->version);
    }
  }
  return true;
}

/// Its neighbours might fall silent with it, and then no suspicion would bring the news. In a
/// large job, floods for the leaves of all ranks at its end would drown the heartbeats, so there
/// the changes take turns.
void DepartureNews::pass_on_changes(Machine& subject) {
  if (!subject.departures.take_change()) return;
  if (!directory_.is_large_job()) return tell_neighbours(subject);
  if (!waits_[subject.id.value]) changed_.push_back(&subject);
  waits_[subject.id.value] = true;
}

void DepartureNews::tick() {
  if (holds_leaves_up()) tell_some();
  if (++ticks_ % ticks_between_turns == 0) turns_.refill(1, burst_of_turns);
  if (heartbeat_writer_.tidings.finished > 0 && ++ticks_since_finish_ <= quiet_ticks_after_finish)
    return;
  // An agent that is behind does without the burst, and so sends fewer and fuller datagrams.
  if (heartbeat_writer_.tidings.is_behind && ticks_ % ticks_between_turns != 0) return;
  if (changed_.empty() || !turns_.take()) return;
  for (std::size_t told = 0; told < wire::notices_per_heartbeat && !changed_.empty();
       changed_.pop_front()) {
    const Machine& subject = *changed_.front();
    waits_[subject.id.value] = false;
    tell_neighbours(subject);
    told += subject.departures.words().size() + subject.departures.ended_tenures().run_count();
  }
}

void DepartureNews::tell_neighbours(const Machine& subject) {
  const std::size_t runs = directory_.announced_runs(subject.id);
  for (const wire::Notice& notice : notices_of(subject.departures, subject.agent_id, runs)) {
    for (const Machine* neighbour : neighbours_) {
      if (neighbour != &subject) heartbeat_writer_.tell(neighbour->id, notice);
    }
  }
}

}  // namespace orrery::core
