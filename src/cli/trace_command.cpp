#include <fcntl.h>

#include <csignal>
#include <thread>

#include "base/descriptor.hpp"
#include "base/time.hpp"
#include "cli/commands.hpp"
#include "cli/trace/perfetto.hpp"
#include "cli/trace/step_report.hpp"
#include "cli/wording.hpp"
#include "launch/job_plan.hpp"
#include "launch/output.hpp"
#include "launch/run.hpp"

namespace orrery::cli {
namespace {

// An agent that ranks have started outlives them, and writes its trace some time after the events.

constexpr Duration patience = 5s;
constexpr Duration pause_between_looks = 10ms;

bool has_writer(const Descriptor& file) {
  struct flock lock {
    .l_type = F_RDLCK
  };
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

template <typename Record>
std::optional<Record> read_at(const Descriptor& file, std::uint64_t offset) {
  Record record;
  const ssize_t length = ::pread(file.get(), &record, sizeof(record), static_cast<off_t>(offset));
  return length == sizeof(record) ? std::optional{record} : std::nullopt;
}

std::optional<wire::TraceEvent> last_event(const Descriptor& file) {
  const auto header = read_at<wire::TraceHeader>(file, 0);
  if (!header || header->wire_version != wire::version) return std::nullopt;
  const std::uint64_t first = sizeof(*header) + header->table_bytes;
  const std::uint64_t length = length_of(file).value_or(0);
  const std::uint64_t count = (length - std::min(length, first)) / sizeof(wire::TraceEvent);
  if (count == 0) return std::nullopt;
  return read_at<wire::TraceEvent>(file, first + (count - 1) * sizeof(wire::TraceEvent));
}

/// An agent that has nothing to record writes quiet marks, so each one catches up.
bool is_up_to(const std::filesystem::path& path, std::int64_t time) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (path.extension() != wire::trace_suffix || !has_writer(file)) return true;
  const auto last = last_event(file);
  return !last || last->time >= time || last->milestone == wire::Milestone::cut_short;
}

/// Waits a few seconds at most for each trace in the folder to hold all that has happened before
/// this call. Returns those that don't.
Recording::Files await_writers(const std::filesystem::path& folder) {
  const std::int64_t now = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  const Instant deadline = Clock::now() + patience;
  Recording::Files behind = Recording::files_in(folder);
  while (true) {
    std::erase_if(behind, [&](const auto& path) { return is_up_to(path, now); });
    if (behind.empty() || Clock::now() >= deadline) return behind;
    std::this_thread::sleep_for(pause_between_looks);
  }
}

/// False if it failed, which has then been reported.
bool merge(const std::filesystem::path& folder, const std::string& file,
           const std::optional<Recording::Files>& before = {}) {
  const auto saved = Recording::read(folder, before).and_then([&](const Recording& recording) {
    return save_timeline(recording, file).map([&] {
      launch::report(fmt::format("{} has {}{}; open it at ui.perfetto.dev", file,
                                 count_of(recording.transfers.size(), "operation"),
                                 recording.cuts.empty() ? "" : ", up to where the trace was full"));
      if (auto steps = find_steps(recording); !steps.empty())
        launch::report(describe_steps(std::move(steps)));
      if (const auto remark = describe_uneven_marks(recording); !remark.empty())
        launch::report(remark);
    });
  });
  if (!saved) launch::report(saved.error());
  return saved.has_value();
}

}  // namespace

/// Real machines keep the folder: each has only its own part, unless they share a disk.
int run_traced(const launch::Options& options, const std::string& file) {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::absolute(file + ".parts");
  const bool is_new = std::filesystem::create_directory(folder, error);
  if (error)
    return launch::fail_with(launch::exit_status::bad_usage,
                             system_failure("create " + folder.string(), error.value()).value());
  ::setenv("ORRERY_TRACE_FOLDER", folder.c_str(), 1);
  const Recording::Files before = Recording::files_in(folder);
  const int status = launch::run(options);
  // A reader that has left must not change the job's status, or leave the folder behind.
  std::signal(SIGPIPE, SIG_IGN);
  const bool never_ran = status != 0 && Recording::files_in(folder) == before;
  const bool merged = never_ran || merge(folder, file, before);
  if (merged && is_new && !options.machine_index) std::filesystem::remove_all(folder, error);
  return status == 0 && !merged ? launch::exit_status::failed : status;
}

Command add_trace_command(CLI::App& orrery) {
  CLI::App* parser =
      orrery.add_subcommand("trace", "Merge what agents have recorded into one Perfetto timeline");
  auto names = std::make_shared<std::pair<std::string, std::string>>();
  parser->add_option("folder", names->first, "With the files from every machine's trace_folder")
      ->required();
  parser->add_option("file", names->second, "The timeline to write")->required();
  return {parser, [names] {
            for (const auto& path : await_writers(names->first)) {
              launch::report(fmt::format(
                  "{} may lack its end, as its agent is behind in writing it", path.string()));
            }
            const bool merged = merge(names->first, names->second);
            return merged ? 0 : launch::exit_status::failed;
          }};
}

}  // namespace orrery::cli
