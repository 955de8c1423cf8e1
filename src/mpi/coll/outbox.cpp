#include "mpi/coll/outbox.hpp"

#include <chrono>

#include "mpi/completion.hpp"

namespace orrery::mpi::coll {
namespace {

/// It is enough for a new connection to a rank that is in a call of MPI.
constexpr std::chrono::milliseconds patience{500};

}  // namespace

/// A send may run the progress loop, so it is made without the lock.
void Outbox::post(std::span<const Rank> members, const Notice& notice) {
  std::list<Letter> letters;
  for (const Rank member : members) {
    if (member.value == ompi_comm_rank(MPI_COMM_WORLD) || member == no_rank) continue;
    Letter& letter = letters.emplace_back(Letter{notice});
    if (mca_pml.pml_isend(&letter.notice, sizeof(notice), MPI_BYTE, member.value, notice_tag,
                          MCA_PML_BASE_SEND_STANDARD, MPI_COMM_WORLD,
                          &letter.request) != OMPI_SUCCESS) {
      letters.pop_back();
    }
  }
  const std::scoped_lock held(lock_);
  awaited_.splice(awaited_.end(), letters);
}

void Outbox::flush() {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (; !reap(); opal_progress()) {
    if (std::chrono::steady_clock::now() < deadline) continue;
    const std::scoped_lock held(lock_);
    overdue_.splice(overdue_.end(), awaited_);
  }
}

bool Outbox::reap() {
  const auto has_left = [](Letter& letter) {
    return has_ended(letter.request) && ompi_request_free(&letter.request) == OMPI_SUCCESS;
  };
  const std::scoped_lock held(lock_);
  overdue_.remove_if(has_left);
  awaited_.remove_if(has_left);
  return awaited_.empty();
}

}  // namespace orrery::mpi::coll
