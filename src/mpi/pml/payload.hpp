// A call's buffer, as the one run of bytes that Orrery moves.
#pragma once

#include <optional>

#include "mpi/open_mpi.hpp"
#include "mpi/pml/attached_buffer.hpp"
#include "orrery/layout.hpp"
#include "orrery/orrery.hpp"

namespace orrery::mpi::pml {

class Payload {
 public:
  /// The program may free the type while this lives.
  Payload(const void* buffer, std::size_t count, MPI_Datatype type);
  Payload(const Payload&) = delete;
  Payload& operator=(const Payload&) = delete;
  ~Payload();

  [[nodiscard]] std::size_t length() const { return length_; }
  /// Whether `in_place` may be used.
  [[nodiscard]] bool contiguous() const;
  [[nodiscard]] Bytes in_place() const;

  /// Takes memory for a packed copy. Nothing is returned if there is none.
  std::optional<Bytes> stage();
  [[nodiscard]] bool is_staged() const { return copy_ != nullptr; }
  /// The same for MPI_Bsend, whose copy goes into the attached buffer.
  std::optional<Bytes> stage_in_attached_buffer();
  /// Fills the copy.
  void pack() const;
  /// Puts the start of the copy, if there is one, into the buffer.
  void unpack(std::size_t length) const;
  void unstage();

 private:
  void* buffer_;
  std::size_t count_;
  MPI_Datatype type_;
  std::size_t length_;
  void* copy_ = nullptr;
  Room room_;  ///< That of the copy, if it is a buffered send's.
};

/// A buffer of a non-contiguous datatype, as one of Orrery's strided buffers.
struct Strided {
  /// Nothing if the type nests too deeply, or if a list of its blocks would outweigh a packed copy.
  /// The data must not be empty.
  static std::optional<Strided> of(void* buffer, std::size_t count, MPI_Datatype type);

  Bytes array;
  Layout layout;
};

}  // namespace orrery::mpi::pml
