// Reading what the kernel says in /proc. A file that can't be read, as after its process's end,
// reads as empty.
#pragma once

#include <fcntl.h>

#include <charconv>
#include <filesystem>

#include "base/descriptor.hpp"

namespace orrery::proc {

// These need no memory.
template <typename... Parts>
Descriptor open(fmt::format_string<Parts...> format, Parts&&... parts) {
  std::array<char, 128> path{};
  fmt::format_to_n(path.data(), path.size() - 1, format, std::forward<Parts>(parts)...);
  return Descriptor(::open(path.data(), O_RDONLY | O_CLOEXEC));
}
/// As much as fits. Each call has the kernel write the text anew.
std::string_view start_of(const Descriptor& file, std::span<char> room);
/// The letter in a process's or thread's `stat`, such as 'R', or 0.
char state_in(const Descriptor& stat);

template <typename Number = std::int64_t>
std::optional<Number> number_after(std::string_view label, std::string_view text, int base = 10) {
  const std::size_t start = text.find(label);
  if (start == std::string_view::npos) return std::nullopt;
  Number number = 0;
  const auto read = std::from_chars(text.begin() + start + label.size(), text.end(), number, base);
  return read.ec == std::errc{} ? std::optional{number} : std::nullopt;
}

/// The rest of any file or pipe. Only for a file that is read `again` does it start over, since a
/// seccomp filter is likelier to refuse `pread`.
std::string text_of(const Descriptor& file, bool again = false);
/// For a list such as `cmdline` or `environ`, whose entries end with zeroes.
std::vector<std::string> entries_of(const Descriptor& file);
/// The names that are numbers, as of processes, threads or descriptors.
std::vector<int> numbers_in(const std::filesystem::path& folder);

struct Status {
  std::string name;  ///< As in process lists, and so cut to 15 characters.
  pid_t parent = 0;  ///< Also 0 if it has none in this namespace.
  unsigned flags = 0;
};
Status status_of(pid_t process);
/// Returns none where the kernel keeps no such lists. `is_whole` is cleared if a thread has ended
/// meanwhile, whose children may then be missing.
std::vector<pid_t> children_of(pid_t parent, bool* is_whole = nullptr);
std::filesystem::path own_program();

}  // namespace orrery::proc
