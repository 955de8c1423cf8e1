#include "launch/rerun/attempt.hpp"

#include <fcntl.h>
#include <poll.h>

#include "launch/children.hpp"
#include "launch/link.hpp"
#include "launch/output.hpp"
#include "launch/signals.hpp"
#include "orrery/orrery.hpp"

namespace orrery::launch {
namespace {

constexpr timespec look_interval{.tv_nsec = 50'000'000};
/// What a launcher gets beyond its ranks' grace, to pass on their last words.
constexpr Duration last_words_time = 500ms;
/// How long a steward that has had a signal waits for the others to hear of it.
constexpr Duration parting_time = 2s;

}  // namespace

Attempt::Attempt(const Options& options, int machine)
    : options_(options), folder_(folder_of_attempts(machine)) {}

void Attempt::watch() {
  const sigset_t signals = handled_signals();
  for (Instant looked_at = Clock::now();;) {
    const int number = ::sigtimedwait(&signals, nullptr, &look_interval);
    const Instant now = Clock::now();
    const Lock lock(mutex_);
    // The whole job may have been suspended. If not, the roll call is about to fail.
    has_slept_ |= now - std::exchange(looked_at, now) > attempt_lease / 2;
    on_signal(number);
    look(now);
  }
}

void Attempt::on_signal(int number) {
  if (launcher_ != 0 && (number == SIGUSR1 || number == SIGUSR2)) ::kill(launcher_, number);
  if (!ends_job(number) || outcome_ >= 0) return;
  outcome_ = exit_status::of_signal(number);
  exit_at_ = Clock::now() + parting_time;
  ask_to_end(number);
}

void Attempt::look(Instant now) {
  for (AttemptNote note; ::read(notes_.get(), &note, sizeof(note)) == sizeof(note);) {
    last_note_ = note;
    has_failed_ |= note.failure != 0;
  }
  if (const auto ending = launcher_ != 0 ? reap(launcher_) : std::nullopt) {
    const bool speaks_for_job = ending->clean() || (ending->signal == 0 && !was_asked_to_end_);
    bury(speaks_for_job ? std::optional(ending->code) : std::nullopt);
  }
  const bool is_fenced = now >= lease_end_ && !(has_slept_ && is_in_generation_);
  if (launcher_ != 0 && (now >= kill_at_ || is_fenced)) bury(std::nullopt);
  if (launcher_ == 0 && now >= exit_at_) orrery::abort(outcome_);
}

/// A launcher gives 0 only if it knows that every machine has finished.
void Attempt::bury(std::optional<int> status) {
  kill_descendants();
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
  launcher_ = 0;
  notes_ = {};
  has_failed_ = status != 0;
  if (status) last_note_.failure = static_cast<std::uint16_t>(*status);
  // Once the reader has left, every attempt would fail.
  pollfd output{STDOUT_FILENO};
  if (status && outcome_ < 0 && (status == 0 || ::poll(&output, 1, 0) > 0)) outcome_ = *status;
}

void Attempt::start(Assignment assignment, const std::string& phrase) {
  const Lock lock(mutex_);
  last_note_ = {};
  has_failed_ = was_asked_to_end_ = false;
  kill_at_ = Instant::max();
  if (outcome_ >= 0) return;
  if (assignment.place == 0) ::lseek(STDIN_FILENO, input_offset_, SEEK_SET);
  const auto launcher = create_pipe(O_NONBLOCK).and_then([&](PipeEnds notes) {
    notes_ = std::move(notes.read);
    assignment.part.notes = notes.write.get();
    for (const int inherited : {assignment.part.meeting_point, assignment.part.notes})
      ::fcntl(inherited, F_SETFD, 0);
    bootstrap::ProcessPlan plan{program_, own_arguments(), environment_};
    plan.environment.set(rerun_variable::assignment, assignment.text());
    plan.environment.set(rerun_variable::attempt, std::to_string(assignment.course.attempt));
    plan.environment.set(Secret::variable, phrase);
    return bootstrap::spawn(plan);
  });
  launcher_ = launcher.value_or(0);
  has_failed_ = !launcher;
  if (!launcher) report(launcher.error());
}

void Attempt::ask_to_end(int number) {
  if (launcher_ == 0 || std::exchange(was_asked_to_end_, true)) return;
  ::kill(launcher_, number);
  kill_at_ = Clock::now() + from_seconds(options_.grace_seconds) + last_words_time;
}

void Attempt::stop(bool urgent) {
  const Lock lock(mutex_);
  if (urgent || !has_failed_) return ask_to_end(SIGTERM);
  const Duration patience = from_seconds(options_.grace_seconds) + 2 * Link::silence_limit;
  kill_at_ = std::min(kill_at_, Clock::now() + patience);
}

void Attempt::renew_lease(Instant end) {
  const Lock lock(mutex_);
  lease_end_ = end;
  is_in_generation_ = true;
  has_slept_ &= end < Clock::now() + attempt_lease / 2;
}

void Attempt::insist_on_lease() {
  const Lock lock(mutex_);
  is_in_generation_ = false;
}

void Attempt::end_job(int status) {
  const Lock lock(mutex_);
  outcome_ = status;
  exit_at_ = Clock::now();
  ask_to_end(SIGTERM);
}

void Attempt::describe(RollEntry& entry) {
  const Lock lock(mutex_);
  entry.runs = launcher_ != 0;
  entry.has_failed = has_failed_;
  entry.failure = static_cast<std::int16_t>(last_note_.failure);
  if (outcome_ >= 0) entry.outcome = static_cast<std::int16_t>(outcome_);
}

std::optional<wire::NetworkAddress> Attempt::agent() {
  const Lock lock(mutex_);
  if (launcher_ == 0 || has_failed_ || last_note_.agent.port == 0) return std::nullopt;
  return last_note_.agent;
}

}  // namespace orrery::launch
