#include "faults/probe/scheduler_trace.hpp"

#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <fstream>
#include <string>
#include <system_error>

namespace orrery::faults {
namespace {

using What = Scheduling::What;

/// Holds some 20,000 events of a core.
constexpr std::size_t ring_bytes = 2 << 20;
/// A sample is a header, the process and thread, the time, and the tracepoint's length and fields.
constexpr int process_offset = 8;
constexpr int time_offset = 16;
constexpr int fields_offset = 28;
/// The bits of `prev_state` for all ways of not being runnable.
constexpr long asleep = 0xff;

void require(bool condition, const std::string& what) {
  if (!condition) throw std::system_error(errno, std::generic_category(), what);
}

Time time_on(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * second + time.tv_nsec;
}

/// Only this process sees the mount.
void mount_tracefs() {
  require(
      ::unshare(CLONE_NEWNS) == 0 &&
          ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
          (::mount("tracefs", "/sys/kernel/tracing", "tracefs", 0, nullptr) == 0 || errno == EBUSY),
      "mounting tracefs");
}

/// The number that follows `label` in the description of a tracepoint.
int number_after(const std::string& label, const std::string& tracepoint) {
  std::ifstream file("/sys/kernel/tracing/events/sched/" + tracepoint + "/format");
  std::string format;
  std::getline(file, format, '\0');
  const std::size_t place = format.find(label);
  require(place != std::string::npos, "reading the format of " + tracepoint);
  return std::stoi(format.substr(place + label.size()));
}

int offset_of(const std::string& field, const std::string& tracepoint) {
  return fields_offset + number_after(" " + field + ";\toffset:", tracepoint);
}

int open_tracepoint(int id, int core) {
  perf_event_attr event{};
  event.type = PERF_TYPE_TRACEPOINT;
  event.size = sizeof event;
  event.config = id;
  event.sample_period = 1;
  event.sample_type = PERF_SAMPLE_TID | PERF_SAMPLE_TIME | PERF_SAMPLE_RAW;
  event.use_clockid = 1;
  event.clockid = CLOCK_MONOTONIC;
  const long descriptor = ::syscall(SYS_perf_event_open, &event, -1, core, -1, 0);
  require(descriptor >= 0, "perf_event_open");
  return static_cast<int>(descriptor);
}

template <typename Value>
Value value_at(std::span<const char> bytes, int offset) {
  Value value;
  std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

}  // namespace

SchedulerTrace::SchedulerTrace(const std::vector<int>& cores) {
  mount_tracefs();
  const auto find = [](const char* name, const char* thread, const char* core) {
    return Tracepoint{number_after("ID:", name), offset_of(thread, name),
                      core == nullptr ? 0 : offset_of(core, name)};
  };
  waking_ = find("sched_waking", "pid", "target_cpu");
  migrating_ = find("sched_migrate_task", "pid", "dest_cpu");
  switching_ = find("sched_switch", "prev_pid", nullptr);
  previous_state_ = offset_of("prev_state", "sched_switch");
  next_thread_ = offset_of("next_pid", "sched_switch");
  for (const int core : cores) {
    const int first = open_tracepoint(switching_.id, core);
    void* mapping =
        ::mmap(nullptr, ::getpagesize() + ring_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, first, 0);
    require(mapping != MAP_FAILED, "mapping the trace");
    rings_.push_back({core, static_cast<perf_event_mmap_page*>(mapping)});
    for (const int id : {waking_.id, migrating_.id}) {
      require(::ioctl(open_tracepoint(id, core), PERF_EVENT_IOC_SET_OUTPUT, first) == 0,
              "sharing the trace");
    }
  }
}

void SchedulerTrace::read_into(HoldFinder& finder) {
  const Time until = time_on(CLOCK_MONOTONIC);
  bool complete = true;
  for (const Ring& ring : rings_) complete &= drain(ring);
  if (!complete) {
    events_.clear();
    finder.forget_threads();
    return;
  }
  // Being preempted between the two clocks only makes a reading smaller.
  Time origin = 0;
  for (int reading = 0; reading < 4; ++reading) {
    const Time wall = time_on(CLOCK_REALTIME);
    origin = std::max(origin, wall - time_on(CLOCK_MONOTONIC));
  }
  std::ranges::stable_sort(events_, {}, &Scheduling::time);
  const auto later = std::ranges::lower_bound(events_, until, {}, &Scheduling::time);
  for (Scheduling event : std::span(events_.begin(), later)) {
    event.time += origin;
    finder.add(event);
  }
  events_.erase(events_.begin(), later);
}

bool SchedulerTrace::drain(const Ring& ring) {
  const char* data = reinterpret_cast<const char*>(ring.page) + ring.page->data_offset;
  const auto head = std::atomic_ref(ring.page->data_head).load(std::memory_order_acquire);
  const std::size_t start = ring.page->data_tail % ring_bytes;
  const std::size_t length = head - ring.page->data_tail;
  const std::size_t before_wrap = std::min(length, ring_bytes - start);
  std::vector<char> bytes(data + start, data + start + before_wrap);
  bytes.insert(bytes.end(), data, data + length - before_wrap);
  std::atomic_ref(ring.page->data_tail).store(head, std::memory_order_release);
  // The kernel reports a loss only with the next event that fits, so a full ring counts as one too.
  bool complete = length + 1024 < ring_bytes;
  for (std::span<const char> rest = bytes; !rest.empty();) {
    const auto header = value_at<perf_event_header>(rest, 0);
    if (header.type == PERF_RECORD_SAMPLE) {
      decode(ring.core, rest.first(header.size));
    } else {
      complete = false;
    }
    rest = rest.subspan(header.size);
  }
  return complete;
}

void SchedulerTrace::decode(int core, std::span<const char> sample) {
  const auto time = value_at<Time>(sample, time_offset);
  const auto add = [&](What what, int thread_offset, int where, int process = 0) {
    // The idle threads of all cores have the number 0.
    const int thread = value_at<int>(sample, thread_offset);
    if (thread != 0) events_.push_back({time, what, thread, where, process});
  };
  const int id = value_at<std::uint16_t>(sample, fields_offset);
  if (id == waking_.id) {
    add(What::woken, waking_.thread, value_at<int>(sample, waking_.core));
  } else if (id == migrating_.id) {
    add(What::moved, migrating_.thread, value_at<int>(sample, migrating_.core));
  } else {
    const bool sleeps = (value_at<long>(sample, previous_state_) & asleep) != 0;
    add(sleeps ? What::sleeps : What::preempted, switching_.thread, core,
        value_at<int>(sample, process_offset));
    add(What::runs, next_thread_, core);
  }
}

}  // namespace orrery::faults
