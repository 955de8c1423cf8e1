#include "mpi/coll/roll_call.hpp"

#include <bit>

#include "mpi/coll/request.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::coll {
namespace {

/// No other operator that MPI gives to Orrery has this width.
struct Answer {
  std::array<std::uint8_t, 2> fork;
  bool is_disputed;
};

void merge(const void* lower, const void* upper, void* result, std::size_t count, void* /*state*/) {
  for (std::size_t index = 0; index < count; ++index) {
    const Answer one = static_cast<const Answer*>(lower)[index];
    const Answer other = static_cast<const Answer*>(upper)[index];
    static_cast<Answer*>(result)[index] = {
        one.fork, one.is_disputed || other.is_disputed || one.fork != other.fork};
  }
}

/// Returns where all the answers will have been merged.
const Answer& plan(Schedule& schedule, std::uint16_t fork) {
  static constexpr Answer nobodys{};
  auto* answers = reinterpret_cast<Answer*>(schedule.scratch(2 * sizeof(Answer)).buffer);
  if (answers == nullptr) return nobodys;
  answers[0] = answers[1] = {std::bit_cast<decltype(Answer::fork)>(fork), false};
  schedule.run([answers](const Group& group) {
    return group.start_allreduce(Bytes(answers, sizeof(Answer)), Bytes(answers + 1, sizeof(Answer)),
                                 Operator(merge, sizeof(Answer), true, nullptr));
  });
  return answers[1];
}

}  // namespace

int call_roll(MPI_Comm comm) {
  Schedule schedule(comm, Mode::blocking);
  const Answer& all = plan(schedule, pml::Communicator::of(comm)->forks.taken());
  const int error = schedule.finish();
  if (error != MPI_SUCCESS || !all.is_disputed) return error;
  pml::Messenger::instance->revoke_collectives(comm, MPI_ERR_ARG);
  return MPI_ERR_ARG;
}

MPI_Request make_roll_call(MPI_Comm comm, Mode mode) {
  auto& request = *new CollectiveRequest(comm, mode);
  plan(request.schedule(), 0);
  if (mode == Mode::nonblocking) request.start();
  return request.handle();
}

}  // namespace orrery::mpi::coll
