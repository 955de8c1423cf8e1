#include "agent/porters.hpp"

#include <linux/futex.h>
#include <pthread.h>

#include <system_error>
#include <utility>

#include "agent/sleepers.hpp"
#include "base/threads.hpp"

namespace orrery::agent {
namespace {

constexpr Duration look_interval = 1ms;

template <typename State>
void sleep_while(std::atomic<State>& word, State value, const timespec* limit = nullptr) {
  ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, static_cast<std::uint32_t>(value), limit);
}

template <typename State>
void wake(std::atomic<State>& word) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace

bool Porters::run(std::function<void()> job, absl::FunctionRef<bool()> is_hopeless, Size size) {
  Porter* porter = find_free();
  if (porter == nullptr) {
    job();
    return true;
  }
  porter->start(std::move(job));
  Duration used{};
  for (int looks = 1; !porter->await(look_interval); ++looks) {
    if (looks >= patience_.looks || is_hopeless()) return porter->is_free();
    const Duration before = std::exchange(used, porter->cpu_time());
    const bool faults = size == Size::small && looks > 1 && used - before >= look_interval / 2;
    // The first look has had nothing to compare with.
    if (faults && looks == 2) ++sleep_seen_;
    if ((faults || porter->is_asleep()) && ++sleep_seen_ >= patience_.looks_at_sleep)
      return porter->is_free();
  }
  return true;
}

Porters::Porter* Porters::find_free() {
  for (const auto& porter : porters_) {
    if (porter->is_free()) return porter.get();
  }
  return hire_one();
}

void Porters::hire(std::size_t count) {
  while (porters_.size() < count && hire_one() != nullptr) continue;
}

Porters::Porter* Porters::hire_one() {
  if (porters_.size() == porter_limit) return nullptr;
  try {
    return porters_.emplace_back(std::make_unique<Porter>()).get();
  } catch (const std::system_error&) {
    return nullptr;
  }
}

Porters::Porter::~Porter() {
  while (!await(look_interval)) continue;
  state_ = State::stopped;
  wake(state_);
}

/// The caller's core is free while it waits, and waking another would take far longer.
void Porters::Porter::start(std::function<void()> job) {
  if (const int core = ::sched_getcpu(); core != core_ && id_ != 0 && confine(id_, core))
    core_ = core;
  job_ = std::move(job);
  state_ = State::working;
  wake(state_);
}

bool Porters::Porter::await(Duration patience) {
  State seen = State::working;
  if (!state_.compare_exchange_strong(seen, State::awaited) && seen == State::free) return true;
  const Instant end = Clock::now() + patience;
  for (Duration left = patience; left > 0ns; left = end - Clock::now()) {
    const timespec limit{left / 1s, left % 1s / 1ns};
    sleep_while(state_, State::awaited, &limit);
    if (is_free()) return true;
  }
  return false;
}

/// As opposed to running, or ready to. If that can't be found out, it counts as asleep.
bool Porters::Porter::is_asleep() const {
  return id_ != 0 && agent::is_asleep(id_).value_or(true);
}

Duration Porters::Porter::cpu_time() {
  clockid_t clock{};
  timespec used{};
  if (::pthread_getcpuclockid(thread_.native_handle(), &clock) == 0) ::clock_gettime(clock, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

void Porters::Porter::run() {
  ::pthread_setname_np(::pthread_self(), "orrery-porter");
  id_ = ::gettid();
  for (State state = state_; state != State::stopped; state = state_) {
    if (state == State::free) {
      sleep_while(state_, State::free);
      continue;
    }
    job_();
    if (state_.exchange(State::free) == State::awaited) wake(state_);
  }
}

}  // namespace orrery::agent
