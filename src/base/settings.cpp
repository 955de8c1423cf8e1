#include "base/settings.hpp"

#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdlib>

#include "base/classic_text.hpp"
#include "base/lasting.hpp"
#include "base/spelling.hpp"

namespace orrery {
namespace {

constexpr std::string_view suffixes = "KMGT";

std::string print_count(std::uint64_t count) {
  std::string suffix;
  for (const char next : suffixes) {
    if (count == 0 || count % kibibyte != 0) break;
    count /= kibibyte;
    suffix = next;
  }
  return fmt::format("{}{}", count, suffix);
}

/// A suggestion for a count that was written as "8mb" or "8 MiB".
std::string respell_count(std::string_view text) {
  const std::size_t digits = text.find_first_not_of("0123456789");
  const std::size_t unit = text.find_first_not_of(' ', digits);
  if (unit == std::string_view::npos) return "";
  const std::string count = std::string(text.substr(0, digits)) + upper_case(text[unit]);
  return parse_count(count) ? fmt::format("; did you mean {}?", count) : "";
}

SettingDescription count(std::string_view name, std::uint64_t Settings::*field, std::uint64_t least,
                         std::uint64_t most, std::string_view meaning) {
  const auto parse = [=](Settings& settings, std::string_view text) -> Outcome<> {
    const auto value = parse_count(text);
    if (!value || *value < least || *value > most) {
      return failure("expected a count from {} to {}{}", print_count(least), print_count(most),
                     value ? "" : respell_count(text));
    }
    settings.*field = *value;
    return {};
  };
  return {name, meaning, parse,
          [=](const Settings& settings) { return print_count(settings.*field); }};
}

SettingDescription seconds(std::string_view name, std::uint64_t Settings::*field,
                           std::uint64_t least, std::uint64_t most, std::string_view meaning) {
  const auto parse = [=](Settings& settings, std::string_view text) -> Outcome<> {
    const auto value = parse_count(text);
    if (!value || *value < least || *value > most || std::isdigit(text.back()) == 0)
      return failure("expected whole seconds from {} to {}", least, most);
    settings.*field = *value;
    return {};
  };
  return {name, meaning, parse,
          [=](const Settings& settings) { return std::to_string(settings.*field); }};
}

/// `words` name the field's values in order, from 0.
template <typename Value>
SettingDescription choice(std::string_view name, Value Settings::*field,
                          const std::vector<std::string_view>& words, std::string_view meaning) {
  const auto parse = [=](Settings& settings, std::string_view text) -> Outcome<> {
    const auto found = std::find(words.begin(), words.end(), text);
    if (found == words.end()) {
      return failure("expected one of: {}{}", fmt::join(words, ", "),
                     suggestion(text, {words.begin(), words.end()}));
    }
    settings.*field = static_cast<Value>(found - words.begin());
    return {};
  };
  return {name, meaning, parse, [=](const Settings& settings) {
            return std::string(words[static_cast<std::size_t>(settings.*field)]);
          }};
}

Outcome<> check_host_and_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  const bool has_host = colon != std::string_view::npos && colon > 0;
  const std::string_view digits = text.substr(colon + 1);
  const auto port = parse_count(digits);
  const bool has_port =
      port && *port > 0 && *port <= UINT16_MAX && std::isdigit(digits.back()) != 0;
  if (has_host && has_port) return {};
  return failure("expected HOST:PORT, such as localhost:{}", has_port ? *port : 9400);
}

/// Empty text turns the feature off.
SettingDescription optional_text(std::string_view name, std::string Settings::*field,
                                 Outcome<> (*check)(std::string_view), std::string_view meaning) {
  const auto parse = [=](Settings& settings, std::string_view text) {
    settings.*field = text;
    return text.empty() || check == nullptr ? Outcome<>{} : check(text);
  };
  return {name, meaning, parse, [=](const Settings& settings) { return settings.*field; }};
}

std::vector<std::string_view> network_names() {
  std::vector<std::string_view> names(network_profiles.size());
  std::ranges::transform(network_profiles, names.begin(), &NetworkProfile::name);
  return names;
}

}  // namespace

