#include "bench/command_line.hpp"

#include <CLI/CLI.hpp>
#include <regex>

#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr int bad_usage = 2;

/// Returns why it is none, as the parser wants.
std::string is_regular_expression(const std::string& text) try {
  std::ignore = std::regex(text);
  return {};
} catch (const std::regex_error& error) {
  return error.what();
}

void add_size_options(CLI::App& app, Options& options) {
  const auto count = CLI::Range(1, 1'000'000).description("");
  app.add_option("--machines", options.layout.machines, "Machines")->check(count);
  app.add_option("--ranks-per-machine", options.layout.ranks_per_machine, "Ranks on each")
      ->check(count);
  app.add_option("--steps", options.steps, "Timed repetitions")->check(count);
  app.add_option("--scale", options.scale, "Multiplies block bytes and operation counts")
      ->check(CLI::Range(1e-6, 4.0).description(""));
  app.add_option("--compute-ms", options.compute_ms, "The CPU time that a step's work is worth")
      ->check(CLI::Range(1.0, 1e6).description(""));
  app.add_option("--seed", options.seed, "Chooses the traffic. The data is new in every run");
}

void add_measuring_options(CLI::App& app, Options& options) {
  app.add_flag("--json", options.json, "Print the result as one line of JSON");
  app.add_flag("--each-step", options.each_step, "Add every Larkspur step's times to the JSON");
  app.add_flag_callback(
      "--allocator", [&options] { options.memory = Memory::allocator; },
      "Take buffers from the library's allocator instead of malloc");
  app.add_flag("--testsome", options.testsome, "On MPI, test after every millisecond of compute");
  app.add_option("--work-rate", options.work_rate, "Reuse another run's work_rate; 0 calibrates")
      ->check(CLI::Range(0.0, 1e9).description(""));
  app.add_option("--link-gbit", options.link_gbit,
                 "The rate of this machine's link, from which wire times are worked out")
      ->check(CLI::Range(0.0, 1e6).description(""));
  app.add_option("--tcp-host", options.tcp_host, "Rank 0's address, for tcp on real machines");
  app.add_flag("--in-job", options.in_job, "Be a rank of a job that something else has started");
  app.add_option("--unlimited-rate", options.unlimited_rate)->group("");
  app.add_option("--launched-at", options.launched_at)->group("");
}

void add_message_options(CLI::App& app, const Scenario& scenario, Options& options) {
  if (scenario.function == stencil) {
    options.bytes = 512;
    app.add_option("--compute-us", options.compute_us, "The CPU time that a step's work is worth")
        ->check(CLI::Range(0.0, 1e6).description(""));
  }
  if (scenario.function == rate) {
    app.add_option("--threads", options.variations.threads, "In each rank, each with a partner")
        ->check(CLI::Range(1, 256).description(""));
    app.add_flag_callback(
        "--one-context", [&options] { options.matching = Matching::shared; },
        "Let the threads share a context");
  }
  const std::size_t longest = scenario.function == rate ? 64 * kibibyte : 16 * mebibyte;
  app.add_option("--bytes", options.bytes, "The length of each message")
      ->check(CLI::Range(std::size_t{1}, longest).description(""));
}

void add_feature_options(CLI::App& app, Options& options) {
  app.add_option("--case", options.only, "Run those whose NAME/BYTES matches this")
      ->check(is_regular_expression);
  app.add_option("--threads", options.variations.threads,
                 "Run the cases for so many in each rank instead")
      ->check(CLI::Range(1, 64).description(""));
}

void add_step_options(CLI::App& app, Options& options) {
  app.add_flag("--sleep-compute", options.sleep_compute,
               "Sleep through the compute, on machines with fewer cores than ranks");
  app.add_flag("--own-work-rate", options.own_work_rate,
               "Give each rank the work that its own core does in --compute-ms");
}

