#include "agent/word_locks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <bit>
#include <cerrno>

namespace orrery::agent {
namespace {

using enum WordLocks::Outcome;

constexpr off_t word_bytes = sizeof(std::uint64_t);
constexpr off_t band_bytes = off_t{1} << 52;

struct Range {
  [[nodiscard]] struct flock to_lock() const {
    return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  }

  off_t start;
  off_t length;
};

WordLocks::Outcome with_range(const Descriptor& file, Range range,
                              absl::FunctionRef<WordLocks::Outcome()> update) {
  struct flock lock = range.to_lock();
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return errno == EAGAIN ? busy : failed;
  const WordLocks::Outcome outcome = update();
  lock.l_type = F_UNLCK;
  ::fcntl(file.get(), F_OFD_SETLK, &lock);
  return outcome;
}

/// Whether somebody has locked more than `longest` bytes at once, within that range.
bool has_longer_lock(const Descriptor& file, Range range, off_t longest) {
  struct flock lock = range.to_lock();
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK &&
         (lock.l_len == 0 || lock.l_len > longest);
}

/// Any program can lock the host's file. So a lock that is too long to be an agent's is passed
/// over, and so is a system that allows none there, and any lock on memory that `is_private`.
WordLocks::Outcome with_range_of_host(const Descriptor& file, Range range,
                                      absl::FunctionRef<WordLocks::Outcome()> update,
                                      absl::FunctionRef<bool()> is_private) {
  std::optional<WordLocks::Outcome> outcome;
  const WordLocks::Outcome locked = with_range(file, range, [&] { return *(outcome = update()); });
  if (outcome) return *outcome;
  const bool passes = locked == failed || is_private() || has_longer_lock(file, range, band_bytes);
  return passes ? update() : busy;
}

WordLocks::Outcome with_range_of_both(const WordLocks::Files& files, Range range,
                                      absl::FunctionRef<WordLocks::Outcome()> update,
                                      absl::FunctionRef<bool()> is_private) {
  return with_range(files.of_user, range,
                    [&] { return with_range_of_host(files.of_host, range, update, is_private); });
}

/// A file for shared words has a band for each place in a page. A word gets one byte of its band,
/// by a hash that is the same in every agent, or all of it if its own file is not known.
Range range_for(ipc::FilePlace place) {
  const auto band = static_cast<off_t>(place.offset % page_bytes) / word_bytes * band_bytes;
  if (place.inode == ipc::MemoryMap::unknown_file) return {band, band_bytes};
  const std::array<unsigned char, crypto_shorthash_KEYBYTES> key{};
  std::array<unsigned char, crypto_shorthash_BYTES> hash{};
  ::crypto_shorthash(hash.data(), reinterpret_cast<const unsigned char*>(&place), sizeof(place),
                     key.data());
  return {band + static_cast<off_t>(std::bit_cast<std::uint64_t>(hash) % band_bytes), 1};
}

/// Behind the bands, each mapped file has a stretch of its own, so one lock can cover many words.
Range stretch_for(ipc::FilePlace start, std::uint64_t length) {
  constexpr std::uint64_t room = std::uint64_t{1} << 60;
  const std::uint64_t base = 4 * room + start.inode * 0x9e3779b97f4a7c15 % room;
  return {static_cast<off_t>(base + start.offset % room), static_cast<off_t>(length)};
}

/// The first name that no other user has taken.
std::string choose_path() {
  for (int number = 0;; ++number) {
    std::string path = fmt::format("/dev/shm/orrery-atomics-{}-{}", ::geteuid(), number);
    struct stat status {};
    if (::lstat(path.c_str(), &status) != 0 || status.st_uid == ::geteuid()) return path;
  }
}

/// The shared lock on the whole file keeps other agents from removing it.
Descriptor open_for_locks(const std::string& path) {
  while (true) {
    Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    struct stat status {};
    if (::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid()) return {};
    if (TEMP_FAILURE_RETRY(::flock(file.get(), LOCK_SH)) != 0) return {};
    if (::fstat(file.get(), &status) != 0 || status.st_nlink > 0) return file;
  }
}

}  // namespace

WordLocks::~WordLocks() {
  if (openings_.empty() || path_.empty()) return;
  openings_.resize(1);
  if (::flock(openings_.front().of_user.get(), LOCK_EX | LOCK_NB) == 0) ::unlink(path_.c_str());
}

/// All agents of one process have an opening of its /proc/PID/mem, whose offsets are addresses.
WordLocks::Outcome WordLocks::with_lock_in_process(const ipc::RankMemory& memory,
                                                   wire::Extent stretch,
                                                   absl::FunctionRef<Outcome()> update) {
  if (!memory.memory_file()) return update();
  return with_range(memory.memory_file(),
                    {static_cast<off_t>(stretch.address), static_cast<off_t>(stretch.length)},
                    update);
}

/// A forked child shares the arena, but to its agent that is a mapped file like any other. The
/// host's lock is taken before there is a child too, as this agent may be paused until there is
/// one.
WordLocks::Outcome WordLocks::with_lock_in_arena(const ipc::RankMemory& memory,
                                                 wire::Extent stretch,
                                                 absl::FunctionRef<Outcome()> update) {
  return with_lock_in_process(memory, stretch, [&] {
    Files files = borrow_files();
    const auto is_private = [&] { return !memory.may_have_heir(); };
    // Atomics on memory that only the rank has must not depend on those files.
    if (!files.of_user || !files.of_host) return is_private() ? update() : failed;
    const ipc::FilePlace start{memory.arena_file(), stretch.address - memory.arena_address()};
    const Outcome outcome =
        with_range_of_both(files, stretch_for(start, stretch.length), update, is_private);
    give_back(std::move(files));
    return outcome;
  });
}

WordLocks::Outcome WordLocks::with_lock(const ipc::RankMemory& memory, std::uint64_t word,
                                        ipc::FilePlace place, absl::FunctionRef<Outcome()> update) {
  // The rank may have mapped a page of its arena a second time.
  if (place.inode == memory.arena_file()) word = memory.arena_address() + place.offset;
  const auto among_processes = [&] {
    if (place.inode == ipc::MemoryMap::unknown_file && memory.may_be_inherited(word))
      place = memory.look_up_place(word);
    if (place.inode == ipc::MemoryMap::unknown_file) {
      // The whole band is nearly always free, and is far quicker to lock than the word to look up.
      std::optional<Outcome> outcome;
      with_lock_of_file(memory, place, [&] { return *(outcome = update()); });
      if (outcome) return *outcome;
      place = memory.look_up_place(word);
    }
    const bool is_own =
        place.inode == ipc::MemoryMap::no_file || memory.shared({word, word_bytes}) != nullptr;
    return is_own ? update() : with_lock_of_file(memory, place, update);
  };
  const wire::Extent stretch{word, word_bytes};
  return place.inode == memory.arena_file() || memory.is_in_arena(stretch)
             ? with_lock_in_arena(memory, stretch, among_processes)
             : with_lock_in_process(memory, stretch, among_processes);
}

WordLocks::Outcome WordLocks::with_lock_of_file(const ipc::RankMemory& memory, ipc::FilePlace place,
                                                absl::FunctionRef<Outcome()> update) {
  Files files = borrow_files();
  if (!files.of_user || !files.of_host) return failed;
  const auto never = [] { return false; };
  const auto in_band = [&] { return with_range_of_both(files, range_for(place), update, never); };
  // The file may be the arena of another process.
  const bool is_foreign =
      place.inode != ipc::MemoryMap::unknown_file && place.inode != memory.arena_file();
  const Outcome outcome =
      is_foreign ? with_range_of_both(files, stretch_for(place, word_bytes), in_band, never)
                 : in_band();
  give_back(std::move(files));
  return outcome;
}

void WordLocks::give_back(Files files) {
  const std::lock_guard lock(mutex_);
  openings_.push_back(std::move(files));
}

WordLocks::Files WordLocks::borrow_files() {
  const std::lock_guard lock(mutex_);
  if (openings_.empty()) return {open_file_of_user(), Descriptor(::eventfd(0, EFD_CLOEXEC))};
  Files files = std::move(openings_.back());
  openings_.pop_back();
  return files;
}

Descriptor WordLocks::open_file_of_user() {
  std::string path = path_.empty() ? choose_path() : path_;
  Descriptor file = open_for_locks(path);
  // A device takes locks too. It comes second, since any user could keep them all taken.
  if (!file) return Descriptor(path_.empty() ? ::open("/dev/zero", O_RDWR | O_CLOEXEC) : -1);
  path_ = std::move(path);
  return file;
}

}  // namespace orrery::agent
