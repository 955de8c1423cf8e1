// Orrery: tagged messages and one-sided access that advance while you compute.
//
// Every call is thread-safe, except that one handle (a Request, Claim, Region or Allocation) is
// used by one thread at a time, and one thread at a time starts the collectives of a group. No call
// throws. Handles may be destroyed in any order. A forked child must not use them. The promises
// behind these calls are in docs/contract.md.
#pragma once

#if __cplusplus < 202002L
#error "Orrery needs C++20: compile with -std=c++20, or use <orrery/orrery.h>."
#endif

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>

#include "orrery/collective_types.hpp"
#include "orrery/result.hpp"
#include "orrery/types.hpp"

namespace orrery::rank {
class GroupState;
class Session;
struct Handles;
struct RequestState;
}  // namespace orrery::rank

#pragma GCC visibility push(default)

namespace orrery {

using Timeout = std::chrono::nanoseconds;
inline constexpr Timeout forever = Timeout::max();

enum class Operation : std::uint8_t {
  join,
  leave,
  send,
  receive,
  probe,
  flush,
  wait,
  expose,
  withdraw,
  allocate,
  read,
  write,
  atomic,
  group,
  acknowledge,
  statistics,
  barrier,
  broadcast,
  allgather,
  allreduce,
  reduce,
  gather,
  scatter,
  alltoall,
  reduce_scatter,
  scan,
  exclusive_scan,
  sparse_exchange,
};

/// What a finished operation did.
struct Completion {
  Rank peer = no_rank;
  Incarnation incarnation;  ///< The peer's.
  Tag tag;
  std::uint64_t length = 0;     ///< For a receive or probe: of the whole message.
  std::uint64_t immediate = 0;  ///< The sender's 64 bits. For an atomic: the value it found.
  Protocol protocol = Protocol::automatic;
};

struct Error {
  Operation operation{};
  Cause cause{};
  Rank peer = no_rank;  ///< For a wildcard receive or a collective: the member that was lost.
  Completion matched;   ///< The message, if a receive had matched one. Always after truncation.
  std::string detail;

  /// Such as "receive from rank 17 failed: its machine cannot be reached".
  [[nodiscard]] std::string message() const;
};

/// `value()` gives the value, if there is one. For a failure it throws an exception whose `what()`
/// is the error's message.
template <typename Value = void>
using Result = tl::expected<Value, Error>;

/// Any span of plain values, seen as bytes.
template <typename Byte>
struct BasicBytes : std::span<Byte> {
  using Void = std::conditional_t<std::is_const_v<Byte>, const void, void>;

  BasicBytes() = default;
  BasicBytes(Void* start, std::size_t length)
      : std::span<Byte>(static_cast<Byte*>(start), length) {}
  template <typename Value, std::size_t extent>
    requires std::is_trivially_copyable_v<Value> && std::is_convertible_v<Value*, Void*>
  BasicBytes(std::span<Value, extent> values) : BasicBytes(values.data(), values.size_bytes()) {}
};
using Bytes = BasicBytes<std::byte>;
using ConstBytes = BasicBytes<const std::byte>;

/// An operation in flight. A bad argument gives a request that has failed already.
///
/// Dropping an unfinished request cancels it, and blocks until nothing can touch its buffer. If
/// it is a send whose bytes are still here, the receive that matches it fails. If it is a
/// collective, its group breaks.
class [[nodiscard]] Request {
 public:
  Request() = default;
  Request(Request&& other) noexcept : state_(std::exchange(other.state_, nullptr)) {}
  Request& operator=(Request&& other) noexcept {
    Request previous(std::move(other));
    std::swap(state_, previous.state_);
    return *this;
  }
  ~Request() {
    if (valid()) drop();
  }

  /// False if default-constructed or moved from.
  [[nodiscard]] bool valid() const { return state_ != nullptr; }
  /// Whether it failed without being posted, as for a bad argument or `try_again`.
  [[nodiscard]] bool refused() const;
  /// Whether `wait` would return at once.
  [[nodiscard]] bool test();
  /// The outcome, as often as it is asked for. Fails with `timed_out` if there is none yet.
  Result<Completion> wait(Timeout timeout = forever);
  /// Asks that a receive or probe that has not matched finish with `cancelled`. Others go on.
  void cancel();
  /// Has `Endpoint::take_finished` return `cookie` once this finishes, unless dropped before.
  void announce(std::uint64_t cookie);

