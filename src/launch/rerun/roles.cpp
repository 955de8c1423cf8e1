#include "launch/rerun/roles.hpp"

#include <fcntl.h>
#include <wordexp.h>

#include <sstream>

#include "base/proc_files.hpp"
#include "base/settings.hpp"
#include "bootstrap/environment.hpp"

namespace orrery::launch {
namespace {

using bootstrap::read_variable;

/// A steward gets this long beyond the grace, to end its attempt and tell the others why.
constexpr double steward_slack_seconds = 3;

Outcome<std::vector<std::string>> split_as_shell_does(const std::string& line) {
  wordexp_t parts{};
  if (::wordexp(line.c_str(), &parts, WRDE_NOCMD) != 0)
    return failure("--rerun-command takes a program and its arguments; quote any of |&;<>(){{}}");
  std::vector<std::string> words(parts.we_wordv, parts.we_wordv + parts.we_wordc);
  ::wordfree(&parts);
  if (words.empty()) return failure("--rerun-command names no program");
  return words;
}

}  // namespace

std::string Assignment::text() const {
  return fmt::format("{} {} {} {} {} {} {} {}", course.attempt, course.places,
                     course.ranks_per_machine, place, meet, part.machine, part.meeting_point,
                     part.notes);
}

std::vector<std::string> own_arguments() {
  return proc::entries_of(proc::open("/proc/self/cmdline"));
}

bool has_rerun_role() {
  return read_variable(rerun_variable::host).has_value();
}

tl::expected<JobPlan, Failure> plan_stewards(JobPlan plan) {
  Options& options = plan.options;
  if (!options.rerun_command.empty()) {
    const auto words = split_as_shell_does(options.rerun_command);
    if (!words) return tl::unexpected(Failure{exit_status::bad_usage, words.error()});
    if (const auto found = find_program_to_run(words->front()); !found)
      return tl::unexpected(found.error());
  }
  options.command = own_arguments();
  options.on_failure = FailurePolicy::recover;
  options.ranks_per_machine = 1;
  options.binding = Binding::none;
  options.checkpoint_folder.clear();
  options.grace_seconds += steward_slack_seconds;
  plan.program = proc::own_program();
  plan.folder = name_folder();
  ::setenv(rerun_variable::folder, plan.folder.c_str(), 1);
  plan.environment_of_stewards = bootstrap::Environment::of_this_process();
  forget_settings_of_program();
  plan.settings = SharedSettings::of(Settings::from_environment().value());
  plan.is_traced = false;
  for (LocalMachine& machine : plan.local_machines) machine.cores = {};
  return plan;
}

void forget_settings_of_program() {
  for (const SettingDescription& setting : setting_descriptions()) {
    if (setting.name != "error_deadline") ::unsetenv(setting.variable().c_str());
  }
  ::unsetenv(bootstrap::variable::poll);
}

Outcome<Options> take_options_of_attempt(Options options) {
  int attempt = 0;
  AttemptPart part{.machines_on_host = options.machine_index ? 1 : options.machines};
  std::istringstream(read_variable(rerun_variable::assignment).value_or("")) >> attempt >>
      options.machines >> options.ranks_per_machine >> options.machine_index.emplace() >>
      options.meet >> part.machine >> part.meeting_point >> part.notes;
  for (const int inherited : {part.meeting_point, part.notes})
    ::fcntl(inherited, F_SETFD, FD_CLOEXEC);
  part.folder = folder_of_attempts(part.machine);
  options.attempt = part;
  options.listen = read_variable(rerun_variable::host).value_or("");
  options.on_failure = FailurePolicy::stop;
  options.spare_machines = 0;
  options.rejoin = options.secret_file = "";
  for (const char* name :
       {rerun_variable::host, rerun_variable::folder, rerun_variable::assignment})
    ::unsetenv(name);
  const std::string later = std::exchange(options.rerun_command, {});
  if (attempt == 1 || later.empty()) return options;
  return split_as_shell_does(later).map([&](std::vector<std::string> words) {
    options.command = std::move(words);
    return options;
  });
}

std::filesystem::path folder_of_attempts(int machine) {
  return fmt::format("{}/{}", read_variable(rerun_variable::folder).value(), machine);
}

}  // namespace orrery::launch
