// MPI_Comm_create_group and MPI_Intercomm_create, in place of Open MPI's own.
//
// Those two make a communicator from messages that no collective covers, and a rank that meets an
// error returns without a word to those that wait for it. No component can replace them, so they
// are redirected. So are MPI_Comm_disconnect and MPI_File_close, for the sake of their errors.
#include "mpi/pml/component.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdio>
#include <optional>
#include <vector>

#include "mpi/io/checks.hpp"
#include "mpi/numbers.hpp"
#include "mpi/pml/calls.hpp"
#include "mpi/pml/fortran_waits.hpp"
#include "mpi/pml/messenger.hpp"
#include "orrery/orrery.hpp"

namespace orrery::mpi::pml {
namespace {

/// The ranks that are making a communicator, and have none yet on which to agree.
///
/// Their messages fail as a collective's do: for good and at every member, once one is lost. So
/// nobody waits for a member that has already given up.
class Assembly {
 public:
  struct Range {
    std::uint32_t lowest;
    std::uint32_t highest;
  };

  /// `members` are ranks of the world, in any order. `purpose` tells apart the assemblies that the
  /// same members hold at one time. The loss of a bystander fails it too.
  Assembly(std::vector<Rank> members, std::uint64_t purpose, std::vector<Rank> bystanders = {});

  /// Returns the range of all the members' values, or nothing if one has been lost.
  [[nodiscard]] std::optional<Range> compare(std::uint32_t value) const;
  /// It is the same at every member, and tells assemblies apart.
  [[nodiscard]] Tag tag() const { return tag_; }

 private:
  [[nodiscard]] std::optional<Range> trade(Range own, std::size_t distance) const;

