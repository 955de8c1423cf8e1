// Where Open MPI converts what it reads, it fills the program's whole buffer, however little the
// file had. This keeps what the buffer held, from the moment at which a read falls short.
#pragma once

#include "mpi/coll/block.hpp"

namespace orrery::mpi::io {

/// It lasts for one call that reads, in that call's thread.
class UnreadRest {
 public:
  explicit UnreadRest(const coll::Block& buffer);
  ~UnreadRest();

  /// Before Open MPI converts that read. Returns false if there is no memory.
  static bool note_short_read();
  /// Puts back all but so many of the buffer's first bytes.
  void restore(std::size_t read) const;

 private:
  coll::Block buffer_;
  coll::Scratch copy_;
  UnreadRest* outer_;
};

}  // namespace orrery::mpi::io
