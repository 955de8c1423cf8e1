// The few things that a user can set. The setting `some_name` is the variable ORRERY_SOME_NAME.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/network_profile.hpp"
#include "base/outcome.hpp"
#include "orrery/types.hpp"

namespace orrery {

struct Settings {
  std::uint64_t unexpected_bytes = 8 * mebibyte;
  std::uint64_t envelope_limit = std::uint64_t{1} << 21;
  std::uint64_t buffered_bytes = 64 * mebibyte;
  std::uint64_t pinned_bytes = 2 * gibibyte;
  std::uint64_t allocator_bytes = 64 * gibibyte;
  Protocol protocol = Protocol::automatic;
  NetworkName network = NetworkName::native;
  bool cross_memory = true;
  bool couriers = true;
  bool give_way = true;
  bool host_congestion_control = false;
  bool allow_stopped = false;
  std::string metrics;       ///< Empty for none.
  std::string trace_folder;  ///< The same.
  bool checksum = false;

  /// The defaults, overridden by whatever ORRERY_* variables are set. Refuses a variable that
  /// looks like a misspelt setting. Any other may be the application's own.
  static Outcome<Settings> from_environment();
};

/// One setting, as users see it.
struct SettingDescription {
  std::string_view name;
  std::string_view meaning;
  /// On failure, says what the setting accepts.
  std::function<Outcome<>(Settings&, std::string_view)> parse;
  std::function<std::string(const Settings&)> print;

  [[nodiscard]] std::string variable() const;
};

std::span<const SettingDescription> setting_descriptions();

/// Fails if an ORRERY_* variable is set that is none of `known`, but resembles one.
Outcome<> refuse_misspelt_variables(const std::vector<std::string>& known);

/// Reads a count such as "4096", "64K", "8M" or "2G". The suffixes are powers of 1024.
Outcome<std::uint64_t> parse_count(std::string_view text);

}  // namespace orrery
