#include "mpi/pml/calls.hpp"

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::pml {
namespace {

/// How long a blocking probe waits before it lets Open MPI's other work advance.
constexpr Timeout turn = 1ms;
/// Only a probe that waits can see past the cap on envelopes, and it has to ask the senders.
constexpr Timeout turn_at_cap = 100ms;

struct Probe {
  int from;
  int tag;
  MPI_Comm comm;
  MPI_Message* message;  ///< Null unless the message is to be claimed.
  MPI_Status* status;
};

/// A blocking call keeps one probe `standing` through all its turns, which `orrery status` shows.
Result<Completion> peek(const Probe& probe, Request* standing) {
  const Communicator& home = *Communicator::of(probe.comm);
  const Rank source = source_of(probe.from);
  const TagFilter filter = home.filter_for(probe.tag);
  auto found = home.group().probe(source, filter);
  if (found) return found;
  if (found.error().cause == Cause::envelope_limit)
    return home.group().probe(source, filter, turn_at_cap);
  if (found.error().cause != Cause::no_message || standing == nullptr) return found;
  if (!standing->valid()) *standing = home.group().start_probe(source, filter);
  auto outcome = standing->wait(turn);
  if (!outcome && outcome.error().cause == Cause::timed_out) return found;
  *standing = {};
  return outcome;
}

Result<Completion> take(const Probe& probe) {
  return Messenger::instance->claim(probe.comm, probe.from, probe.tag).map([&](Claim* claim) {
    const Completion found = claim->message();
    MPI_Message message = *probe.message = OBJ_NEW(ompi_message_t);
    message->comm = probe.comm;
    message->req_ptr = claim;
    message->peer = found.peer.value;
    message->count = found.length;
    OBJ_RETAIN(probe.comm);
    return found;
  });
}

/// After a loss, a survivor leaves without waiting for the others. That is no failure of a probe
/// which doesn't wait, on a communicator that has lost nobody.
bool finds_nothing(Cause cause, const Probe& probe, bool waits) {
  if (cause == Cause::peer_left) return !waits && !Communicator::of(probe.comm)->broken();
  return cause == Cause::no_message || cause == Cause::try_again;
}

int look(const Probe& probe, Request* standing, int* found) {
  *found = 0;
  if (probe.message != nullptr) *probe.message = MPI_MESSAGE_NULL;
  if (Messenger::instance->refuses(probe.comm, probe.from, probe.tag)) return error_of_loss;
  Result<Completion> message = peek(probe, standing);
  if (message && Messenger::instance->is_from_lost_rank(probe.comm, *message)) return OMPI_SUCCESS;
  if (message && probe.message != nullptr) message = take(probe);
  if (message) {
    *found = 1;
    Messenger::instance->settle_freed_receives();
    if (probe.status != MPI_STATUS_IGNORE) describe(*probe.status, *message);
    return OMPI_SUCCESS;
  }
  if (finds_nothing(message.error().cause, probe, standing != nullptr)) {
    if (Messenger::instance->needs_progress_loop()) opal_progress();
    return OMPI_SUCCESS;
  }
  Messenger::instance->note_report(probe.comm, probe.from, probe.tag);
  return error_of_loss;
}

}  // namespace

int probe(int from, int tag, MPI_Comm comm, MPI_Status* status) {
  return claim(from, tag, comm, nullptr, status);
}

int try_to_probe(int from, int tag, MPI_Comm comm, int* found, MPI_Status* status) {
  return look({from, tag, comm, nullptr, status}, nullptr, found);
}

int claim(int from, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status) {
  int found = 0;
  int error = OMPI_SUCCESS;
  for (Request standing; found == 0 && error == OMPI_SUCCESS;)
    error = look({from, tag, comm, message, status}, &standing, &found);
  return error;
}

int try_to_claim(int from, int tag, MPI_Comm comm, int* found, MPI_Message* message,
                 MPI_Status* status) {
  return look({from, tag, comm, message, status}, nullptr, found);
}

}  // namespace orrery::mpi::pml
