// From a posted request to its completion entry.
#include <algorithm>
#include <cstring>

#include "base/bytes.hpp"
#include "provider/endpoint.hpp"
#include "provider/errors.hpp"
#include "provider/provider.hpp"

namespace orrery::provider {
namespace {

constexpr std::uint64_t entry_flags =
    FI_MSG | FI_TAGGED | FI_RMA | FI_ATOMIC | FI_SEND | FI_RECV | FI_READ | FI_WRITE;
constexpr std::size_t batch_length = 64;

/// With FI_CONTEXT, a receive's context holds its index, so that fi_cancel needs no search.
void*& note_in(void* context) {
  return static_cast<fi_context*>(context)->internal[0];
}

}  // namespace

bool Endpoint::wants_success(std::uint64_t flags) {
  return (flags & unreported) == 0 && ((flags & FI_COMPLETION) != 0 || !side_of(flags).selective);
}

bool Endpoint::is_injection(const Transfer& transfer) {
  return (transfer.flags & FI_INJECT) != 0 && transfer.context == nullptr &&
         !wants_success(transfer.flags);
}

ConstBytes Endpoint::hold_data(const Transfer& transfer, std::unique_ptr<Copy>& copy) {
  if ((transfer.flags & FI_INJECT) == 0) return {transfer.buffer};
  if (spare_copies_.empty()) spare_copies_.push_back(std::make_unique_for_overwrite<Copy>());
  copy = std::move(spare_copies_.back());
  spare_copies_.pop_back();
  std::ranges::copy(transfer.buffer, copy->begin());
  return {copy->data(), transfer.buffer.size()};
}

ssize_t Endpoint::track(const Transfer& transfer, Request request, std::unique_ptr<Copy> copy) {
  if (request.refused()) [[unlikely]] {
    return refuse(transfer, request.wait().error());
  }
  // Whoever wants no completions may never read a queue.
  if (vacant_.empty() && !wants_success(transfer.flags)) collect_finished();
  if (vacant_.empty()) {
    vacant_.push_back(static_cast<PoolIndex>(pending_.size()));
    pending_.emplace_back();
  }
  const PoolIndex index = vacant_.back();
  vacant_.pop_back();
  request.announce(index);
  pending_[index] = {std::move(copy), std::move(request), transfer.context, transfer.flags,
                     transfer.buffer};
  if ((transfer.flags & (FI_RECV | FI_CLAIM | wildcard)) == FI_RECV)
    pending_[index].source = peers_->rank_of(transfer.peer);
  if (keeps_notes() && (transfer.flags & FI_RECV) != 0 && transfer.context != nullptr) {
    note_in(transfer.context) = reinterpret_cast<void*>(std::uintptr_t{index});
  }
  return 0;
}

void Endpoint::note_failure(const Transfer& transfer, const Error& error) {
  const bool routine = error.cause == Cause::try_again || error.cause == Cause::no_message ||
                       error.cause == Cause::cancelled;
  if (!routine) warn(error.message());
  peers_->acknowledge(error, (transfer.flags & wildcard) != 0);
}

ssize_t Endpoint::refuse(const Transfer& transfer, const Error& error) {
  note_failure(transfer, error);
  return -error_number(error.cause);
}

ssize_t Endpoint::cancel(void* context) {
  if (context == nullptr) return -FI_EINVAL;
  const Domain::Lock held = domain_->lock();
  std::span candidates{pending_};
  if (keeps_notes()) {
    const auto index = reinterpret_cast<std::uintptr_t>(note_in(context));
    candidates = index < pending_.size() ? candidates.subspan(index, 1) : candidates.first(0);
  }
  const auto found = std::ranges::find_if(candidates, [&](const Pending& pending) {
    return pending.context == context && pending.request.valid() && (pending.flags & FI_RECV) != 0;
  });
  // If it has finished, or has matched, its completion says so.
  if (found != candidates.end()) found->request.cancel();
  return 0;
}

/// The program has no completion of these to wait for. A synchronous send may never be matched.
void Endpoint::deliver_injections() {
  if (!native_->stop_receiving()) return;
  for (Pending& pending : pending_) {
    const bool injected = (pending.flags & (FI_INJECT | FI_RECV)) == FI_INJECT;
    const bool anonymous = (pending.flags & FI_SEND) != 0 && pending.context == nullptr &&
                           pending.buffer.size() <= inject_limit;
    if (!pending.request.valid() || (!injected && !anonymous)) continue;
    if (wants_success(pending.flags) || is_synchronous(pending.flags)) continue;
    if (const auto ended = pending.request.wait(); !ended) warn(ended.error().message());
  }
}

bool Endpoint::collect_finished() {
  if (peers_) peers_->take_events();
  std::array<std::uint64_t, batch_length> cookies;
  const std::size_t count = native_->take_finished(cookies);
  // A send that was refused comes after the answer, and its failure tells of that loss.
  if (peers_) end_hopeless_receives();
  if (count > 1) prefetch_pending(std::span{cookies}.first(count));
  for (const std::uint64_t cookie : std::span{cookies}.first(count))
    finish(static_cast<PoolIndex>(cookie));
  return count == batch_length;
}

/// Takes the answers, and does what the agent would have done if it had seen those losses.
void Endpoint::end_hopeless_receives() {
  const Rank refuser = peers_->take_answers();
  if (refuser == no_rank) return;
  for (Pending& pending : pending_) {
    if (!pending.request.valid()) continue;
    if ((pending.flags & wildcard) != 0) pending.source = refuser;
    if (peers_->is_lost_to(pending.source)) pending.request.cancel();
  }
}

/// Operations that have waited long are out of the cache, and so are the caller's records of them,
/// which it is about to find through their contexts.
void Endpoint::prefetch_pending(std::span<const std::uint64_t> cookies) const {
  for (const std::uint64_t cookie : cookies) prefetch(pending_[cookie]);
  for (const std::uint64_t cookie : cookies) prefetch_line(pending_[cookie].context);
}

void Endpoint::finish(PoolIndex index) {
  Pending& pending = pending_[index];
  Result<Completion> result = pending.request.wait();
  if (!result && result.error().cause == Cause::cancelled && peers_->is_lost_to(pending.source))
    result.error() = refusal_by(pending.source);
  if (result && (pending.flags & FI_ATOMIC) != 0 && !pending.buffer.empty()) {
    std::memcpy(pending.buffer.data(), &result->immediate, pending.buffer.size());
  }
  report({.flags = pending.flags, .buffer = pending.buffer, .context = pending.context}, result);
  pending.request = {};
  if (pending.copy != nullptr) spare_copies_.push_back(std::move(pending.copy));
  vacant_.push_back(index);
}

void Endpoint::report(const Transfer& transfer, const Result<Completion>& result) {
  if (result && !wants_success(transfer.flags)) return;
  CompletionQueue::Outcome outcome{
      .entry = {.op_context = transfer.context, .flags = transfer.flags & entry_flags}};
  if ((transfer.flags & FI_RECV) != 0) {
    const Completion& message = result ? *result : result.error().matched;
    if ((message.immediate & has_remote_data) != 0) outcome.entry.flags |= FI_REMOTE_CQ_DATA;
    outcome.entry.len = message.length;
    outcome.entry.buf = transfer.buffer.data();
    outcome.entry.data = static_cast<RemoteData>(message.immediate);
    outcome.entry.tag = message.tag.value;
    outcome.source = peers_->position_of(message.peer);
  }
  if (!result) [[unlikely]] {
    outcome.cause = result.error().cause;
    note_failure(transfer, result.error());
    const bool truncated = outcome.cause == Cause::truncated;
    outcome.overflow = truncated ? outcome.entry.len - transfer.buffer.size() : 0;
    outcome.entry.len = truncated ? transfer.buffer.size() : 0;
  }
  side_of(transfer.flags).queue.value()->push(outcome);
}

}  // namespace orrery::provider
