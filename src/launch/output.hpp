// Forwarding what ranks print, in whole lines.
#pragma once

#include <string>
#include <string_view>

#include "launch/printer.hpp"

namespace orrery::launch {

/// Prints "orrery: MESSAGE" on standard error, through this process's Printer if it has one.
void report(std::string_view message);

/// Reports the reason, and returns the exit status.
inline int fail_with(int status, std::string_view reason) {
  report(reason);
  return status;
}

/// For a process that has nothing to clean up, and whose failure is that of its machine alone.
template <typename Value>
Value or_exit(Outcome<Value> outcome) {
  if (outcome) return std::move(*outcome);
  report(outcome.error());
  ::_exit(EXIT_FAILURE);
}

/// From now on ranks write to a terminal, though this process does so only through a connection.
void pretend_terminal();

/// One stream of one rank. When the launcher's own reader is slow the rank is held up, and when
/// it is gone the rank gets SIGPIPE, just as if it wrote there itself.
class OutputStream {
 public:
  /// A longer line is forwarded in pieces.
  static constexpr std::size_t line_limit = mebibyte;

  /// Hears why text was lost, unless that was because the reader had left.
  using Loss = std::function<void(int error)>;

  /// It must live for as long as the loop runs.
  OutputStream(EventLoop& loop, Printer& printer, int target, Loss on_loss)
      : loop_(loop), printer_(printer), target_(target), on_loss_(std::move(on_loss)) {}
  ~OutputStream() { loop_.forget(source_); }

  /// Returns the end that the rank writes to. It is a terminal if the launcher's standard
  /// output is one, so that the rank's C library doesn't hold lines back.
  Outcome<Descriptor> open();
  /// From now on each line is replaced by what `sieve` makes of it.
  void sift(std::function<std::string(std::string_view)> sieve) { sieve_ = std::move(sieve); }
  /// Forwards all that has been written so far.
  void drain();
  /// Also forwards an unfinished last line.
  void close();
  /// Once all has been printed, asks the file whether it has kept it.
  void check() const;

  /// Whether some process may still write to it.
  [[nodiscard]] bool is_open() const { return static_cast<bool>(source_); }
  /// For how long the reader has kept it from being read since the last call.
  Duration take_time_held_up();

 private:
  /// How many bytes it read.
  std::size_t forward_some();
  void forward(std::string bytes);
  void on_printed(std::uint64_t author, int error);
  /// Called before `unprinted_` changes.
  void count_time_held_up();
  void listen();
  void release();

  EventLoop& loop_;
  Printer& printer_;
  int target_;
  Loss on_loss_;
  std::function<std::string(std::string_view)> sieve_;
  std::uint64_t author_ = 0;
  /// Texts that the printer holds. The source is left unread meanwhile, which bounds them.
  std::size_t unprinted_ = 0;
  bool forwarded_ = false;
  Duration held_up_{};
  Instant counted_at_;
  Descriptor source_;
  std::string unfinished_;
};

}  // namespace orrery::launch
