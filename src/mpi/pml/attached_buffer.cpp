#include "mpi/pml/attached_buffer.hpp"

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdlib>
#include <thread>

#include "base/error_deadline.hpp"
#include "mpi/interposition.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {
namespace {

/// The allowance is this much more than the largest buffer so far, which alone would hold a correct
/// program's messages that have not been received.
constexpr std::size_t slack = 16 << 20;
/// A send that has been received ends by the deadline, if only for a loss. The naps are counted,
/// since this rank may be paused.
constexpr auto nap = 1ms;
constexpr TimeLimit longest_wait = error_deadline + 1s;

std::atomic<std::size_t> allowance = 0;
std::atomic<std::size_t> bytes_in_heap = 0;
std::atomic<std::size_t> bytes_in_buffer = 0;

decltype(&mca_pml_base_bsend_attach) own_attach = nullptr;

template <typename Size>
int attach(void* start, Size size) {
  const int error = own_attach(start, size);
  if (error == OMPI_SUCCESS) allowance = std::max(allowance.load(), size + slack);
  return error;
}

}  // namespace

void watch_attached_buffer() {
  const decltype(own_attach) wrapper = attach;
  if (!interpose(within_libmpi(), "mca_pml_base_bsend_attach", wrapper, own_attach))
    allowance = INT_MAX + slack;
}

Room take_room(std::size_t length) {
  for (int naps = 0; naps <= longest_wait / nap; ++naps) {
    const bool is_shared = bytes_in_buffer.fetch_add(length) > 0;
    if (void* start = mca_pml_base_bsend_request_alloc_buf(length)) return {start, true};
    bytes_in_buffer -= length;
    if (!is_shared) return {};
    if (bytes_in_heap.fetch_add(length) + length <= allowance) {
      void* start = std::malloc(length);
      if (start == nullptr) bytes_in_heap -= length;
      return {start, false};
    }
    bytes_in_heap -= length;
    std::this_thread::sleep_for(nap);
    opal_progress();
  }
  return {};
}

void give_back(Room room, std::size_t length) {
  if (room.is_attached) {
    mca_pml_base_bsend_request_free(room.start);
    bytes_in_buffer -= length;
  } else {
    std::free(room.start);
    bytes_in_heap -= length;
  }
}

}  // namespace orrery::mpi::pml
