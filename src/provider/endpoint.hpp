// A reliable datagram endpoint. Each operation is one native request, which matches and advances
// in the agent. All that is kept here is what its completion entry has to say.
#pragma once

#include <rdma/fi_atomic.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <memory_resource>
#include <unordered_map>

#include "provider/address_vector.hpp"
#include "provider/completion_queue.hpp"
#include "provider/notice_reader.hpp"
#include "provider/offer.hpp"

namespace orrery::provider {

/// The arguments that all transfers have. Beside the operation's flags, `flags` has those that
/// name its kind in a completion entry, such as FI_TAGGED | FI_SEND.
struct Transfer {
  std::uint64_t flags = 0;
  Bytes buffer;
  fi_addr_t peer = FI_ADDR_UNSPEC;
  void* context = nullptr;
  std::uint64_t data = 0;
};

/// A place in a peer's registered memory.
struct Place {
  std::uint64_t offset;
  std::uint64_t key;
};

struct Atomic {
  std::uint64_t family;  ///< 0, FI_FETCH_ATOMIC or FI_COMPARE_ATOMIC.
  fi_datatype type;
  fi_op operation;
  const void* operand;
  const void* expected = nullptr;
  void* result = nullptr;
};

/// Empty for the atomics that Orrery lacks.
std::optional<Width> atomic_width(fi_datatype type, fi_op operation, std::uint64_t family);

class Endpoint : public Object<Endpoint, fid_ep, FI_CLASS_EP> {
 public:
  /// With FI_INJECT, marks the calls that never give a completion, such as fi_inject.
  static constexpr std::uint64_t unreported = std::uint64_t{1} << 60;
  /// Marks a receive or peek from any source.
  static constexpr std::uint64_t wildcard = std::uint64_t{1} << 61;

  Endpoint(Domain& domain, const fi_info& info, NativeEndpoint native, void* context);
  ~Endpoint();

  /// For the calls that have no argument for flags.
  [[nodiscard]] std::uint64_t transmit_flags() const { return transmit_.default_flags; }
  [[nodiscard]] std::uint64_t receive_flags() const { return receive_.default_flags; }

  // messages.cpp
  ssize_t send(const Transfer& transfer, Tag tag = {});
  ssize_t receive(Transfer transfer, TagFilter filter = any_tag);

  // one_sided.cpp
  ssize_t read(Transfer transfer, Place place);
  ssize_t write(const Transfer& transfer, Place place);
  ssize_t apply(Transfer transfer, Place place, const Atomic& update);

  /// Moves a batch of outcomes to their queues, and says whether it was full. Under the lock.
  bool collect_finished();

 private:
  /// One direction.
  struct Side {
    std::optional<Dependency<CompletionQueue>> queue;
    bool selective = false;
    std::uint64_t default_flags = 0;
  };

  using Copy = std::array<std::byte, inject_limit>;

  /// What is remembered of an unfinished operation.
  struct Pending {
    std::unique_ptr<Copy> copy;  ///< Of an injected buffer. It outlives the request.
    Request request;
    void* context = nullptr;
    std::uint64_t flags = 0;
    Bytes buffer;           ///< For an atomic: where its result goes.
    Rank source = no_rank;  ///< What a receive names, or the member that a wildcard is ended for.
  };

  // endpoint.cpp
  int bind(struct fid* other, std::uint64_t flags);
  int bind_queue(CompletionQueue& queue, std::uint64_t flags);
  int control(int command, void* argument);
  int enable();
  int prepare_notices();
  int get_name(void* address, std::size_t* length);
  Side& side_of(std::uint64_t flags) { return (flags & FI_RECV) != 0 ? receive_ : transmit_; }
  [[nodiscard]] const Group& group_of(const Transfer& transfer) const {
    return (transfer.flags & FI_MSG) != 0 ? untagged_ : tagged_;
  }
  /// Zero if an operation of this kind can be posted. Meets its peer, if that was missed.
  int admit(const Transfer& transfer);

