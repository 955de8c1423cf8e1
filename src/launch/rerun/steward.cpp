// The process that stands for one machine of a job under `--on-failure rerun`.
//
// The stewards are a team, with a slot for each machine that can be reached. So the team's quorum
// decides which side of a cut goes on. In each generation they call the roll again and again, which
// renews their leases, and tells them when to stop an attempt and who takes part in the next.
#include <sys/prctl.h>

#include "core/laggards/laggards.hpp"
#include "launch/children.hpp"
#include "launch/output.hpp"
#include "launch/rerun/attempt.hpp"
#include "launch/signals.hpp"
#include "launch/thread.hpp"
#include "orrery/team.hpp"
#include "os/handshake.hpp"
#include "wire/snapshot.hpp"
#include "wire/team_note.hpp"

namespace orrery::launch {
namespace {

/// It is twice as long while an attempt runs well, as each call takes time from the ranks.
constexpr TimeLimit roll_interval = 100ms + at_most(150ms);
constexpr int rolls_per_comparison = 6;

int number_in(const char* variable) {
  return std::stoi(bootstrap::read_variable(variable).value());
}

class Steward {
 public:
  explicit Steward(const Options& options) : options_(options), attempt_(options, own_.machine) {
    const std::string host = bootstrap::read_variable(rerun_variable::host).value();
    meeting_point_ = or_exit(os::resolve(host.substr(0, host.find(','))).and_then(os::listen_at));
    own_.meeting = or_exit(os::local_address(meeting_point_));
    // One that comes back may have been given other options, and must never found the job anew.
    if (options.rejoin.empty() && number_in(bootstrap::variable::restarted) == 0) {
      own_.course = {.places = options.machines - options.spare_machines,
                     .ranks_per_machine = options.ranks_per_machine,
                     .reruns_left = options.reruns};
      own_.is_founder = 1;
    }
  }

  int run() {
    forget_settings_of_program();
    ::setenv(wire::team_stateless_variable, "1", 1);
    or_exit(start_thread([this] { attempt_.watch(); })).detach();
    auto team = or_exit(Team::join({.slots = machines_,
                                    .fewest_slots = std::max(own_.course.places, 1),
                                    .copies = 1,
                                    .patience = from_seconds(options_.meeting_seconds)})
                            .map_error(&Error::message));
    while (auto generation = team.next()) {
      serve(*generation);
      attempt_.insist_on_lease();
    }
    return team.outcome() == TeamOutcome::finished ? 0 : exit_status::failed;
  }

 private:
  /// A call grants a lease from the start of the call before, and every other steward has begun a
  /// call since then. So a steward knows when all leases end, unless it has missed a generation.
  /// None is granted for an attempt that lacks a machine, so further generations cost no time.
  void serve(Generation& generation) {
    if (generation.number() != std::exchange(generation_, generation.number()) + 1)
      granted_at_ = Clock::now();
    const Duration time_to_die = 500ms + attempt_lease / 100;
    const Instant leases_end = granted_at_ + attempt_lease + time_to_die;
    const Group group = generation.group();
    if (options_.verbose && group.rank() == Rank{0})
      report(
          fmt::format("generation {} of the stewards has {} machines", generation_, group.size()));
    std::vector<RollEntry> roll(group.size());
    Ruling ruling;
    Instant called_at;
    for (int calls = 0;; ++calls) {
      const Instant before = std::exchange(called_at, Clock::now());
      attempt_.describe(own_);
      // If every founder is here to say what it runs, no lease matters.
      own_.leases_are_over = called_at >= leases_end ||
                             std::ranges::any_of(roll, &RollEntry::leases_are_over) ||
                             std::ranges::count(roll, 1, &RollEntry::is_founder) == machines_;
      if (calls > 0 && (own_.leases_are_over || !ruling.lacks_a_machine)) granted_at_ = called_at;
      if (!group.allgather(bytes_of(own_), std::span(roll))) return;
      ruling = rule_on(roll, generation_);
      if (calls == 0) continue;
      if (!ruling.lacks_a_machine || ruling.step == Ruling::Step::begin)
        attempt_.renew_lease(before + attempt_lease);
      follow(ruling, roll, group.rank().value);
      if (ruling.step == Ruling::Step::end && ruling.outcome == 0) return (void)generation.finish();
      if (calls % rolls_per_comparison == 0 && std::ssize(roll) > ruling.course.places &&
          !compare_paces(group, roll))
        return;
      const bool is_calm =
          ruling.step == Ruling::Step::wait && std::ranges::any_of(roll, &RollEntry::runs);
      std::this_thread::sleep_for((is_calm ? 2 : 1) * roll_interval.get());
    }
  }

