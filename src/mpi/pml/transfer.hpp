// One of MPI's requests. Once started, it has one request of Orrery's, which the agent matches and
// advances by itself.
//
//     inactive --start--> under way --settle--> ended --complete--> inactive, if persistent
//                             |                   ^
//                             +----- abandon -----+
#pragma once

#include <atomic>

#include "mpi/completion.hpp"
#include "mpi/pml/communicator.hpp"
#include "mpi/pml/payload.hpp"

namespace orrery::mpi::pml {

/// MPI has no class for the loss of a rank.
inline constexpr int error_of_loss = MPI_ERR_OTHER;

struct Call {
  enum class Kind : std::uint8_t { receive, send, synchronous_send, buffered_send, collective };

  Kind kind;
  const void* buffer;
  std::size_t count;
  MPI_Datatype type;
  int peer;
  int tag;
  MPI_Comm comm;
};

/// Whether a send of this length is over once the library has a copy. To another machine that
/// spares it the wait for an acknowledgement, and the limit is that of Open MPI's own TCP
/// transport.
inline bool is_buffer_only(const Call& call, std::size_t length) {
  constexpr std::size_t longest_between_machines = 64 << 10;
  if (length <= longest_buffer_only) return true;
  return length <= longest_between_machines &&
         !OPAL_PROC_ON_LOCAL_NODE(ompi_comm_peer_lookup(call.comm, call.peer)->super.proc_flags);
}

inline bool is_send_to_itself(const Call& call) {
  return call.kind != Call::Kind::receive && call.kind != Call::Kind::collective &&
         !OMPI_COMM_IS_INTER(call.comm) && call.peer == call.comm->c_my_rank;
}

/// Fills in all but the error.
void describe(ompi_status_public_t& status, const Completion& message);

/// What has nothing to do until a transfer has ended.
class Sleeper {
 public:
  virtual void wake() = 0;

 protected:
  ~Sleeper() = default;
};

class Transfer : public ompi_request_t {
 public:
  /// The program's handle is its one holder.
  Transfer(const Call& call, bool persistent);

  static void* operator new(std::size_t length);
  static void operator delete(void* memory);

  void hold() { add_holders(1); }
  /// Never under the messenger's lock, as this may free the communicator.
  void let_go();
  /// For the handle. A transfer that is under way goes on.
  void disown();
  [[nodiscard]] bool owned() const { return owned_.load(std::memory_order_relaxed); }

  [[nodiscard]] const Call& call() const { return call_; }
  [[nodiscard]] bool is_message() const { return call_.kind != Call::Kind::collective; }
  [[nodiscard]] bool receiving() const { return call_.kind == Call::Kind::receive; }
  [[nodiscard]] bool sending() const { return is_message() && !receiving(); }
  [[nodiscard]] bool sends_to_itself() const { return is_send_to_itself(call_); }
  [[nodiscard]] bool has_gaps() const { return !payload_.contiguous(); }
  /// Whether the program is not to wait for the delivery, which needs a transfer of its own.
  [[nodiscard]] bool needs_carrier() const;
  [[nodiscard]] Communicator& communicator() const { return *Communicator::of(call_.comm); }
  /// Makes this the receive of a message that a probe has taken.
  void adopt(Claim claim) { claim_.emplace(std::move(claim)); }
  /// For a collective, which has been started already.
  void adopt(Request request) { native_ = std::move(request); }

  // Without the messenger's lock.

  void activate();
  /// Packs what needs it. If that returns false, the transfer has ended.
  bool prepare();
  /// In place of that, for a send that is to outlast its buffer.
  bool prepare_copy() { return stage(false); }
  /// Tells Open MPI that it has ended.
  void complete();
  /// For a step of a schedule, in any thread. Returns false if it is too late for that.
  bool wake_at_end(Sleeper& sleeper);

  /// Its standing in the `TransferTable`.
  enum class Attendance : std::uint8_t { absent, unattended, attended };
  [[nodiscard]] bool is_under_way() const { return attendance_ != Attendance::absent; }
  bool try_to_attend();
  /// Has the endpoint give the cookie once there is something to settle, unless it is attended.
  bool try_to_announce();
  /// For the table. The caller then attends to it. `serial` names a send, should it be rejected.
  void enter(std::uint32_t cookie, std::uint64_t serial);
  [[nodiscard]] std::uint32_t cookie() const { return cookie_; }
  [[nodiscard]] std::uint64_t serial() const { return serial_; }

  // For the thread that attends to it.

  void stand(Attendance next) { attendance_.store(next, std::memory_order_release); }
  void leave_alone() { stand(Attendance::unattended); }
  enum class Posted : std::uint8_t { under_way, ended, no_room };
  Posted post();
  /// Returns whether there is something to settle.
  bool wait(Timeout timeout);
  [[nodiscard]] bool has_copy() const { return payload_.is_staged(); }
  /// The agents decide whether it succeeds, with no call of the other rank's.
  void cancel();
  /// For a receive, which then ends with the error of a loss.
  void fail_unless_matched() { native_.cancel(); }
  /// Takes the outcome, if there is one yet.
  bool settle();
  /// Ends it with an error, once nothing can touch its buffer.
  void abandon(int error);
  /// Ends a send whose message was dropped at the other end. Only a synchronous one gets the error.
  void take_rejection(int error);
  /// Such a send can be cancelled even after its end. So can a send or receive that has found no
  /// match because its rank has left, which after a loss a survivor does without waiting.
  void cancel_if_rejected();
  [[nodiscard]] bool failed_for_loss() const { return req_status.MPI_ERROR == error_of_loss; }
  /// Whether it is a step of a collective, and has failed for a reason that other members don't
  /// see.
  [[nodiscard]] bool spoils_collective() const {
    const int error = req_status.MPI_ERROR;
    if (error == MPI_SUCCESS || error == error_of_loss || !is_collective(call_.tag)) return false;
    // The root of a blocking gather goes on past a part that is too long.
    return error != MPI_ERR_TRUNCATE || call_.tag != MCA_COLL_BASE_TAG_GATHER;
  }
  /// The member that a collective has failed for, if that is known.
  [[nodiscard]] Rank culprit() const { return culprit_; }

  Transfer* next_ended = nullptr;

 private:
  ~Transfer();
  /// Returns how many there were.
  int add_holders(int count) {
    if (opal_using_threads()) return holders_.fetch_add(count, std::memory_order_acq_rel);
    const int before = holders_.load(std::memory_order_relaxed);
    holders_.store(before + count, std::memory_order_relaxed);
    return before;
  }
  /// Takes memory for a packed copy, and fills that of a send. Returns whether there was any.
  bool stage(bool in_attached_buffer);
  Request receive();
  void post_receive();
  /// Returns whether the library has taken a copy, so that there is nothing to wait for.
  bool post_send();

  const Call call_;
  Payload payload_;
  Bytes bytes_;
  std::optional<Strided> strided_;  ///< In place of those, if the library packs or unpacks.
  std::optional<Claim> claim_;
  std::uint64_t serial_ = 0;
  std::uint32_t cookie_ = news_cookie;
  std::atomic<Attendance> attendance_{};
  Request native_;
  Rank culprit_ = no_rank;
  bool cancelling_ = false;
  bool rejected_ = false;
  Sleeper* sleeper_ = nullptr;
  /// Set by the first of `wake_at_end` and `complete`.
  std::atomic<bool> is_decided_ = false;
  std::atomic<int> holders_ = 1;
  std::atomic<bool> owned_ = true;
};

}  // namespace orrery::mpi::pml
