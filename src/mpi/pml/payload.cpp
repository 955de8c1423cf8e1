#include "mpi/pml/payload.hpp"

#include <algorithm>

#include "mpi/coll/block.hpp"
#include "mpi/pieces.hpp"

namespace orrery::mpi::pml {
namespace {

// Open MPI describes a datatype by a row of entries. Each is a run of evenly spaced blocks, or the
// start or end of a loop around further entries. Displacements are those of a loop's first round.

using Entries = std::span<const dt_elem_desc>;

/// A block of a list takes up to this much memory.
constexpr std::size_t bytes_per_listed_block = 80;

/// A run of blocks, or a loop.
struct Repetition {
  std::size_t count;
  std::ptrdiff_t stride;
  Entries body;  ///< Of a loop.
  Piece first;   ///< Of a run.
};

Repetition take_repetition(Entries& entries) {
  const dt_elem_desc& entry = entries.front();
  if (entry.elem.common.type == OPAL_DATATYPE_LOOP) {
    const Entries body = entries.subspan(1, entry.loop.items - 1);
    entries = entries.subspan(entry.loop.items + 1);
    return {entry.loop.loops, entry.loop.extent, body, {}};
  }
  entries = entries.subspan(1);
  const ddt_elem_desc& run = entry.elem;
  const std::size_t length = run.blocklen * opal_datatype_basicDatatypes[run.common.type]->size;
  return {run.count, run.extent, {}, {run.disp, length}};
}

/// Returns false if there would be more than `most`.
// NOLINTNEXTLINE(misc-no-recursion): datatypes nest.
bool list_blocks(Entries entries, std::ptrdiff_t shift, std::size_t most,
                 std::vector<Block>& blocks) {
  while (!entries.empty()) {
    const auto [count, stride, body, first] = take_repetition(entries);
    for (std::size_t round = 0; round < count; ++round) {
      const std::ptrdiff_t at = shift + static_cast<std::ptrdiff_t>(round) * stride;
      if (blocks.size() >= most || !list_blocks(body, at, most, blocks)) return false;
      if (first.length > 0)
        blocks.push_back({static_cast<std::size_t>(at + first.at), first.length});
    }
  }
  return true;
}

// NOLINTNEXTLINE(misc-no-recursion): datatypes nest.
Result<Layout> layout_of(Entries entries, std::ptrdiff_t shift, std::size_t most_listed) {
  Entries rest = entries;
  const Repetition only = take_repetition(rest);
  if (!rest.empty()) {
    std::vector<Block> blocks;
    if (!list_blocks(entries, shift, most_listed, blocks)) return tl::unexpected(Error{});
    return Layout::listed(blocks);
  }
  if (only.body.empty())
    return Layout::strided(only.count, only.first.length, only.stride, shift + only.first.at);
  const Result<Layout> body = layout_of(only.body, shift, most_listed);
  return body ? body->repeated(only.count, only.stride) : body;
}

}  // namespace

Payload::Payload(const void* buffer, std::size_t count, MPI_Datatype type)
    : buffer_(const_cast<void*>(buffer)),
      count_(count),
      type_(type),
      length_(count * type->super.size) {
  if (!ompi_datatype_is_predefined(type_)) OBJ_RETAIN(type_);
}

Payload::~Payload() {
  unstage();
  if (!ompi_datatype_is_predefined(type_)) OBJ_RELEASE(type_);
}

bool Payload::contiguous() const {
  return length_ == 0 || ompi_datatype_is_contiguous_memory_layout(type_, count_ > 1 ? 2 : 1) != 0;
}

Bytes Payload::in_place() const {
  return length_ == 0 ? Bytes{} : Bytes{place(buffer_, type_->super.true_lb), length_};
}

std::optional<Bytes> Payload::stage() {
  copy_ = coll::allocate(length_).release();
  if (copy_ == nullptr) return std::nullopt;
  return Bytes{copy_, length_};
}

std::optional<Bytes> Payload::stage_in_attached_buffer() {
  room_ = take_room(length_);
  copy_ = room_.start;
  if (copy_ == nullptr) return std::nullopt;
  return Bytes{copy_, length_};
}

void Payload::pack() const {
  coll::copy({buffer_, count_, type_}, {copy_, length_, MPI_BYTE});
}

void Payload::unpack(std::size_t length) const {
  if (copy_ != nullptr) coll::copy({copy_, length, MPI_BYTE}, {buffer_, count_, type_});
}

void Payload::unstage() {
  void* copy = std::exchange(copy_, nullptr);
  if (room_.start == nullptr) return coll::Recycler{}(static_cast<char*>(copy));
  give_back(std::exchange(room_, {}), length_);
}

std::optional<Strided> Strided::of(void* buffer, std::size_t count, MPI_Datatype type) {
  const opal_datatype_t& shape = type->super;
  const dt_type_desc_t& description = shape.opt_desc.used > 0 ? shape.opt_desc : shape.desc;
  const std::ptrdiff_t extent = shape.ub - shape.lb;
  const std::ptrdiff_t last = static_cast<std::ptrdiff_t>(count - 1) * extent;
  const std::ptrdiff_t lowest = shape.true_lb + std::min<std::ptrdiff_t>(last, 0);
  Result<Layout> layout = layout_of({description.desc, description.used}, -lowest,
                                    count * shape.size / bytes_per_listed_block);
  if (layout && count > 1) layout = layout->repeated(count, extent);
  if (!layout || layout->size() != count * shape.size) return std::nullopt;
  return Strided{{place(buffer, lowest), layout->extent()}, *layout};
}

}  // namespace orrery::mpi::pml
