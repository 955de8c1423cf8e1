// One rank's share of a collective, as a list of steps: send, receive, copy, reduce and wait.
//
// An algorithm only adds steps, and so serves all three forms of its collective. A blocking one
// takes each step as it is added. The others keep the list, for the progress loop and for each
// start. The messages go through Open MPI's `pml`, and so over whichever transport the job has.
// Over Orrery, one step may be a whole collective of Orrery's.
#pragma once

#include <array>
#include <functional>
#include <memory_resource>
#include <vector>

#include "mpi/coll/block.hpp"
#include "orrery/orrery.hpp"

namespace orrery::mpi::coll {

enum class Mode { blocking, nonblocking, persistent };

/// The communicator and the tag of a collective's messages.
struct Channel {
  MPI_Comm comm = nullptr;
  int tag = 0;
};

/// Whether such a call becomes a roll call if it has nothing to move at any member. Any other takes
/// all its steps even so, with empty messages.
bool has_roll_call(MPI_Comm comm, bool is_blocking);

class Schedule {
 public:
  Schedule(MPI_Comm comm, Mode mode);
  ~Schedule();

  [[nodiscard]] MPI_Comm comm() const { return comm_; }
  /// That of this member's own group. The communicator forgets it when the program frees that.
  [[nodiscard]] MPI_Comm local_comm() const { return local_comm_; }
  [[nodiscard]] bool is_blocking() const { return mode_ == Mode::blocking; }
  /// Whether `run` may be used. All members agree on that.
  [[nodiscard]] bool can_run() const;
  /// If the count at one end of a block is wrongly 0, the other end must not pair with a later
  /// call. Within a group over Orrery, a stamp or a tag sees to that. Elsewhere an empty block is a
  /// message too.
  [[nodiscard]] bool leaves_out(const Block& block) const {
    return block.is_empty() && !keeps_empty_blocks_;
  }
  void keep_empty_blocks() { keeps_empty_blocks_ = true; }
  /// Whether a roll call takes the place of a call in which each member has such a block.
  [[nodiscard]] bool leaves_out_call(const Block& block) const {
    return block.is_empty() && has_roll_call(comm_, is_blocking());
  }

  /// For messages that come before the first wait. Those are posted in the order of the calls, so
  /// all collectives can share one tag, and a member that has nothing to do may skip the call.
  /// Every member must ask for this even so if the collective is persistent.
  Channel ordered_channel();
  /// For later messages, which may pass those of an earlier collective. All members of `comm` must
  /// ask for it. If a root of an intercommunicator is given, only the root and the remote group do.
  Channel reserve_channel(MPI_Comm comm, int root = MPI_UNDEFINED);

  /// Room for as many bytes, for as long as the schedule lasts.
  Block scratch(std::size_t bytes);
  /// Room for a block of the same count and type.
  Block scratch_like(const Block& block);
  /// Room for several, in one allocation.
  std::vector<Block> scratches_like(const Block& block, int how_many);

  void send(const Block& from, int to, Channel channel);
  /// It fails if the message is empty and the block isn't.
  void receive(const Block& to, int from, Channel channel);
  /// The message may be empty.
  void receive_at_most(const Block& to, int from, Channel channel);
  void copy(const Block& from, const Block& to);
  /// Replaces each item of `right` by `left op right`. The blocks have the same count and type.
  void reduce(const Block& left, const Block& right, MPI_Op op);
  /// Starts one of Orrery's collectives among the communicator's members, and waits for it. A
  /// schedule has at most one. For a persistent one, the communicator must have a spare context.
  void run(std::function<Request(const Group&)> start);
  /// The same, but only the next wait waits for it.
  void run_beside(std::function<Request(const Group&)> start);
  /// The collective fails unless the members' tallies cancel out by exclusive or. This takes the
  /// place of `run`, and the later steps wait for it, though not for the earlier messages.
  void settle_tally(std::uint64_t tally);
  /// The later steps wait until all earlier messages have completed. The schedule ends with one.
  void wait();
  /// Has the collective fail with that error, at every start.
  void fail_for_good(int error);

  /// Makes ready to take the steps from the first.
  void rewind();
  /// Takes the steps that need no waiting, and returns whether the collective has ended. After a
  /// truncation it goes on, so that no message is left for the next collective. After any other
  /// error it only waits for the messages that it has posted, and over Orrery it breaks the
  /// communicator's collectives at every member.
  bool advance();
  /// After `advance` has returned false, a message without whose end it can't go on.
  [[nodiscard]] MPI_Request awaited() const { return posted_.back().request; }
  /// Waits for the messages that have been posted, and returns the error.
  int finish();
  [[nodiscard]] int error() const { return error_; }

 private:
  struct Step {
    enum class Kind { send, receive, receive_at_most, copy, reduce, run, balance, wait };
    Kind kind;
    int peer = 0;
    Block from = {};
    Block to = {};
    Channel channel = {};
    MPI_Op op = nullptr;
  };

  struct Posted {
    MPI_Request request;
    bool needs_data;
  };

  void move_to_own_group();
  void add(const Step& step);
  /// The program may free a datatype, an operator or a communicator while a collective uses it.
  void retain(void* object);
  int take(const Step& step);
  [[nodiscard]] int judge_balance() const;
  /// Frees the messages that have completed, and returns whether that was all of them.
  bool reap();
  void note(int error);
  void note_missing_data();
  [[nodiscard]] bool has_failed() const {
    return error_ != MPI_SUCCESS && error_ != MPI_ERR_TRUNCATE;
  }

  MPI_Comm comm_;
  MPI_Comm local_comm_;
  Mode mode_;
  bool keeps_empty_blocks_;
  /// The lists of a collective with a few peers fit in here, which spares it the heap.
  std::array<std::byte, 2048> room_;
  std::pmr::monotonic_buffer_resource lists_{room_.data(), room_.size()};
  std::pmr::vector<Step> steps_{&lists_};
  std::pmr::vector<Posted> posted_{&lists_};
  std::pmr::vector<opal_object_t*> retained_{&lists_};
  std::vector<Scratch> scratch_;
  std::function<Request(const Group&)> start_;
  std::uint64_t tally_ = 0;
  std::uint64_t balance_ = 0;        ///< Of all members' tallies.
  int lasting_error_ = MPI_SUCCESS;  ///< Every start fails with this.
  std::size_t next_ = 0;
  int error_ = MPI_SUCCESS;
};

}  // namespace orrery::mpi::coll