std::span<const SettingDescription> setting_descriptions() {
  constexpr std::uint64_t tebibyte = 1024 * gibibyte;
  static const Lasting all(std::vector<SettingDescription>{
      count("unexpected_bytes", &Settings::unexpected_bytes, 0, 64 * gibibyte,
            "payload kept for each rank before its receives are posted"),
      count("envelope_limit", &Settings::envelope_limit, 16, gibibyte,
            "unmatched messages remembered on each machine"),
      count("buffered_bytes", &Settings::buffered_bytes, 0, tebibyte,
            "buffer-only sends that each rank may have unfinished"),
      count("pinned_bytes", &Settings::pinned_bytes, 0, 1024 * tebibyte,
            "registered memory on each machine; unless set, more for over eight ranks"),
      count("allocator_bytes", &Settings::allocator_bytes, mebibyte, tebibyte,
            "address space that each process reserves for Orrery's allocator"),
      seconds("error_deadline", &Settings::error_deadline, TimeLimit::least_seconds,
              TimeLimit::most_seconds,
              "seconds within which a loss gives errors; two fifths of them are a harmless pause"),
      count("engines", &Settings::engines, 1, 32,
            "engines among which each agent divides its ranks; unless set, one per 16 from 48"),
      choice("protocol", &Settings::protocol, {"automatic", "eager", "pull", "pipeline"},
             "the protocol that senders propose"),
      choice("network", &Settings::network, network_names(),
             "TCP, an RDMA card through verbs, or an emulated card's latency, rate and costs"),
      choice("cross_memory", &Settings::cross_memory, {"off", "on"},
             "whether the agent tries process_vm_readv before /proc/PID/mem"),
      choice("couriers", &Settings::couriers, {"off", "on"},
             "whether a thread in each rank spares large transfers their staging copies"),
      choice("direct_connections", &Settings::direct_connections, {"off", "on"},
             "whether busy pairs of ranks on two machines get connections of their own"),
      choice("offload", &Settings::offload, {"automatic", "off", "always"},
             "when an agent leaves the copies for remote reads to its other cores"),
      choice("give_way", &Settings::give_way, {"off", "on"},
             "whether a rank that shares its own core with the agent lowers its priority"),
      choice("even_out", &Settings::even_out, {"off", "on"},
             "whether a rank that falls behind on its core changes cores with one that is ahead"),
      choice("host_congestion_control", &Settings::host_congestion_control, {"off", "on"},
             "whether TCP keeps the host's congestion control, instead of Orrery's choice"),
      choice("allow_stopped", &Settings::allow_stopped, {"off", "on"},
             "whether a stopped rank, as in a debugger, counts as alive"),
      optional_text("metrics", &Settings::metrics, check_host_and_port,
                    "the HOST:PORT at which agents serve Prometheus metrics"),
      optional_text("trace_folder", &Settings::trace_folder, nullptr,
                    "where agents record their transfers, for `orrery trace`"),
      choice("checksum", &Settings::checksum, {"off", "on"},
             "whether all bytes between machines are checked, and sent again if damaged"),
  });
  return *all;
}

std::string SettingDescription::variable() const {
  std::string result = "ORRERY_";
  for (const char letter : name) result += upper_case(letter);
  return result;
}

Outcome<> refuse_misspelt_variables(const std::vector<std::string>& known) {
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "="));
    if (!name.starts_with("ORRERY_") || std::ranges::count(known, name) > 0) continue;
    if (const std::string meant = suggestion(name, known); !meant.empty()) {
      return failure("{} is not a setting{}", name, meant);
    }
  }
  return {};
}

Outcome<Settings> Settings::from_environment() {
  Settings settings;
  std::vector<std::string> variables;
  for (const SettingDescription& setting : setting_descriptions()) {
    const char* text = std::getenv(variables.emplace_back(setting.variable()).c_str());
    if (text == nullptr) continue;
    if (const auto parsed = setting.parse(settings, text); !parsed) {
      return failure("{}={}: {}", setting.variable(), text, parsed.error());
    }
  }
  return refuse_misspelt_variables(variables).map([&] { return settings; });
}

Outcome<std::uint64_t> parse_count(std::string_view text) {
  std::uint64_t value = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, value);
  if (error == std::errc{} && rest == end) return value;
  if (error == std::errc{} && rest + 1 == end) {
    const auto power = suffixes.find(*rest);
    const auto shift = 10 * (power + 1);
    if (power != std::string_view::npos && (value << shift) >> shift == value)
      return value << shift;
  }
  return failure("'{}' is not a count such as 4096, 64K, 8M or 2G", text);
}

}  // namespace orrery
