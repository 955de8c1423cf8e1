#include "cli/setting_sources.hpp"

#include <toml++/toml.h>

#include "base/secret.hpp"
#include "base/settings.hpp"
#include "base/spelling.hpp"
#include "bootstrap/environment.hpp"
#include "launch/job_plan.hpp"
#include "launch/output.hpp"

namespace orrery::cli {
namespace {

struct Choices {
  std::string file;
  std::map<std::string, std::string> flags;
};

struct Given {
  std::string text;
  std::string source;
};
using GivenByName = std::map<std::string, Given>;

std::string flag_of(std::string_view name) {
  std::string flag = "--" + std::string(name);
  std::ranges::replace(flag, '_', '-');
  return flag;
}

std::optional<std::string> text_of(const toml::node& value) {
  if (const auto* truth = value.as_boolean()) return truth->get() ? "on" : "off";
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  return value.value_exact<std::string>();
}

Outcome<GivenByName> read_settings_file(const std::string& path) {
  const toml::parse_result parsed = toml::parse_file(path);
  if (!parsed) {
    const auto line = parsed.error().source().begin.line;
    return failure("{}{}: {}", path, line > 0 ? fmt::format(":{}", line) : "",
                   parsed.error().description());
  }
  std::vector<std::string> names;
  for (const SettingDescription& setting : setting_descriptions()) names.emplace_back(setting.name);

  GivenByName given;
  for (const auto& [key, value] : parsed.table()) {
    const std::string source = fmt::format("{}:{}", path, key.source().begin.line);
    if (std::ranges::count(names, key.str()) == 0) {
      const std::string meant = suggestion(key.str(), names);
      return failure("{}: {} is not a setting{}", source, key.str(),
                     meant.empty() ? "; `orrery settings` lists them" : meant);
    }
    const auto text = text_of(value);
    if (!text)
      return failure("{}: {} takes a string, a whole number or a boolean", source, key.str());
    given[std::string(key.str())] = {*text, source};
  }
  return given;
}

Outcome<> check(const SettingDescription& setting, const Given& given) {
  Settings scratch;
  return setting.parse(scratch, given.text).map_error([&](const std::string& reason) {
    const bool in_file = given.source.find(':') != std::string::npos;
    return fmt::format("{}{}={}: {}", given.source, in_file ? ": " + std::string(setting.name) : "",
                       given.text, reason);
  });
}

Outcome<> adopt_variables() {
  namespace variable = bootstrap::variable;
  return Settings::from_environment().and_then([](const Settings& settings) {
    TimeLimit::set_error_deadline(settings.error_deadline);
    return refuse_misspelt_variables({variable::bind, variable::poll, variable::listen,
                                      variable::agent_program, Secret::variable});
  });
}

void add_options(CLI::App& parser, Choices& choices) {
  const std::string group = "Settings (`orrery settings` shows their values)";
  parser.add_option("--settings", choices.file, "A TOML file of settings")
      ->type_name("FILE")
      ->group(group);
  for (const SettingDescription& setting : setting_descriptions()) {
    const auto store = [&choices, name = std::string(setting.name)](const std::string& text) {
      choices.flags[name] = text;
    };
    parser
        .add_option_function<std::string>(flag_of(setting.name), store,
                                          std::string(setting.meaning))
        ->type_name("VALUE")
        ->group(group);
  }
}

Outcome<SettingSources> export_settings(const Choices& choices) {
  auto from_file = choices.file.empty() ? GivenByName{} : read_settings_file(choices.file);
  if (!from_file) return tl::unexpected(from_file.error());

  SettingSources sources;
  for (const SettingDescription& setting : setting_descriptions()) {
    const std::string name(setting.name);
    const std::string variable = setting.variable();
    std::vector<Given> weakest_first;
    if (from_file->contains(name)) weakest_first.push_back(from_file->at(name));
    if (const char* text = std::getenv(variable.c_str())) weakest_first.push_back({text, variable});
    if (choices.flags.contains(name))
      weakest_first.push_back({choices.flags.at(name), flag_of(name)});
    if (weakest_first.empty()) continue;

    for (const Given& given : weakest_first) {
      if (const auto checked = check(setting, given); !checked)
        return tl::unexpected(checked.error());
    }
    ::setenv(variable.c_str(), weakest_first.back().text.c_str(), 1);
    sources[name] = weakest_first.back().source;
  }
  return adopt_variables().map([&] { return sources; });
}

}  // namespace

std::function<int()> with_settings(CLI::App& parser,
                                   std::function<int(const SettingSources&)> run) {
  auto choices = std::make_shared<Choices>();
  add_options(parser, *choices);
  return [choices, run = std::move(run)] {
    const auto sources = export_settings(*choices);
    if (sources) return run(*sources);
    return launch::fail_with(launch::exit_status::bad_usage, sources.error());
  };
}

}  // namespace orrery::cli
