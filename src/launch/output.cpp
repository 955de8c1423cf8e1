#include "launch/output.hpp"

#include <fcntl.h>
#include <pty.h>

#include <array>
#include <sstream>

namespace orrery::launch {
namespace {

constexpr std::size_t read_bytes = 64 * kibibyte;
/// The most that a pipe holds. A drain stops there, as a rank's child may never stop writing.
constexpr std::size_t drain_limit = mebibyte;

bool pretends_terminal = false;

std::uint64_t new_author() {
  static std::uint32_t count = 0;
  return static_cast<std::uint64_t>(::getpid()) << 32 | ++count;
}

/// The reading end comes first.
bool open_terminal(int model, std::array<int, 2>& ends) {
  termios modes{};
  winsize size{.ws_row = 24, .ws_col = 80};
  if (::tcgetattr(model, &modes) != 0 && !pretends_terminal) return false;
  ::ioctl(model, TIOCGWINSZ, &size);
  ::cfmakeraw(&modes);
  if (::openpty(ends.data(), &ends[1], nullptr, &modes, &size) != 0) return false;
  for (const int end : ends) ::fcntl(end, F_SETFD, FD_CLOEXEC);
  return true;
}

}  // namespace

void report(std::string_view message) {
  Text text{.bytes = fmt::format("orrery: {}\n", message)};
  if (Printer* printer = Printer::of_this_process()) return printer->queue(std::move(text));
  print(text);
}

void pretend_terminal() {
  pretends_terminal = true;
}

Outcome<Descriptor> OutputStream::open() {
  close();
  std::array<int, 2> ends{};
  const bool terminal = target_ == STDOUT_FILENO && open_terminal(target_, ends);
  if (!terminal && ::pipe2(ends.data(), O_CLOEXEC) != 0) return system_failure("create a pipe");
  source_ = Descriptor(ends[0]);
  ::fcntl(source_.get(), F_SETFL, O_NONBLOCK);
  author_ = new_author();
  listen();
  return Descriptor(ends[1]);
}

void OutputStream::drain() {
  for (std::size_t total = 0; source_ && total < drain_limit;) {
    const std::size_t count = forward_some();
    if (count == 0) break;
    total += count;
  }
}

void OutputStream::close() {
  drain();
  release();
}

void OutputStream::check() const {
  if (const int error = forwarded_ ? check_printed(target_) : 0) on_loss_(error);
}

Duration OutputStream::take_time_held_up() {
  count_time_held_up();
  return std::exchange(held_up_, {});
}

std::size_t OutputStream::forward_some() {
  std::array<char, read_bytes> buffer;
  const ssize_t count = TEMP_FAILURE_RETRY(::read(source_.get(), buffer.data(), buffer.size()));
  if (count <= 0) {
    if (count == 0 || errno != EAGAIN) release();
    return 0;
  }
  const std::string_view fresh(buffer.data(), static_cast<std::size_t>(count));
  std::size_t whole = fresh.find_last_of(line_ends(target_)) + 1;
  if (whole == 0 && unfinished_.size() + fresh.size() >= line_limit) whole = fresh.size();
  if (whole != 0) forward(std::exchange(unfinished_, {}).append(fresh, 0, whole));
  unfinished_ += fresh.substr(whole);
  return fresh.size();
}

void OutputStream::forward(std::string bytes) {
  if (sieve_) {
    std::istringstream lines(std::exchange(bytes, {}));
    for (std::string line; std::getline(lines, line);)
      bytes += sieve_(lines.eof() ? line : line + '\n');
  }
  loop_.forget(source_);
  count_time_held_up();
  ++unprinted_;
  forwarded_ = true;
  printer_.queue({target_, author_, std::move(bytes)},
                 [this, author = author_](int error) { on_printed(author, error); });
}

void OutputStream::on_printed(std::uint64_t author, int error) {
  if (error != 0 && error != EPIPE) on_loss_(error);
  // A full disk may have room again, and must not cost the ranks their lives.
  if ((error == EPIPE || error == ECONNRESET) && author == author_ && !sieve_) {
    unfinished_.clear();
    release();
  }
  count_time_held_up();
  --unprinted_;
  listen();
}

void OutputStream::count_time_held_up() {
  const Instant before = std::exchange(counted_at_, Clock::now());
  if (unprinted_ != 0) held_up_ += counted_at_ - before;
}

void OutputStream::listen() {
  if (source_ && unprinted_ == 0) loop_.watch(source_, [this] { forward_some(); });
}

void OutputStream::release() {
  if (!unfinished_.empty()) forward(std::exchange(unfinished_, {}));
  loop_.forget(source_);
  source_ = {};
}

}  // namespace orrery::launch
