#include <thread>

#include "bootstrap/phrase.hpp"
#include "cli/commands.hpp"
#include "cli/status/views.hpp"
#include "cli/table.hpp"
#include "launch/job_plan.hpp"
#include "launch/output.hpp"
#include "os/socket.hpp"

namespace orrery::cli {
namespace {

constexpr std::size_t command_width = 80;
constexpr std::string_view clear_screen = "\x1b[H\x1b[2J";

struct StatusOptions {
  std::string job;
  std::string agent;
  std::optional<int> rank;
  // These three change only what is printed, so no gain was measured. They are off since one short
  // look suits a person. See journal/seeing-inside.md.
  bool all = false;    ///< For when the summary of a long list hides the entry that matters.
  bool json = false;   ///< For a script that reads the answer.
  bool watch = false;  ///< For seeing whether a job moves. Each look costs its agents a snapshot.
  double interval_seconds = 1;
  double timeout_seconds = 3;

  [[nodiscard]] Duration patience() const { return from_seconds(timeout_seconds); }
};

std::string list_jobs(const std::vector<LocalJob>& jobs) {
  Table table;
  for (const LocalJob& job : jobs) {
    table.add(
        {job.access.name(), fmt::format("agent {}", job.agents.front()),
         job.command.empty() ? "(started by its ranks)" : job.command.substr(0, command_width)});
  }
  std::string text = table.text();
  text.pop_back();
  return text;
}

Outcome<JobAccess> choose_local_job(const std::string& choice) {
  const std::vector<LocalJob> jobs = find_local_jobs();
  std::vector<LocalJob> chosen;
  std::ranges::copy_if(jobs, std::back_inserter(chosen), [&](const LocalJob& job) {
    return choice.empty() || job.answers_to(choice);
  });
  if (chosen.size() == 1) return chosen.front().access;
  if (chosen.empty() && has_agent_of_another_version()) {
    launch::report(
        "a job of yours here is of another version of Orrery, and only that version can read it");
  }
  if (jobs.empty()) return failure("you have no job on this host; for one elsewhere, use --agent");
  if (chosen.empty())
    return failure("'{}' is none of your jobs here:\n{}", choice, list_jobs(jobs));
  return failure("you have {} jobs here; name one, as in `orrery status {}`:\n{}", chosen.size(),
                 chosen.front().access.name(), list_jobs(chosen));
}

Outcome<JobAccess> find_job(const StatusOptions& options) {
  if (options.agent.empty()) return choose_local_job(options.job);
  const auto phrase = bootstrap::given_phrase();
  if (!phrase) return tl::unexpected(phrase.error());
  if (!*phrase) return failure("--agent needs the job's secret in {}", Secret::variable);
  const auto addresses = os::resolve_all(options.agent);
  if (!addresses) return tl::unexpected(addresses.error());
  // An agent listens at only one of its host's addresses.
  std::vector<std::string> reasons;
  for (const wire::NetworkAddress& address : *addresses) {
    auto job = enter_through(address, Secret(**phrase), options.patience());
    if (job || addresses->size() == 1) return job;
    reasons.push_back(fmt::format("at {}, {}", os::to_string(address), job.error()));
  }
  return failure("{}", fmt::join(reasons, "; "));
}

/// The next look then finds a machine that has moved, though all who knew of that may be gone.
void note_successors(JobAccess& job, const std::vector<Response>& responses) {
  for (const Response& response : responses) {
    const wire::AgentId& agent_id = response.agent_id;
    if (agent_id.machine.value >= job.table.machines.size()) continue;
    wire::AgentId& known = job.table.machines[agent_id.machine.value];
    if (agent_id.job == known.job && agent_id.succeeds(known)) known = agent_id;
  }
}

/// False if no agent answered.
bool show(JobAccess& job, const StatusOptions& options) {
  const std::vector<Response> responses = survey(job, options.patience());
  note_successors(job, responses);
  JobSnapshot job_snapshot = JobSnapshot::of(job, responses);
  const std::vector<Finding> findings = diagnose(job_snapshot);
  if (options.rank) job_snapshot.narrow_to({*options.rank});
  const Detail detail = options.all ? Detail::full : Detail::fitting;
  if (options.watch && !options.json)
    fmt::print("{}", ::isatty(STDOUT_FILENO) ? clear_screen : "\n");
  fmt::print("{}", options.json ? as_json(job_snapshot, findings)
                                : as_text(job_snapshot, findings, detail));
  std::fflush(stdout);
  return std::ranges::any_of(job_snapshot.machines,
                             [](const MachineSight& sight) { return sight.header.has_value(); });
}

/// A frozen job is still there to be watched.
bool is_still_here(const JobAccess& job) {
  return std::ranges::any_of(find_local_jobs(),
                             [&](const LocalJob& local) { return local.answers_to(job.name()); });
}

/// Agents that are silent may be frozen, or cut off from this host.
bool has_ended(const JobAccess& job, Duration patience) {
  const auto is_gone = [&](const wire::AgentId& agent_id) {
    return os::is_refused(agent_id.address, Clock::now() + patience);
  };
  return !is_still_here(job) && std::ranges::all_of(job.table.machines, is_gone);
}

int show_status(const StatusOptions& options) {
  auto job = find_job(options);
  if (!job) return launch::fail_with(launch::exit_status::failed, job.error());
  if (!options.watch) return show(*job, options) ? 0 : launch::exit_status::failed;
  while (show(*job, options) || !has_ended(*job, options.patience())) {
    if (std::ferror(stdout) != 0) return launch::exit_status::failed;
    std::this_thread::sleep_for(from_seconds(options.interval_seconds));
  }
  launch::report("the job has ended");
  return 0;
}

}  // namespace

Command add_status_command(CLI::App& orrery) {
  CLI::App* parser = orrery.add_subcommand("status", "Show what a running job is waiting for");
  auto options = std::make_shared<StatusOptions>();
  const auto seconds = CLI::Range(0.01, 3600.0).description("");
  CLI::Option* job = parser->add_option(
      "job", options->job, "Its name, or the process id of its `orrery run`, if you have several");
  parser->add_option("--agent", options->agent, "Any agent of a job elsewhere; needs ORRERY_SECRET")
      ->type_name("HOST:PORT")
      ->excludes(job);
  parser->add_option("--rank", options->rank, "List only what concerns this rank");
  parser->add_flag("--all", options->all, "Don't summarise long lists");
  parser->add_flag("--json", options->json, "Print one line of JSON for each look");
  parser->add_flag("--watch", options->watch, "Look again and again, until the job ends");
  parser->add_option("--interval", options->interval_seconds, "Seconds between looks")
      ->check(seconds)
      ->capture_default_str();
  parser->add_option("--timeout", options->timeout_seconds, "Seconds to wait for an agent")
      ->check(seconds)
      ->capture_default_str();
  return {parser, [options] { return show_status(*options); }};
}

}  // namespace orrery::cli
