#include "launch/printer.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <condition_variable>
#include <deque>

#include "base/threads.hpp"
#include "launch/process_lock.hpp"
#include "launch/thread.hpp"

namespace orrery::launch {
namespace {

/// For each file, the author who has left a line unfinished, or 0. The turn at writing guards it.
using OpenLines = std::array<std::atomic<std::uint64_t>, 2>;
/// Stands for the author during a write, which its death or stop may cut off anywhere.
constexpr std::uint64_t amid_writing = UINT64_MAX;
OpenLines own_open_lines;
OpenLines* open_lines = &own_open_lines;

std::atomic<Printer*> current_printer = nullptr;

/// 0 or 1. Standard error has a file of its own unless it is the same as standard output.
std::size_t file_of(int target) {
  static const bool same = [] {
    struct stat output {};
    struct stat errors {};
    return ::fstat(STDOUT_FILENO, &output) == 0 && ::fstat(STDERR_FILENO, &errors) == 0 &&
           output.st_dev == errors.st_dev && output.st_ino == errors.st_ino;
  }();
  return target == STDERR_FILENO && !same ? 1 : 0;
}

bool is_pipe(int target) {
  struct stat status {};
  return ::fstat(target, &status) == 0 && S_ISFIFO(status.st_mode);
}

/// As many whole lines as a pipe takes in one piece, or else the first line.
std::string_view first_piece(std::string_view bytes, std::string_view ends) {
  if (bytes.size() <= PIPE_BUF) return bytes;
  std::size_t last = bytes.find_last_of(ends, PIPE_BUF - 1);
  if (last == std::string_view::npos) last = bytes.find_first_of(ends);
  return last == std::string_view::npos ? bytes : bytes.substr(0, last + 1);
}

}  // namespace

int write_whole(int target, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(::write(target, bytes.data(), bytes.size()));
    if (written < 0 && errno != EAGAIN) return errno;
    pollfd writable{target, POLLOUT, 0};
    if (written < 0) ::poll(&writable, 1, -1);
    if (written > 0) bytes.remove_prefix(static_cast<std::size_t>(written));
  }
  return 0;
}

void share_lines() {
  void* memory =
      ::mmap(nullptr, sizeof(OpenLines), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory != MAP_FAILED) open_lines = new (memory) OpenLines{};
}

std::string_view line_ends(int target) {
  return ::isatty(target) != 0 ? "\n\r" : "\n";
}

int print(const Text& text) {
  if (text.bytes.empty()) return 0;
  const std::size_t file = file_of(text.target);
  const ProcessLock turn = ProcessLock::at_writing(file);
  const std::string_view ends = line_ends(text.target);
  std::atomic<std::uint64_t>& open_line = (*open_lines)[file];
  const bool in_pieces = is_pipe(text.target);
  int error = 0;
  // This process may be stopped amid any write, and lose its turn. Pieces keep lines whole then.
  for (std::string_view rest = text.bytes; !rest.empty() && error == 0;) {
    const std::string_view piece = in_pieces ? first_piece(rest, ends) : rest;
    rest.remove_prefix(piece.size());
    if (open_line != 0 && open_line != text.author) write_whole(text.target, "\n");
    open_line = piece.size() > PIPE_BUF ? amid_writing : 0;
    error = write_whole(text.target, piece);
    if (ends.find(piece.back()) == std::string_view::npos) {
      open_line = text.author;
    } else if (piece.size() > PIPE_BUF) {
      open_line = 0;
    }
  }
  return error;
}

int check_printed(int target) {
  const int copy = ::fcntl(target, F_DUPFD_CLOEXEC, 0);
  return copy < 0 || ::close(copy) == 0 || errno == EINTR ? 0 : errno;
}

struct Printer::Queue : std::enable_shared_from_this<Queue> {
  explicit Queue(EventLoop& its_loop) : loop(&its_loop) {}

  void serve() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return !texts.empty() || loop == nullptr; });
      if (loop == nullptr) return;
      print_first(lock);
    }
  }

  void print_first(std::unique_lock<std::mutex>& lock) {
    auto [text, done] = std::move(texts.front());
    texts.pop_front();
    printing_since = Clock::now();
    lock.unlock();
    const Duration used_before = thread_cpu_time();
    const int error = print(text);
    // The writes' own work is not the reader's doing.
    const Duration used = thread_cpu_time() - used_before;
    lock.lock();
    time_printing += Clock::now() - *printing_since - used;
    printing_since.reset();
    bytes -= text.bytes.size();
    if (loop == nullptr) return;
    loop->post([self = shared_from_this(), done = std::move(done), error] {
      if (done) done(error);
      --self->unanswered;
    });
  }

  Duration take_time_printing() {
    const std::scoped_lock lock(mutex);
    const Instant now = Clock::now();
    if (printing_since) time_printing += now - *std::exchange(printing_since, now);
    return std::exchange(time_printing, {});
  }

  std::mutex mutex;
  std::condition_variable changed;
  EventLoop* loop;  ///< Null once the printer is gone.
  std::deque<std::pair<Text, Done>> texts;
  bool served = false;
  std::optional<Instant> printing_since;
  Duration time_printing{};
  std::atomic<std::size_t> bytes = 0;
  std::atomic<std::size_t> unanswered = 0;
};

Printer::Printer(EventLoop& loop)
    : queues_{std::make_shared<Queue>(loop), std::make_shared<Queue>(loop)} {
  current_printer = this;
}

Printer::~Printer() {
  current_printer = nullptr;
  for (const auto& queue : queues_) {
    const std::scoped_lock lock(queue->mutex);
    queue->loop = nullptr;
    queue->changed.notify_one();
  }
}

Printer* Printer::of_this_process() {
  return current_printer;
}

void Printer::queue(Text text, Done done) {
  const std::shared_ptr<Queue>& queue = queues_[file_of(text.target)];
  std::unique_lock lock(queue->mutex);
  queue->bytes += text.bytes.size();
  ++queue->unanswered;
  queue->texts.emplace_back(std::move(text), std::move(done));
  queue->changed.notify_one();
  if (queue->served) return;
  auto thread = start_thread([queue] { queue->serve(); });
  // Where the system refuses a thread, waiting for the reader is better than losing the text.
  if (!thread) return queue->print_first(lock);
  thread->detach();
  queue->served = true;
}

bool Printer::idle() const {
  return std::ranges::all_of(queues_, [](const auto& queue) { return queue->unanswered == 0; });
}

Duration Printer::take_time_printing() {
  return queues_[0]->take_time_printing() + queues_[1]->take_time_printing();
}

std::size_t Printer::backlog() const {
  return queues_[0]->bytes + queues_[1]->bytes;
}

}  // namespace orrery::launch
