// An endpoint's life: opened, bound, enabled, closed.
#include "provider/endpoint.hpp"

#include <rdma/fi_cm.h>

#include <tuple>

#include "provider/errors.hpp"
#include "provider/provider.hpp"
#include "wire/contexts.hpp"

namespace orrery::provider {
namespace {

constexpr std::uint64_t kinds = FI_MSG | FI_TAGGED | one_sided_capabilities;

}  // namespace

Endpoint::Endpoint(Domain& domain, const fi_info& info, NativeEndpoint native, void* context)
    : Object(context, method<&Endpoint::control>, method<&Endpoint::bind>),
      domain_(domain),
      capabilities_(info.caps),
      contexts_are_ours_((info.mode & FI_CONTEXT) != 0),
      native_(std::move(native)) {
  static fi_ops_ep operations{.size = sizeof(operations),
                              .cancel = method<&Endpoint::cancel>,
                              .getopt = [](auto...) { return -FI_ENOPROTOOPT; },
                              .setopt = [](auto...) { return -FI_ENOPROTOOPT; },
                              .tx_ctx = unsupported,
                              .rx_ctx = unsupported,
                              .rx_size_left = unsupported,
                              .tx_size_left = unsupported};
  static fi_ops_cm naming{.size = sizeof(naming),
                          .setname = unsupported,
                          .getname = method<&Endpoint::get_name>,
                          .getpeer = unsupported,
                          .connect = unsupported,
                          .listen = unsupported,
                          .accept = unsupported,
                          .reject = unsupported,
                          .shutdown = unsupported,
                          .join = unsupported};
  ops = &operations;
  cm = &naming;
  msg = &message_calls;
  tagged = &tagged_calls;
  rma = &memory_calls;
  atomic = &atomic_calls;
  if (info.tx_attr != nullptr) transmit_.default_flags = info.tx_attr->op_flags;
  if (info.rx_attr != nullptr) receive_.default_flags = info.rx_attr->op_flags;
}

/// Unfinished operations end without a completion, and what was injected is delivered first.
Endpoint::~Endpoint() {
  {
    const Domain::Lock held = domain_->lock();
    for (const Side* side : {&transmit_, &receive_}) {
      if (side->queue) (*side->queue)->detach(*this);
    }
    if (peers_) (*addresses_)->detach(*peers_);
    if (is_target(capabilities_)) domain_->release_target();
  }
  deliver_injections();
  notice_reader_.reset();
  const auto ended = native_->leave();
  if (!ended) warn(ended.error().message());
}

int Endpoint::bind(struct fid* other, std::uint64_t flags) {
  const Domain::Lock held = domain_->lock();
  if (peers_) return -FI_EOPBADSTATE;
  switch (other->fclass) {
    case FI_CLASS_CQ: return bind_queue(object_of<CompletionQueue>(other), flags);
    case FI_CLASS_EQ: return 0;
    case FI_CLASS_AV:
      if (addresses_) return -FI_EINVAL;
      addresses_.emplace(object_of<AddressVector>(other));
      return 0;
    default: return -FI_EINVAL;
  }
}

int Endpoint::bind_queue(CompletionQueue& queue, std::uint64_t flags) {
  if ((flags & ~(FI_TRANSMIT | FI_RECV | FI_SELECTIVE_COMPLETION)) != 0) return -FI_EBADFLAGS;
  for (const std::uint64_t direction : {FI_TRANSMIT, FI_RECV}) {
    if ((flags & direction) == 0) continue;
    Side& side = side_of(direction);
    if (side.queue) return -FI_EINVAL;
    side.queue.emplace(queue);
    side.selective = (flags & FI_SELECTIVE_COMPLETION) != 0;
    queue.attach(*this);
  }
  return 0;
}

int Endpoint::control(int command, void* argument) {
  const Domain::Lock held = domain_->lock();
  if (command == FI_ENABLE) return enable();
  if (command != FI_GETOPSFLAG && command != FI_SETOPSFLAG) return -FI_ENOSYS;
  auto& flags = *static_cast<std::uint64_t*>(argument);
  const std::uint64_t direction = flags & (FI_TRANSMIT | FI_RECV);
  if (direction != FI_TRANSMIT && direction != FI_RECV) return -FI_EINVAL;
  if (command == FI_GETOPSFLAG) {
    flags = side_of(direction).default_flags;
  } else {
    side_of(direction).default_flags = flags & ~direction;
  }
  return 0;
}

int Endpoint::enable() {
  if (peers_) return 0;
  if (!addresses_) return -FI_ENOAV;
  if (!transmit_.queue && !receive_.queue) return -FI_ENOCQ;
  auto group = native_->group(wire::fabric_tagged_context, {});
  // The agent keeps a list of members for each context, so only those that are needed are made.
  auto untagged = group.and_then([&](const Group& members) {
    return (capabilities_ & FI_MSG) != 0 ? members.with_context(wire::fabric_untagged_context)
                                         : members;
  });
  if (!untagged) return -error_number(untagged.error().cause);
  tagged_ = std::move(*group);
  untagged_ = std::move(*untagged);
  (*addresses_)->attach(peers_.emplace(*native_, tagged_));
  if (!is_target(capabilities_)) return 0;
  if (const int refusal = prepare_notices()) return refusal;
  return -notice_reader_
              .emplace(*domain_, *notices_, *peers_, receive_.queue ? &**receive_.queue : nullptr)
              .start();
}

int Endpoint::prepare_notices() {
  if (notices_) return 0;
  auto group = tagged_.with_context(wire::fabric_notice_context);
  if (!group) return -error_number(group.error().cause);
  notices_ = std::move(*group);
  return 0;
}

/// A new agent must know that this endpoint is the provider's before any peer has the new name.
/// Adding nobody tells it of the group. Until `enable` has made that, an empty one stands in.
int Endpoint::get_name(void* address, std::size_t* length) {
  const Domain::Lock held = domain_->lock();
  const Address name = native_->address();
  // The agent would take messages for that name, which nothing could ever receive or answer.
  if (peers_ && peers_->are_beyond_reach_of(name)) return -FI_ENETDOWN;
  if (peers_) {
    std::ignore = tagged_.add({});
    peers_->publish(name);
  } else if (auto group = native_->group(wire::fabric_tagged_context, {})) {
    tagged_ = std::move(*group);
  }
  return copy_address(name, address, length) ? 0 : -FI_ETOOSMALL;
}

int Endpoint::admit(const Transfer& transfer) {
  if (!peers_) return -FI_EOPBADSTATE;
  if ((transfer.flags & capabilities_ & kinds) == 0) return -FI_EOPNOTSUPP;
  if ((transfer.flags & (FI_FENCE | FI_MULTI_RECV | FI_TRIGGER | FI_COMMIT_COMPLETE)) != 0) {
    return -FI_EBADFLAGS;
  }
  if ((transfer.flags & FI_INJECT) != 0 && transfer.buffer.size() > inject_limit) {
    return -FI_EMSGSIZE;
  }
  if (transfer.peer != FI_ADDR_UNSPEC && peers_->rank_of(transfer.peer) == no_rank) [[unlikely]] {
    (*addresses_)->offer_again(*peers_, transfer.peer);
  }
  return side_of(transfer.flags).queue ? 0 : -FI_ENOCQ;
}

}  // namespace orrery::provider
