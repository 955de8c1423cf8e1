// MPI_Comm_idup, in place of Open MPI's. That starts nonblocking collectives on the parent from the
// progress loop, so at a different point of each rank's sequence, where they mix with the
// program's. This one reserves its tags during the call, and waits for no other making of a
// communicator.
#include "mpi/hook/repairs.hpp"

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>
#include <optional>
#include <vector>

#include "mpi/coll/request.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/numbers.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::hook {
namespace {

/// Gives the new communicators their numbers, and activates them. In each round every member
/// proposes a value, and learns the highest and the lowest.
///
///     for each communicator: propose a reserved number, until all members propose the same
///     then:                  add them to the messaging component, and propose whether that worked
///     then:                  choose their collectives
class Activation {
 public:
  /// An intercommunicator comes after the communicator of its local group.
  Activation(coll::Schedule& schedule, std::vector<MPI_Comm> made)
      : parent_(schedule.comm()), made_(std::move(made)) {
    const coll::Channel channel = schedule.reserve_channel(parent_);
    backoff_ = Backoff(ompi_comm_get_cid(parent_) * 65537U - channel.tag);
    if (OMPI_COMM_IS_INTER(parent_)) {
      plan_within(schedule, schedule.reserve_channel(parent_->c_local_comm));
      plan_across(schedule, channel);
    } else {
      plan_within(schedule, channel);
    }
    propose_number(ompi_mpi_communicators.lowest_free);
  }

  /// Takes in the end of a round. Returns the outcome, or nothing if another round is needed.
  std::optional<int> after_round(int error) {
    const int highest = range_[0];
    const int lowest = -range_[1];
    if (numbered_ == made_.size()) {
      return error != MPI_SUCCESS ? error : lowest == 0 ? MPI_ERR_INTERN : choose_collectives();
    }
    const bool exhausted = !is_number(highest);
    if (error == MPI_SUCCESS && !exhausted && lowest == highest) {
      take_number();
      return std::nullopt;
    }
    release_number(reserved_);
    if (error != MPI_SUCCESS) return error;
    if (exhausted) return MPI_ERR_INTERN;
    propose_number(static_cast<int>(backoff_.after(highest)));
    return std::nullopt;
  }

 private:
  void plan_merge(coll::Schedule& schedule, int from, coll::Channel channel) {
    const coll::Block heard(heard_.data(), heard_.size(), MPI_INT);
    schedule.receive(heard, from, channel);
    schedule.wait();
    schedule.reduce(heard, range(), MPI_MAX);
  }

  /// Dissemination, which suits a maximum since a value may count twice.
  void plan_within(coll::Schedule& schedule, coll::Channel channel) {
    const int size = ompi_comm_size(parent_);
    const int self = ompi_comm_rank(parent_);
    for (int distance = 1; distance < size; distance *= 2) {
      schedule.send(range(), (self + distance) % size, channel);
      plan_merge(schedule, (self + size - distance) % size, channel);
    }
  }

  /// Each member has its own group's range by now, and hears the other's from one of that group.
  void plan_across(coll::Schedule& schedule, coll::Channel channel) {
    const int remote_size = ompi_comm_remote_size(parent_);
    const int self = ompi_comm_rank(parent_);
    for (int rank = self; rank < remote_size; rank += ompi_comm_size(parent_)) {
      schedule.send(range(), rank, channel);
    }
    plan_merge(schedule, self % remote_size, channel);
  }

  coll::Block range() { return {range_.data(), range_.size(), MPI_INT}; }
  void propose(int value) { range_ = {value, -value}; }

  void propose_number(int least) {
    reserved_ = reserve_number(made_[numbered_], parent_, least);
    propose(static_cast<int>(reserved_));
  }

  void take_number() {
    assign_number(made_[numbered_++], reserved_);
    if (numbered_ < made_.size()) return propose_number(ompi_mpi_communicators.lowest_free);
    const bool added = std::ranges::all_of(made_, [](MPI_Comm comm) {
      if (mca_pml.pml_add_comm(comm) != OMPI_SUCCESS) return false;
      OMPI_COMM_SET_PML_ADDED(comm);
      return true;
    });
    propose(added ? 1 : 0);
  }

  int choose_collectives() {
    for (MPI_Comm comm : made_) {
      std::snprintf(comm->c_name, MPI_MAX_OBJECT_NAME, "MPI COMMUNICATOR %u DUP FROM %u",
                    ompi_comm_get_cid(comm), ompi_comm_get_cid(parent_));
      if (mca_coll_base_comm_select(comm) != OMPI_SUCCESS) return MPI_ERR_INTERN;
    }
    if (OMPI_COMM_IS_INTER(parent_)) keep_until_finalize(made_.back(), parent_);
    return MPI_SUCCESS;
  }

  MPI_Comm parent_;
  std::vector<MPI_Comm> made_;
  std::size_t numbered_ = 0;  ///< How many of `made_` have their numbers.
  std::uint32_t reserved_ = 0;
  Backoff backoff_{0};
  std::array<int, 2> range_{};  ///< The highest value so far, and the lowest negated.
  std::array<int, 2> heard_{};
};

/// Makes an intracommunicator of the parent's local group. Nothing is sent for that.
int copy_local_side(MPI_Comm parent, MPI_Comm* made) {
  const int error = make_unnumbered(made, parent, parent->c_local_group, nullptr, true);
  if (error == OMPI_SUCCESS) (*made)->super.s_info = OBJ_NEW(opal_info_t);
  return error;
}

/// Given a remote group, `ompi_comm_set` would make the local communicator in Open MPI's own way.
void add_remote_side(MPI_Comm parent, MPI_Comm made, MPI_Comm local) {
  OBJ_RELEASE(made->c_remote_group);
  made->c_remote_group = parent->c_remote_group;
  OBJ_RETAIN(made->c_remote_group);
  made->c_flags |= OMPI_COMM_INTER;
  made->c_local_comm = local;
  if (!OMPI_COMM_IS_DYNAMIC(made)) ompi_dpm_mark_dyncomm(made);
}

}  // namespace

int begin_duplication(MPI_Comm parent, MPI_Comm* result, MPI_Request* request) {
  *result = MPI_COMM_NULL;
  MPI_Comm copy = nullptr;
  if (const int error = copy_local_side(parent, &copy); error != OMPI_SUCCESS) return error;
  std::vector<MPI_Comm> made{copy};
  if (OMPI_COMM_IS_INTER(parent)) {
    MPI_Comm local = nullptr;
    if (const int error = copy_local_side(parent->c_local_comm, &local); error != OMPI_SUCCESS) {
      ompi_comm_free(&copy);
      return error;
    }
    add_remote_side(parent, copy, local);
    made = {local, copy};
  }
  // A call that fails before this counts as skipped. If the parent is broken, the request says so.
  if (pml::Messenger::instance != nullptr)
    pml::Messenger::instance->enter_collective(parent, false);
  if (coll::Supervisor::instance != nullptr &&
      !coll::Supervisor::instance->enter(parent, false, false))
    return MPI_ERR_OTHER;
  auto* rounds = new coll::CollectiveRequest(parent, coll::Mode::nonblocking);
  const auto activation = std::make_shared<Activation>(rounds->schedule(), std::move(made));
  rounds->repeat_until([activation](int error) { return activation->after_round(error); });
  *result = copy;
  *request = rounds->handle();
  rounds->start();
  return OMPI_SUCCESS;
}

}  // namespace orrery::mpi::hook