 private:
  friend struct rank::Handles;
  void drop();
  rank::RequestState* state_ = nullptr;
};

/// The index of a finished request, successful or not. Invalid ones are skipped, so assign `{}`
/// to each that you have dealt with.
Result<std::size_t> wait_any(std::span<Request> requests, Timeout timeout = forever);
/// Waits until every valid request has finished, and then gives the first error, if any.
Result<> wait_all(std::span<Request> requests, Timeout timeout = forever);
/// From now on the calling thread sleeps at once in every wait, and doesn't lend its core to the
/// agent. This is for a helper thread that shares a core with one that computes.
void sleep_in_waits();

/// A message taken out of matching by a probe. Dropping it discards the message.
class Claim {
 public:
  [[nodiscard]] const Completion& message() const { return message_; }
  /// If this fails without taking the message, as for a bad buffer or while the sender is lost, the
  /// claim keeps the message and can be asked again.
  Request receive(Bytes buffer) &&;

 private:
  friend struct rank::Handles;
  Completion message_;
  Request probe_;
};

/// Memory that peers can reach with its key, until it is withdrawn or dropped.
class Region {
 public:
  Region() = default;
  Region(Region&& other) noexcept;
  Region& operator=(Region&& other) noexcept;
  ~Region();

  [[nodiscard]] Key key() const { return key_; }
  /// Returns once nothing can touch the memory through this key any more.
  void withdraw();

 private:
  friend struct rank::Handles;
  std::shared_ptr<rank::Session> session_;
  Key key_;
};

/// Zeroed memory that the agent maps too, and so moves without a staging copy.
class Allocation {
 public:
  static Result<Allocation> create(std::size_t length);

  Allocation() = default;
  Allocation(Allocation&& other) noexcept;
  Allocation& operator=(Allocation&& other) noexcept;
  ~Allocation();

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

struct SendOptions {
  std::uint64_t immediate = 0;
  /// A proposal. Orrery falls back to another protocol where a limit demands it.
  Protocol protocol = Protocol::automatic;
};

/// Which tags a receive accepts: those equal to `tag` in every bit that is clear in `ignore`.
struct TagFilter {
  constexpr TagFilter(Tag wanted, std::uint64_t ignored = 0) : tag(wanted), ignore(ignored) {}
  Tag tag;
  std::uint64_t ignore;
};
inline constexpr TagFilter any_tag{Tag{0}, ~std::uint64_t{0}};

enum class Width : std::uint8_t { bits32 = 4, bits64 = 8 };

/// A place in a peer's exposed region.
struct Remote {
  Rank owner;
  Key key;
  std::uint64_t offset = 0;
};

/// A buffer with a block for each member of a group.
template <typename Byte>
struct BasicBlocks {
  BasicBlocks() = default;
  /// The blocks have one length, and are in the order of the ranks.
  BasicBlocks(std::convertible_to<BasicBytes<Byte>> auto buffer) : bytes(buffer) {}
  /// Each rank's block is where its part says. The list is needed only during the call.
  BasicBlocks(BasicBytes<Byte> buffer, std::span<const Part> by_rank)
      : bytes(buffer), parts(by_rank), vary(true) {}

  BasicBytes<Byte> bytes;
  std::span<const Part> parts;
  bool vary = false;
};
using Blocks = BasicBlocks<std::byte>;
using ConstBlocks = BasicBlocks<const std::byte>;

/// A change in what this endpoint knows of a peer. After `lost`, operations that name the peer
/// fail until a later `resumed` or `restarted` has been acknowledged. The successor of a peer that
/// left cleanly is reported as `restarted` with the cause `peer_left`, and no `lost` comes first.
struct PeerEvent {
  PeerChange change{};
  Cause cause{};  ///< Why it was lost.
  /// For the return of a peer that is no rank: no message of it has ever reached this endpoint.
  bool never_heard = false;
  Rank rank = no_rank;  ///< In the job's world.
  Incarnation incarnation;
  std::uint32_t peer = 0;    ///< Opaque.
  std::uint32_t serial = 0;  ///< Opaque.
  std::uint32_t epoch = 0;   ///< Opaque.
};

/// A context, and a table from ranks to endpoints. Copies are cheap, and refer to the same group.
/// One that is default-constructed or moved from can only be assigned to.
class Group {
 public:
  /// `no_rank` if this endpoint is not a member.
  [[nodiscard]] Rank rank() const;
  [[nodiscard]] int size() const;
  [[nodiscard]] Context context() const;
  /// The member that an event is about, or `no_rank`.
  [[nodiscard]] Rank rank_of(const PeerEvent& event) const;

