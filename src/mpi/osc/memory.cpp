#include "mpi/osc/memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace orrery::mpi::osc {
namespace {

constexpr int most_mappings = 16 << 10;
std::atomic<int> mappings = 0;

/// Without this check, a hopeless window would fill the file system before it failed.
bool has_room(int file, std::size_t length) {
  struct statvfs volume {};
  if (::fstatvfs(file, &volume) != 0 || volume.f_blocks == 0) return true;
  return length / volume.f_frsize <= volume.f_bavail;
}

/// A signal can undo a whole call, so each takes only a little.
bool reserve(int file, std::size_t start, std::size_t length) {
  constexpr std::size_t step = 1 << 20;
  for (std::size_t done = 0; done < length; done += step) {
    const auto part = static_cast<off_t>(std::min(step, length - done));
    if (TEMP_FAILURE_RETRY(::fallocate(file, 0, static_cast<off_t>(start + done), part)) != 0)
      return errno == EOPNOTSUPP;
  }
  return true;
}

}  // namespace

/// The launcher names a folder that it removes when the job ends.
Descriptor make_shared_file(std::size_t length, FileName* name) {
  const char* folder = std::getenv("OMPI_MCA_osc_sm_backing_directory");
  if (folder == nullptr) folder = "/dev/shm";
  if (name != nullptr) std::snprintf(name->data(), name->size(), "%s/orrery-window-XXXXXX", folder);
  Descriptor file(name != nullptr ? ::mkostemp(name->data(), O_CLOEXEC)
                                  : ::open(folder, O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (file && has_room(file.get(), length) &&
      ::ftruncate(file.get(), static_cast<off_t>(length)) == 0)
    return file;
  if (name == nullptr) return {};
  if (file) ::unlink(name->data());
  *name = {};
  return {};
}

FileHandle FileHandle::of(const Descriptor& file) {
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return {};
  return {::getpid(), file.get(), status.st_dev, status.st_ino};
}

/// It looks first, since opening somebody else's device or pipe could have an effect.
Descriptor FileHandle::open() const {
  const std::string path = "/proc/" + std::to_string(process) + "/fd/" + std::to_string(descriptor);
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0 || status.st_dev != device || status.st_ino != inode)
    return {};
  Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  const FileHandle found = of(file);
  return found.device == device && found.inode == inode ? std::move(file) : Descriptor();
}

std::optional<Mapping> Mapping::of_open_file(const Descriptor& file, std::size_t length) {
  return file && mappings < most_mappings ? map(length, MAP_SHARED, file.get()) : std::nullopt;
}

std::optional<Mapping> Mapping::of_own_memory(std::size_t length) {
  return map(length, MAP_PRIVATE | MAP_ANONYMOUS, -1);
}

std::optional<Mapping> Mapping::of_file(const Descriptor& file, std::size_t length,
                                        std::size_t own_start, std::size_t own_length) {
  if (!reserve(file.get(), own_start, own_length)) return std::nullopt;
  return map(length, MAP_SHARED, file.get());
}

std::optional<Mapping> Mapping::map(std::size_t length, int flags, int file) {
  length = std::max<std::size_t>(length, 1);
  void* start = ::mmap(nullptr, length, PROT_READ | PROT_WRITE, flags, file, 0);
  if (start == MAP_FAILED) return std::nullopt;
  ++mappings;
  return Mapping(start, length);
}

void Mapping::Unmap::operator()(char* start) const {
  ::munmap(start, length);
  --mappings;
}

}  // namespace orrery::mpi::osc