void add_variations(CLI::App& app, Variations& variations) {
  const std::vector<CLI::Option*> added = {
      app.add_option("--halos", variations.halos, "Halos that a rank sends in a step")
          ->check(CLI::Range(0, 1'000'000).description("")),
      app.add_option("--halo-bytes", variations.largest_halo_bytes, "The longest halo")
          ->check(CLI::Range(32, 1 << 20).description("")),
      app.add_option("--tags", variations.tags, "Tags among which the halos are drawn")
          ->check(CLI::Range(1, 32'000).description("")),
      app.add_option("--wildcard-share", variations.wildcard_share,
                     "The share of halos received by a wildcard")
          ->check(CLI::Range(0.0, 1.0).description("")),
      app.add_option("--block-pieces", variations.block_pieces,
                     "Messages into which each block is cut")
          ->check(CLI::Range(1, 10'000).description("")),
      app.add_option("--reads", variations.reads, "Reads that a rank makes in a step")
          ->check(CLI::Range(1, 1'000'000).description("")),
      app.add_option("--node-bytes", variations.largest_node_bytes, "The longest read")
          ->check(CLI::Range(128, 1 << 20).description("")),
      app.add_option("--late-share", variations.late_share, "The share of receives posted late")
          ->check(CLI::Range(0.0, 1.0).description("")),
      app.add_option("--chains", variations.chains, "Chains of reads: fewer are longer")
          ->check(CLI::Range(1, 2000).description("")),
      app.add_option("--threads", variations.threads, "In each rank, each with a step of its own")
          ->check(CLI::Range(1, 256).description("")),
      app.add_option("--backlog", variations.backlog,
                     "Messages, and receives, that wait throughout")
          ->check(CLI::Range(0, 500'000).description("")),
      app.add_flag("--hot-ranks", variations.hot_ranks, "Send one rank in eight much more"),
      app.add_flag("--far-reads", variations.far_reads,
                   "Read from any rank of the job, and not only from neighbours"),
      app.add_flag("--late-blocks-with-slack", variations.late_blocks_with_slack,
                   "Post block receives late only where a quarter of the compute is left"),
      app.add_flag("--fresh-buffers", variations.fresh_buffers, "Allocate anew in every step"),
      app.add_flag("--untouched-pages", variations.untouched_pages,
                   "Receive into pages that are not in memory yet"),
  };
  for (CLI::Option* option : added) option->group("Variations of larkspur");
}

}  // namespace

tl::expected<Command, int> parse_command_line(int count, const char* const* arguments) {
  CLI::App app("Measures Orrery, and verifies every byte that it moves.", "orrery bench");
  app.require_subcommand(0, 1)
      ->allow_extras()
      ->option_defaults()
      ->always_capture_default()
      ->take_last();
  app.footer("Any other option, such as --cores-per-machine or --meet, goes to `orrery run`.");

  std::vector<Command> commands(scenarios().size());
  const Command* chosen = nullptr;
  for (std::size_t index = 0; const Scenario& scenario : scenarios()) {
    Command& command = commands[index++];
    command = {&scenario, {.layout = scenario.default_layout, .steps = scenario.default_steps}};
    CLI::App& parser = *app.add_subcommand(std::string(scenario.name));
    parser.description(std::string(scenario.summary))->group("Scenarios");
    add_size_options(parser, command.options);
    add_measuring_options(parser, command.options);
    if (scenario.function == larkspur || runs_in_team(scenario)) {
      add_step_options(parser, command.options);
    }
    if (scenario.function == larkspur) {
      add_variations(parser, command.options.variations);
      parser.add_flag("--phases", command.options.phases, "Show where the steps' time goes")
          ->excludes("--threads");
    }
    if (scenario.function == latency || scenario.function == rate || scenario.function == stencil) {
      add_message_options(parser, scenario, command.options);
    }
    if (scenario.function == strided) {
      parser
          .add_option("--bytes", command.options.bytes, "The length of each block, and of each gap")
          ->check(CLI::Range(std::size_t{1}, 16 * mebibyte).description(""));
    }
    if (runs_in_team(scenario)) {
      parser
          .add_option("--state-mb", command.options.state_mb,
                      "What each rank saves, before --scale")
          ->check(CLI::Range(1, 1 << 20).description(""));
      parser.add_option("--copies", command.options.copies, "Machines that keep each rank's state")
          ->check(CLI::Range(2, 100).description(""));
    }
    if (scenario.function == deadline)
      parser.add_option("--case", command.options.only, "Run this case alone");
    if (scenario.function == collectives)
      parser.add_option("--case", command.options.only, "Run these, as in barrier,gather_16kb");
    if (scenario.function == features) add_feature_options(parser, command.options);
    if (scenario.function == sweep) {
      parser.add_flag("--fresh-buffers", command.options.variations.fresh_buffers,
                      "Put every message at an address that was never registered");
    }
    parser.callback([&] {
      command.options.launcher_arguments = app.remaining(true);
      chosen = &command;
    });
  }

  try {
    app.parse(count, arguments);
  } catch (const CLI::ParseError& error) {
    return tl::unexpected(app.exit(error) == 0 ? EXIT_SUCCESS : bad_usage);
  }
  if (chosen != nullptr) return *chosen;
  fmt::print(stderr, "Name one of the scenarios.\n\n{}", app.help());
  return tl::unexpected(bad_usage);
}

}  // namespace orrery::bench
