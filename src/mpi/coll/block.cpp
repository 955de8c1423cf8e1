#include "mpi/coll/block.hpp"
#include <malloc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <span>

namespace orrery::mpi::coll {
namespace {

/// Packs or unpacks a block, a part at a time.
class Convertor {
 public:
  Convertor(const Block& block, bool packing) : packing_(packing) {
    OBJ_CONSTRUCT(&state_, opal_convertor_t);
    const auto prepare = packing ? opal_convertor_copy_and_prepare_for_send
                                 : opal_convertor_copy_and_prepare_for_recv;
    prepare(ompi_mpi_local_convertor, &block.type->super, block.count, block.buffer, 0, &state_);
  }
  Convertor(const Convertor&) = delete;
  Convertor& operator=(const Convertor&) = delete;
  ~Convertor() { OBJ_DESTRUCT(&state_); }

  /// Returns how many bytes were converted, which is none at the end of the block.
  std::size_t convert(char* packed, std::size_t length) {
    iovec part{packed, length};
    std::uint32_t parts = 1;
    (packing_ ? opal_convertor_pack : opal_convertor_unpack)(&state_, &part, &parts, &length);
    return length;
  }

 private:
  opal_convertor_t state_;
  bool packing_;
};

/// Packs a block into `packed`, or unpacks it from there.
void convert(const Block& block, std::span<char> packed, bool packing) {
  // Open MPI's convertor has some counters of 32 bits.
  constexpr std::size_t longest_step = std::size_t{1} << 30;
  Convertor convertor(block, packing);
  for (std::size_t moved = 1; !packed.empty() && moved > 0; packed = packed.subspan(moved))
    moved = convertor.convert(packed.data(), std::min(packed.size(), longest_step));
}

void copy_between_layouts(const Block& from, const Block& to) {
  Convertor packer(from, true);
  Convertor unpacker(to, false);
  std::array<char, 16384> packed;
  while (const std::size_t length = packer.convert(packed.data(), packed.size())) {
    if (unpacker.convert(packed.data(), length) < length) return;
  }
}

/// `free` gives long blocks back to the kernel, and faulting their pages in again takes several
/// times as long as a message of that length. So the last few are kept.
std::array<std::atomic<char*>, 8> spare_blocks;

std::span<std::atomic<char*>> places_for(std::size_t bytes) {
  return std::span{spare_blocks}.first(bytes >= 64 << 10 && bytes <= 2 << 20 ? spare_blocks.size()
                                                                             : 0);
}

}  // namespace

Scratch allocate(std::size_t bytes) {
  for (std::atomic<char*>& place : places_for(bytes)) {
    char* memory = place.exchange(nullptr);
    if (::malloc_usable_size(memory) >= bytes) return Scratch(memory);
    std::free(memory);
  }
  return Scratch(static_cast<char*>(std::malloc(bytes)));
}

void Recycler::operator()(char* memory) const {
  for (std::atomic<char*>& place : places_for(::malloc_usable_size(memory))) {
    if (memory != nullptr) memory = place.exchange(memory);
  }
  std::free(memory);
}

int copy(const Block& from, const Block& to) {
  const int outcome = from.bytes() > to.bytes() ? MPI_ERR_TRUNCATE : MPI_SUCCESS;
  const std::size_t length = std::min(from.bytes(), to.bytes());
  if (length == 0 || (from.buffer == to.buffer && from.type == to.type)) return outcome;
  if (from.is_contiguous() && to.is_contiguous()) {
    std::memmove(to.first_byte(), from.first_byte(), length);
  } else if (from.is_contiguous()) {
    convert(to, {from.first_byte(), length}, false);
  } else if (to.is_contiguous()) {
    convert(from, {to.first_byte(), length}, true);
  } else if (from.type == to.type) {
    ompi_datatype_copy_content_same_ddt(to.type, std::min(from.count, to.count),
                                        static_cast<char*>(to.buffer),
                                        static_cast<char*>(from.buffer));
  } else {
    copy_between_layouts(from, to);
  }
  return outcome;
}

}  // namespace orrery::mpi::coll