  void follow(const Ruling& ruling, std::span<const RollEntry> roll, std::size_t own_index) {
    using enum Ruling::Step;
    if (own_.course.attempt != ruling.course.attempt) own_.place = RollEntry::none;
    own_.course = ruling.course;
    own_.outcome = static_cast<std::int16_t>(ruling.outcome);
    if (ruling.step == stop) attempt_.stop(ruling.lacks_a_machine);
    if (ruling.step == end && ruling.outcome != 0) attempt_.end_job(ruling.outcome);
    if (ruling.options_differ && own_index == 0)
      report("--ranks-per-machine, --spare-machines and --reruns must be the same on all machines");
    if (ruling.step != begin) return;
    if (own_index == 0 && ruling.course.attempt > 1) announce(ruling, roll);
    const auto place = std::ranges::find(ruling.roster, own_index);
    if (place == ruling.roster.end()) return;
    own_.place = static_cast<int>(place - ruling.roster.begin());
    const RollEntry& first = roll[ruling.roster.front()];
    const Proof key = job_secret_.prove("attempt", {bytes_of(first.nonce), bytes_of(own_.course)});
    const std::string phrase = fmt::format("{:02x}", fmt::join(key, ""));
    attempt_secret_ = Secret(phrase);
    attempt_.start({.course = own_.course,
                    .place = own_.place,
                    .meet = os::to_string(first.meeting),
                    .part = {.machine = own_.machine, .meeting_point = meeting_point_.get()}},
                   phrase);
  }

  static void announce(const Ruling& ruling, std::span<const RollEntry> roll) {
    std::string text = fmt::format(
        "{}; starting attempt {}",
        ruling.lacks_a_machine ? "a machine is lost"
                               : fmt::format("the job has failed with status {}", ruling.failure),
        ruling.course.attempt);
    for (int place = 0; const std::size_t index : ruling.roster) {
      if (roll[index].machine != place++)
        text += fmt::format(", with machine {} as machine {}", roll[index].machine, place - 1);
    }
    report(text);
  }

  /// The first steward gets each agent's snapshot, and tells all what share each has lost.
  Result<> compare_paces(const Group& group, std::span<const RollEntry> roll) {
    const std::vector<std::byte> pace = fetch_pace().value_or(std::vector<std::byte>{});
    std::vector<ReceivedParcel> parcels;
    const auto gathered =
        group.start_sparse_exchange(std::array{Parcel{Rank{0}, pace}}, parcels).wait();
    if (!gathered) return tl::unexpected(gathered.error());
    std::vector<wire::Pace> paces(own_.course.places);
    for (const ReceivedParcel& parcel : parcels) {
      const std::size_t place = roll[parcel.source.value].place;
      const auto snapshot = wire::Snapshot::decode(parcel.data);
      if (snapshot && place < paces.size()) paces[place] = snapshot->pace;
    }
    const core::Verdict verdict = core::find_laggards(paces);
    std::vector shares(paces.size(), verdict.waiting ? 0.0 : -1.0);
    for (const core::Laggard& laggard : verdict.laggards) {
      double& share = shares[laggard.machine];
      if (laggard.is_fault_of_machine()) share = std::max(share, laggard.share);
    }
    return group.broadcast(Rank{0}, std::span(shares)).map([&] {
      if (own_.place < 0 || shares[own_.place] < 0) return;
      lost_shares_ += shares[own_.place];
      own_.slowness = static_cast<std::uint8_t>(std::lround(10 * lost_shares_ / ++comparisons_));
    });
  }

  Outcome<std::vector<std::byte>> fetch_pace() {
    const auto agent = attempt_.agent();
    if (!agent) return {};
    const Instant deadline = Clock::now() + roll_interval;
    return os::dial_and_greet(*agent, attempt_secret_, {wire::Purpose::snapshot}, deadline)
        .and_then([&](const Descriptor& socket) { return os::receive_reply(socket, deadline); })
        .and_then(wire::Snapshot::decode)
        .map([](const wire::Snapshot& all) {
          return wire::Snapshot{.endpoints = all.endpoints, .pace = all.pace}.encode();
        });
  }

  const Options& options_;
  const Secret job_secret_{bootstrap::read_variable(Secret::variable).value()};
  const int machines_ = number_in(bootstrap::variable::size);
  Secret attempt_secret_;
  RollEntry own_{.nonce = random_value<std::uint64_t>(),
                 .machine = number_in(bootstrap::variable::machine)};
  Attempt attempt_;
  Descriptor meeting_point_;
  std::uint32_t generation_ = 0;
  Instant granted_at_ = Instant::min();  ///< No lease dates from later.
  double lost_shares_ = 0;
  int comparisons_ = 0;
};

}  // namespace

void serve_as_steward(const Options& options) {
  ::prctl(PR_SET_NAME, "orrery-steward");
  const sigset_t signals = handled_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ::signal(SIGPIPE, SIG_IGN);
  adopt_orphans();
  // Its thread never ends, so it is never destroyed.
  Steward steward(options);
  const int status = steward.run();
  kill_descendants();
  ::_exit(status);
}

}  // namespace orrery::launch
