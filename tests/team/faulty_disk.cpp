// Stands between the library and the checkpoint folder, in the program that it is linked into.
//
// With DISK_RECORD set, it prints each call that has changed the folder. DISK_FAULT has the words
// RANK CALL PART WHAT. That rank's first process then has a fault just before each such call whose
// path contains the part: it is killed, stops once, gets EIO, takes 300 ms, or hangs. The last
// three end when the file DISK_MENDED appears.
#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <span>
#include <sstream>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::string path_of(int descriptor) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), ignored);
}

void print(const std::string& line) {
  std::ignore = ::write(STDOUT_FILENO, line.data(), line.size());
}

/// Returns whether the call is to fail.
bool meets_fault(const std::string& call, const std::string& path) {
  std::array<std::string, 4> words;
  std::istringstream text(variable("DISK_FAULT"));
  for (std::string& word : words) text >> word;
  const auto& [rank, faulty_call, part, what] = words;
  const auto is_mended = [] { return std::filesystem::exists(variable("DISK_MENDED")); };
  if (rank != variable("ORRERY_RANK") || variable("ORRERY_RESTARTED") != "0" ||
      call != faulty_call || (path + "$").find(part) == std::string::npos || is_mended()) {
    return false;
  }
  static std::atomic<bool> has_struck = false;
  const bool is_first = !has_struck.exchange(true);
  if (is_first) print(fmt::format("the fault strikes process {}\n", ::getpid()));
  if (what == "kill") ::raise(SIGKILL);
  if (what == "stop" && is_first) ::raise(SIGSTOP);
  if (what == "slow") std::this_thread::sleep_for(300ms);
  while (what == "hang" && !is_mended()) std::this_thread::sleep_for(10ms);
  return what == "fail";
}

template <typename Result, typename... Arguments>
Result pass_on(const char* call, const std::string& path, const std::string& details,
               Arguments... arguments) {
  const auto original = reinterpret_cast<Result (*)(Arguments...)>(::dlsym(RTLD_NEXT, call));
  const std::string top = std::filesystem::path(variable("ORRERY_TEAM_FOLDER")).parent_path();
  if (top.empty() || !path.starts_with(top)) return original(arguments...);
  if (meets_fault(call, path)) {
    errno = EIO;
    return -1;
  }
  const Result result = original(arguments...);
  if (result >= 0 && !variable("DISK_RECORD").empty()) {
    print(fmt::format("call {} {} {}\n", call, path, details));
  }
  return result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

/// The C library's header may define a function of this name.
int open_file(const char* path, int flags, mode_t mode) asm("open");
int open_file(const char* path, int flags, mode_t mode) {
  return pass_on<int>("open", (flags & O_CREAT) != 0 ? path : "", "", path, flags, mode);
}

ssize_t pwrite(int file, const void* data, size_t length, off_t offset) {
  const std::span bytes(static_cast<const std::uint8_t*>(data),
                        variable("DISK_RECORD").empty() ? 0 : length);
  return pass_on<ssize_t>("pwrite", path_of(file),
                          fmt::format("{} {:02x}", offset, fmt::join(bytes, "")), file, data,
                          length, offset);
}

int fsync(int file) {
  return pass_on<int>("fsync", path_of(file), "", file);
}

int mkdir(const char* path, mode_t mode) noexcept {
  return pass_on<int>("mkdir", path, "", path, mode);
}

int rename(const char* from, const char* to) noexcept {
  return pass_on<int>("rename", from, to, from, to);
}

int unlink(const char* path) noexcept {
  return pass_on<int>("unlink", path, "", path);
}

int rmdir(const char* path) noexcept {
  return pass_on<int>("rmdir", path, "", path);
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
