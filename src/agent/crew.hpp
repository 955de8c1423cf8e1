// What the engines of one agent share. Any thread may call it, with or without an engine's lock.
#pragma once

#include <map>
#include <mutex>

#include "agent/copy_executor.hpp"
#include "agent/sessions.hpp"

namespace orrery::agent {

class Crew {
 public:
  using Packets = std::vector<std::vector<std::byte>>;

  Crew(wire::EngineMap engines, wire::MachineId machine)
      : engines_(engines), machine_(machine), seats_(engines.per_machine()) {}

  /// There is one, as ranks of two engines may have atomics on the same memory.
  CopyExecutor& executor() { return executor_; }
  core::Budgets& budgets() { return budgets_; }

  /// Sorts all that the owner has said by engine. What is not about a rank is for the first. False
  /// once the owner will say no more.
  bool read_from_owner(const Descriptor& socket);
  Packets take_packets(std::size_t engine);
  /// The sum of the suspensions that have ended since that engine last asked.
  Duration take_suspension(std::size_t engine);

  /// Counts the loss of that engine's machine. It gives 0 if that has just been counted.
  std::size_t number_loss(wire::MachineId engine);

  /// Lets the other engines' ranks have rings with that session.
  void introduce(const Session& session);
  /// As `Host::share_ring_end`. It never waits for a rank.
  bool share_ring_end(const Session& session, const wire::PairNotice& notice);

  // Each engine leaves what it has seen, so that any of them can speak for the machine.

  void leave(std::size_t engine, const Statistics& statistics);
  /// The pace, and the lists if metrics need them.
  void leave(std::size_t engine, wire::Snapshot snapshot);
  void add_siblings(std::size_t engine, Statistics& statistics);
  /// The slots in the lists then mean nothing, and links are to whole machines.
  wire::Snapshot with_siblings(std::size_t engine, wire::Snapshot snapshot);

 private:
  struct Seat {
    Packets packets;
    Duration suspension{};
    Statistics statistics;
    wire::Snapshot snapshot;
  };

  const wire::EngineMap engines_;
  const wire::MachineId machine_;
  CopyExecutor executor_;
  core::Budgets budgets_;
  std::mutex mutex_;
  std::vector<Seat> seats_;
  std::size_t losses_ = 0;
  std::map<wire::MachineId, Instant> lost_at_;
  std::map<Incarnation, std::weak_ptr<PairFiles>> files_;
};

}  // namespace orrery::agent
