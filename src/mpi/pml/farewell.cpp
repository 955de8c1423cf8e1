// The ranks' meeting over Orrery in MPI_Finalize.
#include "mpi/pml/component.hpp"

#include <functional>
#include <thread>

#include "mpi/pml/calls.hpp"
#include "mpi/pml/messenger.hpp"
#include "mpi/told_loss.hpp"

namespace orrery::mpi::pml {
namespace {

bool has_met = false;
bool is_delivering = false;

bool is_finalizing() {
  return ompi_mpi_state >= OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT;
}

/// The others may be late because they wait in sends to communicators that are gone. There can be
/// many of those, so this looks only once for each second of waiting.
void release_late_senders() {
  static Clock::time_point last_look = Clock::now();
  if (Clock::now() - last_look < 1s) return;
  Messenger::instance->discard_late_messages();
  last_look = Clock::now();
}

/// A rank that has finished leaves its core to those that haven't.
void idle_while(const std::function<bool()>& waits) {
  for (std::chrono::microseconds nap = 100us; waits(); nap = std::min(nap + nap / 4, 10'000us)) {
    opal_progress();
    release_late_senders();
    if (waits()) std::this_thread::sleep_for(nap);
  }
}

/// `any` becomes true if it is so at the rank that this one hears from.
bool exchange(int to, int from, bool& any) {
  bool others = false;
  MPI_Request request = nullptr;
  if (send(&any, 1, MPI_BYTE, to, farewell_tag, MCA_PML_BASE_SEND_STANDARD, MPI_COMM_WORLD) !=
          OMPI_SUCCESS ||
      begin_receive(&others, 1, MPI_BYTE, from, farewell_tag, MPI_COMM_WORLD, &request) !=
          OMPI_SUCCESS) {
    return false;
  }
  idle_while([&] { return !has_ended(request); });
  const bool heard = request->req_status.MPI_ERROR == MPI_SUCCESS;
  ompi_request_free(&request);
  any = any || (heard && others);
  return heard;
}

/// A barrier by dissemination. Like any collective, it fails once a rank is lost. `any` becomes
/// true if it is so at some rank.
bool meet_all_ranks(bool& any) {
  const int size = ompi_comm_size(MPI_COMM_WORLD);
  const int rank = ompi_comm_rank(MPI_COMM_WORLD);
  for (int distance = 1; distance < size; distance *= 2) {
    if (!exchange((rank + distance) % size, (rank - distance + size) % size, any)) return false;
  }
  return true;
}

/// A receive that the program has left to MPI_Finalize must not be cancelled while its message is
/// on the way. So if there is any, the ranks meet again once all that they have sent has arrived.
bool meet_and_deliver() {
  bool has_receives = Messenger::instance->has_receives();
  if (!meet_all_ranks(has_receives)) return false;
  if (!has_receives) return true;
  is_delivering = true;
  idle_while([] { return Messenger::instance->finish_sends(); });
  const bool has_delivered =
      Messenger::instance->lost_ranks().empty() && meet_all_ranks(has_receives);
  is_delivering = false;
  return has_delivered;
}

/// Where the making of a communicator has failed, Open MPI leaves the parent in the table under the
/// new number too, and would free it twice. A retired number has a stand-in. Numbers up to 2 are
/// those of its built-in ones.
void forget_failed_communicators() {
  for (int number = 3; number < opal_pointer_array_get_size(&ompi_mpi_communicators); ++number) {
    if (Messenger::instance->has_communicator(number)) continue;
    opal_pointer_array_set_item(&ompi_mpi_communicators, number, nullptr);
  }
}

}  // namespace

/// Even after a loss, the sends that the program has let go of must reach the survivors.
bool bid_farewell() {
  has_met = true;
  const bool told = Messenger::instance->has_told_of_loss();
  have_all_finalized = meet_and_deliver();
  const bool has_untold_loss = !have_all_finalized && !told && !window_has_told_of_loss;
  idle_while([] { return Messenger::instance->wind_down(); });
  forget_failed_communicators();
  return !has_untold_loss;
}

void advance_farewell() {
  if (!is_finalizing()) return;
  if (has_met ? is_delivering : Communicator::of(MPI_COMM_WORLD)->broken())
    Messenger::instance->finish_sends();
}

}  // namespace orrery::mpi::pml