  /// These and `Endpoint::group` are local: members agree on the context by themselves.
  [[nodiscard]] Result<Group> with_context(Context context) const;
  [[nodiscard]] Result<Group> subgroup(Context context, std::span<const Rank> members) const;
  /// Appends members to a group made by `Endpoint::group`. Returns the first one's rank.
  Result<Rank> add(std::span<const Address> members) const;
  /// These two are blocking collectives, in which the members agree on a fresh context.
  [[nodiscard]] Result<Group> duplicate() const;
  /// The members with this one's colour, in the order of their keys and then of their ranks. A
  /// negative colour gives an empty group.
  [[nodiscard]] Result<Group> split(int colour, int key = 0) const;

  /// Succeeds once the receiver's machine holds all the bytes. Large ones wait for the receive.
  Request send(Rank to, Tag tag, ConstBytes data, SendOptions options = {}) const;
  /// Succeeds only after a receive has matched.
  Request send_synchronous(Rank to, Tag tag, ConstBytes data, SendOptions options = {}) const;
  /// Copies the data and claims no delivery: `Endpoint::flush` reports a loss. Fails with
  /// `try_again` past the setting `buffered_bytes`, of which one peer may take seven eighths.
  /// One message may take all of it, if no other buffer-only send is unfinished.
  Result<> send_buffered(Rank to, Tag tag, ConstBytes data, SendOptions options = {}) const;

  Request receive(Rank from, TagFilter filter, Bytes buffer) const;
  /// Describes the message that such a receive would get. Fails with `no_message` if there is
  /// none within the timeout.
  Result<Completion> probe(Rank from, TagFilter filter, Timeout timeout = {}) const;
  /// As `probe`, but it finishes when there is such a message, and can be waited for or cancelled
  /// as a receive can.
  Request start_probe(Rank from, TagFilter filter) const;
  /// As `probe`, but no other receive can get the message afterwards.
  Result<Claim> claim(Rank from, TagFilter filter, Timeout timeout = {}) const;

  Request read(Remote source, Bytes buffer) const;
  /// Succeeds once the bytes are visible at the target.
  Request write(Remote target, ConstBytes data) const;
  /// Atomics need an aligned target. These three need `Access::read_write`, and the completion's
  /// `immediate` is the value from before.
  Request fetch_add(Remote target, std::uint64_t addend, Width width = Width::bits64) const;
  Request swap(Remote target, std::uint64_t value, Width width = Width::bits64) const;
  Request compare_swap(Remote target, std::uint64_t expected, std::uint64_t value,
                       Width width = Width::bits64) const;
  /// An atomic that needs only the right to read. The completion's `immediate` is the value.
  Request load(Remote source, Width width = Width::bits64) const;
  /// As `fetch_add` and `swap`, but they need only the right to write, and tell no value.
  Request accumulate(Remote target, std::uint64_t addend, Width width = Width::bits64) const;
  Request store(Remote target, std::uint64_t value, Width width = Width::bits64) const;

  /// Every member starts the same collectives in the same order. They run in that order, without
  /// further calls. Once a member has been lost, they fail in this group for good: recover in a
  /// context that has had none yet. docs/collectives.md has the rules.
  Request start_barrier() const;
  Request start_broadcast(Rank root, Bytes data) const;
  /// A reduction's result may start where its values do. Only the root's `result` is used.
  Request start_reduce(Rank root, ConstBytes values, Bytes result, const Operator& combine) const;
  /// Every member gets the same bits.
  Request start_allreduce(ConstBytes values, Bytes result, const Operator& combine) const;
  /// Combines the values of the ranks up to this one.
  Request start_scan(ConstBytes values, Bytes result, const Operator& combine) const;
  /// The same without this one's. It leaves the result of rank 0 as it is.
  Request start_exclusive_scan(ConstBytes values, Bytes result, const Operator& combine) const;
  /// Each member gets its block of the result. Parts must follow one another from the start.
  Request start_reduce_scatter(ConstBlocks values, Bytes mine, const Operator& combine) const;
  /// In these three, `mine` may lie within `all`. Only the root's `all` is used, but if that has
  /// parts, the other members say so with `{{}, {}}`.
  Request start_gather(Rank root, ConstBytes mine, Blocks all) const;
  Request start_scatter(Rank root, ConstBlocks all, Bytes mine) const;
  Request start_allgather(ConstBytes mine, Blocks all) const;
  /// Both have parts, or neither. If they overlap, the outgoing blocks are copied first.
  Request start_alltoall(ConstBlocks outgoing, Blocks incoming) const;
  /// For when no member knows who will send to it. `incoming` must be empty, and is left alone like
  /// any buffer until the end. Then it has this member's parcels, in the order of their sources.
  Request start_sparse_exchange(std::span<const Parcel> outgoing,
                                std::vector<ReceivedParcel>& incoming) const;

