#include "mpi/io/unread_rest.hpp"

#include <utility>

#include "mpi/pieces.hpp"

namespace orrery::mpi::io {
namespace {

thread_local UnreadRest* current = nullptr;

}  // namespace

UnreadRest::UnreadRest(const coll::Block& buffer)
    : buffer_(buffer), outer_(std::exchange(current, this)) {}

UnreadRest::~UnreadRest() {
  current = outer_;
}

bool UnreadRest::note_short_read() {
  if (current == nullptr || current->copy_ != nullptr) return true;
  const coll::Block& buffer = current->buffer_;
  current->copy_ = coll::allocate(buffer.bytes());
  if (current->copy_ == nullptr) return false;
  coll::copy(buffer, {current->copy_.get(), buffer.bytes(), MPI_BYTE});
  return true;
}

void UnreadRest::restore(std::size_t read) const {
  if (copy_ == nullptr) return;
  Cursor pieces(buffer_.count, buffer_.type, buffer_.bytes());
  for (std::size_t at = 0; !pieces.is_over();) {
    const Piece piece = pieces.front();
    const std::size_t run = at < read ? std::min(piece.length, read - at) : piece.length;
    if (at >= read) std::copy_n(copy_.get() + at, run, place(buffer_.buffer, piece.at));
    pieces.pass(run);
    at += run;
  }
}

}  // namespace orrery::mpi::io
