#include "mpi/pml/waiter.hpp"

#include "orrery/passing_look.hpp"

namespace orrery::mpi::pml {
namespace {

constexpr Timeout short_turn = 50us;
constexpr Timeout usual_turn = 1ms;
constexpr Timeout longest_turn = 100ms;

/// The first thread that calls beside a waiting one has to sit out its turn.
Timeout turn_after(Timeout waited, bool has_windows) {
  return std::clamp(waited, has_windows ? short_turn : usual_turn,
                    ompi_mpi_thread_multiple ? usual_turn : longest_turn);
}

}  // namespace

Waiter::Source Waiter::source_of(MPI_Request request) {
  switch (request->req_type) {
    case OMPI_REQUEST_PML:
    case OMPI_REQUEST_COLL:
    case OMPI_REQUEST_COMM: return Source::messages;
    case OMPI_REQUEST_WIN: return Source::windows;
    default: return Source::elsewhere;
  }
}

void Waiter::wait_for(MPI_Request request) {
  const bool is_direct = waited_ == Timeout{} || ompi_mpi_thread_multiple;
  take_turn(source_of(request), is_direct ? as_transfer(request) : nullptr);
}

void Waiter::take_turn(Source source, Transfer* only) {
  Companion* windows = Messenger::instance->companion;
  const std::uint64_t activity = windows != nullptr ? windows->activity() : 0;
  if (windows != nullptr &&
      (source == Source::windows || windows_are_busy_ || windows->is_busy())) {
    windows->wait(short_turn);
    waited_ = {};
  } else if (source == Source::messages) {
    const Timeout turn = turn_after(waited_, windows != nullptr);
    if (windows != nullptr && turn >= usual_turn) windows->hand_over();
    const Messenger::Turn outcome = Messenger::instance->wait(only, turn);
    if (outcome == Messenger::Turn::fruitful) return;
    if (outcome == Messenger::Turn::fruitless) waited_ += turn;
  }
  const PassingLook look;
  opal_progress();
  windows_are_busy_ = windows != nullptr && windows->activity() != activity;
}

}  // namespace orrery::mpi::pml
