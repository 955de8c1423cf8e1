#include "provider/completion_queue.hpp"

#include <cstring>

#include "provider/blocking.hpp"
#include "provider/endpoint.hpp"
#include "provider/errors.hpp"

namespace orrery::provider {
namespace {

/// Each format is the start of the next.
std::size_t length_of(fi_cq_format format) {
  switch (format) {
    case FI_CQ_FORMAT_MSG: return sizeof(fi_cq_msg_entry);
    case FI_CQ_FORMAT_DATA: return sizeof(fi_cq_data_entry);
    case FI_CQ_FORMAT_TAGGED: return sizeof(fi_cq_tagged_entry);
    default: return sizeof(fi_cq_entry);
  }
}

}  // namespace

CompletionQueue::CompletionQueue(Domain& domain, fi_cq_format format, void* context)
    : Object(context), domain_(domain), entry_length_(length_of(format)) {
  static fi_ops_cq operations{
      .size = sizeof(operations),
      .read = method<&CompletionQueue::read>,
      .readfrom = method<&CompletionQueue::read_from>,
      .readerr = method<&CompletionQueue::read_error>,
      .sread = method<&CompletionQueue::read_blocking>,
      .sreadfrom = method<&CompletionQueue::read_from_blocking>,
      .signal = method<&CompletionQueue::signal>,
      .strerror = [](fid_cq*, auto... rest) { return describe_error(rest...); }};
  ops = &operations;
}

void CompletionQueue::attach(Endpoint& endpoint) {
  if (std::ranges::count(endpoints_, &endpoint) == 0) endpoints_.push_back(&endpoint);
}

void CompletionQueue::detach(Endpoint& endpoint) {
  std::erase(endpoints_, &endpoint);
}

bool CompletionQueue::refill() {
  // A full batch may have held nothing for this queue, with more behind it.
  for (bool more = true; more && order_.empty();) {
    more = false;
    for (Endpoint* endpoint : endpoints_) more |= endpoint->collect_finished();
  }
  return !order_.empty();
}

ssize_t CompletionQueue::read_from(void* entries, std::size_t count, fi_addr_t* sources) {
  const Domain::Lock held = domain_->lock();
  if (!refill()) return -FI_EAGAIN;
  if (outcomes_[order_.front()].cause != Cause::none) return -FI_EAVAIL;
  std::size_t taken = 0;
  for (; taken < count && !order_.empty(); ++taken) {
    const Outcome& outcome = outcomes_[order_.front()];
    if (outcome.cause != Cause::none) break;
    std::memcpy(static_cast<std::byte*>(entries) + taken * entry_length_, &outcome.entry,
                entry_length_);
    if (sources != nullptr) sources[taken] = outcome.source;
    outcomes_.remove(order_.pop(outcomes_));
  }
  return static_cast<ssize_t>(taken);
}

ssize_t CompletionQueue::read_from_blocking(void* entries, std::size_t count, fi_addr_t* sources,
                                            const void* /*condition*/, int timeout) {
  ssize_t result = 0;
  poll_until(timeout, [&] {
    result = read_from(entries, count, sources);
    return result != -FI_EAGAIN || signalled_.exchange(false);
  });
  return result;
}

int CompletionQueue::signal() {
  signalled_ = true;
  return 0;
}

ssize_t CompletionQueue::read_error(fi_cq_err_entry* entry, std::uint64_t /*flags*/) {
  const Domain::Lock held = domain_->lock();
  if (!refill() || outcomes_[order_.front()].cause == Cause::none) return -FI_EAGAIN;
  const Outcome& failure = outcomes_[order_.front()];
  std::memcpy(entry, &failure.entry, sizeof(failure.entry));
  entry->olen = failure.overflow;
  entry->err = error_number(failure.cause);
  entry->prov_errno = static_cast<int>(failure.cause);
  entry->err_data = nullptr;
  entry->err_data_size = 0;
  outcomes_.remove(order_.pop(outcomes_));
  return 1;
}

}  // namespace orrery::provider
