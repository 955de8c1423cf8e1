#include "bootstrap/placement.hpp"

#include <fcntl.h>

#include <mutex>
#include <thread>

#include "base/lasting.hpp"
#include "base/settings.hpp"
#include "bootstrap/agent_process.hpp"
#include "bootstrap/outside_job.hpp"
#include "bootstrap/phrase.hpp"
#include "ipc/local_socket.hpp"

namespace orrery::bootstrap {
namespace {

/// A round is lost only to an agent that is between taking its name and listening, or exiting.
constexpr Duration election_patience = 2s;
constexpr Duration election_pause = 10ms;

struct History {
  std::mutex mutex;
  std::optional<Placement> latest;                 ///< Where further endpoints go.
  std::optional<Outcome<Placement>> through_pmix;  ///< The ranks meet only once.
};

History& history() {
  static Lasting<History> instance;
  return *instance;
}

Outcome<Placement> place_under_launcher(std::string agent_name) {
  const auto phrase = read_variable(Secret::variable);
  const auto slot = parse_count(read_variable(variable::slot).value_or(""));
  if (!phrase || !slot || *slot >= wire::slot_limit) {
    return failure("{} is set, but {} or {} is not as `orrery run` left it", variable::agent_name,
                   Secret::variable, variable::slot);
  }
  return Placement{std::move(agent_name),
                   Secret(*phrase),
                   {static_cast<std::uint16_t>(*slot)},
                   read_variable(variable::restarted) == "1",
                   true};
}

/// Starts the agent of a job that has one machine, and a rank in `slot` if that is one.
Outcome<Placement> start_sole_agent(const AgentPost& post, const Secret& secret, wire::Slot slot,
                                    Cores cores, int errors, std::vector<pid_t> awaited = {}) {
  const auto settings = Settings::from_environment();
  if (!settings) return tl::unexpected(settings.error());
  wire::JobTable table{.machines = {post.new_agent_id({})},
                       .settings = SharedSettings::of(*settings)};
  table.machines[0].job = random_value<std::uint64_t>();
  if (slot != wire::no_slot) table.ranks.push_back({.slot = slot});
  return start_detached_agent({.post = post,
                               .table = table,
                               .secret = secret,
                               .cores = std::move(cores),
                               .layout = polling_is_requested() ? wire::CoreLayout::spare
                                                                : wire::CoreLayout::unknown,
                               .errors = errors,
                               .rank_processes = std::move(awaited)})
      .map([&](const Descriptor&) {
        return Placement{post.name, secret, slot};
      });
}

/// An agent for this process alone. Without the user's secret, nobody else could talk to it.
Outcome<Placement> place_alone(wire::Slot slot) {
  const auto given = given_phrase();
  if (!given) return tl::unexpected(given.error());
  const std::optional<std::string>& phrase = *given;
  // A process that opens an endpoint before it joins has two agents, and they must be able to talk.
  static const Lasting own_phrase(random_phrase());
  const int errors = ::fcntl(STDERR_FILENO, F_GETFD) == 0 ? STDERR_FILENO : null_device;
  return choose_listen_address(phrase ? Reach::network : Reach::this_host)
      .and_then(AgentPost::open)
      .and_then([&](const AgentPost& post) {
        return start_sole_agent(post, Secret(phrase.value_or(*own_phrase)), slot, {}, errors,
                                {::getpid()});
      });
}

/// The same in every process of the job on this host. It can't be guessed without the secret, but
/// any user can see it while it is in use, and take it afterwards.
std::string name_shared_agent(const OutsideJob& job, const Secret& secret) {
  const std::string identity =
      fmt::format("{} {} {} {} {}", wire::version, ::geteuid(), host_name(), job.name,
                  read_variable(variable::listen).value_or(""));
  const Proof digest = secret.prove("agent's name", {std::as_bytes(std::span{identity})});
  return fmt::format("orrery-{:02x}", fmt::join(digest, ""));
}

Outcome<Placement> start_agent_of_host(const OutsideJob& job, const Secret& secret,
                                       const AgentPost& post) {
  // A launcher has probably confined this process to one core.
  return start_sole_agent(post, secret, wire::no_slot, job.name.empty() ? Cores{} : all_cores(),
                          null_device);
}

/// Whoever takes the name starts the agent, and the others find it there. If another user holds
/// the name, each process starts an agent of its own, and they talk as separate hosts would.
Outcome<Placement> place_at_shared_agent(const OutsideJob& job, const Secret& secret) {
  const std::string name = name_shared_agent(job, secret);
  const auto start = [&](const AgentPost& post) { return start_agent_of_host(job, secret, post); };
  const Instant deadline = Clock::now() + election_patience;
  for (bool last_round = false; !last_round; std::this_thread::sleep_for(election_pause)) {
    last_round = Clock::now() >= deadline;
    if (auto listener = ipc::listen_locally(name)) {
      ipc::PublicSocket ranks(std::move(*listener));
      auto network = choose_listen_address(job.reach).and_then(os::open_agent_sockets);
      if (!network) return tl::unexpected(network.error());
      return start({name, std::move(ranks), std::move(*network)});
    }
    if (ipc::connect_locally(name, election_pause)) return Placement{name, secret};
  }
  return choose_listen_address(job.reach).and_then(AgentPost::open).and_then(start);
}

Outcome<Placement> find_place_as_rank() {
  const auto job = OutsideJob::detect();
  if (job && job->has_pmix) {
    auto& placement = history().through_pmix;
    if (!placement) placement = place_through_pmix();
    return *placement;
  }
  if (job && job->has_several_tasks) {
    return failure("the tasks of this step can't find each other; use `srun --mpi=pmix`");
  }
  return check_alone_under_pmi().and_then([] { return place_alone(wire::Slot{0}); });
}

/// Among programs started by hand, those that share a secret count as one job.
Outcome<Placement> find_place_as_endpoint() {
  const auto job = OutsideJob::detect();
  if (!job && !read_variable(Secret::variable)) return place_alone(wire::no_slot);
  return find_shared_secret().and_then([&](const Secret& secret) {
    return place_at_shared_agent(job.value_or(OutsideJob{}), secret);
  });
}

Placement without_slot(Placement placement) {
  placement.slot = wire::no_slot;
  return placement;
}

Placement remember(const Placement& placement) {
  history().latest = placement;
  return placement;
}

}  // namespace

void withdraw_rank(std::string_view reason) {
  if (read_variable(variable::agent_name)) return;
  const std::scoped_lock lock(history().mutex);
  const auto job = OutsideJob::detect();
  auto& placement = history().through_pmix;
  if (job && job->has_pmix && !placement) placement = withdraw_through_pmix(reason);
}

Outcome<Placement> place_rank() {
  if (auto name = read_variable(variable::agent_name)) return place_under_launcher(*name);
  const std::scoped_lock lock(history().mutex);
  return find_place_as_rank().map(remember);
}

Outcome<Placement> place_endpoint() {
  if (auto name = read_variable(variable::agent_name)) {
    return place_under_launcher(*name).map(without_slot);
  }
  const std::scoped_lock lock(history().mutex);
  const auto& latest = history().latest;
  if (latest && ipc::connect_locally(latest->agent_name, election_patience)) {
    return without_slot(*latest);
  }
  return find_place_as_endpoint().map(remember);
}

Outcome<Placement> place_beside(const Placement& first) {
  if (first.has_launcher || ipc::connect_locally(first.agent_name, election_patience))
    return without_slot(first);
  return place_endpoint().map([&](Placement placement) {
    placement.launched_as = first.launched_as;
    placement.mpi_has_only_self = first.mpi_has_only_self;
    return placement;
  });
}

}  // namespace orrery::bootstrap
