// The recording client: a rank that loads Orrery through its public interface, and writes down
// what it posted and got back. It judges only bytes. The checker judges the rest.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "faults/client/blocking_calls.hpp"
#include "faults/client/pile.hpp"
#include "faults/client/traffic.hpp"

namespace orrery::faults {
namespace {

CLI::Option* add_seconds(CLI::App& app, const char* flag, Time& time, const char* help) {
  return app.add_option_function<double>(
      flag, [&time](double seconds) { time = from_seconds(seconds); }, help);
}

void describe_options(CLI::App& app, Options& options) {
  app.add_option("--records", options.records, "Folder in which to make machine-N/")->required();
  add_seconds(app, "--until", options.until, "When to end, in seconds since 1970")->required();
  add_seconds(app, "--pace", options.pace,
              "Mean pause between two steps with a neighbour, in seconds (0.03). 0 is full load");
  app.add_option("--block-bytes", options.block_bytes, "The longest message")
      ->check(CLI::Range(64 << 10, 1 << 30))
      ->capture_default_str();
  add_seconds(app, "--late-blocks", options.late_blocks,
              "Each receive of a block is put off by up to this many seconds");
  add_seconds(app, "--strangers-from", options.strangers_from,
              "When to start sending to random ranks, in seconds since 1970 (at once)");
  add_seconds(app, "--strangers-every", options.strangers_every,
              "Send to all ranks once in this many seconds, and to no stranger in between");
  app.add_flag("--to-itself", options.to_itself, "Each rank is one of its own neighbours");
  app.add_flag("--bulk", options.bulk,
               "Blocks are mostly long and all in ordinary memory, and ranks block on them");
  app.add_option("--mixed-collectives", options.mixed_collectives,
                 "Collectives span the job, with values of up to this many bytes. All machines "
                 "must share --records");
  app.add_option("--pile", options.pile,
                 "Every 3 s, each rank sends this many messages to each of three ranks, which "
                 "receive them out of order");
  app.add_flag("--pile-only", options.pile_only,
               "No ordinary traffic, and so no wildcard that waits throughout");
  add_seconds(app, "--long-compute", options.long_compute,
              "Rank 1 computes once for this many seconds without a call");
  app.add_flag("--observed", options.observed,
               "After each burst of posts, no thread makes a call for 200 ms, and the buffers are "
               "watched. There are no flushes or collectives");
  app.add_option("--buffered-stream", options.buffered_stream,
                 "Every 20 ms, each neighbour gets a buffer-only send of this many bytes");
  add_seconds(app, "--late-farewell", options.late_farewell,
              "Odd ranks ask for the last messages this many seconds after the end (3)");
  app.add_flag("--roll-call", options.roll_call,
               "From the end until it leaves, each rank probes every other once a second");
  add_seconds(app, "--clock-error", options.clock_error,
              "How many seconds this machine's clock has been set ahead");
}

int run(const Options& options) {
  Recorder recorder(options);
  Entry& joining = recorder.append({.kind = Kind::join});
  auto job = Job::join();
  if (job) {
    joining.own = job->incarnation();
    joining.value = job->restarted();
    joining.subject = std::getenv("ORRERY_ENVELOPE_LIMIT") != nullptr;
    joining.tag = options.mixed_collectives > 0;
    recorder.header().ranks_per_machine = job->world().size() / job->machine_count();
  }
  recorder.finish(joining, job);
  if (!job) throw std::runtime_error(job.error().message());

  Driver driver(options, recorder, *job);
  Traffic traffic(driver);
  Pile pile(driver);
  std::jthread flusher;
  std::jthread rounds;
  if (!options.observed) {
    flusher = std::jthread(keep_flushing, std::ref(recorder), std::cref(*job));
    rounds =
        std::jthread([&] { keep_running_collectives(options, joining.posted, recorder, *job); });
  }
  if (options.pile_only) {
    driver.run_until(options.until + second);
    driver.leave();
  } else {
    traffic.run();
  }
  return told_to_fail ? 1 : 0;
}

}  // namespace
}  // namespace orrery::faults

int main(int count, char** arguments) {
  CLI::App app("Loads Orrery, and records what this rank posted and got back");
  orrery::faults::Options options;
  orrery::faults::describe_options(app, options);
  CLI11_PARSE(app, count, arguments);
  std::signal(SIGUSR2, [](int) { orrery::faults::told_to_fail = true; });
  try {
    return orrery::faults::run(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "faults-client: {}\n", error.what());
    return 1;
  }
}
