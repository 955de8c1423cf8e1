#include <fmt/format.h>

#include "base/spelling.hpp"
#include "bootstrap/agent_process.hpp"
#include "bootstrap/environment.hpp"
#include "cli/commands.hpp"
#include "launch/hosts/hosts.hpp"
#include "launch/output.hpp"
#include "launch/rerun/roles.hpp"
#include "launch/run.hpp"

namespace orrery::cli {
namespace {

constexpr double seconds_limit = 1e6;

/// `words` name the field's values in order, from 0.
template <typename Value>
CLI::Option* add_choice(CLI::App& parser, const std::string& name, Value& field,
                        const std::vector<std::string>& words, const std::string& meaning) {
  const auto store = [&field, words](const std::string& word) {
    field = static_cast<Value>(std::ranges::find(words, word) - words.begin());
  };
  const auto complain = [words](const std::string& word) -> std::string {
    if (std::ranges::count(words, word) > 0) return "";
    return fmt::format("{} is not one of: {}{}", word, fmt::join(words, ", "),
                       suggestion(word, words));
  };
  return parser.add_option_function<std::string>(name, store, meaning)
      ->check(complain)
      ->type_name(fmt::to_string(fmt::join(words, "|")))
      ->default_str(words[static_cast<std::size_t>(field)]);
}

template <typename Number>
CLI::Option* add_amount(CLI::App& parser, const std::string& name, Number& field, Number limit,
                        const std::string& meaning) {
  return parser.add_option(name, field, meaning)
      ->check(CLI::Range(Number{0}, limit).description(""))
      ->capture_default_str();
}

void add_failure_options(CLI::App& parser, launch::Options& options) {
  parser.option_defaults()->group("Failures");
  add_choice(parser, "--on-failure", options.on_failure,
             {"stop", "continue", "restart", "recover", "rerun"},
             "What to do when a rank or an agent dies");
  add_amount(parser, "--spare-machines", options.spare_machines, INT_MAX,
             "How many of the machines stand by, under recover or rerun");
  add_amount(parser, "--reruns", options.reruns, INT_MAX,
             "How often to rerun a program that fails with no machine lost");
  parser.add_option("--rerun-command", options.rerun_command, "The command line of later attempts")
      ->type_name("'PROGRAM ARGS'");
  add_amount(parser, "--restarts-per-minute", options.restarts_per_minute, INT_MAX,
             "For each rank and agent; one more failure stops the job");
  add_amount(parser, "--grace", options.grace_seconds, seconds_limit,
             "Seconds from asking ranks to end until killing them");
  parser
      .add_option("--checkpoint-folder", options.checkpoint_folder,
                  "Where a Team keeps checkpoints for a later job; all machines must share it")
      ->type_name("DIR")
      ->transform([](const std::string& path) {
        std::error_code error;
        const auto absolute = std::filesystem::absolute(path, error);
        if (error) throw CLI::ValidationError(fmt::format("'{}' is no path", path));
        return absolute.string();
      });
}

void add_core_options(CLI::App& parser, launch::Options& options) {
  parser.option_defaults()->group("Cores");
  add_amount(parser, "--cores-per-machine", options.cores_per_machine, INT_MAX,
             "0 gives each machine an equal share; the agent gets what the ranks leave");
  add_amount(parser, "--cores-per-rank", options.cores_per_rank, INT_MAX, "For ranks with threads")
      ->check(CLI::PositiveNumber.description(""));
  add_choice(parser, "--bind", options.binding, {"core", "machine", "none"},
             "Pin each rank to a core, to its machine's cores, or not at all")
      ->envname(bootstrap::variable::bind);
  parser.add_flag("--poll", options.poll, "Poll even if the agent has no cores of its own")
      ->envname(bootstrap::variable::poll);
}

void add_real_machine_options(CLI::App& parser, launch::Options& options) {
  parser.option_defaults()->group("Real machines (run the command once on each)");
  parser.add_option("--machine-index", options.machine_index, "Which machine this is, from 0");
  parser.add_option("--meet", options.meet, "Where machine 0 waits for the others")
      ->type_name("HOST:PORT");
  parser.add_option("--rejoin", options.rejoin, "Enter a running job through any live agent")
      ->type_name("HOST:PORT");
  parser.add_option("--listen", options.listen, "The agent's interfaces or addresses")
      ->type_name("HOST[:PORT],...");
  parser.add_option("--secret-file", options.secret_file, "Instead of ORRERY_SECRET")
      ->type_name("FILE");
  add_amount(parser, "--meet-timeout", options.meeting_seconds, seconds_limit,
             "Seconds to wait for the other machines");
}

void add_host_options(CLI::App& parser, launch::Options& options, const std::string& version) {
  parser.option_defaults()->group("Many hosts (one command starts them all)");
  auto* hosts = parser.add_option("--hosts", "Such as a,b:4,n[01-04]")->type_name("LIST");
  auto* file = parser.add_option("--hostfile", "As for mpirun or srun")->type_name("FILE");
  file->check(CLI::ExistingFile.description(""))->excludes(hosts);
  for (CLI::Option* each : {hosts, file}) each->excludes("--machine-index", "--rejoin");
  parser.add_option("--ssh", options.ssh, "Instead of plain ssh, or of srun in a Slurm allocation")
      ->type_name("'ssh OPTIONS'");
  // The starting command gives these to the hosts.
  parser.option_defaults()->group("");
  parser.add_option("--deputy-of")->each([&options, version](const std::string& theirs) {
    options.has_deputy = true;
    if (theirs != version)
      throw CLI::ValidationError("this is Orrery " + version + ", not " + theirs);
  });
  parser.add_option("--remark-key", options.remark_key);
  parser.add_option("--input-file", options.input_file);
  parser.add_flag_callback("--terminal", launch::pretend_terminal);
  parser.option_defaults()->group("Options");
}

/// Reads the hosts, if any are given, and works out what their launchers are told.
Outcome<> adopt_hosts(const CLI::App& parser, launch::Options& options,
                      const std::string& version) {
  const CLI::Option* source = parser[parser.count("--hosts") > 0 ? "--hosts" : "--hostfile"];
  if (source->empty()) return {};
  std::stringstream text(source->results()[0]);
  if (source->check_lname("hostfile")) text << std::ifstream(std::exchange(text, {}).str()).rdbuf();
  const bool has_ranks = parser.count("--ranks-per-machine") > 0;
  auto hosts =
      launch::read_hosts(text, has_ranks ? std::optional(options.ranks_per_machine) : std::nullopt);
  if (!hosts) return failure("{}: {}", source->get_name(), hosts.error());
  if (parser.count("--machines") == 0) options.machines = static_cast<int>(hosts->size());
  if (std::cmp_greater(options.machines, hosts->size()))
    return failure("--machines exceeds the hosts");
  options.hosts.assign(hosts->begin(), hosts->begin() + std::max(options.machines, 1));
  options.machine_index = 0;

  // The name by which the user knows the folder is the likeliest to hold on other hosts.
  std::error_code error;
  options.folder = bootstrap::read_variable("PWD").value_or("");
  if (!options.folder.starts_with('/') || !std::filesystem::equivalent(options.folder, ".", error))
    options.folder = std::filesystem::current_path();
  // Any host may have to read a later attempt's input from its start.
  const auto input = std::filesystem::canonical("/dev/stdin", error);
  if (options.on_failure == launch::FailurePolicy::rerun && is_regular_file(input, error))
    options.input_file = input;

  auto& words = options.words_for_hosts;
  words = {"--deputy-of", version, "--machines", std::to_string(options.machines)};
  options.remark_key = bootstrap::random_phrase();
  words.push_back("--remark-key=" + options.remark_key);
  if (!options.input_file.empty()) words.push_back("--input-file=" + options.input_file);
  if (::isatty(STDOUT_FILENO) != 0) words.emplace_back("--terminal");
  // Settings travel in the environment, and the others have done their work here.
  const std::set<std::string> kept{
      "--hosts", "--hostfile",    "--ssh",      "--machines", "--ranks-per-machine",
      "--meet",  "--secret-file", "--settings", "--trace",    "command"};
  for (const CLI::Option* option : parser.get_options()) {
    if (!option->empty() && !kept.contains(option->get_name()) && !option->results().back().empty())
      words.push_back(option->get_name() + "=" + option->results().back());
  }
  words.emplace_back("--");
  words.insert(words.end(), options.command.begin(), options.command.end());
  return {};
}

}  // namespace

void add_launch_options(CLI::App& parser, launch::Options& options) {
  parser.add_option("--machines", options.machines, "Simulated on this host, unless they are real")
      ->capture_default_str();
  parser.add_option("--ranks-per-machine", options.ranks_per_machine, "Processes on each machine")
      ->capture_default_str();
  add_choice(parser, "--pmix", options.pmix, {"auto", "on", "off"},
             "Host the servers for PMIx and PMI that MPI programs need");
  add_choice(parser, "--mpi-transport", options.mpi_transport, {"auto", "open-mpi", "orrery"},
             "What carries MPI's messages. With auto it is Orrery, if that fits the MPI library")
      ->take_last();
  parser.add_flag("-v,--verbose", options.verbose, "Print process ids and the agents' addresses");
  add_failure_options(parser, options);
  add_core_options(parser, options);
  add_real_machine_options(parser, options);
  parser.option_defaults()->group("Options");
}

Command add_run_command(CLI::App& orrery, std::span<char*> verbatim) {
  CLI::App* parser = orrery.add_subcommand("run", "Run a program as the ranks of a job");
  auto options = std::make_shared<launch::Options>();
  add_launch_options(*parser, *options);
  const std::string version = fmt::format("{} (wire {})", orrery.version(), wire::version);
  add_host_options(*parser, *options, version);
  // Off by default. This sets Settings::trace_folder, which says why, and merges the agents' files.
  auto trace = std::make_shared<std::string>();
  parser->add_option("--trace", *trace, "Write a timeline of every transfer, for Perfetto")
      ->type_name("FILE");
  parser->add_option("command", options->command, "The program and its arguments, after --");
  parser->positionals_at_end();
  const auto run = with_settings(*parser, [options, trace](const SettingSources&) {
    return trace->empty() ? launch::run(*options) : run_traced(*options, *trace);
  });
  return {parser, [parser, options, run, verbatim, version] {
            // Dashes that follow the program's name are one of its arguments.
            const bool dashes_are_ours = options->command.empty() && !verbatim.empty();
            for (const char* word : verbatim.subspan(dashes_are_ours ? 1 : 0)) {
              options->command.emplace_back(word);
            }
            if (const auto adopted = adopt_hosts(*parser, *options, version); !adopted)
              return launch::fail_with(launch::exit_status::bad_usage, adopted.error());
            // The user's own launcher has put the settings into the environment, and merges traces.
            return launch::has_rerun_role() ? launch::run(*options) : run();
          }};
}

}  // namespace orrery::cli
