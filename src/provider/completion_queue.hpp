#pragma once

#include <vector>

#include "base/pool.hpp"
#include "provider/domain.hpp"

namespace orrery::provider {

class Endpoint;

/// Outcomes wait with their requests in the library, and come here a batch at a time when a queue
/// of their endpoint is read. So a queue has no size, and can't overflow.
class CompletionQueue : public Object<CompletionQueue, fid_cq, FI_CLASS_CQ> {
 public:
  struct Outcome {
    fi_cq_tagged_entry entry{};
    fi_addr_t source = FI_ADDR_NOTAVAIL;
    std::size_t overflow = 0;  ///< The bytes that a truncated message lost.
    Cause cause = Cause::none;
    PoolIndex next = no_index;
  };

  CompletionQueue(Domain& domain, fi_cq_format format, void* context);

  // Under the domain's lock.
  void attach(Endpoint& endpoint);
  void detach(Endpoint& endpoint);
  void push(const Outcome& outcome) { order_.push(outcomes_, outcomes_.add(outcome)); }

 private:
  ssize_t read(void* entries, std::size_t count) { return read_from(entries, count, nullptr); }
  ssize_t read_from(void* entries, std::size_t count, fi_addr_t* sources);
  ssize_t read_blocking(void* entries, std::size_t count, const void* condition, int timeout) {
    return read_from_blocking(entries, count, nullptr, condition, timeout);
  }
  ssize_t read_from_blocking(void* entries, std::size_t count, fi_addr_t* sources,
                             const void* condition, int timeout);
  ssize_t read_error(fi_cq_err_entry* entry, std::uint64_t flags);
  int signal();

  /// Whether there is an outcome, after asking the endpoints if need be.
  bool refill();

  Dependency<Domain> domain_;
  const std::size_t entry_length_;
  std::vector<Endpoint*> endpoints_;
  Pool<Outcome> outcomes_;
  PoolQueue order_;
  std::atomic<bool> signalled_ = false;
};

}  // namespace orrery::provider
