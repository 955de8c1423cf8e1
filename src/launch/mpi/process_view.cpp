#include "launch/mpi/process_view.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <sstream>

#include "base/proc_files.hpp"

namespace orrery::launch {

namespace fs = std::filesystem;
using bootstrap::Environment;

namespace {

/// A line of /proc/PID/maps, which reads "START-END RIGHTS OFFSET DEVICE INODE NAME".
struct MapEntry {
  ElfFile::Extent extent;
  std::string rights;
  std::uint64_t offset = 0;
  std::string name;
};

std::vector<MapEntry> read_map(const fs::path& path) {
  std::vector<MapEntry> entries;
  std::ifstream maps(path);
  for (std::string line; std::getline(maps, line);) {
    MapEntry& entry = entries.emplace_back();
    std::istringstream fields(line);
    char dash = 0;
    std::uint64_t end = 0;
    std::string unused;
    fields >> std::hex >> entry.extent.start >> dash >> end >> entry.rights >> entry.offset;
    std::getline(fields >> unused >> unused >> std::ws, entry.name);
    entry.extent.length = end - entry.extent.start;
  }
  return entries;
}

}  // namespace

std::vector<pid_t> ProcessView::all_below_this_one() {
  std::vector<pid_t> found = proc::children_of(::getpid());
  for (std::size_t next = 0; next < found.size(); ++next)
    std::ranges::copy(proc::children_of(found[next]), std::back_inserter(found));
  return found;
}

ProcessView::ProcessView(pid_t process) : id_(process), folder_(fmt::format("/proc/{}", process)) {}

std::string ProcessView::name() const {
  const std::string name = proc::text_of(proc::open("/proc/{}/comm", id_));
  return name.substr(0, name.find('\n'));
}

std::vector<std::string> ProcessView::command() const {
  return proc::entries_of(proc::open("/proc/{}/cmdline", id_));
}

std::vector<std::string> ProcessView::thread_names() const {
  std::vector<std::string> names;
  for (const pid_t thread : proc::numbers_in(folder_ / "task"))
    names.push_back(ProcessView(thread).name());
  return names;
}

bool ProcessView::is_of_another_user() const {
  // The line reads "Uid: REAL EFFECTIVE ...".
  const std::string status = proc::text_of(proc::open("/proc/{}/status", id_));
  const auto real = proc::number_after("\nUid:\t", status);
  return real && proc::number_after(fmt::format("\nUid:\t{}\t", *real), status) != ::geteuid();
}

bool ProcessView::may_be_inspected() const {
  std::error_code error;
  std::ignore = fs::read_symlink(folder_ / "exe", error);
  return error != std::errc::permission_denied;
}

fs::path ProcessView::program() const {
  std::error_code ignored;
  return fs::read_symlink(folder_ / "exe", ignored);
}

std::vector<ProcessView::Image> ProcessView::images() const {
  std::vector<Image> images;
  for (const MapEntry& entry : read_map(folder_ / "maps")) {
    if (entry.offset == 0 && entry.name.starts_with('/'))
      images.push_back({entry.name, entry.extent.start});
  }
  return images;
}

std::vector<ElfFile::Extent> ProcessView::anonymous_memory() const {
  std::vector<ElfFile::Extent> extents;
  for (const MapEntry& entry : read_map(folder_ / "maps")) {
    const bool is_anonymous =
        entry.name.empty() || entry.name == "[heap]" || entry.name.starts_with("[anon:");
    if (is_anonymous && entry.rights == "rw-p") extents.push_back(entry.extent);
  }
  return extents;
}

fs::path ProcessView::path_of(const Image& image) const {
  // The kernel gives the path from this process's root if it can, and else from a container's.
  const fs::path inside = folder_ / "root" / image.file.relative_path();
  std::error_code ignored;
  return fs::exists(inside, ignored) ? inside : image.file;
}

std::string ProcessView::read(std::uint64_t address, std::uint64_t length) const {
  if (!memory_) memory_ = proc::open("/proc/{}/mem", id_);
  std::string bytes(length, '\0');
  const ssize_t got = ::pread(memory_.get(), bytes.data(), length, static_cast<off_t>(address));
  bytes.resize(std::max<ssize_t>(got, 0));
  return bytes;
}

bool ProcessView::is_in_another_network() const {
  std::error_code error;
  const fs::path its_own = fs::read_symlink(folder_ / "ns/net", error);
  return !error && its_own != fs::read_symlink("/proc/self/ns/net", error);
}

/// It asks no file server, which might never answer.
ProcessView::OpenFile ProcessView::open_file(int descriptor) const {
  const std::string path = fmt::format("{}/fd/{}", folder_.native(), descriptor);
  struct statx file {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) != 0)
    return {};
  return {makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino,
          static_cast<mode_t>(file.stx_mode & S_IFMT)};
}

std::vector<ProcessView::OpenFile> ProcessView::open_files() const {
  std::vector<OpenFile> files;
  for (const int descriptor : proc::numbers_in(folder_ / "fd"))
    files.push_back(open_file(descriptor));
  return files;
}

std::optional<Environment> ProcessView::first_environment() const {
  Environment environment;
  for (const std::string& entry : proc::entries_of(proc::open("/proc/{}/environ", id_))) {
    if (entry.find('=') == std::string::npos) return std::nullopt;
    environment.put(entry);
  }
  return environment;
}

/// A program that names the variable has a copy of its own, which the C library uses too.
std::optional<std::uint64_t> ProcessView::find_environ(const std::vector<Image>& images) const {
  const auto libc = std::ranges::find_if(
      images, [](const Image& image) { return image.file.filename() == "libc.so.6"; });
  for (const auto image : {std::ranges::find(images, program(), &Image::file), libc}) {
    if (image == images.end()) return std::nullopt;
    if (const auto found = ElfFile(path_of(*image)).variable("__environ"))
      return image->address + found->start;
  }
  return std::nullopt;
}

std::optional<Environment> ProcessView::present_environment(
    const std::vector<Image>& images) const {
  constexpr std::uint64_t entry_limit = 256;
  const auto pointer_at = [this](std::uint64_t address) -> std::optional<std::uint64_t> {
    std::uint64_t pointer = 0;
    const std::string bytes = read(address, sizeof(pointer));
    if (bytes.copy(reinterpret_cast<char*>(&pointer), sizeof(pointer)) < sizeof(pointer))
      return std::nullopt;
    return pointer;
  };
  const auto variable = find_environ(images);
  const auto list = variable ? pointer_at(*variable) : std::nullopt;
  if (!list) return std::nullopt;
  Environment environment;
  if (*list == 0) return environment;
  for (std::uint64_t place = *list; const auto entry = pointer_at(place); place += sizeof(place)) {
    // A `setenv` may have moved the list meanwhile.
    if (*entry == 0)
      return pointer_at(*variable) == list ? std::optional(environment) : std::nullopt;
    const std::string bytes = read(*entry, entry_limit);
    const std::string text = bytes.substr(0, bytes.find('\0'));
    if (text.find('=') == std::string::npos) break;
    environment.put(text);
  }
  return std::nullopt;
}

}  // namespace orrery::launch
