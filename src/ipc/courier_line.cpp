#include "ipc/courier_line.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <csignal>

#include "base/proc_files.hpp"
#include "base/threads.hpp"
#include "ipc/call_filter.hpp"
#include "wire/layout.hpp"

namespace orrery::ipc {
namespace {

/// A pipeful takes a millisecond at most, but the thread may first wait out a rank's time slice.
constexpr Duration courier_patience = 8ms;
/// On a core with a long queue, each errand waits in it twice. Staging is then the quicker way.
constexpr Duration slow_errand = 20ms;
constexpr Duration rest_after_slow_errand = 500ms;

ssize_t splice_some(const Descriptor& from, const Descriptor& to, std::size_t length,
                    unsigned flags = 0) {
  return ::splice(from.get(), nullptr, to.get(), nullptr, length, SPLICE_F_NONBLOCK | flags);
}

/// A seccomp filter may refuse either call. Where they are allowed, an empty pipe gives EAGAIN.
bool can_splice(const Descriptor& sink) {
  static const bool survives = survives_splicing();
  if (!survives) return false;
  const auto ends = create_pipe(O_NONBLOCK);
  if (!ends) return false;
  const Descriptor& empty_pipe = ends->read;
  std::byte byte{};
  const iovec place{&byte, 1};
  return splice_some(empty_pipe, sink, 1) < 0 && errno == EAGAIN &&
         ::vmsplice(empty_pipe.get(), &place, 1, SPLICE_F_NONBLOCK) < 0 && errno == EAGAIN;
}

/// Takes the pipe's lock. What a courier says that it did is only a hint.
std::size_t bytes_in(const Descriptor& pipe) {
  int count = 0;
  ::ioctl(pipe.get(), FIONREAD, &count);
  return static_cast<std::size_t>(count);
}

/// Takes no lock. Bytes count until a read has copied them.
bool is_empty(const Descriptor& pipe) {
  pollfd watched{.fd = pipe.get(), .events = POLLIN, .revents = 0};
  return ::poll(&watched, 1, 0) == 0;
}

/// Whether a thread is known to have stopped or ended. It does neither inside a system call.
bool is_halted(pid_t process, pid_t thread, const Descriptor& state_file) {
  if (::tgkill(process, thread, 0) != 0) return true;
  return std::string_view("TtZX").find(proc::state_in(state_file)) != std::string_view::npos;
}

}  // namespace

bool CourierLine::Pipe::open() {
  const auto ends = create_pipe();
  if (!ends) return false;
  const std::string path = fmt::format("/proc/self/fd/{}", ends->read.get());
  file = Descriptor(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!file) return false;
  ::fcntl(file.get(), F_SETPIPE_SZ, page_bytes);
  return true;
}

bool CourierLine::Pipe::enlarge() {
  used = true;
  if (!large) large = ::fcntl(file.get(), F_SETPIPE_SZ, pipe_bytes) == pipe_bytes;
  return *large;
}

void CourierLine::Pipe::shrink_if_unused() {
  if (std::exchange(used, false) || !large) return;
  if (!*large || ::fcntl(file.get(), F_SETPIPE_SZ, page_bytes) >= 0) large.reset();
}

std::unique_ptr<CourierLine> CourierLine::open(Errand& errand, pid_t process,
                                               const RankMemory& memory) {
  std::unique_ptr<CourierLine> line(new CourierLine(errand, process, memory));
  line->sink_ = Descriptor(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  const bool opened =
      line->sink_ && can_splice(line->sink_) && line->outward_.open() && line->inward_.open();
  return opened ? std::move(line) : nullptr;
}

std::optional<CourierLine::Moved> CourierLine::lend(wire::Extent memory, PassOn pass_on,
                                                    RunningSum* sum) {
  const std::unique_lock lock(claim_, std::try_to_lock);
  if (!lock || !outward_.enlarge() || !summon()) return std::nullopt;
  if (outward_dirty_) discard_outward();
  outward_dirty_ = true;
  memory.length = std::min<std::uint64_t>(memory.length, pipe_bytes);
  const std::int64_t lent = run(Errand::Kind::lend, memory, sum).value_or(0);
  if (lent <= 0 || static_cast<std::uint64_t>(lent) > memory.length ||
      bytes_in(outward_.file) != static_cast<std::size_t>(lent) ||
      !take_sum(sum, memory.address + lent)) {
    return std::nullopt;
  }

  auto moved = pass_on(outward_.file, lent);
  // The pipe must not keep pages of a buffer whose send may end before the next call.
  if (!moved || moved->count != lent) discard_outward();
  outward_dirty_ = false;
  if (moved) moved->rank_cpu_time += cpu_time();
  return moved;
}

std::optional<CourierLine::Moved> CourierLine::send(const Descriptor& socket, wire::Extent memory,
                                                    RunningSum* sum) {
  const auto pass_on = [&](const Descriptor& pipe, std::size_t length) {
    const ssize_t sent = splice_some(pipe, socket, length, SPLICE_F_MORE);
    if (sent < 0 && errno == EAGAIN) return Moved{.count = 0, .exhausted = true};
    if (sent <= 0) return Moved{};
    return Moved{.count = sent, .exhausted = static_cast<std::size_t>(sent) < length};
  };
  return lend(memory, pass_on, sum);
}

std::optional<CourierLine::Moved> CourierLine::receive(const Descriptor& socket,
                                                       wire::Extent memory, RunningSum* sum) {
  const std::unique_lock lock(claim_, std::try_to_lock);
  if (!lock || !inward_.enlarge() || !summon()) return std::nullopt;
  const ssize_t count =
      splice_some(socket, inward_.file, std::min<std::uint64_t>(memory.length, pipe_bytes));
  if (count < 0 && errno == EAGAIN) return Moved{.count = 0, .exhausted = true};
  if (count <= 0) return Moved{};

  memory.length = count;
  const bool taken = memory.length >= least_bytes &&
                     run(Errand::Kind::take, memory, sum) == count && bytes_in(inward_.file) == 0 &&
                     take_sum(sum, memory.address + memory.length);
  return Moved{.count = memory.length,
               .placed = taken || place_leftover(memory, sum),
               .rank_cpu_time = taken ? cpu_time() : 0ns};
}

std::optional<ssize_t> CourierLine::store(std::uint64_t address, ByteView bytes) {
  const std::unique_lock lock(claim_, std::try_to_lock);
  if (!lock || !bring_here() || (bytes.size() > page_bytes && !inward_.enlarge()))
    return std::nullopt;
  const ssize_t count = ::write(inward_.file.get(), bytes.data(), bytes.size());
  if (count <= 0) return std::nullopt;
  const auto taken = run(Errand::Kind::take, {address, static_cast<std::uint64_t>(count)}, nullptr);
  call_off_take();
  const ssize_t stored = count - std::max<ssize_t>(splice_some(inward_.file, sink_, count), 0);
  return taken || stored > 0 ? std::optional{stored} : std::nullopt;
}

std::optional<bool> CourierLine::copy_packed(std::uint64_t address, ByteSpan bytes, Use use) {
  const std::unique_lock lock(claim_, std::try_to_lock);
  if (!lock) return std::nullopt;
  if (!bring_here()) return false;
  const auto performs = [&](Errand::Kind kind) {
    return run(kind, {address, bytes.size()}, nullptr) == std::ssize(bytes);
  };
  if (errand_.bounce_buffer.load() == 0 && !performs(Errand::Kind::prepare)) return false;
  const std::uint64_t bounce = errand_.bounce_buffer.load();
  if (wire::is_packed(bounce)) return false;
  return use == Use::read ? performs(Errand::Kind::pack) && memory_.read(bounce, bytes)
                          : memory_.write(bounce, bytes) && performs(Errand::Kind::unpack);
}

/// Of the last call. The rank could write anything there, so it is believed only within reason.
Duration CourierLine::cpu_time() const {
  return std::clamp<Duration>(errand_.cpu_time.load(std::memory_order_relaxed), 0ns,
                              courier_patience);
}

void CourierLine::trim() {
  const std::unique_lock lock(claim_, std::try_to_lock);
  // A late call may hold a pipe's lock for as long as its page fault lasts.
  if (!lock || errand_.answered.load(std::memory_order_acquire) != asked_) return;
  outward_.shrink_if_unused();
  inward_.shrink_if_unused();
}

bool CourierLine::summon() {
  return Clock::now() >= rests_until_ && bring_here();
}

/// Brings an idle courier to this core, which will be free while this thread waits for it.
bool CourierLine::bring_here() {
  if (errand_.answered.load(std::memory_order_acquire) != asked_) return false;
  const int core = ::sched_getcpu();
  if (core == core_) return true;
  const pid_t thread = errand_.thread.load(std::memory_order_acquire);
  if (thread <= 0 || ::tgkill(process_, thread, 0) != 0 || !confine(thread, core)) return false;
  if (!state_file_) {
    // A call that can't be watched would be waited for until a stopped rank runs again.
    state_file_ = proc::open("/proc/{}/task/{}/stat", process_, thread);
    if (!state_file_ && (errno == EMFILE || errno == ENFILE)) return false;
  }
  core_ = core;
  return true;
}

/// Nothing if it takes too long. The errand is then disarmed, and the courier stays busy until it
/// does answer.
std::optional<std::int64_t> CourierLine::run(Errand::Kind kind, wire::Extent memory,
                                             const RunningSum* sum) {
  const Instant start = Clock::now();
  const Duration patience =
      wire::is_fine_grained(memory.address) ? packing_patience : courier_patience;
  errand_.kind.store(kind, std::memory_order_relaxed);
  errand_.address.store(memory.address, std::memory_order_relaxed);
  errand_.length.store(memory.length, std::memory_order_relaxed);
  errand_.sum.store(sum != nullptr ? sum->value : 0, std::memory_order_relaxed);
  errand_.sum_end.store(sum != nullptr ? sum->end : 0, std::memory_order_relaxed);
  errand_.asked.store(++asked_, std::memory_order_release);
  wake_all_on(errand_.asked);

  while (true) {
    const std::uint32_t answered = errand_.answered.load(std::memory_order_acquire);
    const Instant now = Clock::now();
    if (now - start > slow_errand) rests_until_ = now + rest_after_slow_errand;
    if (answered == asked_) return errand_.result.load(std::memory_order_relaxed);
    const Duration left = start + patience - now;
    if (left <= 0ns) {
      errand_.disarm();
      abandoned_.store(asked_, std::memory_order_relaxed);
      return std::nullopt;
    }
    sleep_on(errand_.answered, answered, left);
  }
}

/// False if the courier has answered without summing up to `end`, as after a fault.
bool CourierLine::take_sum(RunningSum* sum, std::uint64_t end) const {
  if (sum == nullptr || sum->end >= end) return true;
  if (errand_.sum_end.load(std::memory_order_relaxed) != end) return false;
  *sum = {errand_.sum.load(std::memory_order_relaxed), end};
  return true;
}

/// Returns once no read is in a page fault, and none can start. A signal ends this wait. A read
/// that has emptied the pipe is as good as over, though its thread may be frozen before it can say
/// so.
void CourierLine::call_off_take() {
  errand_.disarm();
  while (true) {
    const std::uint32_t answered = errand_.answered.load(std::memory_order_acquire);
    if (answered == asked_ || errand_.result.load() != Errand::under_way ||
        is_empty(inward_.file) || is_halted(process_, errand_.thread.load(), state_file_)) {
      return;
    }
    sleep_on(errand_.answered, answered, courier_patience);
  }
}

/// One call empties the pipe. What it gets is the end of `memory`. All before that is in place, and
/// is read back if it has to be summed.
bool CourierLine::place_leftover(wire::Extent memory, RunningSum* sum) {
  call_off_take();
  const auto storage = std::make_unique_for_overwrite<std::byte[]>(memory.length);
  const ByteSpan room{storage.get(), memory.length};
  const ssize_t count = ::read(inward_.file.get(), room.data(), room.size());
  if (count < 0 && errno != EAGAIN) return false;
  const ByteView leftover = room.first(std::max<ssize_t>(count, 0));
  const ByteSpan placed = room.subspan(leftover.size());
  if (sum != nullptr) {
    if (!memory_.read(memory.address, placed)) return false;
    sum->add(memory.address, placed);
    sum->add(memory.address + placed.size(), leftover);
  }
  return memory_.write(memory.address + placed.size(), leftover);
}

void CourierLine::discard_outward() {
  // With its 256 places, the pipe can hold more than `pipe_bytes` of large pages.
  splice_some(outward_.file, sink_, gibibyte);
}

}  // namespace orrery::ipc
