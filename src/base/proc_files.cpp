#include "base/proc_files.hpp"

#include "base/classic_text.hpp"

namespace orrery::proc {

std::string_view start_of(const Descriptor& file, std::span<char> room) {
  const ssize_t length = ::pread(file.get(), room.data(), room.size(), 0);
  return {room.data(), static_cast<std::size_t>(std::max<ssize_t>(length, 0))};
}

char state_in(const Descriptor& stat) {
  std::array<char, 64> room;
  const std::string_view text = start_of(stat, room);
  const std::size_t name_end = text.rfind(") ");
  return name_end != std::string_view::npos && name_end + 2 < text.size() ? text[name_end + 2] : 0;
}

std::string text_of(const Descriptor& file, bool again) {
  std::string text;
  for (std::array<char, page_bytes> piece;;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(again ? ::pread(file.get(), piece.data(), piece.size(), std::ssize(text))
                                 : ::read(file.get(), piece.data(), piece.size()));
    if (count <= 0) return count == 0 ? text : std::string();
    text.append(piece.data(), count);
  }
}

std::vector<std::string> entries_of(const Descriptor& file) {
  std::vector<std::string> entries;
  std::istringstream text(text_of(file));
  for (std::string entry; std::getline(text, entry, '\0');) entries.push_back(entry);
  return entries;
}

std::vector<int> numbers_in(const std::filesystem::path& folder) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    if (const auto number = number_after<int>("", entry->path().filename().native()))
      numbers.push_back(*number);
  }
  return numbers;
}

/// The file reads "ID (NAME) STATE PARENT GROUP SESSION TERMINAL FOREGROUND FLAGS ...", and the
/// name may hold any character.
Status status_of(pid_t process) {
  const std::string text = text_of(open("/proc/{}/stat", process));
  const std::size_t start = text.find('(') + 1;
  const std::size_t end = text.rfind(')');
  Status status{text.substr(start, end - start)};
  std::string unused;
  classic_stream(text.substr(end + 1)) >> unused >> status.parent >> unused >> unused >> unused >>
      unused >> status.flags;
  return status;
}

std::vector<pid_t> children_of(pid_t parent, bool* is_whole) {
  std::vector<pid_t> children;
  for (const pid_t thread : numbers_in(fmt::format("/proc/{}/task", parent))) {
    const Descriptor file = open("/proc/{}/task/{}/children", parent, thread);
    if (!file && is_whole != nullptr) *is_whole = false;
    auto list = classic_stream(text_of(file));
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

std::filesystem::path own_program() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/exe", ignored);
}

}  // namespace orrery::proc
