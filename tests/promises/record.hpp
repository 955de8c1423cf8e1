// What the workloads share. Each records its operations in a mapped file that survives SIGKILL.
#pragma once

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <random>
#include <string>
#include <thread>

using u64 = std::uint64_t;
using i64 = std::int64_t;
constexpr i64 ms = 1'000'000;
constexpr u64 KB = 1024, MB = KB * KB, max_lives = 4096, max_rounds = 1 << 16;
constexpr unsigned char guard = 0xA5, poison = 0xDD;
constexpr u64 guard_word = guard * (~u64{0} / 255);

// record.py and job.py mirror these five.
enum Kind : short {
  Send = 1,
  Receive,
  Read,
  Add,
  Born,
  Event,
  Ack,
  Left,
  Exited,
  Ended,
  Stall,
  Probe,
  Flush,
  Collective,
  Withdraw,
  Budget,
  Write,
  Window,
  Swap,
  Exchange,
  Cookie,
  Grown,
  Attempt,
  Successor,
  BadBuffer,
  Started,
  Saved,
  Agreed,
  Wanted
};
enum Flag : short {  // Bits 8 and 9 hold the protocol.
  Corrupt = 1,
  Touched = 2,
  Stale = 4,
  OldKey = 8,
  Dropped = 16,
  Sync = 32,
  Unseen = 64,
  Waits = 128,
  Buffered = 1 << 10,
  Cancelled = 1 << 11,
  Claimed = 1 << 12,
  Truncated = 1 << 13,
  Strided = 1 << 14,
  Strayed = short(1 << 15)
};
enum Command {
  Leave = 1,
  Exit,
  Compute,
  LeaveAndReturn,
  LeaveAbruptly,
  LeaveAndDie,
  LeaveAndBeKilled
};
struct Record {
  i64 post, pending, done;  // `pending`: the last time at which it was known to be unfinished.
  u64 id, mine, theirs, length, aux;
  short kind, context, peer, tag, from, got_tag, cause, flags;
};
struct Board {  // Shared by all ranks and the runner, behind the product's back.
  std::atomic<i64> quiet_at, end_at, storm, last_error, lives, exposures, drain, trap_process,
      trap_signal, trap_rank, trap_fired, lane[5];
  struct {
    std::atomic<i64> command, process, agent, exposure, left_at, starting, window, withdrawn;
  } rank[256];
  std::atomic<i64> start[256];  // Of each rank's machine. The ranks of an earlier one are zombies,
                                // and publish nothing.
  // When each of a rank's threads that take messages last saw that none was waiting for it.
  std::atomic<i64> emptied[256][3];
  struct Slowness {  // Until when a rank's pages are slow, how slow, and how many have been.
    std::atomic<i64> until, delay, count;
  } slowness[256];
  struct Paths {  // What paths.hpp has counted.
    std::atomic<i64> in_rings, in_chunks, in_segments, direct;
  } paths;
  struct {
    u64 key, incarnation, previous, life;
    std::atomic<u64> version;
    std::array<std::byte, 64> address;
  } exposure[max_lives];
  struct Round {
    std::atomic<i64> opened, ready, ended, dropped, divided;
  } round[max_rounds];
};

// The wall clock, because each machine has a monotonic clock of its own.
inline i64 now() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}
inline u64 seed;
inline thread_local std::mt19937_64 dice;
inline bool chance(double p) {
  return dice() < p * 0x1p64;
}
inline u64 any_size(u64 most) {  // Log-uniform from 0, or next to a power of two.
  const double bits = std::log2(most + 1) * (dice() * 0x1p-64);
  return std::min(most,
                  chance(.3) ? (u64{1} << int(bits)) + dice() % 3 - 1 : u64(std::exp2(bits)) - 1);
}
// Only a rank that computes is moved off a core whose time is stolen.
inline const bool has_stolen_time = std::getenv("FAULTS_STOLEN");
inline void spin(i64 duration) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000 * ms + time.tv_nsec;
  };
  for (const i64 until = used() + duration; used() < until;) {
  }
}
inline void* map_file(const std::string& path, u64 size) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  if (file < 0 || ftruncate(file, size)) std::abort();
  return mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

// A payload is its id, its length, and then words that depend on the id and the position.
inline u64 word(u64 id, u64 length, u64 at) {
  return at == 0 ? id : at == 1 ? length : (id + (at << 20)) * 0x9e3779b97f4a7c15;
}
inline u64 id_of(u64 word, u64 at) {  // The inverse of `word`, from the third word on.
  return word * 0xf1de83e19937733d - (at << 20);
}
// Whether some payload has this word, or none has come here yet. Damage passes once in 2^18 times.
inline bool is_sound(u64 word) {
  constexpr u64 ids = 2 * max_lives << 32;
  return word < ids || id_of(word, 0) < ids || word == guard_word;
}
inline void fill(u64* data, u64 id, u64 length) {
  for (u64 at = 0; at < (length + 7) / 8; ++at) data[at] = word(id, length, at);
}
inline bool intact(const u64* data, u64 id, u64 length, u64 room = -1, u64 first = 0) {
  const u64 held = std::min(length, room);
  u64 wrong = 0, rest = word(id, length, first + held / 8);
  for (u64 at = 0; at < held / 8; ++at) wrong |= data[at] ^ word(id, length, first + at);
  return !wrong && !std::memcmp(data + held / 8, &rest, held % 8);
}
inline bool guarded(const void* start, u64 length) {
  const auto* bytes = static_cast<const unsigned char*>(start);
  return !length || (bytes[0] == guard && !std::memcmp(bytes, bytes + 1, length - 1));
}

inline bool seated(Board& board) {
  static const i64 rank = std::atoi(std::getenv("ORRERY_RANK")),
                   start = std::atoi(std::getenv("FAULTS_START"));
  return board.start[rank] == start;
}

// A process that has ended has no namespace, even before it is reaped. The runner asks the same.
inline bool lives(i64 process) {
  return !access(("/proc/" + std::to_string(process) + "/ns/net").c_str(), F_OK);
}

static_assert(sizeof(Board) <= 4 * MB);

// Kills this process within about a leave's time from now.
inline void be_killed_soon() {
  std::thread([delay = any_size(4000)] { usleep(delay), kill(getpid(), SIGKILL); }).detach();
}
