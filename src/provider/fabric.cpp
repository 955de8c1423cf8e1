#include "provider/fabric.hpp"

#include <cstring>

#include "provider/domain.hpp"
#include "provider/event_queue.hpp"
#include "provider/provider.hpp"

namespace orrery::provider {

int Fabric::open(fi_fabric_attr* attributes, fid_fabric** opened, void* context) {
  if (attributes->name != nullptr && std::strcmp(attributes->name, provider_name) != 0) {
    return -FI_ENODATA;
  }
  *opened = new Fabric(context);
  return 0;
}

Fabric::Fabric(void* context) : Object(context) {
  static fi_ops_fabric operations{.size = sizeof(operations),
                                  .domain = method<&Fabric::open_domain>,
                                  .passive_ep = unsupported,
                                  .eq_open = method<&Fabric::open_event_queue>,
                                  .wait_open = unsupported,
                                  .trywait = unsupported,
                                  .domain2 = unsupported};
  ops = &operations;
}

int Fabric::open_domain(fi_info* info, fid_domain** opened, void* context) {
  if (info == nullptr) return -FI_EINVAL;
  *opened = new Domain(*this, info->caps, context);
  return 0;
}

int Fabric::open_event_queue(fi_eq_attr* attributes, fid_eq** opened, void* context) {
  if (!can_wait_on(attributes->wait_obj)) return -FI_ENOSYS;
  *opened = new EventQueue(*this, context);
  return 0;
}

}  // namespace orrery::provider
