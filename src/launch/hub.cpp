#include "launch/hub.hpp"

#include <algorithm>

#include "base/error_deadline.hpp"
#include "bootstrap/listen_address.hpp"
#include "launch/mpi/server_host.hpp"
#include "launch/output.hpp"
#include "wire/job_table.hpp"

namespace orrery::launch {

namespace {

/// A machine that is told to stop says within `exit_patience` what its ranks have done.
constexpr Duration blame_patience = exit_patience + 1s;
/// A sound link may look silent for one pulse.
constexpr TimeLimit notable_silence = 2 * Link::pulse_interval;

}  // namespace

Hub::Hub(EventLoop& loop, const JobPlan& plan, MeetingPoint meeting_point, Owner owner)
    : loop_(loop), plan_(plan), owner_(std::move(owner)), seats_(plan.options.machines) {
  if (!meeting_point.empty()) {
    acceptor_.emplace(loop, std::move(meeting_point), plan.secret,
                      [this](Descriptor socket, const wire::Greeting& greeting) {
                        admit(std::move(socket), greeting);
                      });
  }
  loop.after(plan.meeting_patience(), [this] { give_up_meeting(); });
}

void Hub::stand_down() {
  if (state_ == State::running) state_ = State::stopped;
}

void Hub::say_goodbye(bool ended_well) {
  blame();
  if (state_ == State::running && ended_well) broadcast({Message::Kind::verdict});
  state_ = State::stopped;
  broadcast({Message::Kind::goodbye});
}

bool Hub::flushed() const {
  return std::ranges::all_of(
      members_, [](const Member& member) { return member.gone || member.link->flushed(); });
}

bool Hub::has_local_links() const {
  return std::ranges::any_of(
      members_, [](const Member& member) { return member.local && member.link->socket(); });
}

bool Hub::has_said_goodbye(wire::MachineId machine) const {
  return seats_[machine.value] != nullptr && seats_[machine.value]->said_goodbye;
}

bool Hub::has_been_replaced(wire::MachineId machine) const {
  return seats_[machine.value] != nullptr && seats_[machine.value]->replaced;
}

Hub::Member& Hub::add_member(bool local) {
  Member& member = members_.emplace_back();
  member.local = local;
  member.link.emplace(loop_, local ? Link::Peer::child : Link::Peer::remote,
                      [this, &member](std::optional<Message> message) {
                        message ? hear(member, std::move(*message)) : lose(member);
                      });
  return member;
}

void Hub::admit(Descriptor socket, const wire::Greeting& greeting) {
  const auto known = std::ranges::find_if(members_, [&](const Member& member) {
    return !member.local && member.name == greeting.dialler.incarnation;
  });
  // A late caller may want the next job at this address, and goes on dialling.
  if (known == members_.end() && state_ != State::meeting) return;
  Member& member = known == members_.end() ? add_member(false) : *known;
  if (greeting.hello.connection < member.connection) return;
  member.name = greeting.dialler.incarnation;
  member.connection = greeting.hello.connection;
  stamp_arrivals(socket);
  member.link->connect(std::move(socket));
  hand_out_table_if_all_are_here();
}

void Hub::hear(Member& member, Message message) {
  using enum Message::Kind;
  if (message.kind == goodbye) {
    member.said_goodbye = true;
    return lose(member);
  }
  if (state_ == State::stopped) return;
  if (message.kind == join && state_ == State::meeting) return seat(member, message.body);
  if (state_ == State::meeting || !member.join) return;
  if (message.kind == failed) note(message.as_failure());
  if (message.kind == stop) this->stop(message.as_failure());
  if (message.kind == finished) {
    member.finished = true;
    check_last_work(member);
    give_verdict_if_all_have_finished();
  }
  if (state_ != State::running) return;
  if (message.kind == ready || message.kind == finished) stop_waiting_for(member);
  // Such a job takes a machine back after any pause, and on one host its death closes its link.
  if (message.kind == ready && plan_.on_one_host() &&
      plan_.options.on_failure != FailurePolicy::stop) {
    member.link->outlast_any_silence([this] { break_fences(); });
  }
  if (message.kind == name) member.link->send(names_.answer(message));
  if (message.kind == team_news) hear_of_team(member, message.as_team_news());
  if (message.kind == absent_from_mpi && !std::exchange(mpi_lacks_a_rank_, true))
    broadcast(message);
  if (message.kind == fence_broken) break_fences();
  if (message.kind == suspected_singleton) compare_suspect(message.as_failure());
  if (message.kind == rejoined) dismiss(message.body);
  if (message.kind == fence) add_to_fence(member, std::move(message));
}

void Hub::lose(Member& member) {
  if (std::exchange(member.gone, true)) return;
  const bool in_order = member.finished && (member.said_goodbye || decided_);
  if (state_ == State::stopping || state_ == State::stopped) {
    // It has nothing more to tell.
  } else if (plan_.on_one_host() ? !has_begun_ : state_ == State::meeting && member.local) {
    stop({.reason = "a machine failed to start"});
  } else if (state_ == State::meeting && member.join) {
    // It may be started again before the meeting is over.
    unseat(member);
  } else if (state_ == State::running && member.join) {
    if (!in_order && plan_.options.on_failure == FailurePolicy::stop) {
      // Ranks that have failed on its silence are not to blame.
      stop({.reason = fmt::format("machine {} is gone", member.join->agent_id.machine.value),
            .at = Clock::now() - member.link->silence()});
    }
    check_last_work(member);
    break_fences();
    stop_waiting_for(member);
  }
  give_verdict_if_all_have_finished();
}

void Hub::stop_waiting_for(Member& member) {
  if (!std::exchange(member.is_ready, true) && ++ready_ == seats_.size()) begin_job();
}

void Hub::begin_job() {
  if (state_ == State::running && !std::exchange(has_begun_, true))
    broadcast({Message::Kind::ready});
}

void Hub::hear_of_team(Member& member, const wire::TeamNews& news) {
  member.does_last_work = news.does_last_work != 0;
  if (news.fate <= team_fate_) return;
  if (std::exchange(team_fate_, news.fate) == wire::TeamFate::running) owner_.on_team_ending();
  broadcast(Message::of({team_fate_}));
}

/// The machine will say no more, so its ranks should have ended by themselves. But a real one may
/// only have been cut off for long, and whether it has ended well is then for the agents to say.
void Hub::check_last_work(Member& member) {
  if (!std::exchange(member.does_last_work, false) || state_ != State::running) return;
  const wire::MachineId machine = member.join->agent_id.machine;
  if (!member.local && !member.finished && !member.replaced) {
    const ByteView body = bytes_of(machine);
    return broadcast(
        {.kind = Message::Kind::lost_at_last_work, .body = {body.begin(), body.end()}});
  }
  note({.reason = fmt::format("machine {} was lost after the team had finished, with ranks at work",
                              machine.value)});
}

/// The job ignores a start that has been replaced. So its ranks are bound to fail, which must
/// neither stop the job nor give it its status, and nobody need wait for them.
void Hub::dismiss(ByteView body) {
  const auto machine = take<wire::MachineId>(body);
  if (!machine || machine->value >= seats_.size()) return;
  Member& member = *seats_[machine->value];
  if (plan_.options.on_failure == FailurePolicy::stop || std::exchange(member.replaced, true))
    return;
  member.link->end();
  if (plan_.options.verbose) report(fmt::format("machine {} has rejoined", machine->value));
}

/// A serial MPI tool may feed one rank, or several. Copies for two are taken for the ranks'
/// program.
void Hub::compare_suspect(const Failure& suspect) {
  const int first = suspects_.try_emplace(suspect.reason, suspect.status).first->second;
  if (first != suspect.status) stop({.reason = suspect.reason});
}

void Hub::note(const Failure& failure) {
  if (first_failure_ && first_failure_->at <= failure.at) return;
  first_failure_ = failure;
  if (state_ == State::running) broadcast(Message::of(Message::Kind::failed, failure));
}

void Hub::stop(const Failure& failure) {
  if (state_ == State::stopped) return;
  const State before = std::exchange(state_, State::stopping);
  note(failure);
  if (!cause_of_stop_ || failure.at < cause_of_stop_->at) cause_of_stop_ = failure;
  if (before == State::stopping) return;
  if (acceptor_) acceptor_->end_meeting();
  owner_.on_stop();
  broadcast(Message::of(Message::Kind::stop, {first_failure_->status, failure.reason}));
  if (before == State::meeting) return blame();
  loop_.after(blame_patience, [this] { blame_unless_cut(); });
  give_verdict_if_all_have_finished();
}

void Hub::give_verdict_if_all_have_finished() {
  if (state_ == State::meeting || state_ == State::stopped) return;
  if (!std::ranges::all_of(seats_, [](const Member* seat) { return seat->finished || seat->gone; }))
    return;
  if (state_ == State::stopping) return blame();
  if (std::exchange(decided_, true)) return;
  if (first_failure_) return broadcast(Message::of(Message::Kind::verdict, *first_failure_));
  const bool all_well = std::ranges::all_of(
      seats_, [](const Member* seat) { return seat->finished && !seat->replaced; });
  broadcast({all_well ? Message::Kind::verdict : Message::Kind::undecided});
}

/// A machine that is cut off may have had the first failure. Under `stop` no agent tells of that,
/// so it is waited for until it has been heard, or its link has ended.
void Hub::blame_unless_cut() {
  const auto is_cut_off = [](const Member* seat) {
    return !seat->local && !seat->finished && !seat->gone &&
           seat->link->silence() >= notable_silence;
  };
  if (plan_.options.on_failure != FailurePolicy::stop || std::ranges::none_of(seats_, is_cut_off))
    return blame();
  loop_.after(blame_patience, [this] { blame_unless_cut(); });
}

void Hub::blame() {
  if (state_ != State::stopping) return;
  state_ = State::stopped;
  broadcast(Message::of(Message::Kind::verdict, {first_failure_->status, cause_of_stop_->reason}));
  owner_.on_blame(cause_of_stop_->reason);
}

Outcome<Join> Hub::check_join(const Member& member, ByteView body) const {
  const auto join = take<Join>(body);
  if (!join || member.join || join->ranks >= wire::slot_limit) return failure("a malformed join");
  const std::size_t index = join->agent_id.machine.value;
  if (join->machines != seats_.size() || index >= seats_.size()) {
    return failure("machine {} was started with --machines {}, but machine 0 with --machines {}",
                   index, join->machines, seats_.size());
  }
  if (seats_[index] != nullptr && seats_[index]->link->socket()) {
    return failure("the job already has a machine {}", index);
  }
  return *join;
}

void Hub::seat(Member& member, ByteView body) {
  const auto join = check_join(member, body);
  if (!join) {
    return member.link->send(
        Message::of(Message::Kind::stop, {exit_status::bad_usage, join.error()}));
  }
  // Either side may be the mistaken one, so the whole job is refused.
  const auto equal =
      require_equal(join->settings, fmt::format("on machine {}", join->agent_id.machine.value),
                    plan_.settings, "on machine 0");
  if (!equal) return stop({exit_status::bad_usage, equal.error()});
  if ((join->runs_steward != 0) != plan_.runs_stewards())
    return stop(
        {exit_status::bad_usage, "only some machines were started with --on-failure rerun"});
  // An earlier start that has lost its connection gives way.
  if (Member* earlier = seats_[join->agent_id.machine.value]) earlier->link->end();
  member.join = *join;
  seats_[join->agent_id.machine.value] = &member;
  ++seated_;
  hand_out_table_if_all_are_here();
}

void Hub::unseat(Member& member) {
  seats_[member.join->agent_id.machine.value] = nullptr;
  member.join.reset();
  --seated_;
}

void Hub::hand_out_table_if_all_are_here() {
  if (state_ != State::meeting || seated_ < seats_.size()) return;
  if (std::ranges::any_of(seats_, [](const Member* seat) { return !seat->link->socket(); })) return;
  const auto job = random_value<std::uint64_t>();
  wire::JobTable table{.settings = plan_.settings};
  const bool uses_ipv4 = prefers_ipv4();
  for (const Member* member : seats_) {
    wire::AgentId& agent_id = table.machines.emplace_back(member->join->agent_id);
    agent_id.job = job;
    agent_id.address = member->join->address_in(uses_ipv4).value_or(agent_id.address);
    if (member->join->cards.size() > 1) table.cards.push_back(member->join->cards);
    for (std::uint16_t slot = 0; slot < member->join->ranks; ++slot) {
      table.ranks.push_back({agent_id.machine, {slot}});
    }
  }
  std::size_t engines = wire::EngineMap::most_per_machine;
  const std::size_t ranks = seats_.front()->join->ranks;
  for (const Member* member : seats_)
    engines =
        std::min<std::size_t>(engines, member->join->ranks == ranks ? member->join->engines : 1);
  table.engines = wire::EngineMap::dividing(seats_.size(), ranks, engines);
  wire::NetworkAddress& first = table.machines[0].address;
  if (bootstrap::is_wildcard(first))
    first.host = own_address(uses_ipv4 || plan_.listens_at_any_ipv4()).host;
  if (plan_.listens_at_any_ipv4() && !os::is_ipv4(first)) {
    return stop({exit_status::bad_usage,
                 "machine 0's --listen takes only IPv4, and all others have come by IPv6; "
                 "listen at [::] instead"});
  }
  state_ = State::running;
  if (acceptor_) acceptor_->end_meeting();
  broadcast({.kind = Message::Kind::table, .body = table.encode()});
  // An agent that is still missing then is lost like any other.
  loop_.after(std::max<Duration>(plan_.meeting_patience(), Link::silence_limit),
              [this] { begin_job(); });
}

/// The job keeps to IPv6 only if a machine has nothing else, or if all have come that way.
bool Hub::prefers_ipv4() const {
  bool has_come_by_ipv4 = false;
  for (const Member* member : seats_) {
    if (member->local) continue;
    if (!member->join->address_in(true)) return false;
    has_come_by_ipv4 |= os::is_ipv4(member->join->agent_id.address);
  }
  return has_come_by_ipv4;
}

/// An address at which the other machines reached this one, if possible in that family.
wire::NetworkAddress Hub::own_address(bool ipv4) const {
  std::optional<wire::NetworkAddress> found;
  for (const Member* member : seats_) {
    if (member->local) continue;
    const auto address = os::local_address(member->link->socket());
    if (!address || os::is_loopback(*address)) continue;
    if (os::is_ipv4(*address) == ipv4) return *address;
    if (!found) found = *address;
  }
  return found.value_or(bootstrap::loopback_address());
}

void Hub::give_up_meeting() {
  constexpr std::size_t named_limit = 10;
  if (state_ != State::meeting) return;
  std::vector<std::size_t> missing;
  for (std::size_t index = 0; index < seats_.size() && missing.size() < named_limit; ++index) {
    if (seats_[index] == nullptr) missing.push_back(index);
  }
  stop({.reason = fmt::format("only {} of {} machines came to the meeting in {} s; missing: {}{}",
                              seated_, seats_.size(), plan_.options.meeting_seconds,
                              fmt::join(missing, ", "),
                              seated_ + missing.size() < seats_.size() ? " and more" : "")});
}

void Hub::add_to_fence(Member& member, Message part) {
  if (fences_broken_ || member.fence_part) return member.link->send({Message::Kind::fence_broken});
  if (fence_parts_ > 0 && part.status != fence_protocol_) return stop({.reason = mixed_libraries});
  fence_protocol_ = part.status;
  member.fence_part = std::move(part.body);
  if (++fence_parts_ < seats_.size()) return;

  Message whole{Message::Kind::fence};
  for (Member* seat : seats_) {
    whole.body.insert(whole.body.end(), seat->fence_part->begin(), seat->fence_part->end());
    seat->fence_part.reset();
  }
  fence_parts_ = 0;
  broadcast(whole);
}

void Hub::break_fences() {
  if (std::exchange(fences_broken_, true)) return;
  for (Member* seat : seats_) {
    if (seat->fence_part) seat->link->send({Message::Kind::fence_broken});
  }
}

void Hub::broadcast(const Message& message) {
  const Frame frame = encode(message);
  for (Member& member : members_) {
    // An order to stop also goes to those whose join is still on its way.
    if (member.gone) continue;
    if (member.join || message.kind == Message::Kind::stop) member.link->send(frame);
  }
}

}  // namespace orrery::launch
