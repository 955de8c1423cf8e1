#include "agent/core_clock.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <span>
#include <string_view>

namespace orrery::agent {
namespace {

Descriptor open_file_of(pid_t process, pid_t thread, std::string_view name) {
  const std::string path = fmt::format("/proc/{}/task/{}/{}", process, thread, name);
  return Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

std::string_view text_of(const Descriptor& file, std::span<char> buffer) {
  const ssize_t length = ::pread(file.get(), buffer.data(), buffer.size(), 0);
  return {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(length, 0))};
}

std::optional<std::int64_t> number_after(std::string_view text, std::string_view label) {
  const std::size_t start = text.find(label);
  if (start == std::string_view::npos) return std::nullopt;
  text.remove_prefix(start + label.size());
  std::int64_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc{}) return std::nullopt;
  return number;
}

}  // namespace

CoreClock::CoreClock(pid_t process, pid_t thread)
    : schedule_(open_file_of(process, thread, "schedstat")),
      status_(open_file_of(process, thread, "status")) {}

/// The first file reads "RAN QUEUED TURNS".
std::optional<CoreTimes> CoreClock::read() const {
  std::array<char, 8 * kibibyte> buffer;
  const Instant now = Clock::now();
  const std::string_view schedule = text_of(schedule_, buffer);
  const auto ran = number_after(schedule, "");
  const auto queued = number_after(schedule, " ");
  const std::string_view status = text_of(status_, buffer);
  const auto sleeps = number_after(status, "\nvoluntary_ctxt_switches:\t");
  if (!ran || !queued || !sleeps) return std::nullopt;
  return CoreTimes{.at = now,
                   .ran = *ran * 1ns,
                   .queued = *queued * 1ns,
                   .sleeps = static_cast<std::uint64_t>(*sleeps),
                   .is_runnable = status.find("\nState:\tR") != std::string_view::npos};
}

}  // namespace orrery::agent
