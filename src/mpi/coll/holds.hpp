// Keeps the objects of a blocking call, which another thread may free while that waits.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::coll {

class Holds {
 public:
  Holds() = default;
  explicit Holds(MPI_Comm comm) { add(comm); }
  Holds(const Holds&) = delete;
  Holds& operator=(const Holds&) = delete;
  ~Holds() {
    for (opal_object_t* object : objects_) OBJ_RELEASE(object);
  }

  static bool are_needed() { return ompi_mpi_thread_multiple; }

  void add(MPI_Comm comm) { add_object(comm); }
  void add(MPI_Op op) { add_object(op); }
  void add(MPI_Datatype type) {
    if (type != nullptr && !ompi_datatype_is_predefined(type)) add_object(type);
  }
  /// One datatype for all of so many blocks, or one for each.
  void add(MPI_Datatype type, int /*blocks*/) { add(type); }
  void add(const MPI_Datatype* types, int blocks) {
    for (MPI_Datatype type : std::span(types, blocks)) add(type);
  }

 private:
  void add_object(void* object) {
    if (!are_needed()) return;
    objects_.push_back(static_cast<opal_object_t*>(object));
    OBJ_RETAIN(object);
  }

  absl::InlinedVector<opal_object_t*, 4> objects_;
};

}  // namespace orrery::mpi::coll
