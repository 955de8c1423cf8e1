// The few things that a user can set. The setting `some_name` is the variable ORRERY_SOME_NAME.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/error_deadline.hpp"
#include "base/network_profile.hpp"
#include "base/outcome.hpp"
#include "orrery/types.hpp"

namespace orrery {

enum class Offloading : std::uint8_t { automatic, off, always };

struct Settings {
  std::uint64_t unexpected_bytes = 8 * mebibyte;
  std::uint64_t envelope_limit = std::uint64_t{1} << 21;
  std::uint64_t buffered_bytes = 64 * mebibyte;
  std::uint64_t pinned_bytes = 2 * gibibyte;
  std::uint64_t allocator_bytes = 64 * gibibyte;
  std::uint64_t error_deadline = TimeLimit::usual_seconds;
  /// Of each agent. Unless it is set, 48 or more ranks with their own cores get one per 16. Two
  /// for 16 take 30% off what a heavy step adds, but slow the ordinary step by 2%. Raise it where
  /// the engines are saturated. See journal/engines-by-default.md.
  std::uint64_t engines = 1;
  Protocol protocol = Protocol::automatic;
  /// Any other network is emulated, which shows how a program would fare on that link. It gains no
  /// speed, and is off since it only adds delays. Choose one to try a program or a protocol choice
  /// for a network that isn't at hand. See journal/emulating-a-network.md.
  NetworkName network = NetworkName::native;
  bool cross_memory = true;
  bool couriers = true;
  bool direct_connections = true;
  bool give_way = true;
  /// `always` is for tests, and only slows a light load. See journal/offloading-the-engine.md.
  Offloading offload = Offloading::automatic;
  /// Leaves TCP to the site's congestion control. No gain was measured, as a lossy path gets BBR
  /// anyway. It is off since BBR's timers cost the copy workers 97 ms a step instead of 40. Turn
  /// it on where the site demands its own, or to compare with programs that use it. See
  /// journal/sharing-cores-with-ranks.md.
  bool host_congestion_control = false;
  /// Lets a rank stand at a breakpoint without being lost, which is no gain to measure. It is off
  /// since peers then wait for a frozen rank without limit, against promise 4. Turn it on under a
  /// debugger. journal/checking-the-promises-from-outside.md shows which rules it breaks.
  bool allow_stopped = false;
  /// Where Prometheus can read traffic, budgets and lost peers. It adds nothing to a message's
  /// path, and its gain was not measured. It is empty, and so off, since it opens a port that asks
  /// for no secret. Set it for a long job that a dashboard watches. See journal/seeing-inside.md.
  std::string metrics;
  /// Where agents record every transfer, which shows why one was slow. That gain was not measured.
  /// It is empty, and so off, since a small message then costs 589 ns instead of 212, and the files
  /// grow. Set it to explain a slow or hanging run. See journal/seeing-inside.md.
  std::string trace_folder;
  /// Catches and repairs the damage that TCP's 16 bits let through. Without it, a receive can
  /// succeed with bytes that the network has changed. See journal/checksums.md.
  bool checksum = true;
  /// Moves ranks off cores that are being taken. See journal/evening-out-the-cores.md.
  bool even_out = true;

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
