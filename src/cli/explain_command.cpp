// `orrery explain`: the size ranges of the protocols, from the very code that agents choose with.
#include "cli/commands.hpp"
#include "core/message/selector.hpp"

namespace orrery::cli {
namespace {

using namespace core;

/// Agents measure each link. Outside a job, these stand in for what the profile doesn't say.
struct Assumptions {
  double round_trip_microseconds = 0;
  double gigabits_per_s = 0;
};
constexpr Duration usual_round_trip = 20us;
constexpr double usual_gigabits_per_s = 10;

std::string size(std::uint64_t bytes) {
  if (bytes >= mebibyte) return fmt::format("{:g} MB", std::round(10.0 * bytes / mebibyte) / 10);
  return fmt::format("{} KB", bytes / kibibyte);
}

std::string time(Duration span) {
  if (span >= 1ms)
    return fmt::format("{:.3g} ms", std::chrono::duration<double, std::milli>(span).count());
  return fmt::format("{:.3g} us", std::chrono::duration<double, std::micro>(span).count());
}

void print_row(std::string_view range, std::string_view protocol, std::string_view reason) {
  fmt::print("  {:<17}{:<10}{}\n", range, protocol, reason);
}

void print_ranges(const Thresholds& thresholds) {
  print_row(
      "up to " + size(always_eager_limit), "eager",
      "asking first would add " + time(thresholds.cost_of_asking) + "; but pipeline in a flood");
  print_row("up to " + size(eager_limit), "eager",
            "the same; but pull once the stream has been backed up for " + time(backlog_allowed));
  if (thresholds.idle_eager_limit > eager_limit) {
    print_row("up to " + size(thresholds.idle_eager_limit), "eager",
              "if the stream is idle, so that it delays nothing; else as below");
  }
  if (thresholds.register_from > thresholds.idle_eager_limit) {
    print_row("under " + size(thresholds.register_from), "pull",
              "but pipeline for a buffer's first use, which spares it the " +
                  time(thresholds.cost_of_registering) + " of registering");
  }
  print_row("longer", "pull", "paced slices on lanes of their own, which delay no halo or read");
}

void print_forced_ranges(Protocol protocol) {
  fmt::print("ORRERY_PROTOCOL overrides the choice, on every link:\n");
  if (protocol != Protocol::eager) {
    return print_row("any size", protocol == Protocol::pull ? "pull" : "pipeline", "as set");
  }
  print_row("up to " + size(wire::payload_limit), "eager", "as set");
  print_row("longer", "pull", "one frame holds no more");
}

void print_automatic_ranges(const NetworkProfile& profile, Assumptions given) {
  if (given.gigabits_per_s == 0) {
    given.gigabits_per_s = profile.emulated() ? profile.gigabits_per_s : usual_gigabits_per_s;
  }
  LinkFacts link{.round_trip = usual_round_trip + 2 * profile.latency,
                 .bytes_per_second = given.gigabits_per_s * 1e9 / 8};
  if (given.round_trip_microseconds > 0) {
    link.round_trip = std::llround(1e3 * given.round_trip_microseconds) * 1ns;
  }
  fmt::print("Within a machine:\n");
  print_ranges(Thresholds::on({.local = true}, profile));
  fmt::print("\nBetween machines, on a link that measures {} there and back, and {:g} Gbit/s:\n",
             time(link.round_trip), given.gigabits_per_s);
  print_ranges(Thresholds::on(link, profile));
}

int explain(const Assumptions& given) {
  const Settings settings = Settings::from_environment().value();
  const NetworkProfile& profile = profile_of(settings.network);
  if (profile.emulated()) {
    fmt::print(
        "The network {} adds {} each way, carries {:g} Gbit/s, and registers 1 MB in {}.\n\n",
        profile.name, time(profile.latency), profile.gigabits_per_s,
        time(profile.registration_time(mebibyte)));
  }
  if (settings.protocol == Protocol::automatic) {
    print_automatic_ranges(profile, given);
  } else {
    print_forced_ranges(settings.protocol);
  }
  fmt::print("\nThe receiver has the last word:\n");
  print_row("eager becomes", "pipeline",
            "past " + size(settings.unexpected_bytes) + " of unexpected payload for a rank");
  print_row(
      "pull becomes", "pipeline",
      "for a slice that finds no room in " + size(settings.pinned_bytes) + " of pinned memory");
  return 0;
}

}  // namespace

Command add_explain_command(CLI::App& orrery) {
  CLI::App* parser =
      orrery.add_subcommand("explain", "Show which protocol each size takes, and why");
  auto given = std::make_shared<Assumptions>();
  parser
      ->add_option("--round-trip-us", given->round_trip_microseconds,
                   "Suppose a link measures this")
      ->check(CLI::Range(0.0, 1e7).description(""));
  parser->add_option("--link-gbit", given->gigabits_per_s, "And carries this much")
      ->check(CLI::Range(0.0, 1e6).description(""));
  return {parser,
          with_settings(*parser, [given](const SettingSources&) { return explain(*given); })};
}

}  // namespace orrery::cli
