#include "mpi/pml/payload.hpp"

#include "mpi/coll/block.hpp"

namespace orrery::mpi::pml {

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

}  // namespace orrery::mpi::pml
