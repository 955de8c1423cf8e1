// The control thread's way into one rank's memory, which never keeps it waiting for long.
#pragma once

#include "agent/holdup.hpp"
#include "agent/porters.hpp"
#include "base/byte_queue.hpp"
#include "core/atomic.hpp"
#include "ipc/rank_memory.hpp"

namespace orrery::agent {

/// A porter makes each copy, through a buffer of this object. A call whose porter is left behind
/// fails and begins a holdup, while its copy goes on. Until that is lifted, calls that need a
/// porter fail and touch nothing.
///
/// Every copy goes by the rank's addresses, also in the arena. The rank may replace its pages at
/// any time without telling the agent, so nothing about them is remembered from one copy to the
/// next.
class Copier {
 public:
  /// How the copy ended that began a holdup.
  struct Late {
    bool succeeded = false;
    ByteQueue bytes;  ///< Of a read, or what an atomic has found.
  };

  Copier(const ipc::RankMemory& memory, Porters& porters) : memory_(memory), porters_(porters) {}

  [[nodiscard]] bool read(std::uint64_t address, ByteSpan into);
  [[nodiscard]] bool write(std::uint64_t address, ByteView bytes);
  [[nodiscard]] bool update(const core::Atomic& atomic, std::uint64_t& found);
  /// Not in a holdup. False if it has begun one.
  [[nodiscard]] bool write_all(std::span<const ipc::RankMemory::Piece> pieces);
  /// Of the last `write_all`, once that has ended.
  [[nodiscard]] bool was_written(std::size_t piece) const { return pieces_[piece].written; }
  /// Whether the word may be that of the last atomic of another process. True in a holdup.
  [[nodiscard]] bool may_share_word(std::uint64_t address, const Copier& other);
  /// In a holdup, these two assume the best of a rank that has not died.
  [[nodiscard]] bool find_way_in();
  [[nodiscard]] bool is_gone();

  /// Lanes that are closed in mid-turn begin it too.
  Holdup& holdup() { return holdup_; }
  [[nodiscard]] bool is_held_up() const { return holdup_.is_on(); }
  /// Nothing unless a holdup has ended.
  std::optional<Late> lift();

 private:
  template <typename Job>
  bool run(Job job, Porters::Size size = Porters::Size::any);
  template <typename Job>
  bool copy(wire::Extent extent, Job job);

  const ipc::RankMemory& memory_;
  Porters& porters_;
  Holdup holdup_;

  // A porter has these while it works.
  std::uint64_t address_ = 0;
  ByteQueue buffer_;
  std::vector<ipc::RankMemory::Piece> pieces_;
  bool succeeded_ = false;
  /// Of the last atomic's word. The control thread reads it in a holdup too.
  std::atomic<std::uint64_t> file_of_word_ = ipc::MemoryMap::unknown_file;
};

}  // namespace orrery::agent
