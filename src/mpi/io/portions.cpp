#include "mpi/io/portions.hpp"

#include <algorithm>

namespace orrery::mpi::io {
namespace {

using Piece = Pieces::value_type;

/// A longer piece goes by itself. Open MPI sees no gain in sieving such pieces either.
constexpr std::size_t longest_among_others = std::size_t{1} << 20;
constexpr std::size_t longest_portion = std::size_t{1} << 29;

/// How many of the first pieces go together.
std::size_t count_short_pieces(Pieces pieces) {
  std::size_t length = 0;
  const auto ends_portion = [&](const Piece& piece) {
    length += piece.length;
    return piece.length > longest_among_others || length > longest_portion;
  };
  return std::ranges::find_if(pieces, ends_portion) - pieces.begin();
}

Piece cut_off_start(Piece& piece) {
  Piece start = piece;
  start.length = std::min(piece.length, longest_portion);
  piece.memory_address = static_cast<char*>(piece.memory_address) + start.length;
  piece.offset =
      reinterpret_cast<void*>(reinterpret_cast<std::size_t>(piece.offset) + start.length);
  piece.length -= start.length;
  return start;
}

void set_pieces(ompio_file_t& state, Pieces pieces) {
  state.f_io_array = pieces.data();
  state.f_num_of_io_entries = static_cast<int>(pieces.size());
}

ssize_t transfer_portion(ompio_file_t& state, Transfer transfer, Pieces portion) {
  const Pieces all = pieces_of(state);
  set_pieces(state, portion);
  const ssize_t length = transfer(&state);
  set_pieces(state, all);
  return length;
}

ssize_t transfer_next_portion(ompio_file_t& state, Transfer transfer, Pieces& rest) {
  if (const std::size_t count = count_short_pieces(rest); count > 0)
    return transfer_portion(state, transfer, std::exchange(rest, rest.subspan(count)).first(count));
  Piece start = cut_off_start(rest.front());
  if (rest.front().length == 0) rest = rest.subspan(1);
  return transfer_portion(state, transfer, {&start, 1});
}

}  // namespace

ssize_t transfer_in_portions(ompio_file_t& state, Transfer transfer) {
  ssize_t whole = 0;
  for (Pieces rest = pieces_of(state); !rest.empty();) {
    const ssize_t length = transfer_next_portion(state, transfer, rest);
    if (length < 0) return length;
    whole += length;
  }
  return whole;
}

}  // namespace orrery::mpi::io
