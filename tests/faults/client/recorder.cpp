#include "faults/client/recorder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <random>
#include <system_error>

namespace orrery::faults {
namespace {

constexpr std::size_t most_entries = std::size_t{1} << 28;
constexpr std::size_t entries_per_growth = 2048;

void require(bool condition, const char* what) {
  if (!condition) throw std::system_error(errno, std::generic_category(), what);
}

Time steady_time() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

/// Asks the kernel itself, past any library that fakes the wall clock. Keeps the largest of a few
/// readings, as being preempted between the two clocks only makes one smaller.
Time wall_clock_origin() {
  Time origin = -never;
  for (int reading = 0; reading < 16; ++reading) {
    timespec wall{};
    ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &wall);
    origin = std::max(origin, wall.tv_sec * second + wall.tv_nsec - steady_time());
  }
  return origin;
}

int from_launcher(const char* variable) {
  const char* text = std::getenv(variable);
  if (text == nullptr) throw std::runtime_error("start this program with `orrery run`");
  return std::stoi(text);
}

}  // namespace

Recorder::Recorder(const Options& options)
    : clock_origin_(wall_clock_origin() - options.clock_error) {
  const Header header{.life = std::random_device{}() | 1,
                      .rank = Rank{from_launcher("ORRERY_RANK")},
                      .size = from_launcher("ORRERY_SIZE"),
                      .last_look = now()};
  const auto folder = options.records / fmt::format("machine-{}", from_launcher("ORRERY_MACHINE"));
  std::filesystem::create_directories(folder);
  const auto path = folder / fmt::format("rank-{}-{:08x}.record", header.rank.value, header.life);
  file_ = ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  require(file_ >= 0, "creating the record");
  void* mapping = ::mmap(nullptr, sizeof(Header) + most_entries * sizeof(Entry),
                         PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file_, 0);
  require(mapping != MAP_FAILED, "mapping the record");
  grow();
  header_ = new (mapping) Header(header);
  entries_ = reinterpret_cast<Entry*>(header_ + 1);
}

Time Recorder::now() const {
  return clock_origin_ + steady_time();
}

Name Recorder::name(const Entry& entry) const {
  return name_of(header_->life, static_cast<std::uint32_t>(&entry - entries_));
}

Entry& Recorder::append(const Entry& entry) {
  const std::lock_guard lock(mutex_);
  if (count_ == capacity_) grow();
  Entry blank = entry;
  blank.kind = Kind::none;
  blank.posted = blank.still_unfinished = now();
  Entry& appended = entries_[count_++] = blank;
  std::atomic_signal_fence(std::memory_order_release);
  appended.kind = entry.kind;
  return appended;
}

void Recorder::finish(Entry& entry, Cause cause) const {
  entry.cause = cause;
  entry.finished = entry.still_unfinished = now();
  seal(entry, State::finished);
}

void Recorder::grow() {
  capacity_ += entries_per_growth;
  require(capacity_ <= most_entries, "the record is full");
  require(::ftruncate(file_, static_cast<off_t>(sizeof(Header) + capacity_ * sizeof(Entry))) == 0,
          "growing the record");
}

void describe(Entry& entry, const Result<Completion>& result) {
  const Completion& completion = result ? *result : result.error().matched;
  entry.cause = result ? Cause::none : result.error().cause;
  entry.reported_peer =
      result || completion.peer != no_rank ? completion.peer : result.error().peer;
  if (entry.cause == Cause::envelope_limit &&
      ::strcasestr(result.error().message().c_str(), "envelope_limit") == nullptr) {
    entry.findings |= vague_error;
  }
  entry.incarnation = completion.incarnation;
  entry.reported_length = static_cast<std::uint32_t>(completion.length);
  if (result && completion.protocol != Protocol::automatic) entry.protocol = completion.protocol;
  if (entry.kind == Kind::receive || entry.kind == Kind::probe) {
    entry.tag = static_cast<std::uint32_t>(completion.tag.value);
    entry.value = completion.immediate;
  } else if (entry.kind == Kind::count || entry.kind == Kind::count_shared) {
    entry.value = completion.immediate;
  }
}

void note_call(Entry& entry, Time called) {
  entry.preparation_us = static_cast<std::uint32_t>((called - entry.posted) / microsecond);
}

void seal(Entry& entry, State state) {
  std::atomic_signal_fence(std::memory_order_release);
  entry.state = state;
}

}  // namespace orrery::faults
