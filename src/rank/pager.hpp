#pragma once

#include "rank/quiet_thread.hpp"
#include "transport/local/pager_line.hpp"

namespace orrery::rank {

/// The rank's half of transport/local/pager_line.hpp. Few ranks are ever asked, so the thread
/// starts only with the first request. It changes no byte.
class Pager {
 public:
  explicit Pager(transport::PageRequest& request) : request_(request) { request_.open = 1; }
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;
  ~Pager();

  /// For the keeper, at each beat. If the system refuses the thread, the request fails.
  void start_if_asked();
  /// Answers no more requests. It doesn't wait for the one under way.
  void close();

 private:
  void run();
  void answer(std::uint32_t number, bool succeeded);

  transport::PageRequest& request_;
  QuietThread thread_;
};

}  // namespace orrery::rank
