#include "mpi/io/file_lock.hpp"

#include <thread>

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::io {
namespace {

using namespace std::chrono_literals;

/// A lock that can't be had for this long after a loss is taken to be a lost rank's.
constexpr auto patience = 2s;

/// The dead hold no locks.
bool may_be_a_lost_ranks(Suspects suspects) {
  pml::Messenger& messenger = *pml::Messenger::instance;
  const std::size_t losses = messenger.losses_of_the_living();
  if (losses > suspects.harmless_losses) {
    messenger.note_report(suspects.members, MPI_PROC_NULL, pml::some_collective_tag);
    return true;
  }
  return losses > 0 && messenger.refuses(suspects.members, MPI_PROC_NULL, pml::some_collective_tag);
}

}  // namespace

std::size_t count_harmless_losses(int descriptor) {
  const std::size_t losses = pml::Messenger::instance->losses_of_the_living();
  struct flock whole {};
  whole.l_type = F_WRLCK;
  const bool free =
      losses > 0 && ::fcntl(descriptor, F_GETLK, &whole) == 0 && whole.l_type == F_UNLCK;
  return free ? losses : 0;
}

int take_lock(int descriptor, struct flock lock, Suspects suspects) {
  const auto doubtful_from = std::chrono::steady_clock::now() + patience;
  while (::fcntl(descriptor, F_SETLK, &lock) != 0) {
    if (errno != EAGAIN && errno != EACCES && errno != EINTR) return MPI_ERR_IO;
    if (std::chrono::steady_clock::now() >= doubtful_from && may_be_a_lost_ranks(suspects)) {
      return pml::error_of_loss;
    }
    opal_progress();
    std::this_thread::sleep_for(100us);
  }
  return MPI_SUCCESS;
}

bool release_lock(int descriptor, struct flock lock) {
  lock.l_type = F_UNLCK;
  return ::fcntl(descriptor, F_SETLK, &lock) == 0;
}

}  // namespace orrery::mpi::io
