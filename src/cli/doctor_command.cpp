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

int print_diagnoses(const JobShape& job) {
  const auto diagnoses = examine(HostFacts::probe(Settings::from_environment().value()), job);
  Table table;
  for (const Diagnosis& diagnosis : diagnoses) {
    table.add({name(diagnosis.health), diagnosis.subject, diagnosis.finding});
    if (!diagnosis.remedy.empty()) table.add({"", "", diagnosis.remedy});
  }
  fmt::print("{}", table.text(""));
  const bool broken = std::ranges::count(diagnoses, Health::broken, &Diagnosis::health) > 0;
  return broken ? launch::exit_status::failed : 0;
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
  return {parser, with_settings(*parser, [job](const auto&) { return print_diagnoses(*job); })};
}

}  // namespace orrery::cli
