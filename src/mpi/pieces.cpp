#include "mpi/pieces.hpp"

#include <cstring>
#include <span>

#include "base/invariant.hpp"

namespace orrery::mpi {

std::optional<Row> Row::of(std::size_t count, ompi_datatype_t* type) {
  const opal_datatype_t& shape = type->super;
  if (ompi_datatype_is_contiguous_memory_layout(type, static_cast<std::int32_t>(count)))
    return Row{{shape.true_lb, count * shape.size}, 1, 0};
  if (shape.opt_desc.used != 1) return std::nullopt;
  const ddt_elem_desc& run = shape.opt_desc.desc->elem;
  const std::ptrdiff_t extent = shape.ub - shape.lb;
  const Piece first{run.disp, shape.size / run.count};
  if (run.count == 1) return Row{first, count, extent};
  if (count > 1 && static_cast<std::ptrdiff_t>(run.count) * run.extent != extent)
    return std::nullopt;
  return Row{first, count * run.count, run.extent};
}

void Cursor::Release::operator()(opal_convertor_t* walker) const {
  OBJ_RELEASE(walker);
}

Cursor::Cursor(std::size_t count, ompi_datatype_t* type, std::size_t length, std::ptrdiff_t shift)
    : count_(count), type_(type), length_(length), shift_(shift) {
  if (length == 0) return;
  unlisted_ = length;
  if (const std::optional<Row> row = Row::of(count, type)) {
    row_ = *row;
  } else {
    walker_.reset(OBJ_NEW(opal_convertor_t));
    opal_convertor_copy_and_prepare_for_send(ompi_mpi_local_convertor, &type->super, count, nullptr,
                                             0, walker_.get());
  }
  list_more();
  has_few_pieces_ = unlisted_ == 0;
}

/// The sum may wrap around, and then lies in no window.
void Cursor::list(std::uintptr_t at, std::size_t length) {
  length = std::min(length, unlisted_);
  if (length > 0) listed_.push_back({static_cast<std::ptrdiff_t>(at + shift_), length});
  unlisted_ -= length;
}

void Cursor::list_more() {
  listed_.erase(listed_.begin(), listed_.end());
  next_ = 0;
  listed_.reserve(std::min(row_.count, few_pieces));
  for (; !walker_ && unlisted_ > 0 && listed_.size() < few_pieces; row_.first.at += row_.stride)
    list(row_.first.at, row_.first.length);
  while (unlisted_ > 0 && listed_.size() < few_pieces) {
    iovec parts[64];
    std::uint32_t used = std::min(std::size(parts), few_pieces - listed_.size());
    std::size_t bytes = 0;
    const bool done = opal_convertor_raw(walker_.get(), parts, &used, &bytes) != 0;
    for (const iovec& part : std::span(parts, used))
      list(reinterpret_cast<std::uintptr_t>(part.iov_base), part.iov_len);
    ORRERY_INVARIANT(!done || unlisted_ == 0);
  }
}

Cursor Cursor::copy() const {
  if (!has_few_pieces_) return {count_, type_, length_, shift_};
  Cursor twin;
  twin.listed_ = listed_;
  return twin;
}

Pieces Cursor::take(std::size_t length) {
  Pieces taken;
  while (length > 0 && !is_over()) {
    const std::size_t part = std::min(front().length, length);
    taken.push_back({front().at, part});
    pass(part);
    length -= part;
  }
  return taken;
}

Pieces flatten(std::size_t count, ompi_datatype_t* type) {
  const std::size_t length = count * type->super.size;
  return Cursor(count, type, length).take(length);
}

void gather(char* to, const void* base, const Pieces& pieces) {
  for (const Piece& piece : pieces) {
    std::memcpy(to, place(base, piece.at), piece.length);
    to += piece.length;
  }
}

void scatter(const char* from, std::size_t length, void* base, const Pieces& pieces) {
  for (const Piece& piece : pieces) {
    if (length == 0) return;
    const std::size_t part = std::min(piece.length, length);
    std::memcpy(place(base, piece.at), from, part);
    from += part;
    length -= part;
  }
}

}  // namespace orrery::mpi