  // completions.cpp
  ssize_t track(const Transfer& transfer, Request request, std::unique_ptr<Copy> copy = {});
  /// For every failure that the application is told of.
  void note_failure(const Transfer& transfer, const Error& error);
  ssize_t refuse(const Transfer& transfer, const Error& error);
  void prefetch_pending(std::span<const std::uint64_t> cookies) const;
  void end_hopeless_receives();
  void finish(PoolIndex index);
  void report(const Transfer& transfer, const Result<Completion>& result);
  bool wants_success(std::uint64_t flags);
  /// Whether the caller has asked for FI_INJECT, and for no way to learn the outcome.
  bool is_injection(const Transfer& transfer);
  /// Whether receives have their index in their context. Under selective completion a context may
  /// be anything, and fi_cancel can't tell which kind it is given.
  [[nodiscard]] bool keeps_notes() const { return contexts_are_ours_ && !receive_.selective; }
  /// The data itself, or if the caller may reuse its buffer at once, a copy.
  ConstBytes hold_data(const Transfer& transfer, std::unique_ptr<Copy>& copy);
  ssize_t cancel(void* context);
  /// Waits for the injections that a leave would cancel, and for short sends that have neither a
  /// context nor a completion. Nothing else may use the endpoint by then.
  void deliver_injections();

  // messages.cpp
  ssize_t admit_injection(Operation operation, Rank to);
  ssize_t inject(const Group& group, Rank to, Tag tag, ConstBytes data, SendOptions options);
  ssize_t peek(const Transfer& transfer, Rank from, TagFilter filter, Domain::Lock& held);
  ssize_t tell_of_loss(const Transfer& transfer, Error loss);
  ssize_t receive_claimed(const Transfer& transfer);

  // one_sided.cpp
  [[nodiscard]] Remote locate(const Transfer& transfer, Place place) const;
  /// As `admit`, for a write or an atomic, which may be an injection.
  ssize_t admit_update(Operation operation, const Transfer& transfer);
  ssize_t write_with_data(const Transfer& transfer, Remote target, Domain::Lock& held);

  Dependency<Domain> domain_;
  const std::uint64_t capabilities_;
  const bool contexts_are_ours_;  ///< FI_CONTEXT: a context points to room for the provider.
  const NativeEndpoint native_;
  Side transmit_;
  Side receive_;
  std::optional<Dependency<AddressVector>> addresses_;

  // From when it is enabled. The groups have the same members, and differ in their context.
  std::optional<Peers> peers_;
  Group tagged_;
  Group untagged_;
  std::optional<Group> notices_;  ///< Of writes with remote data.
  std::optional<NoticeReader> notice_reader_;

  std::vector<Pending> pending_;  ///< A request's cookie is its index here.
  std::vector<PoolIndex> vacant_;
  std::vector<std::unique_ptr<Copy>> spare_copies_;
  std::pmr::unsynchronized_pool_resource claim_memory_;
  std::pmr::unordered_map<void*, Claim> claims_{&claim_memory_};
};

/// A message's immediate data is the remote data and a bit that says that there is any.
inline constexpr std::uint64_t has_remote_data = std::uint64_t{1} << 8 * sizeof(RemoteData);
inline std::uint64_t immediate_of(const Transfer& transfer) {
  if ((transfer.flags & FI_REMOTE_CQ_DATA) == 0) return 0;
  return has_remote_data | static_cast<RemoteData>(transfer.data);
}

/// Whether a send with these flags ends only once a receive has matched it. Every send meets
/// FI_DELIVERY_COMPLETE, as it succeeds only when the target's agent has its bytes.
inline bool is_synchronous(std::uint64_t flags) {
  return (flags & FI_SEND) != 0 && (flags & FI_MATCH_COMPLETE) != 0;
}

/// libfabric has several spellings of each transfer. These tables reduce them to Endpoint's five.
extern fi_ops_msg message_calls;
extern fi_ops_tagged tagged_calls;
extern fi_ops_rma memory_calls;
extern fi_ops_atomic atomic_calls;

}  // namespace orrery::provider
