// Checks the records of one or more jobs against the promises, and ends with a line of JSON.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <future>
#include <mutex>

#include "faults/checker/checks.hpp"
#include "faults/checker/figures.hpp"
#include "faults/checker/lateness.hpp"

namespace orrery::faults {
namespace {

namespace fs = std::filesystem;

/// The status if no promise was broken but the fifth.
constexpr int only_late = 3;
constexpr std::size_t checking_threads = 8;

struct Options {
  std::vector<fs::path> jobs;
  Tolerances tolerances;
  std::size_t examples = 5;
  std::size_t least_faults = 0;
  std::vector<int> shown_ranks;
};

/// The file stays mapped until the program ends.
Life map_record(const fs::path& path) {
  const std::size_t length = fs::file_size(path);
  const int file = ::open(path.c_str(), O_RDONLY);
  const void* start = ::mmap(nullptr, length, PROT_READ, MAP_PRIVATE, file, 0);
  ::close(file);
  const auto* header = static_cast<const Header*>(start);
  if (start == MAP_FAILED || header->format != Header::this_format) {
    throw std::runtime_error(path.string() + " is not a record");
  }
  const auto* entries = reinterpret_cast<const Entry*>(header + 1);
  return {*header, {entries, (length - sizeof(Header)) / sizeof(Entry)}};
}

History load(const fs::path& job, Tolerances tolerances) {
  std::vector<Life> lives;
  for (const auto& file : fs::recursive_directory_iterator(job)) {
    if (file.path().extension() == ".record" && file.file_size() > sizeof(Header)) {
      lives.push_back(map_record(file.path()));
    }
  }
  std::ifstream log(job / "faults.log");
  if (lives.empty() || !log)
    throw std::runtime_error(job.string() + " lacks records or faults.log");
  return {std::move(lives), read_fault_log(log), tolerances};
}

HostLog load_host_log(const fs::path& job) {
  std::ifstream log(job / "host.log");
  if (!log) throw std::runtime_error(job.string() + " lacks host.log");
  return read_host_log(log);
}

void show(const History& history, std::span<const int> ranks) {
  const Time origin = history.origin();
  for (const Fault& fault : history.faults) {
    fmt::print("{:.3f} FAULT {} {} / {} until {:.3f}\n", to_seconds(fault.start - origin),
               name(fault.what), fmt::join(fault.targets, ","), fmt::join(fault.others, ","),
               to_seconds(fault.end - origin));
  }
  for (const int rank : ranks) {
    for (const Life& life : history.lives_of(rank)) {
      for (const Entry& entry : life.entries) fmt::print("{}\n", describe({&life, &entry}, origin));
    }
  }
}

/// What the jobs that have been checked so far show.
struct Totals {
  Verdict verdict;
  Figures figures;
  Lateness lateness;
  std::mutex mutex;
};

void check_job(const fs::path& job, const Options& options, Totals& totals) {
  const History history = load(job, options.tolerances);
  const std::string name = job.parent_path().filename() / job.filename();
  Verdict verdict(options.examples);
  verdict.start_job(name, history.origin());
  check_all(history, verdict);
  Punctuality punctuality = check_progress(history, load_host_log(job));
  const std::lock_guard lock(totals.mutex);
  totals.verdict.add(verdict);
  totals.figures.add(history);
  totals.lateness.add(name, std::move(punctuality));
}

void check_jobs(const Options& options, Totals& totals) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t job = next++; job < options.jobs.size(); job = next++) {
      check_job(options.jobs[job], options, totals);
    }
  };
  std::array<std::future<void>, checking_threads> workers;
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
}

int run(const Options& options) {
  if (!options.shown_ranks.empty()) {
    show(load(options.jobs.front(), options.tolerances), options.shown_ranks);
    return 0;
  }
  Totals totals{Verdict(options.examples)};
  check_jobs(options, totals);
  auto& [verdict, figures, lateness, mutex] = totals;
  // What failed comes last, where the tail of a log shows it.
  figures.print();
  fmt::print("\nThe slowest error: {}\n\n{}", verdict.slowest_example(), lateness.report());
  for (const auto& [check, violations] : verdict.by_check()) {
    fmt::print("VIOLATED {}, {} times\n  {}\n", check, violations.count,
               fmt::join(violations.examples, "\n  "));
  }
  if (figures.faults < options.least_faults) fmt::print("Too few faults were injected.\n");
  fmt::print(
      R"({{"faults": {}, "operations": {}, "violations": {}, "slowest_error_s": {:.3f}, {}}})"
      "\n",
      figures.faults, figures.operations, verdict.total(), to_seconds(verdict.slowest_error()),
      lateness.summary());
  const bool passed = verdict.total() == 0 && figures.faults >= options.least_faults &&
                      verdict.slowest_error() <= error_deadline + options.tolerances.skew;
  if (!passed) return 1;
  return lateness.total() > 0 ? only_late : 0;
}

void add_seconds(CLI::App& app, const char* flag, Time& time, const char* help) {
  app.add_option_function<double>(
         flag, [&time](double seconds) { time = from_seconds(seconds); }, help)
      ->default_str(fmt::format("{}", to_seconds(time)));
}

}  // namespace
}  // namespace orrery::faults

int main(int count, char** arguments) {
  using orrery::faults::add_seconds;
  CLI::App app("Checks what faults-client recorded against Orrery's promises");
  orrery::faults::Options options;
  app.add_option("jobs", options.jobs,
                 "Folders, each with faults.log, host.log and, at any depth, records")
      ->required();
  add_seconds(app, "--error-deadline", orrery::faults::error_deadline, "The jobs' own, in seconds");
  add_seconds(app, "--skew", options.tolerances.skew, "Seconds by which any two clocks may differ");
  add_seconds(app, "--stall", options.tolerances.stall,
              "Seconds that an undisturbed transfer may take");
  add_seconds(app, "--reunion", options.tolerances.reunion,
              "Seconds from a fault's end to the event");
  app.add_flag("--lost-records", options.tolerances.lost_records,
               "The records of machines that were killed may be missing");
  app.add_option("--examples", options.examples, "How many to print for each check");
  app.add_option("--least-faults", options.least_faults, "Fail if the logs hold fewer");
  app.add_option("--show", options.shown_ranks, "Print these ranks' records instead")
      ->delimiter(',');
  CLI11_PARSE(app, count, arguments);
  orrery::faults::harmless_silence = 2 * orrery::faults::error_deadline / 5;
  try {
    return orrery::faults::run(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "faults-checker: {}\n", error.what());
    return 2;
  }
}
