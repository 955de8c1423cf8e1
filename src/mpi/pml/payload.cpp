#include "mpi/pml/payload.hpp"

#include <ompi/mca/pml/base/pml_base_bsend.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "mpi/pieces.hpp"

namespace orrery::mpi::pml {
namespace {

/// Open MPI's convertor has some counters of 32 bits.
constexpr std::size_t conversion_step = std::size_t{1} << 30;

std::atomic<std::size_t> copies_in_attached_buffer = 0;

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

std::optional<Bytes> Payload::stage(std::size_t length) {
  copy_ = std::malloc(length);
  if (copy_ == nullptr) return std::nullopt;
  return Bytes{copy_, length};
}

/// A program may know that an earlier message has been received before this rank has heard so. It
/// must not be refused the room that the message still takes.
std::optional<Bytes> Payload::stage_in_attached_buffer() {
  const bool shared = copies_in_attached_buffer++ > 0;
  copy_ = mca_pml_base_bsend_request_alloc_buf(length_);
  attached_ = copy_ != nullptr;
  if (attached_) return Bytes{copy_, length_};
  --copies_in_attached_buffer;
  return shared ? stage() : std::nullopt;
}

void Payload::pack() const {
  convert(length_, true);
}

void Payload::unpack(std::size_t length) const {
  if (copy_ != nullptr) convert(length, false);
}

void Payload::unstage() {
  void* copy = std::exchange(copy_, nullptr);
  if (!std::exchange(attached_, false)) return std::free(copy);
  mca_pml_base_bsend_request_free(copy);
  --copies_in_attached_buffer;
}

void Payload::convert(std::size_t length, bool packing) const {
  Convertor convertor(*this, packing);
  for (std::size_t done = 0, moved = 1; done < length && moved > 0; done += moved) {
    moved = convertor.convert(
        {static_cast<std::byte*>(copy_) + done, std::min(length - done, conversion_step)});
  }
}

Convertor::Convertor(const Payload& payload, bool packing) : packing_(packing) {
  OBJ_CONSTRUCT(&state_, opal_convertor_t);
  const auto prepare =
      packing ? opal_convertor_copy_and_prepare_for_send : opal_convertor_copy_and_prepare_for_recv;
  prepare(ompi_mpi_local_convertor, &payload.type_->super, payload.count_, payload.buffer_, 0,
          &state_);
}

Convertor::~Convertor() {
  OBJ_DESTRUCT(&state_);
}

std::size_t Convertor::convert(std::span<std::byte> packed) {
  if (packed.empty()) return 0;
  iovec part{packed.data(), packed.size()};
  std::uint32_t parts = 1;
  std::size_t moved = packed.size();
  (packing_ ? opal_convertor_pack : opal_convertor_unpack)(&state_, &part, &parts, &moved);
  return moved;
}

}  // namespace orrery::mpi::pml
