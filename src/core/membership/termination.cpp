#include "core/membership/termination.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// As long as the launchers' hub waits for a silent machine.
constexpr TimeLimit cut_patience = in_proportion(15s);

}  // namespace

void Termination::finish() {
  finished_ = std::max<std::size_t>(finished_, 1);
  for (Machine* neighbour : neighbours_) heartbeat_writer_.ping(*neighbour);
  count_finished();
}

void Termination::hear(Machine& machine, const wire::Heartbeat& heartbeat) {
  machine.finished = std::max(machine.finished, heartbeat.finished);
  if (!directory_.in_job(machine.id)) return;
  note_status(heartbeat.job_status);
  machine.knows_of_stop |= heartbeat.stop_status != 0;
  order_stop(heartbeat.stop_status);
  machine.said_farewell |= heartbeat.farewell != 0;
  all_have_finished_ |= heartbeat.misses_nobody != 0;
  end_heard_ |= heartbeat.finished >= directory_.job_size();
  roll_call_ |= heartbeat.roll_call != 0;
  // A later start proves that such work is lost, and can't know that by itself.
  if (const auto work = at_last_work_.find(machine.id); work != at_last_work_.end()) {
    if (heartbeat.sender.seated_at > work->second) note_status(EXIT_FAILURE);
  }
  if (heartbeat.team_fate != 0) hear_of_team(machine, heartbeat);
}

void Termination::hear_of_team(const Machine& machine, const wire::Heartbeat& heartbeat) {
  const auto heard = static_cast<wire::TeamFate>(heartbeat.team_fate);
  if (heard > wire::TeamFate::finished) return;
  wire::TeamFate& fate = heartbeat_writer_.tidings.team_fate;
  fate = std::max(fate, heard);
  heard_of_lost_work_ |= heartbeat.last_work_is_lost != 0;
  if (heartbeat.does_last_work != 0 && machine.finished == 0) {
    at_last_work_[machine.id] = heartbeat.sender.seated_at;
  } else {
    at_last_work_.erase(machine.id);
  }
}

void Termination::note_team_news(const wire::TeamNews& news) {
  HeartbeatWriter::Tidings& tidings = heartbeat_writer_.tidings;
  tidings.team_fate = std::max(tidings.team_fate, news.fate);
  tidings.does_last_work = news.does_last_work != 0;
  for (Machine* neighbour : neighbours_) heartbeat_writer_.inform(*neighbour);
}

wire::TeamNews Termination::team_news() const {
  return {.fate = heartbeat_writer_.tidings.team_fate, .last_work_is_lost = misses_last_work()};
}

bool Termination::misses_last_work() const {
  if (!job_finished()) {
    return std::ranges::any_of(at_last_work_, [this](const auto& work) {
      return directory_[work.first].link.state == LinkState::lost;
    });
  }
  // Without a roll call, every machine has finished, though not each has said so to this one.
  if (!roll_call_) return false;
  // What one machine has lost may have finished within another's hearing.
  return (!at_last_work_.empty() || heard_of_lost_work_) && outcome().incomplete != 0;
}

bool Termination::exchange_farewells() {
  const auto may_yet_finish = [&](Machine* machine) {
    return directory_.in_job(machine->id) && !directory_.is_self(*machine) &&
           machine->finished == 0 && expect_word_from(*machine);
  };
  if (roll_call_ && std::ranges::any_of(directory_.met(), may_yet_finish)) return false;
  const bool first = !std::exchange(heartbeat_writer_.tidings.farewell, true);
  heartbeat_writer_.tidings.misses_nobody = outcome().incomplete == 0;
  heartbeat_writer_.tidings.last_work_is_lost = misses_last_work();
  bool awaits_any = false;
  for (Machine* machine : roll_call_ ? directory_.met() : neighbours_) {
    if (!directory_.in_job(machine->id) || directory_.is_self(*machine)) continue;
    if (first) heartbeat_writer_.inform(*machine);
    awaits_any |= !machine->said_farewell && expect_word_from(*machine);
  }
  return !awaits_any;
}