  /// These start a collective, and wait for it.
  Result<> barrier() const;
  Result<> broadcast(Rank root, Bytes data) const;
  /// `all` is `size()` times as long as `mine`.
  Result<> allgather(ConstBytes mine, Bytes all) const;
  /// In place. Every member gets the same bits.
  Result<> allreduce(Bytes values, Element element, Reduction reduction) const;
  template <typename Value, std::size_t extent>
  Result<> allreduce(std::span<Value, extent> values, Reduction reduction) const {
    return allreduce(values, operator_for<Value>(reduction).element, reduction);
  }

 private:
  friend struct rank::Handles;
  std::shared_ptr<rank::GroupState> state_;
};

/// One attachment to this machine's agent, with its own address, queues and budgets.
class Endpoint {
 public:
  /// Opens an endpoint that is not a rank of the job. Starts an agent if there is none.
  static Result<Endpoint> open();

  Endpoint(Endpoint&& other) noexcept;
  Endpoint& operator=(Endpoint&& other) noexcept;
  /// Leaves, if that has not been done.
  ~Endpoint();

  /// These two change if the agent is replaced. Every peer is then `lost` and `resumed`.
  [[nodiscard]] Address address() const;
  [[nodiscard]] Incarnation incarnation() const;
  [[nodiscard]] Result<Group> group(Context context, std::span<const Address> members) const;

  [[nodiscard]] Result<Region> expose(Bytes memory, Access access) const;
  /// Waits for the buffer-only sends made so far. Reports the first lost since the last flush,
  /// without waiting for the rest, which go on. Each thread hears of its own sends' losses.
  Result<> flush(Timeout timeout = forever) const;
  /// Every rank calls this before its first step and after each, so that `orrery run --trace` can
  /// say why the slowest steps were slow. Without a trace it does nothing.
  void mark_step() const;
  /// Fills `cookies` from requests that were announced and have finished. Returns how many.
  std::size_t take_finished(std::span<std::uint64_t> cookies, Timeout timeout = {}) const;

  /// The oldest event not yet taken. Only a peer's latest loss and latest return are kept, and the
  /// latest return that followed a leave.
  std::optional<PeerEvent> next_event(Timeout timeout = {}) const;
  /// Acknowledging a return covers the loss before it. Has no effect if the peer has been lost
  /// again since the event. Operations posted afterwards see the result.
  void acknowledge(const PeerEvent& event) const;
  /// Acknowledges a loss, and drops the messages from that peer that were set aside.
  void give_up(const PeerEvent& event) const;

  [[nodiscard]] Result<Statistics> statistics() const;

  /// The first step of a leave, for whoever must wait for its sends before the rest. Receives fail
  /// and messages are refused from then on, so that no peer waits for this endpoint in turn.
  Result<> stop_receiving();
  /// Stops receiving, flushes, cancels what is unfinished, and tells the peers that this is no
  /// failure. A process that ends without leaving has died.
  ///
  /// After a success, all that was sent successfully stays receivable, whatever happens to this
  /// machine. `peer_unreachable` means that the named peer's machine could not be told, so it may
  /// take this endpoint for dead and drop its messages. So may any peer after `agent_lost`, which a
  /// leave also gives for an earlier loss that has not been acknowledged. The endpoint is closed in
  /// any case, and a further call gives the same result.
  Result<> leave();

 protected:
  explicit Endpoint(std::shared_ptr<rank::Session> session);
  std::shared_ptr<rank::Session> session_;
};

/// The endpoint that is this process's rank in its job.
class Job : public Endpoint {
 public:
  /// Once per process. A program started without a launcher is a job of one rank.
  static Result<Job> join();

  /// Every rank, in context 0. In a restarted rank its collectives fail from the start.
  [[nodiscard]] Group world() const;
  /// Whether this process succeeds an earlier incarnation of its rank.
  [[nodiscard]] bool restarted() const;
  [[nodiscard]] int machine_count() const;
  /// The machine, from 0, of a rank of the world. -1 for any other rank.
  [[nodiscard]] int machine_of(Rank rank) const;

 private:
  using Endpoint::Endpoint;
  Group world_;
};

/// Ends the whole job with that exit status, or with 1 in place of 0, as `MPI_Abort` does. Any
/// thread may call it at any time, also before joining. It flushes `stdout` and `stderr`, runs no
/// destructor or exit handler, and doesn't leave. Under `--on-failure rerun` it ends the attempt.
[[noreturn]] void abort(int status) noexcept;

[[nodiscard]] const char* name(Protocol protocol);
[[nodiscard]] const char* name(Cause cause);
[[nodiscard]] const char* name(Operation operation);

}  // namespace orrery

#pragma GCC visibility pop
