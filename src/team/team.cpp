// The calls of orrery/team.hpp: they check their arguments, and leave the rest to the driver.
#include "orrery/team.hpp"

#include <fmt/format.h>

#include "rank/api/errors.hpp"
#include "rank/memory/arena.hpp"
#include "team/default_budget.hpp"
#include "team/driver.hpp"

namespace orrery {
namespace {

using rank::error;
using rank::within_memory;

static_assert(static_cast<int>(TeamOutcome::too_few_members) ==
              static_cast<int>(team::Ending::too_few_members));

int count_ranks(const Job& job, const auto& is_chosen_machine) {
  int count = 0;
  for (Rank rank; rank.value < job.world().size(); ++rank.value) {
    count += is_chosen_machine(job.machine_of(rank)) ? 1 : 0;
  }
  return count;
}

TeamPlan with_defaults(TeamPlan plan, const Job& job) {
  if (plan.slots == 0) {
    const char* spares = std::getenv(wire::spare_machines_variable);
    const int working = job.machine_count() - (spares != nullptr ? std::atoi(spares) : 0);
    plan.slots = count_ranks(job, [&](int machine) { return machine < working; });
  }
  if (plan.fewest_slots == 0) plan.fewest_slots = plan.slots;
  if (plan.checkpoint_bytes == 0) {
    const int own = job.machine_of(job.world().rank());
    // The join has made the arena. A shard that goes only to disk takes none of it.
    const auto arena = rank::Arena::of_this_process(Operation::join).value()->bytes().size();
    plan.checkpoint_bytes =
        team::default_budget(count_ranks(job, [&](int machine) { return machine == own; }),
                             plan.copies == 0 ? UINT64_MAX : arena);
    // A state that fits without a folder also fits with one, where the memory can bear that.
    if (plan.copies > 1 && !team::checkpoint_folder().empty()) {
      plan.checkpoint_bytes += plan.checkpoint_bytes / 2 / plan.copies;
    }
  }
  return plan;
}

Result<> check(const TeamPlan& plan, int rank_count) {
  const auto refuse = [](const std::string& why) {
    return error(Operation::join, Cause::bad_argument, why);
  };
  if (plan.slots < 1 || plan.slots > rank_count) {
    return refuse(
        fmt::format("the plan has {} slots, and the job {} ranks", plan.slots, rank_count));
  }
  if (plan.fewest_slots < 1 || plan.fewest_slots > plan.slots) {
    return refuse(fmt::format("fewest_slots is not from 1 to {}", plan.slots));
  }
  if (plan.copies < (team::checkpoint_folder().empty() ? 1 : 0)) {
    return refuse("the plan must have at least one copy, or none with --checkpoint-folder");
  }
  if (plan.rack < -1) return refuse("racks are numbered from 0");
  if (plan.patience <= Timeout::zero()) return refuse("the plan's patience must be positive");
  return {};
}

}  // namespace

Generation::Generation(std::unique_ptr<team::Attempt> attempt) : attempt_(std::move(attempt)) {}
Generation::Generation(Generation&& other) noexcept = default;

Generation& Generation::operator=(Generation&& other) noexcept {
  Generation previous(std::move(other));
  std::swap(attempt_, previous.attempt_);
  return *this;
}

Generation::~Generation() {
  if (!attempt_) return;
  if (attempt_->driver->inherited()) {
    std::ignore = attempt_.release();
  } else {
    attempt_->driver->await_disk_for_grace(attempt_->view.get());
    revoke();
  }
}

std::uint32_t Generation::number() const {
  return attempt_->view->number;
}

Group Generation::group() const {
  return attempt_->endpoint->group();
}

const Endpoint& Generation::endpoint() const {
  return attempt_->endpoint->endpoint();
}

std::uint64_t Generation::step() const {
  return attempt_->first_step;
}

std::span<const Shard> Generation::shards() const {
  return attempt_->shards;
}

Result<> Generation::save(std::uint64_t step, ConstBytes state) {
  return within_memory(Operation::group, [&]() -> Result<> {
    if (step <= attempt_->last_step) {
      return error(Operation::group, Cause::bad_argument,
                   fmt::format("step {} is not after step {}", step, attempt_->last_step));
    }
    return attempt_->driver->save(*attempt_, {step}, state);
  });
}

Result<bool> Generation::wants_save() {
  auto wanted =
      within_memory(Operation::group, [&] { return attempt_->driver->wants_save(*attempt_); });
  if (!wanted) revoke();  // The others may have had an answer, and would wait for this rank.
  return wanted;
}

std::uint64_t Generation::confirmed() const {
  return *attempt_->confirmed_step;
}

std::uint64_t Generation::on_disk() const {
  return attempt_->crew ? attempt_->crew->safe_step.load() : 0;
}

Result<std::uint64_t> Generation::agree(std::uint64_t bits) {
  return within_memory(Operation::group, [&] { return attempt_->driver->agree(*attempt_, bits); });
}

void Generation::revoke() {
  attempt_->driver->revoke(*attempt_->view);
}

Result<> Generation::finish() {
  return within_memory(Operation::group, [&] { return attempt_->driver->finish(*attempt_); });
}

Result<Team> Team::join(const TeamPlan& plan) {
  return within_memory(Operation::join, [&]() -> Result<Team> {
    auto job = Job::join();
    if (!job) return tl::unexpected(job.error());
    const TeamPlan whole = with_defaults(plan, *job);
    auto all_ranks = check(whole, job->world().size()).and_then([&] {
      return job->world().with_context(wire::team_control_context);
    });
    if (!all_ranks) return tl::unexpected(all_ranks.error());
    auto launcher = team::reach_launcher();
    if (!launcher) return error(Operation::join, Cause::system, launcher.error());
    const std::shared_ptr<team::Driver> driver(
        new team::Driver(std::move(*job), std::move(*all_ranks), whole, std::move(*launcher)),
        [](team::Driver* unused) {
          if (!unused->inherited()) delete unused;
        });
    Team team(driver);
    return driver->start().map([&] { return std::move(team); });
  });
}

Team::Team(std::shared_ptr<team::Driver> driver) : driver_(std::move(driver)) {}
Team::Team(Team&& other) noexcept = default;

Team& Team::operator=(Team&& other) noexcept {
  Team previous(std::move(other));
  std::swap(driver_, previous.driver_);
  return *this;
}

Team::~Team() {
  if (driver_ && !driver_->inherited()) driver_->stop();
}

Result<Generation> Team::next() {
  return within_memory(Operation::join, [&] {
    return driver_->next().map(
        [](std::unique_ptr<team::Attempt> attempt) { return Generation(std::move(attempt)); });
  });
}

TeamOutcome Team::outcome() const {
  const team::Ending ending = driver_->outcome();
  if (ending == team::Ending::keeps_crashing) return TeamOutcome::no_progress;
  if (ending == team::Ending::folder_unusable) return TeamOutcome::checkpoint_lost;
  return static_cast<TeamOutcome>(ending);
}

}  // namespace orrery
