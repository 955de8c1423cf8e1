// What the command that starts a job on many hosts and its deputy on each of them say to each
// other. It travels on the deputy's standard streams, so it is as private as ssh or srun is.
#pragma once

#include "base/error_deadline.hpp"
#include "launch/output.hpp"

namespace orrery::launch {

/// To the deputy's standard input, as "KIND LENGTH\nBODY".
enum class Order : char {
  folder = 'd',
  variable = 'e',     ///< "NAME=VALUE".
  argument = 'a',     ///< The next word after `orrery run`.
  terminal = 't',     ///< The job's output goes to one.
  whole_input = 'f',  ///< The launcher's standard input is a file with this content.
  patience = 'w',     ///< For how many pulses the command may be silent.
  prepare = 'p',      ///< The value of --listen. Answered by `ready`.
  start = 'g',        ///< Where the machines meet.
  input = 'i',        ///< Empty at its end. The next comes only after `input_taken`.
  signal = 's',
  pulse = '.',
};

/// To the command, as a line of standard error that the user never sees.
enum class Remark : char {
  ready = 'r',   ///< With an address at which this host could hold the meeting.
  seated = 'm',  ///< From the launcher: all machines have met.
  input_taken = 'i',
  pulse = '.',
  ended = 'x',  ///< With the launcher's exit status.
};

inline constexpr std::string_view remark_start = "orrery: \x1f(to the starting command) ";
inline constexpr Duration host_pulse_interval = 1s;

inline void remark(Remark kind, std::string_view body = "") {
  const std::string_view start = remark_start.substr(remark_start.find('\x1f'));
  report(fmt::format("{}{}{}", start, static_cast<char>(kind), body));
}

}  // namespace orrery::launch
