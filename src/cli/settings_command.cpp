#include "base/settings.hpp"
#include "bootstrap/environment.hpp"
#include "cli/commands.hpp"
#include "cli/table.hpp"
#include "launch/hosts/hosts.hpp"

namespace orrery::cli {
namespace {

std::string assignment(const std::string& variable, const std::string& value) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("_-.:/").find(letter) != std::string::npos;
  };
  return variable + "=" + (std::ranges::all_of(value, is_plain) ? value : launch::quote(value));
}

/// These say how processes are started and placed, so they come before any setting is read.
void add_launch_variables(Table& table) {
  namespace variable = bootstrap::variable;
  for (const auto& [name, meaning] : std::initializer_list<std::pair<const char*, const char*>>{
           {variable::bind, "as `orrery run --bind`"},
           {variable::poll, "as `orrery run --poll`"},
           {variable::listen, "the interfaces or addresses of an agent that a rank starts"},
           {variable::agent_program, "the path of orrery-agent"}}) {
    const auto value = bootstrap::read_variable(name);
    table.add({value ? assignment(name, *value) : fmt::format("# {}", name),
               fmt::format("# {}", meaning)});
  }
}

/// As assignments that a shell can read, which brings a file's settings to mpirun or srun.
int print_settings(const SettingSources& sources) {
  const Settings settings = Settings::from_environment().value();
  Table table;
  for (const SettingDescription& setting : setting_descriptions()) {
    const auto source = sources.find(std::string(setting.name));
    table.add({assignment(setting.variable(), setting.print(settings)),
               fmt::format("# {}{}", setting.meaning,
                           source != sources.end() ? " (from " + source->second + ")" : "")});
  }
  add_launch_variables(table);
  fmt::print("{}", table.text(""));
  return 0;
}

}  // namespace

Command add_settings_command(CLI::App& orrery) {
  CLI::App* parser =
      orrery.add_subcommand("settings", "Show the settings in force, and what they mean");
  return {parser, with_settings(*parser, print_settings)};
}

}  // namespace orrery::cli
