// Room for the copies that buffered sends make.
//
// A program may know that an earlier message has been received before this rank has heard so. It
// must not be refused the room that the message still takes. So a copy for which the attached
// buffer has no room goes into the heap, within an allowance. Beyond that it waits until this rank
// must have heard of every such message.
#pragma once

#include <cstddef>

namespace orrery::mpi::pml {

/// Learns the size of each buffer that the program attaches. Where that fails, it is taken for the
/// largest that MPI allows.
void watch_attached_buffer();

struct Room {
  void* start = nullptr;  ///< Null if there is none.
  bool is_attached = false;
};

/// It may make progress, so the messenger's lock must not be held.
Room take_room(std::size_t length);
void give_back(Room room, std::size_t length);

}  // namespace orrery::mpi::pml
