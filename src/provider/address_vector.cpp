#include "provider/address_vector.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

namespace orrery::provider {
namespace {

const char* print_address(fid_av* /*vector*/, const void* address, char* buffer,
                          std::size_t* length) {
  const std::span bytes{static_cast<const std::uint8_t*>(address), sizeof(Address)};
  const std::string text = fmt::format("orrery://{:02x}", fmt::join(bytes, ""));
  std::snprintf(buffer, std::exchange(*length, text.size() + 1), "%s", text.c_str());
  return buffer;
}

}  // namespace

bool copy_address(const Address& address, void* buffer, std::size_t* length) {
  const std::size_t copied = std::min(std::exchange(*length, sizeof(Address)), sizeof(Address));
  std::copy_n(address.bytes.begin(), copied, static_cast<std::byte*>(buffer));
  return copied == sizeof(Address);
}

AddressVector::AddressVector(Domain& domain, void* context) : Object(context), domain_(domain) {
  static fi_ops_av operations{.size = sizeof(operations),
                              .insert = method<&AddressVector::insert>,
                              .insertsvc = unsupported,
                              .insertsym = unsupported,
                              .remove = method<&AddressVector::remove>,
                              .lookup = method<&AddressVector::look_up>,
                              .straddr = print_address,
                              .av_set = unsupported};
  ops = &operations;
}

void AddressVector::attach(Peers& peers) {
  peers.meet(addresses_);
  for (fi_addr_t position = 0; position < addresses_.size(); ++position) {
    peers.place(position, addresses_[position]);
  }
  attached_.push_back(&peers);
}

void AddressVector::detach(Peers& peers) {
  std::erase(attached_, &peers);
}

void AddressVector::offer_again(Peers& peers, fi_addr_t position) const {
  if (position >= addresses_.size() || addresses_[position] == Address{}) return;
  peers.meet({&addresses_[position], 1});
  peers.place(position, addresses_[position]);
}

/// Only an agent can judge an address, so none is refused before an endpoint is enabled. An
/// endpoint that has lost its agent refuses every new one, so it is enough that any knows it.
bool AddressVector::is_good(const Address& address) const {
  const auto knows_it = [&](const Peers* peers) { return peers->knows(address); };
  return attached_.empty() || std::ranges::any_of(attached_, knows_it);
}

int AddressVector::insert(const void* addresses, std::size_t count, fi_addr_t* positions,
                          std::uint64_t flags, void* context) {
  if ((flags & ~(FI_MORE | FI_SYNC_ERR)) != 0) return -FI_EBADFLAGS;
  const Domain::Lock held = domain_->lock();
  const std::span added{static_cast<const Address*>(addresses), count};
  for (Peers* peers : attached_) peers->meet(added);

  int accepted = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const bool good = is_good(added[index]);
    const fi_addr_t position = good ? place(added[index]) : FI_ADDR_NOTAVAIL;
    if (positions != nullptr) positions[index] = position;
    if ((flags & FI_SYNC_ERR) != 0) static_cast<int*>(context)[index] = good ? 0 : FI_EINVAL;
    accepted += good ? 1 : 0;
  }
  return accepted;
}

fi_addr_t AddressVector::place(const Address& address) {
  if (vacant_.empty()) {
    vacant_.insert(addresses_.size());
    addresses_.emplace_back();
  }
  const fi_addr_t position = vacant_.extract(vacant_.begin()).value();
  addresses_[position] = address;
  for (Peers* peers : attached_) peers->place(position, address);
  return position;
}

int AddressVector::remove(const fi_addr_t* positions, std::size_t count, std::uint64_t flags) {
  if (flags != 0) return -FI_EBADFLAGS;
  const Domain::Lock held = domain_->lock();
  for (const fi_addr_t position : std::span{positions, count}) {
    if (position >= addresses_.size()) return -FI_EINVAL;
    addresses_[position] = {};
    vacant_.insert(position);
    for (Peers* peers : attached_) peers->remove(position);
  }
  return 0;
}

int AddressVector::look_up(fi_addr_t position, void* address, std::size_t* length) {
  const Domain::Lock held = domain_->lock();
  if (position >= addresses_.size() || addresses_[position] == Address{}) return -FI_EINVAL;
  copy_address(addresses_[position], address, length);
  return 0;
}

}  // namespace orrery::provider