  std::vector<Rank> members_;  ///< In order.
  std::vector<Rank> needed_;   ///< With the bystanders, and in order.
  std::size_t own_place_ = 0;
  Tag tag_;
};

/// The tag depends on all that are needed, so no later assembly finds what a failed one has left.
Assembly::Assembly(std::vector<Rank> members, std::uint64_t purpose, std::vector<Rank> bystanders)
    : members_(std::move(members)), needed_(std::move(bystanders)) {
  std::ranges::sort(members_);
  std::ranges::copy(members_, std::back_inserter(needed_));
  std::ranges::sort(needed_);
  const Rank self{ompi_comm_rank(MPI_COMM_WORLD)};
  own_place_ = std::ranges::find(members_, self) - members_.begin();
  tag_ = Tag{hash_of(needed_, hash_of(members_, purpose))};
}

/// By dissemination. It does no harm that a member's value may be counted twice.
std::optional<Assembly::Range> Assembly::compare(std::uint32_t value) const {
  Range range{value, value};
  for (std::size_t distance = 1; distance < members_.size(); distance *= 2) {
    const std::optional<Range> heard = trade(range, distance);
    if (!heard) return std::nullopt;
    range = {std::min(range.lowest, heard->lowest), std::max(range.highest, heard->highest)};
  }
  return range;
}

std::optional<Assembly::Range> Assembly::trade(Range own, std::size_t distance) const {
  Messenger& messenger = *Messenger::instance;
  if (messenger.divided(needed_)) return std::nullopt;
  const std::size_t size = members_.size();
  const Rank to = members_[(own_place_ + distance) % size];
  const Rank from = members_[(own_place_ + size - distance) % size];
  Request receive = messenger.trade(to, from, tag_, std::bit_cast<std::uint64_t>(own));
  while (!receive.test()) {
    if (messenger.divided(needed_)) return std::nullopt;
    opal_progress();
  }
  const Result<Completion> heard = receive.wait();
  if (!heard) return std::nullopt;
  return std::bit_cast<Range>(heard->immediate);
}

using Outcome = tl::expected<MPI_Comm, int>;

/// Each call's tag and communicator keep it apart from those of other threads.
std::uint64_t purpose_of(MPI_Comm comm, int tag) {
  return std::uint64_t{ompi_comm_get_cid(comm)} << 32 | static_cast<std::uint32_t>(tag);
}

tl::unexpected<int> report_loss(MPI_Comm parent) {
  Messenger::instance->note_report(parent, MPI_PROC_NULL, some_collective_tag);
  return tl::unexpected(error_of_loss);
}

/// Returns a number that every member has reserved.
tl::expected<std::uint32_t, int> agree_on_number(const Assembly& assembly, MPI_Comm made,
                                                 MPI_Comm parent) {
  Backoff backoff(assembly.tag().value);
  for (std::uint32_t least = ompi_mpi_communicators.lowest_free;;) {
    const std::uint32_t own = reserve_number(made, parent, least);
    const std::optional<Assembly::Range> all = assembly.compare(own);
    if (is_number(own) && all && all->lowest == all->highest) return own;
    release_number(own);
    if (!all) return report_loss(parent);
    if (!is_number(all->highest)) return tl::unexpected(MPI_ERR_INTERN);
    least = backoff.after(all->highest);
  }
}

/// As in Open MPI, one that fails here is never freed by the call.
Outcome establish(MPI_Comm made, MPI_Comm parent, const Assembly& assembly) {
  const auto number = agree_on_number(assembly, made, parent);
  if (!number) return tl::unexpected(number.error());
  assign_number(made, *number);
  const bool added = Messenger::instance->add(made);
  if (added) OMPI_COMM_SET_PML_ADDED(made);
  const std::optional<Assembly::Range> all_added = assembly.compare(added ? 1 : 0);
  if (!all_added) return report_loss(parent);
  if (all_added->lowest == 0 || mca_coll_base_comm_select(made) != OMPI_SUCCESS) {
    return tl::unexpected(MPI_ERR_INTERN);
  }
  return made;
}

/// Open MPI has checked the arguments, and that this rank is a member.
int create_from_group(MPI_Comm parent, MPI_Group group, int tag, MPI_Comm* result) {
  *result = MPI_COMM_NULL;
  MPI_Comm made = nullptr;
  const int error = make_unnumbered(&made, parent, group, nullptr, false);
  if (error != OMPI_SUCCESS) return error;
  const Outcome outcome = establish(made, parent, {ranks_in_world(group), purpose_of(parent, tag)});
  if (!outcome) return outcome.error();
  std::snprintf(made->c_name, MPI_MAX_OBJECT_NAME, "MPI COMMUNICATOR %u GROUP FROM %u",
                ompi_comm_get_cid(made), ompi_comm_get_cid(parent));
  *result = made;
  return OMPI_SUCCESS;
}

/// What a leader knows, and its group must.
struct Introduction {
  std::uint64_t purpose = 0;
  std::vector<Rank> members;    ///< Of the other group. Empty if the leaders could not meet.
  std::vector<Rank> on_bridge;  ///< If one of these is lost, the other leader may have given up.
};

/// With such a tag the leaders' messages fail like a collective's, so neither waits for one that
/// has heard of a loss and doesn't come. Open MPI's own collectives use the upper half of these
/// tags.
int collective_tag_for(std::uint32_t meeting) {
  return INT32_MIN + static_cast<int>(meeting & (INT32_MAX >> 2));
}

struct MeetingTags {
  int inward;
  int outward;
};

/// The program's tag is too long for a collective's. So each leader numbers its own meetings, and
/// the two tell each other those numbers.
std::optional<MeetingTags> agree_on_tags(MPI_Comm bridge, int leader, int tag) {
  static std::atomic<std::uint32_t> meetings = 0;
  const std::uint32_t own = meetings++;
  const std::vector<Rank> ranks = ranks_in_world(bridge->c_local_group);
  const Assembly leaders({ranks[bridge->c_my_rank], ranks[leader]}, purpose_of(bridge, tag), ranks);
  const std::optional<Assembly::Range> both = leaders.compare(own);
  if (!both) {
    Messenger::instance->note_report(bridge, MPI_PROC_NULL, some_collective_tag);
    return std::nullopt;
  }
  const std::uint32_t others = both->lowest == own ? both->highest : both->lowest;
  return MeetingTags{collective_tag_for(own), collective_tag_for(others)};
}

Introduction meet_leader(MPI_Comm local, MPI_Comm bridge, int leader, int tag) {
  const std::optional<MeetingTags> tags = agree_on_tags(bridge, leader, tag);
  if (!tags) return {};
  const std::vector<Rank> own = ranks_in_world(local->c_local_group);
  std::vector<Rank> others(ompi_comm_size(MPI_COMM_WORLD));
  MPI_Request sending = nullptr;
  if (begin_send(own.data(), own.size(), MPI_INT32_T, leader, tags->outward,
                 MCA_PML_BASE_SEND_STANDARD, bridge, &sending) != OMPI_SUCCESS) {
    return {};
  }
  MPI_Status status{};
  const int error =
      receive(others.data(), others.size(), MPI_INT32_T, leader, tags->inward, bridge, &status);
  if (finish(sending, MPI_STATUS_IGNORE) != MPI_SUCCESS || error != MPI_SUCCESS) return {};
  others.resize(status._ucount / sizeof(Rank));
  const auto [first, second] = std::minmax(bridge->c_my_rank, leader);
  return {hash_of(std::array{Rank{first}, Rank{second}}, purpose_of(bridge, tag)), others,
          ranks_in_world(bridge->c_local_group)};
}

/// Returns whether there is another group, and this rank has heard of it.
bool spread(Introduction& news, MPI_Comm local, int leader) {
  const auto broadcast = [&](auto& values) {
    const auto bytes = std::as_writable_bytes(std::span(values));
    return ORRERY_COLLECTIVE(bcast, local, bytes.data(), static_cast<int>(bytes.size()), MPI_BYTE,
                             leader) == MPI_SUCCESS;
  };
  std::array<std::uint64_t, 3> head{news.purpose, news.members.size(), news.on_bridge.size()};
  if (!broadcast(head) || head[1] == 0) return false;
  news.purpose = head[0];
  news.members.resize(head[1]);
  news.on_bridge.resize(head[2]);
  return broadcast(news.members) && broadcast(news.on_bridge);
}

Outcome join_groups(MPI_Comm local, const Introduction& news) {
  std::vector<Rank> both = ranks_in_world(local->c_local_group);
  std::ranges::copy(news.members, std::back_inserter(both));
  std::ranges::sort(both);
  if (std::ranges::adjacent_find(both) != both.end()) return tl::unexpected(MPI_ERR_COMM);

  std::vector<int> ranks(news.members.size());
  std::ranges::transform(news.members, ranks.begin(), &Rank::value);
  MPI_Group remote = nullptr;
  MPI_Comm made = nullptr;
  int error = ompi_group_incl(ompi_mpi_comm_world.comm.c_local_group,
                              static_cast<int>(ranks.size()), ranks.data(), &remote);
  if (error != OMPI_SUCCESS) return tl::unexpected(error);
  // This duplicates the local communicator, and hides a failure to do so.
  error = make_unnumbered(&made, local, local->c_local_group, remote, false);
  OBJ_RELEASE(remote);
  if (error != OMPI_SUCCESS) return tl::unexpected(error);
  if (Messenger::instance->divided(both)) return report_loss(local);
  return establish(made, local, {std::move(both), news.purpose, news.on_bridge});
}

/// The leaders always tell their groups how their meeting went. From then on every member
/// knows all the others, and sees a loss for itself.
Outcome make_intercommunicator(MPI_Comm local, int leader, MPI_Comm bridge, int other_leader,
                               int tag) {
  if (leader < 0 || leader >= ompi_comm_size(local)) return tl::unexpected(MPI_ERR_ARG);
  Introduction news;
  if (ompi_comm_rank(local) == leader) {
    if (ompi_comm_invalid(bridge) || OMPI_COMM_IS_INTER(bridge)) {
      return tl::unexpected(MPI_ERR_COMM);
    }
    if (ompi_comm_peer_invalid(bridge, other_leader)) return tl::unexpected(MPI_ERR_ARG);
    news = meet_leader(local, bridge, other_leader, tag);
  }
  if (!spread(news, local, leader)) return report_loss(local);
  return join_groups(local, news);
}

int create_intercommunicator(MPI_Comm local, int leader, MPI_Comm bridge, int other_leader, int tag,
                             MPI_Comm* result) {
  constexpr const char* name = "MPI_Intercomm_create";
  if (ompi_comm_invalid(local) || OMPI_COMM_IS_INTER(local)) {
    MPI_Comm world = MPI_COMM_WORLD;
    return OMPI_ERRHANDLER_INVOKE(world, MPI_ERR_COMM, name);
  }
  if (result == nullptr) return OMPI_ERRHANDLER_INVOKE(local, MPI_ERR_ARG, name);
  const Outcome made = make_intercommunicator(local, leader, bridge, other_leader, tag);
  *result = made.value_or(MPI_COMM_NULL);
  if (!made) {
    Messenger::instance->skip_collective(local, false);
    return OMPI_ERRHANDLER_INVOKE(local, made.error(), name);
  }
  keep_until_finalize(*result, local);
  return MPI_SUCCESS;
}

/// Open MPI's ignores the failure of its barrier. The handle is freed whatever the outcome.
int disconnect(MPI_Comm* handle) {
  constexpr const char* name = "MPI_Comm_disconnect";
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm comm = handle != nullptr ? *handle : MPI_COMM_NULL;
  if (handle == nullptr || ompi_comm_invalid(comm) || comm == world || comm == MPI_COMM_SELF)
    return OMPI_ERRHANDLER_INVOKE(world, MPI_ERR_COMM, name);
  int error = ORRERY_COLLECTIVE(barrier, comm);
  if (error != MPI_SUCCESS) {
    Messenger::instance->note_report(comm, MPI_PROC_NULL, some_collective_tag);
    error = OMPI_ERRHANDLER_INVOKE(comm, error, name);
  }
  ompi_comm_free(handle);
  has_freed_handle = *handle == MPI_COMM_NULL;
  return error;
}

}  // namespace

bool take_over_creation() {
  return redirect("ompi_comm_create_group", reinterpret_cast<void*>(create_from_group)) &&
         redirect("PMPI_Intercomm_create", reinterpret_cast<void*>(create_intercommunicator)) &&
         redirect("PMPI_Comm_disconnect", reinterpret_cast<void*>(disconnect)) &&
         redirect("ompi_file_close", reinterpret_cast<void*>(io::close_file));
}

}  // namespace orrery::mpi::pml
