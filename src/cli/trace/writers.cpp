#include "cli/trace/writers.hpp"

#include <fcntl.h>

#include <thread>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery::cli {
namespace {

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

}  // namespace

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

}  // namespace orrery::cli
