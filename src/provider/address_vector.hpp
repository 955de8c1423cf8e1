#pragma once

#include <set>
#include <vector>

#include "provider/domain.hpp"
#include "provider/peers.hpp"

namespace orrery::provider {

/// A list of addresses. An `fi_addr_t` is a position in it. As fi_av(3) prescribes, an address
/// gets the lowest one that is vacant, and one that is refused gets none.
class AddressVector : public Object<AddressVector, fid_av, FI_CLASS_AV> {
 public:
  AddressVector(Domain& domain, void* context);

  /// Keeps an endpoint's peers in step with the list. Under the domain's lock.
  void attach(Peers& peers);
  void detach(Peers& peers);
  /// Shows an endpoint an address again that it refused, as it does while it has no agent.
  void offer_again(Peers& peers, fi_addr_t position) const;

 private:
  int insert(const void* addresses, std::size_t count, fi_addr_t* positions, std::uint64_t flags,
             void* context);
  int remove(const fi_addr_t* positions, std::size_t count, std::uint64_t flags);
  int look_up(fi_addr_t position, void* address, std::size_t* length);
  [[nodiscard]] bool is_good(const Address& address) const;
  fi_addr_t place(const Address& address);

  Dependency<Domain> domain_;
  std::vector<Address> addresses_;  ///< All zeros where one was removed.
  std::set<fi_addr_t> vacant_;      ///< Those positions.
  std::vector<Peers*> attached_;
};

/// Copies as much as fits, and sets `length` to what is needed. Returns whether all did fit.
bool copy_address(const Address& address, void* buffer, std::size_t* length);

}  // namespace orrery::provider
