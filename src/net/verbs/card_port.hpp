// The port of an RDMA card that has the agent's address.
#pragma once

#include "net/verbs/library.hpp"
#include "os/socket.hpp"

namespace orrery::net {

struct CardPort {
  ibv_context* device = nullptr;  ///< The library keeps it open.
  ibv_gid_entry gid{};
  ibv_port_attr attributes{};
  std::uint16_t partition_index = 0;
};

/// The active ports of InfiniBand and RoCE v2, once for each of their addresses.
inline std::vector<CardPort> list_ports() {
  constexpr std::size_t most_addresses = 1024;
  std::vector<CardPort> ports;
  std::vector<ibv_gid_entry> table(most_addresses);
  int count = 0;
  const Owned<ibv_context*> devices(VERB(rdma_get_devices)(&count), VERB(rdma_free_devices));
  for (ibv_context* device : std::span(devices.get(), count)) {
    const ssize_t found =
        VERB(_ibv_query_gid_table)(device, table.data(), table.size(), 0, sizeof(table[0]));
    for (const ibv_gid_entry& gid : std::span{table}.first(std::max<ssize_t>(found, 0))) {
      CardPort port{device, gid};
      VERB(ibv_query_port)
      (device, gid.port_num, reinterpret_cast<_compat_ibv_port_attr*>(&port.attributes));
      if (port.attributes.state == IBV_PORT_ACTIVE && gid.gid_type != IBV_GID_TYPE_ROCE_V1 &&
          device->device->transport_type == IBV_TRANSPORT_IB)
        ports.push_back(port);
    }
  }
  return ports;
}

/// On InfiniBand, the address is that of IPoIB. The kernel knows which port and partition lie under
/// it. An agent on loopback has only its own host to reach, so any port will do for it.
inline Outcome<CardPort> find_port(const wire::NetworkAddress& address) {
  if (VERB(rdma_create_id) == nullptr || VERB(_ibv_query_gid_table) == nullptr)
    return failure("librdmacm1 is not installed, or is older than version 32");
  const std::vector<CardPort> ports = list_ports();
  if (ports.empty()) return failure("this host has no active port of InfiniBand or RoCE v2");
  if (os::is_loopback(address)) return ports.back();
  rdma_cm_id* id = nullptr;
  if (VERB(rdma_create_id)(nullptr, &id, nullptr, RDMA_PS_TCP) != 0)
    return system_failure("open /dev/infiniband/rdma_cm");
  const Owned<rdma_cm_id> owned(id, VERB(rdma_destroy_id));
  VERB(rdma_bind_addr)(id, const_cast<sockaddr*>(os::SocketAddress({address.host}).get()));
  const rdma_ib_addr& bound = id->route.addr.addr.ibaddr;
  for (CardPort port : ports) {
    if (port.device != id->verbs || port.gid.port_num != id->port_num ||
        !std::ranges::equal(port.gid.gid.raw, bound.sgid.raw))
      continue;
    port.partition_index = VERB(ibv_get_pkey_index)(id->verbs, id->port_num, bound.pkey);
    return port;
  }
  return failure("no active RDMA port has the address {}; name a card's interface with --listen",
                 os::to_string(address));
}

}  // namespace orrery::net
