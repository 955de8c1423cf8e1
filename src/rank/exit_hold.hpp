#pragma once

namespace orrery::rank {

/// While one of these lasts, a process that calls `exit` waits there. A forked child doesn't.
class ExitHold {
 public:
  ExitHold();
  ExitHold(const ExitHold&) = delete;
  ExitHold& operator=(const ExitHold&) = delete;
  ~ExitHold();
};

}  // namespace orrery::rank
