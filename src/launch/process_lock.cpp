#include "launch/process_lock.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "base/descriptor.hpp"
#include "base/error_deadline.hpp"
#include "ipc/channel.hpp"
#include "launch/children.hpp"

namespace orrery::launch {
namespace {

constexpr std::size_t writing_lanes = 2;
constexpr std::size_t spawning_lanes = 4;
/// How often one that waits looks at the holder.
constexpr Duration watch_interval = 100ms;
/// Taking a turn at writing tears a line, which a harmless pause must not do.
constexpr TimeLimit longest_stop = at_least(3s);

/// Each has the id of the process whose turn it is, or 0.
using Lanes = std::array<std::atomic<std::uint32_t>, writing_lanes + spawning_lanes>;
Lanes* lanes = nullptr;

/// A process that takes turns locks the byte of its id here. That ends with its death, and so tells
/// it from a stranger that has the id afterwards.
Descriptor& roll() {
  static Descriptor file;
  return file;
}

struct flock place_of(pid_t process) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = process, .l_len = 1};
}

void enrol(pid_t self) {
  static std::atomic<pid_t> enrolled = 0;
  if (enrolled == self) return;
  const struct flock lock = place_of(self);
  ::fcntl(roll().get(), F_SETLK, &lock);
  enrolled = self;
}

bool has_died(pid_t holder) {
  if (holder == ::getpid()) return false;
  struct flock lock = place_of(holder);
  return ::fcntl(roll().get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK;
}

/// Waits while it is that process's turn. True if the turn must be taken from it.
bool outwait(std::atomic<std::uint32_t>& turn, std::uint32_t holder) {
  for (Instant last_ran = Clock::now(); Clock::now() - last_ran < longest_stop;) {
    ipc::sleep_on(turn, holder, watch_interval);
    if (turn != holder) return false;
    if (has_died(static_cast<pid_t>(holder))) break;
    if (!is_stopped(static_cast<pid_t>(holder))) last_ran = Clock::now();
  }
  return true;
}

}  // namespace

void share_turns() {
  auto file = create_shared_memory("orrery-turns", sizeof(Lanes));
  if (!file) return;
  void* memory = ::mmap(nullptr, sizeof(Lanes), PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), 0);
  if (memory == MAP_FAILED) return;
  lanes = new (memory) Lanes{};
  roll() = std::move(*file);
}

ProcessLock ProcessLock::at_writing(std::size_t file) {
  return ProcessLock(file);
}

ProcessLock ProcessLock::at_spawning(std::uint16_t machine) {
  return ProcessLock(writing_lanes + machine % spawning_lanes);
}

ProcessLock::ProcessLock(std::size_t lane) : lane_(lane) {
  if (lanes == nullptr) return;
  const pid_t self = ::getpid();
  enrol(self);
  std::atomic<std::uint32_t>& turn = (*lanes)[lane_];
  std::uint32_t holder = 0;
  while (!turn.compare_exchange_strong(holder, static_cast<std::uint32_t>(self))) {
    if (!outwait(turn, holder)) holder = 0;
  }
}

ProcessLock::~ProcessLock() {
  if (lanes == nullptr) return;
  auto self = static_cast<std::uint32_t>(::getpid());
  if ((*lanes)[lane_].compare_exchange_strong(self, 0)) ipc::wake_on((*lanes)[lane_], 1);
}

}  // namespace orrery::launch
