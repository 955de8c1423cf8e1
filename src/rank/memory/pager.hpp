#pragma once

#include <atomic>
#include <memory>

#include "base/quiet_thread.hpp"
#include "ipc/pager_line.hpp"

namespace orrery::rank {

/// The rank's half of ipc/pager_line.hpp. Few ranks are ever asked, so the thread
/// starts only with the first request. It changes no byte.
class Pager {
 public:
  /// Never waits for a page. A thread that is in a fault destroys the pager when that ends, and
  /// doesn't touch the request again.
  struct Disown {
    void operator()(Pager* pager) const;
  };
  using Pointer = std::unique_ptr<Pager, Disown>;

  explicit Pager(ipc::PageRequest& request) : request_(request) { request_.open = 1; }
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;

  /// For the watchdog, at each beat. If the system refuses the thread, the request fails.
  void start_if_asked();
  /// Answers no more requests. It doesn't wait for the one under way.
  void close();

 private:
  enum class State : std::uint8_t { idle, faulting, disowned };

  ~Pager() = default;
  void run();
  /// False if the pager has been disowned.
  bool change_state(State from, State to);
  void answer(std::uint32_t number, bool succeeded);

  ipc::PageRequest& request_;
  std::atomic<State> state_ = State::idle;
  QuietThread thread_;
};

}  // namespace orrery::rank
