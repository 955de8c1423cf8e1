// Reads, writes and atomics.
#include <cstring>

#include "provider/endpoint.hpp"

namespace orrery::provider {
namespace {

bool has_operation(std::uint64_t family, fi_op operation) {
  if (family == FI_COMPARE_ATOMIC) return operation == FI_CSWAP;
  if (family == FI_FETCH_ATOMIC && operation == FI_ATOMIC_READ) return true;
  return (family == 0 || family == FI_FETCH_ATOMIC) &&
         (operation == FI_SUM || operation == FI_ATOMIC_WRITE);
}

std::uint64_t load(const void* value, Width width) {
  std::uint64_t loaded = 0;
  std::memcpy(&loaded, value, static_cast<std::size_t>(width));
  return loaded;
}

Request post(const Group& group, Remote target, const Atomic& atomic, Width width) {
  if (atomic.operation == FI_ATOMIC_READ) return group.load(target, width);
  const std::uint64_t operand = load(atomic.operand, width);
  if (atomic.family == 0) {
    return atomic.operation == FI_SUM ? group.accumulate(target, operand, width)
                                      : group.store(target, operand, width);
  }
  if (atomic.operation == FI_SUM) return group.fetch_add(target, operand, width);
  if (atomic.operation == FI_ATOMIC_WRITE) return group.swap(target, operand, width);
  return group.compare_swap(target, load(atomic.expected, width), operand, width);
}

bool is_complete(const Atomic& atomic) {
  return (atomic.operand != nullptr || atomic.operation == FI_ATOMIC_READ) &&
         (atomic.expected != nullptr || atomic.family != FI_COMPARE_ATOMIC) &&
         (atomic.result != nullptr || atomic.family == 0);
}

}  // namespace

std::optional<Width> atomic_width(fi_datatype type, fi_op operation, std::uint64_t family) {
  if (!has_operation(family, operation)) return std::nullopt;
  if (type == FI_INT32 || type == FI_UINT32) return Width::bits32;
  if (type == FI_INT64 || type == FI_UINT64) return Width::bits64;
  return std::nullopt;
}

Remote Endpoint::locate(const Transfer& transfer, Place place) const {
  return {peers_->rank_of(transfer.peer), Key{place.key}, place.offset};
}

ssize_t Endpoint::admit_update(Operation operation, const Transfer& transfer) {
  if (const int refusal = admit(transfer)) return refusal;
  if (!is_injection(transfer)) return 0;
  const Rank to = peers_->rank_of(transfer.peer);
  if (to == no_rank) return -FI_EINVAL;
  // The fate of earlier ones tells that a member has left, and the program may never read a queue.
  while (collect_finished()) {
  }
  peers_->ask(to);
  return admit_injection(operation, to);
}

ssize_t Endpoint::read(Transfer transfer, Place place) {
  transfer.flags &= ~FI_INJECT;  // A default flag that only sends and writes heed.
  const Domain::Lock held = domain_->lock();
  if (const int refusal = admit(transfer)) return refusal;
  return track(transfer, tagged_.read(locate(transfer, place), transfer.buffer));
}

ssize_t Endpoint::write(const Transfer& transfer, Place place) {
  Domain::Lock held = domain_->lock();
  if (const ssize_t refusal = admit_update(Operation::write, transfer)) return refusal;
  const Remote target = locate(transfer, place);
  if ((transfer.flags & FI_REMOTE_CQ_DATA) != 0) return write_with_data(transfer, target, held);
  std::unique_ptr<Copy> copy;
  Request request = tagged_.write(target, hold_data(transfer, copy));
  return track(transfer, std::move(request), std::move(copy));
}

ssize_t Endpoint::apply(Transfer transfer, Place place, const Atomic& update) {
  const auto width = atomic_width(update.type, update.operation, update.family);
  if (!width) return -FI_EOPNOTSUPP;
  if (!is_complete(update)) return -FI_EINVAL;
  if ((transfer.flags & FI_REMOTE_CQ_DATA) != 0) return -FI_EBADFLAGS;
  if (update.family != 0) transfer.buffer = {update.result, static_cast<std::size_t>(*width)};
  const Domain::Lock held = domain_->lock();
  if (const ssize_t refusal = admit_update(Operation::atomic, transfer)) return refusal;
  return track(transfer, post(tagged_, locate(transfer, place), update, *width));
}

/// Orrery's writes tell the target nothing, so an empty message follows, with the length as its
/// tag. The call waits for the write, or that message would have to wait for the next call.
ssize_t Endpoint::write_with_data(const Transfer& transfer, Remote target, Domain::Lock& held) {
  if (const int refusal = prepare_notices()) return refusal;
  held.unlock();
  const auto notify = [&](const Completion&) {
    return notices_
        ->send_synchronous(target.owner, Tag{transfer.buffer.size()}, {},
                           {.immediate = immediate_of(transfer)})
        .wait();
  };
  const auto written = tagged_.write(target, {transfer.buffer}).wait().and_then(notify);
  held.lock();
  if (!written && written.error().cause == Cause::try_again) return -FI_EAGAIN;
  report(transfer, written);
  return 0;
}

}  // namespace orrery::provider
