// Writing to the launcher's standard output and error, whose readers may stall for any time.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "launch/event_loop.hpp"

namespace orrery::launch {

struct Text {
  int target = STDERR_FILENO;
  /// Tells one stream of one process from all others. A line that its author has left unfinished
  /// is ended before another's text.
  std::uint64_t author = 0;
  std::string bytes;
};

/// From now on, this process and those that it forks keep their lines apart.
void share_lines();

/// The characters that end a line there. On a terminal a carriage return does, for progress bars.
std::string_view line_ends(int target);

/// Waits for the reader. Returns 0, or the system's reason for taking no more.
int print(const Text& text);
/// The same for bytes that are not lines. A stop or a freeze can cut a single write short.
int write_whole(int target, std::string_view bytes);

/// Prints on a thread for each file, so that an event loop goes on while a reader stalls. A process
/// has at most one, and must not fork while it does. Its callers bound what they queue.
class Printer {
 public:
  /// Called on the loop, with the result of `print`.
  using Done = std::function<void(int error)>;

  explicit Printer(EventLoop& loop);
  Printer(const Printer&) = delete;
  /// What has not been printed yet is dropped.
  ~Printer();

  /// Null if this process has none.
  static Printer* of_this_process();

  /// Texts for one file are printed in order. Any thread may call this.
  void queue(Text text, Done done = {});
  /// Whether all has been printed, and every `done` has been called.
  [[nodiscard]] bool idle() const;
  /// For how long the files have been written to or waited for since the last call.
  Duration take_time_printing();
  /// In bytes.
  [[nodiscard]] std::size_t backlog() const;

 private:
  struct Queue;

  std::array<std::shared_ptr<Queue>, 2> queues_;  ///< Their threads may outlive the printer.
};

/// Some file systems tell of a full disk only when a file is closed. The result is as for `print`.
int check_printed(int target);

}  // namespace orrery::launch
