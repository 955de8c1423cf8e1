#include "cli/commands.hpp"
#include "cli/doctor/checks.hpp"
#include "cli/table.hpp"
#include "launch/job_plan.hpp"

namespace orrery::cli {
namespace {

using Health = Diagnosis::Health;

const char* name(Health health) {
  if (health == Health::good) return "ok";
  return health == Health::warning ? "warning" : "BROKEN";
}

bool any_is_broken(const std::vector<Diagnosis>& diagnoses) {
  return std::ranges::count(diagnoses, Health::broken, &Diagnosis::health) > 0;
}

int print_diagnoses(const JobShape& job) {
  const HostFacts host = HostFacts::probe(Settings::from_environment().value());
  auto diagnoses = examine(host, job);
  if (!any_is_broken(diagnoses))
    diagnoses.push_back(needs_trial(host, job) ? try_job(job) : try_one_rank());
  Table table;
  for (const Diagnosis& diagnosis : diagnoses) {
    table.add({name(diagnosis.health), diagnosis.subject, diagnosis.finding});
    if (!diagnosis.remedy.empty()) table.add({"", "", diagnosis.remedy});
  }
  fmt::print("{}", table.text(""));
  return any_is_broken(diagnoses) ? launch::exit_status::failed : 0;
}

}  // namespace

Command add_doctor_command(CLI::App& orrery) {
  CLI::App* parser = orrery.add_subcommand("doctor", "Check this host, and say how to mend it");
  auto job = std::make_shared<JobShape>();
  const auto count = CLI::Range(1, UINT16_MAX - 1).description("");
  parser->add_option("--machines", job->machines, "Of the job that you mean to run")
      ->check(count)
      ->capture_default_str();
  parser->add_option("--ranks-per-machine", job->ranks_per_machine, "The same")
      ->check(count)
      ->capture_default_str();
  // With this, the host's limits need to suffice for one machine only. It is off since `orrery run`
  // simulates all machines here unless told otherwise. Give it on a cluster. It changes only the
  // advice, so it has no figure and no journal entry.
  parser->add_flag_callback(
      "--real", [job] { job->on_one_host = false; }, "This host is just one of the machines");
  // The doctor gives this to its own trial job, so the help leaves it out.
  const CLI::Option* is_rank = parser->add_flag(trial_rank_option)->group("");
  return {parser, with_settings(*parser, [job, is_rank](const auto&) {
            return is_rank->count() > 0 ? play_trial_rank() : print_diagnoses(*job);
          })};
}

}  // namespace orrery::cli
