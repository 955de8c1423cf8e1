// Sends, receives and peeks.
#include "provider/endpoint.hpp"

namespace orrery::provider {

ssize_t Endpoint::send(const Transfer& transfer, Tag tag) {
  const Domain::Lock held = domain_->lock();
  if (const int refusal = admit(transfer)) return refusal;
  const Group& group = group_of(transfer);
  const Rank to = peers_->rank_of(transfer.peer);
  if (to == no_rank) return -FI_EINVAL;
  peers_->ask(to);
  const SendOptions options{.immediate = immediate_of(transfer)};
  const bool synchronous = is_synchronous(transfer.flags);

  if (is_injection(transfer)) return inject(group, to, tag, {transfer.buffer}, options);
  std::unique_ptr<Copy> copy;
  const ConstBytes data = hold_data(transfer, copy);
  Request request = synchronous ? group.send_synchronous(to, tag, data, options)
                                : group.send(to, tag, data, options);
  return track(transfer, std::move(request), std::move(copy));
}

/// An injection claims no delivery. But once its peer is known to be lost, it is refused. So it
/// can't be taken while that is in doubt.
ssize_t Endpoint::admit_injection(Operation operation, Rank to) {
  end_hopeless_receives();
  peers_->check_injections();
  if (peers_->is_in_doubt(to)) [[unlikely]] {
    return -FI_EAGAIN;
  }
  if (const Cause loss = peers_->loss_of(to); loss != Cause::none) [[unlikely]] {
    return refuse({}, {.operation = operation, .cause = loss, .peer = to});
  }
  return 0;
}

ssize_t Endpoint::inject(const Group& group, Rank to, Tag tag, ConstBytes data,
                         SendOptions options) {
  if (const ssize_t refusal = admit_injection(Operation::send, to)) return refusal;
  const Result<> sent = group.send_buffered(to, tag, data, options);
  return sent ? 0 : refuse({}, sent.error());
}

ssize_t Endpoint::receive(Transfer transfer, TagFilter filter) {
  Domain::Lock held = domain_->lock();
  if (const int refusal = admit(transfer)) return refusal;
  if ((transfer.flags & (FI_PEEK | FI_CLAIM)) == FI_CLAIM) return receive_claimed(transfer);
  const bool directed = transfer.peer != FI_ADDR_UNSPEC && (capabilities_ & FI_DIRECTED_RECV) != 0;
  const Rank from = directed ? peers_->rank_of(transfer.peer) : any_source;
  if (from == no_rank) return -FI_EINVAL;
  if (from == any_source) {
    transfer.flags |= wildcard;
    peers_->take_events();
    peers_->ask_all();
  }
  end_hopeless_receives();
  if (from == any_source && peers_->untold_loss() != nullptr) [[unlikely]] {
    return tell_of_loss(transfer, *peers_->untold_loss());
  }
  if (peers_->is_lost_to(from)) [[unlikely]] {
    return tell_of_loss(transfer, refusal_by(from));
  }
  if (from != any_source) peers_->ask(from);
  if ((transfer.flags & FI_PEEK) != 0) return peek(transfer, from, filter, held);
  return track(transfer, group_of(transfer).receive(from, filter, transfer.buffer));
}

/// Fails a receive as the agent would have, had the loss not been acknowledged already.
ssize_t Endpoint::tell_of_loss(const Transfer& transfer, Error loss) {
  if ((transfer.flags & FI_PEEK) != 0) return refuse(transfer, loss);
  report(transfer, tl::unexpected(loss));
  return 0;
}

/// Waits for the agent's answer, so that a failure is the call's own. Open MPI can return that to
/// its caller, whereas it exits on any error entry but FI_ENOMSG.
ssize_t Endpoint::peek(const Transfer& transfer, Rank from, TagFilter filter, Domain::Lock& held) {
  const Group& group = group_of(transfer);
  std::optional<Claim> claim;
  const auto keep = [&](Claim&& found) { return claim.emplace(std::move(found)).message(); };
  held.unlock();
  const Result<Completion> found = (transfer.flags & (FI_CLAIM | FI_DISCARD)) != 0
                                       ? group.claim(from, filter).map(keep)
                                       : group.probe(from, filter);
  held.lock();
  if (!found && found.error().cause != Cause::no_message) return refuse(transfer, found.error());
  if (claim && (transfer.flags & FI_DISCARD) == 0) {
    claims_.insert_or_assign(transfer.context, std::move(*claim));
  }
  report({.flags = transfer.flags | FI_COMPLETION, .context = transfer.context}, found);
  return 0;
}

ssize_t Endpoint::receive_claimed(const Transfer& transfer) {
  const auto claimed = claims_.find(transfer.context);
  if (claimed == claims_.end()) return -FI_EINVAL;
  Claim& claim = claimed->second;
  if ((transfer.flags & FI_DISCARD) != 0) {
    report({.flags = transfer.flags, .context = transfer.context}, claim.message());
  } else if (const ssize_t refusal = track(transfer, std::move(claim).receive(transfer.buffer))) {
    return refusal;  // The call can be made again.
  }
  claims_.erase(claimed);
  return 0;
}

}  // namespace orrery::provider
