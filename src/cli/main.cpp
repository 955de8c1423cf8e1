#include <algorithm>
#include <array>
#include <cmath>
#include <csignal>

#include "base/heap.hpp"
#include "base/spelling.hpp"
#include "cli/commands.hpp"
#include "launch/job_plan.hpp"
#include "launch/output.hpp"

namespace {

/// A write past `ulimit -f` then fails like any other. Ranks don't inherit a handler.
void survive_file_size_limit() {
  if (std::signal(SIGXFSZ, [](int) {}) == SIG_IGN) std::signal(SIGXFSZ, SIG_IGN);
}

/// A complaint about the first word that resembles a command or an option, but isn't one.
std::optional<std::string> find_slip(const CLI::App& orrery, std::span<char*> words) {
  if (words.empty()) return std::nullopt;
  std::vector<std::string> commands;
  std::vector<std::string> options;
  for (const CLI::App* command : orrery.get_subcommands({})) {
    if (commands.emplace_back(command->get_name()) != words.front()) continue;
    for (const CLI::Option* option : command->get_options()) {
      for (const std::string& name : option->get_lnames()) options.push_back("--" + name);
    }
  }
  for (std::string_view word : words) {
    const std::vector<std::string>& known = word.data() == words.front() ? commands : options;
    word = word.substr(0, word.find('='));
    if (word.starts_with("--") != (&known == &options) || std::ranges::count(known, word) > 0)
      continue;
    const std::string meant = orrery::suggestion(word, known);
    if (!meant.empty()) return fmt::format("there is no {}{}", word, meant);
  }
  return std::nullopt;
}

/// In the parser's order, which is backwards. It would take "[a,b]" for a list, so such a word gets
/// a last character that no argument can have.
std::vector<std::string> disguise(std::span<char*> words) {
  std::vector<std::string> disguised(words.rbegin(), words.rend());
  for (std::string& word : disguised) {
    if (word.starts_with('[') && word.ends_with(']')) word += '\0';
  }
  return disguised;
}

/// Undoes that. And an index that is cut from a host's name may be "010", which is not octal.
void read_words_as_meant(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([whole = option->get_type_name().starts_with("INT")](std::string word) {
      if (word.ends_with('\0')) word.pop_back();
      while (whole && word.size() > 1 && word[0] == '0' && std::isdigit(word[1]) != 0)
        word.erase(0, 1);
      return word;
    });
  }
}

/// It would pass every check of a range, as it is neither too small nor too large.
void refuse_nan(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_type_name().starts_with("FLOAT")) continue;
    option->check([](const std::string& word) {
      return std::isnan(std::strtod(word.c_str(), nullptr)) ? word + " is not a number" : "";
    });
  }
}

/// The exit status, if the user asked for help or made a mistake.
std::optional<int> parse(CLI::App& orrery, std::span<char*> words) {
  using orrery::launch::exit_status::bad_usage;
  if (words.size() == 1 || words[1] == std::string_view("help")) {
    fmt::print("{}", orrery.help());
    return words.size() == 1 ? bad_usage : 0;
  }
  try {
    orrery.parse(disguise(words.subspan(1)));
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    const auto slip =
        error.get_exit_code() != 0 ? find_slip(orrery, words.subspan(1)) : std::nullopt;
    if (!slip) return orrery.exit(error) == 0 ? 0 : bad_usage;
    orrery::launch::report(*slip);
    return bad_usage;
  }
}

int run_command(int argument_count, char** arguments) {
  using namespace orrery;
  CLI::App parser("Orrery: message passing that makes progress while you compute", "orrery");
  parser.set_version_flag("--version", ORRERY_VERSION);
  parser.require_subcommand(1);
  // The parser never sees a program's own arguments, as it would take "[a,b]" for a list.
  char** end = arguments + argument_count;
  char** dashes = std::find(arguments, end, std::string_view("--"));
  const std::array commands{
      cli::add_run_command(parser, {dashes, end}),
      cli::add_status_command(parser),
      cli::add_trace_command(parser),
      cli::add_doctor_command(parser),
      cli::add_bench_command(parser, {arguments, end}),
      cli::add_explain_command(parser),
      cli::add_settings_command(parser),
  };

  for (const cli::Command& command : commands) {
    read_words_as_meant(*command.parser);
    refuse_nan(*command.parser);
  }
  if (const auto status = parse(parser, {arguments, dashes})) return *status;
  for (const cli::Command& command : commands) {
    if (command.parser->parsed()) return command.run();
  }
  return launch::exit_status::bad_usage;
}

/// Threads and hwloc's plugins that could be done without take their room first, if it is there. So
/// the PMIx server would fail under some limits that are higher than one that it runs under.
void leave_room_for_pmix() {
  if (orrery::address_space_limit() >= 256 * orrery::mebibyte) return;
  orrery::shrink_stacks_if_address_space_is_short();
  ::setenv("HWLOC_PLUGINS_PATH", "/dev/null", 0);
}

}  // namespace

int main(int argument_count, char** arguments) try {
  survive_file_size_limit();
  orrery::share_heap_if_address_space_is_short();
  leave_room_for_pmix();
  const int status = run_command(argument_count, arguments);
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  orrery::launch::report("cannot write to standard output");
  return status != 0 ? status : orrery::launch::exit_status::failed;
} catch (const std::exception& error) {
  std::fprintf(stderr, "orrery: %s\n", error.what());
  return orrery::launch::exit_status::failed;
}