/// No hub speaks for a machine that has rejoined, and one may rejoin for as long as any runs. So an
/// agent that took a short cut for the job's end would leave its launcher unable to learn of that.
bool Termination::may_yet_speak(const Machine& machine) const {
  const Instant silent_since =
      std::max(machine.gossip.answered_for, machine.gossip.expired_at - lease_duration);
  return machine.link.state != LinkState::lost || environment_.now - silent_since < cut_patience;
}

bool Termination::expect_word_from(Machine& machine) {
  if (machine.link.state != LinkState::lost && !machine.lease.held())
    machine.lease.start(environment_.now);
  return may_yet_speak(machine);
}

wire::JobEnding Termination::outcome() const {
  wire::JobEnding ending{.status = heartbeat_writer_.tidings.job_status};
  // Without a roll call, the count has passed over nobody.
  for (std::size_t distance = 1; roll_call_ && distance < directory_.job_size(); ++distance) {
    const Machine& machine = directory_[directory_.after_self(distance)];
    if (machine.finished != 0 || ending.rejoined != 0) continue;
    ending = {ending.status, 1, machine.id, machine.agent_id.seated_at != 0ns};
  }
  // The other machine may not have heard of a later start.
  if (all_have_finished_ && ending.rejoined == 0) return {.status = ending.status};
  return ending;
}

void Termination::order_stop(std::uint8_t status) {
  if (status == 0 || heartbeat_writer_.tidings.stop_status != 0) return;
  heartbeat_writer_.tidings.stop_status = status;
  note_status(status);
  for (Machine* neighbour : neighbours_) heartbeat_writer_.ping(*neighbour);
}

wire::StopOrder Termination::stop_order() const {
  const std::uint8_t status = heartbeat_writer_.tidings.stop_status;
  const auto needs_it = [](const Machine* machine) {
    return !machine->knows_of_stop && machine->link.state != LinkState::lost;
  };
  return {status, status != 0 && std::ranges::none_of(neighbours_, needs_it)};
}

bool Termination::stop_may_reach_more() const {
  return std::ranges::any_of(
      neighbours_, [this](const Machine* machine) { return needs_order_to_stop(*machine); });
}

bool Termination::needs_order_to_stop(const Machine& machine) const {
  return !machine.knows_of_stop && may_yet_speak(machine);
}

void Termination::tick() {
  for (Machine* neighbour : neighbours_) {
    if (heartbeat_writer_.tidings.stop_status != 0 && needs_order_to_stop(*neighbour))
      heartbeat_writer_.ping(*neighbour);
  }
  count_finished();
  if (finished_ > 0 && !counted_all())
    heartbeat_writer_.ping(directory_[directory_.after_self(finished_)]);
  if (awaits_roll_) call_roll();
}

void Termination::count_finished() {
  if (finished_ == 0 || counted_all()) return;
  if (end_heard_) finished_ = directory_.job_size();
  while (!counted_all()) {
    Machine& next = directory_[directory_.after_self(finished_)];
    if (next.finished == 0 && next.link.state != LinkState::lost) {
      if (!next.lease.held()) next.lease.start(environment_.now);
      return;
    }
    roll_call_ |= next.finished == 0;
    finished_ =
        std::min(finished_ + std::max<std::size_t>(next.finished, 1), directory_.job_size());
  }
  awaits_roll_ = roll_call_;
  if (roll_call_) directory_.meet_whole_job();
  for (const Machine* machine : roll_call_ ? directory_.met() : neighbours_) {
    if (directory_.in_job(machine->id) && !directory_.is_self(*machine))
      heartbeat_writer_.inform(*machine);
  }
}

/// One that is lost to another machine may be running, and have questions for this one. So where
/// the count rests on a loss, everybody tells everybody, and waits for its own evidence.
void Termination::call_roll() {
  awaits_roll_ = false;
  for (std::size_t distance = 1; distance < directory_.job_size(); ++distance) {
    Machine& machine = directory_[directory_.after_self(distance)];
    if (machine.finished != 0 || machine.link.state == LinkState::lost) continue;
    if (!machine.lease.held()) machine.lease.start(environment_.now);
    awaits_roll_ = true;
  }
}

}  // namespace orrery::core
