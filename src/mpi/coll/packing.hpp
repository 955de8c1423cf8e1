// The buffers of MPI's collectives, as the plain bytes that Orrery's collectives take.
#pragma once

#include <vector>

#include "mpi/coll/block.hpp"
#include "mpi/coll/schedule.hpp"

namespace orrery::mpi::coll {

/// A block's own memory if that has no gaps, and else scratch of the schedule's.
class PackedBlock {
 public:
  PackedBlock(Schedule& schedule, const Block& block);

  [[nodiscard]] Bytes bytes() const { return bytes_; }
  /// These two add a step, if one is needed.
  void pack() const;
  void unpack() const;

 private:
  Schedule& schedule_;
  Block block_;
  Bytes bytes_;
  bool is_scratch_ = false;
};

/// The same for a block for each member.
class PackedBlocks {
 public:
  PackedBlocks(Schedule& schedule, const Layout& layout);

  /// A step can keep this.
  struct View {
    Bytes bytes;
    std::vector<Part> parts;
    bool vary = false;

    [[nodiscard]] Blocks writable() const { return vary ? Blocks(bytes, parts) : Blocks(bytes); }
    [[nodiscard]] ConstBlocks readable() const {
      const ConstBytes same(bytes.data(), bytes.size());
      return vary ? ConstBlocks(same, parts) : ConstBlocks(same);
    }
  };

  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] Bytes bytes_of(int member) const;
  void pack() const;
  void unpack() const;

 private:
  /// Returns false if the blocks have to be packed.
  bool find_parts_in_place();
  void find_parts_in_scratch();

  Schedule& schedule_;
  const Layout& layout_;
  int members_;
  View view_;
  bool is_scratch_ = false;
};

inline Block block_of(Bytes bytes) {
  return {bytes.data(), bytes.size(), MPI_BYTE};
}

}  // namespace orrery::mpi::coll
