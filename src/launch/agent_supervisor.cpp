#include "launch/agent_supervisor.hpp"

#include <csignal>

#include "launch/output.hpp"

namespace orrery::launch {
namespace {

constexpr Duration retry_pause = 10ms;

}  // namespace

Outcome<> AgentSupervisor::start() {
  const std::size_t engines = seat_.table.engines.per_machine();
  while (ledgers_.size() < engines && plan_.options.on_failure != FailurePolicy::stop) {
    auto ledger = bootstrap::create_ledger();
    if (!ledger) return tl::unexpected(ledger.error());
    ledgers_.push_back(std::move(*ledger));
  }
  seat_.table.age = Clock::now() - news_.job_began_at;
  const MachineCores cores = machine_.cores.for_engines(engines);
  auto agent = bootstrap::start_owned_agent({.post = seat_.post,
                                             .table = seat_.table,
                                             .secret = plan_.secret,
                                             .machine = machine_.id,
                                             .cores = cores.agent,
                                             .layout = cores.layout,
                                             .ledgers = ledgers_});
  if (!agent) return tl::unexpected(agent.error());
  agent_ = std::move(*agent);
  news_.ran_at = Clock::now();
  loop_.watch(agent_.owner, [this] {
    if (!agent_.hear(news_)) loop_.forget(agent_.owner);
  });
  if (plan_.options.verbose) {
    report(fmt::format("the {} of machine {} is process {} at {}",
                       plan_.runs_stewards() ? "steward's agent" : "agent", machine_.id.value,
                       process(), os::to_string(seat_.table.machines[machine_.id.value].address)));
  }
  return {};
}

Outcome<> AgentSupervisor::replace(const std::vector<wire::RankExit>& over) {
  wire::AgentId& agent_id = seat_.table.machines[machine_.id.value];
  agent_id.incarnation = random_value<Incarnation>();
  ++agent_id.replacements;
  untold_ = over;
  untold_.insert(untold_.begin(), wire::start_signal);
  untold_pauses_ = stopped_;
  told_team_news_ = {};
  const std::uint8_t stop_status = news_.stop.status != 0 ? news_.stop.status : ordered_status_;
  if (stop_status != 0) untold_stop_ = {stop_status};
  return start().map([this] { flush(); });
}

std::optional<wire::JobEnding> AgentSupervisor::bury() {
  loop_.forget(agent_.owner);
  std::exchange(agent_, {}).hear(news_);
  auto ending = std::exchange(news_.ending, std::nullopt);
  if (!ending) return std::nullopt;
  // A machine that has exited after an earlier agent's farewell looks lost to this one.
  if (earlier_ending_) {
    if (earlier_ending_->status != 0) ending->status = earlier_ending_->status;
    if (earlier_ending_->incomplete == 0)
      *ending = {.status = ending->status, .provisional = ending->provisional};
  }
  earlier_ending_ = ending;
  return ending->provisional != 0 ? std::nullopt : ending;
}

std::optional<Instant> AgentSupervisor::departure_of(wire::Slot slot, Rank rank, Instant earliest) {
  agent_.hear(news_);
  std::optional<Instant> first;
  const auto consider = [&](const auto& times, auto key) {
    const auto found = times.find(key);
    if (found == times.end() || found->second < earliest) return;
    first = std::min(first.value_or(found->second), found->second);
  };
  consider(news_.departures, slot.value);
  consider(news_.deaths, rank);
  return first;
}

void AgentSupervisor::forget_departure(wire::Slot slot, Rank rank) {
  agent_.hear(news_);
  news_.departures.erase(slot.value);
  news_.deaths.erase(rank);
}

void AgentSupervisor::tell(const wire::RankExit& exit) {
  std::erase_if(untold_, [&](const wire::RankExit& older) { return older.slot == exit.slot; });
  untold_.push_back(exit);
  stopped_.erase(exit.slot);
  untold_pauses_.erase(exit.slot);
  flush();
}

void AgentSupervisor::tell(const wire::RankPause& pause) {
  stopped_.erase(pause.slot);
  if (pause.stopped != 0) stopped_.insert(pause.slot);
  untold_pauses_.insert(pause.slot);
  flush();
}

void AgentSupervisor::tell(const wire::TeamNews& news) {
  if (finished_) return;
  own_team_news_ = news;
  flush();
}

void AgentSupervisor::finish() {
  finished_ = true;
  flush();
}

void AgentSupervisor::order_stop(int status) {
  ordered_status_ = static_cast<std::uint8_t>(status);
  untold_stop_ = {ordered_status_};
  flush();
}

void AgentSupervisor::dismiss() {
  if (!plan_.is_traced) return signal(SIGKILL);
  if (std::exchange(dismissed_, process()) == process() || process() == 0) return;
  // It takes its owner for dead, and exits.
  ::shutdown(agent_.owner.get(), SHUT_RDWR);
  loop_.after(exit_patience, [this] { signal(SIGKILL); });
}

void AgentSupervisor::signal(int number) const {
  if (process() != 0) ::kill(process(), number);
}

void AgentSupervisor::flush() {
  if (!agent_.owner || retry_is_due_) return;
  if (untold_stop_ && !send(bytes_of(*untold_stop_))) return;
  untold_stop_.reset();
  if (told_team_news_ != own_team_news_ && !send(bytes_of(own_team_news_))) return;
  told_team_news_ = own_team_news_;
  for (; !untold_.empty(); untold_.pop_back()) {
    if (!send(bytes_of(untold_.back()))) return;
  }
  for (; !untold_pauses_.empty(); untold_pauses_.erase(untold_pauses_.begin())) {
    const wire::Slot slot = *untold_pauses_.begin();
    if (!send(bytes_of(wire::RankPause{slot, stopped_.contains(slot)}))) return;
  }
  if (finished_) ::shutdown(agent_.owner.get(), SHUT_WR);
}

bool AgentSupervisor::send(ByteView packet) {
  if (os::send_some(agent_.owner, packet, MSG_DONTWAIT) != 0) return true;
  retry_is_due_ = true;
  loop_.after(retry_pause, [this] {
    retry_is_due_ = false;
    flush();
  });
  return false;
}

}  // namespace orrery::launch
