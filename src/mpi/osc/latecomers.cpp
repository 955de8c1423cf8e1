#include "mpi/osc/latecomers.hpp"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

namespace orrery::mpi::osc {
namespace {

/// A longer copy would make the error of the exposure late.
constexpr std::size_t longest_copy = 256 << 20;

}  // namespace

void Latecomers::add(const std::vector<int>& origins, std::span<char> part) {
  const bool is_wanted = std::ranges::any_of(origins, [&](int each) { return has_heeded(each); });
  // A copy would lack the stores of an earlier epoch that has yet to end.
  const Copy copy = is_wanted && epochs_.empty() ? copy_of(part) : nullptr;
  for (const int origin : origins) epochs_[origin].push_back(has_heeded(origin) ? copy : nullptr);
}

/// An atomic must see the stores before it, which the copy lacks.
const char* Latecomers::source_for(const Record& access) {
  const auto reading = static_cast<Reading>(access.detail);
  const auto epochs = reading != Reading::other ? epochs_.find(access.sender) : epochs_.end();
  if (epochs == epochs_.end()) return nullptr;
  Copy& copy = epochs->second.front();
  if (reading == Reading::exposed_atomic) copy = nullptr;
  return copy ? copy->start() : nullptr;
}

std::optional<bool> Latecomers::end_epoch(int origin) {
  const auto epochs = epochs_.find(origin);
  if (epochs == epochs_.end()) return std::nullopt;
  const bool has_read_copy = epochs->second.front() != nullptr;
  epochs->second.pop_front();
  if (epochs->second.empty()) epochs_.erase(epochs);
  return has_read_copy;
}

/// The kernel makes it, since a window may span pages that no access ever touches.
Latecomers::Copy Latecomers::copy_of(std::span<char> part) {
  if (part.empty() || part.size() > longest_copy) return nullptr;
  std::optional<Mapping> copy = Mapping::of_own_memory(part.size());
  if (!copy) return nullptr;
  const iovec to{copy->start(), part.size()};
  const iovec from{part.data(), part.size()};
  if (::process_vm_readv(::getpid(), &to, 1, &from, 1, 0) != std::ssize(part)) return nullptr;
  return std::make_shared<Mapping>(std::move(*copy));
}

}  // namespace orrery::mpi::osc
