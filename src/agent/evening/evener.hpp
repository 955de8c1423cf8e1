// Evens out the cores: a rank that falls behind on its core changes places with one that is ahead.
//
// It has a thread of its own, because a move returns only once the rank has left its core, and a
// hypervisor may be holding that. Whenever a process comes or goes, all go back to their homes.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "agent/evening/movable_rank.hpp"

namespace orrery::agent {

class Evener {
 public:
  static constexpr std::size_t descriptors_per_rank = 3;

  /// The thread will have the caller's cores.
  explicit Evener(ipc::Cores& cores) : cores_(cores) {}

  // These two need the engine lock, and don't wait for a move.

  /// `handle` is the process's, as from `open_process`.
  void add(pid_t process, const Descriptor& handle, const std::shared_ptr<Mapping>& channel);
  void remove(pid_t process, const ipc::Channel& channel);

 private:
  struct Member {
    std::shared_ptr<MovableRank> rank;
    MovableRank::Channels channels;
  };
  using Members = std::map<pid_t, Member>;
  using Index = MovePolicy::Index;

  void run(const std::stop_token& stop);
  void enrol(const Members& members);
  Duration look();
  void look_for_pins();
  bool may_move(Index rank);
  bool take_core(Index rank, const ipc::CoreSet& core);
  void swap(Index one, Index other);
  void send_home(MovableRank& rank);

  ipc::Cores& cores_;
  const ipc::CoreSet own_cores_ = ipc::cores_of(0);
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Members members_;
  bool has_changed_ = false;

  // Only the thread uses these.
  std::vector<std::shared_ptr<MovableRank>> known_;
  std::vector<std::shared_ptr<MovableRank>> ranks_;  ///< Those of them that have a core.
  MovePolicy policy_{{}};
  Instant surveyed_at_;
  Instant uneven_at_;

  std::jthread thread_;
};

}  // namespace orrery::agent
