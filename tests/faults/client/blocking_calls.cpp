#include "faults/client/blocking_calls.hpp"

#include <algorithm>
#include <future>
#include <list>
#include <map>
#include <thread>
#include <vector>

#include "faults/client/driver.hpp"
#include "faults/client/mixed_rounds.hpp"
#include "faults/client/payload.hpp"
#include "faults/teams.hpp"

namespace orrery::faults {
namespace {

constexpr std::uint32_t first_round_context = 1000;
constexpr std::size_t most_rounds_waiting = 64;

void sleep_for(Time time) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(time));
}

class Round {
 public:
  Round(Recorder& recorder, Group team, std::uint64_t number)
      : recorder_(recorder), team_(std::move(team)), number_(number), made_(recorder.now()) {}

  void operator()() {
    const std::array<bool (Round::*)(), 4> calls{&Round::allreduce, &Round::broadcast,
                                                 &Round::allgather, &Round::barrier};
    for (std::size_t turn = 0; turn < calls.size(); ++turn) {
      if (!(this->*calls[(number_ + turn) % calls.size()])()) return;
    }
  }

 private:
  template <typename Call, typename Judge>
  bool record(Operation operation, std::size_t bytes, Call call, Judge is_right) {
    const Time age = (recorder_.now() - made_) / millisecond;
    Entry& entry = recorder_.append({.subject = number_,
                                     .tag = static_cast<std::uint32_t>(operation),
                                     .reported_length = static_cast<std::uint32_t>(age),
                                     .collective_bytes = static_cast<std::uint32_t>(bytes),
                                     .kind = Kind::collective});
    const Result<> result = call();
    if (result && !is_right()) entry.findings |= wrong_bytes;
    recorder_.finish(entry, result);
    return result.has_value();
  }

  [[nodiscard]] std::uint64_t share_of(int member) const {
    return scramble(number_ << 16 | static_cast<std::uint64_t>(member));
  }

  bool allreduce() {
    std::uint64_t sum = 0;
    for (int member = 0; member < team_.size(); ++member) sum += share_of(member);
    std::vector values(1 + scramble(number_) % 4096, share_of(team_.rank().value));
    return record(
        Operation::allreduce, std::span(values).size_bytes(),
        [&] { return team_.allreduce(std::span(values), Reduction::sum); },
        [&] { return std::ranges::count(values, sum) == std::ssize(values); });
  }

  bool broadcast() {
    const Rank root{static_cast<std::int32_t>(scramble(number_) % team_.size())};
    std::vector<std::byte> data(1 + scramble(number_) % 200'000);
    if (team_.rank() == root) Pattern(number_).fill(data);
    return record(
        Operation::broadcast, data.size(), [&] { return team_.broadcast(root, std::span(data)); },
        [&] { return Pattern(number_).matches(data); });
  }

  bool allgather() {
    std::vector<std::uint64_t> expected(team_.size());
    for (int member = 0; member < team_.size(); ++member) expected[member] = share_of(member);
    std::vector<std::uint64_t> all(team_.size());
    const auto mine = std::span(expected).subspan(team_.rank().value, 1);
    return record(
        Operation::allgather, std::span(all).size_bytes(),
        [&] { return team_.allgather(mine, std::span(all)); }, [&] { return all == expected; });
  }

  bool barrier() {
    return record(
        Operation::barrier, 0, [&] { return team_.barrier(); }, [] { return true; });
  }

  Recorder& recorder_;
  Group team_;
  std::uint64_t number_;
  Time made_;
};

/// Every member must call a collective, so those that start together begin with the same round.
/// This is recorded as round 0: if it hung or named a far-off round, none would be checked.
Time agree_on_first_round(Recorder& recorder, const Group& team, Time own) {
  Entry& entry = recorder.append(
      {.tag = static_cast<std::uint32_t>(Operation::allreduce), .kind = Kind::collective});
  Time latest = own;
  const Result<> result = team.allreduce(std::span(&latest, 1), Reduction::maximum);
  const Time last_possible = (recorder.now() + round_notice + second) / round_period + 1;
  if (result && (latest < own || latest > last_possible)) entry.findings |= wrong_bytes;
  recorder.finish(entry, result);
  return result ? latest : own;
}

}  // namespace

void keep_flushing(const std::stop_token& stop, Recorder& recorder, const Job& job) {
  while (!stop.stop_requested()) {
    Entry& entry = recorder.append({.kind = Kind::flush});
    recorder.finish(entry, job.flush());
    if (entry.cause == Cause::closed) return;
    sleep_for(100 * millisecond);
  }
}

void keep_running_collectives(const Options& options, Time started, Recorder& recorder,
                              const Job& job) {
  constexpr Time rounds_ahead = round_notice / round_period;
  const std::vector<Rank> team = neighbouring_team(recorder.header());
  const bool mixed = options.mixed_collectives > 0;
  MixedRounds mixed_rounds(options, recorder, job);
  const auto prepare = [&](Time number, Context context) -> std::function<void()> {
    if (mixed) return mixed_rounds.prepare(number, context);
    auto group = job.world().subgroup(context, team);
    if (!group) return {};
    return Round(recorder, std::move(*group), number);
  };
  std::map<Time, std::function<void()>> prepared;
  std::list<std::future<void>> running;
  Time next_to_prepare = started / round_period + rounds_ahead + 1;
  if (const auto group =
          mixed ? job.world() : job.world().subgroup(Context{first_round_context - 1}, team);
      group && !job.restarted()) {
    next_to_prepare = agree_on_first_round(recorder, *group, next_to_prepare);
  }
  while (recorder.now() < options.until && !told_to_fail) {
    sleep_for(round_period - recorder.now() % round_period);
    const Time present = recorder.now() / round_period;
    // A group made after its round had begun would be in a context that has had collectives.
    next_to_prepare = std::max(next_to_prepare, present + 1);
    for (; next_to_prepare <= present + rounds_ahead; ++next_to_prepare) {
      const Context context{first_round_context +
                            static_cast<std::uint32_t>(next_to_prepare % (1 << 30))};
      auto round = prepare(next_to_prepare, context);
      if (round && next_to_prepare * round_period < options.until) {
        prepared.emplace(next_to_prepare, std::move(round));
      }
    }
    running.remove_if([](const std::future<void>& round) {
      return round.wait_for(Timeout::zero()) == std::future_status::ready;
    });
    while (!prepared.empty() && prepared.begin()->first <= present) {
      auto round = prepared.extract(prepared.begin());
      if (running.size() == most_rounds_waiting) continue;
      running.push_back(std::async(std::launch::async, std::move(round.mapped())));
    }
  }
}

}  // namespace orrery::faults
