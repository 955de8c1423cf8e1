// A call's buffer, as the one run of bytes that Orrery moves.
#pragma once

#include <optional>

#include "mpi/open_mpi.hpp"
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
  std::optional<Bytes> stage() { return stage(length_); }
  /// The same for a part of it at a time.
  std::optional<Bytes> stage(std::size_t length);
  [[nodiscard]] bool is_staged() const { return copy_ != nullptr; }
  /// The same for MPI_Bsend, whose copy goes into the attached buffer.
  std::optional<Bytes> stage_in_attached_buffer();
  /// Fills the copy.
  void pack() const;
  /// Puts the start of the copy, if there is one, into the buffer.
  void unpack(std::size_t length) const;
  void unstage();

 private:
  friend class Convertor;

  void convert(std::size_t length, bool packing) const;

  void* buffer_;
  std::size_t count_;
  MPI_Datatype type_;
  std::size_t length_;
  void* copy_ = nullptr;
  bool attached_ = false;
};

/// Packs or unpacks a payload part by part, from its start.
class Convertor {
 public:
  Convertor(const Payload& payload, bool packing);
  Convertor(const Convertor&) = delete;
  Convertor& operator=(const Convertor&) = delete;
  ~Convertor();

  /// Returns how many bytes it has moved. Packing stops before an element that doesn't fit.
  std::size_t convert(std::span<std::byte> packed);

 private:
  opal_convertor_t state_{};
  bool packing_;
};

}  // namespace orrery::mpi::pml
