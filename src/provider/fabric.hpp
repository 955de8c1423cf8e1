#pragma once

#include "provider/object.hpp"

namespace orrery::provider {

class Fabric : public Object<Fabric, fid_fabric, FI_CLASS_FABRIC> {
 public:
  static int open(fi_fabric_attr* attributes, fid_fabric** opened, void* context);

 private:
  explicit Fabric(void* context);
  int open_domain(fi_info* info, fid_domain** opened, void* context);
  int open_event_queue(fi_eq_attr* attributes, fid_eq** opened, void* context);
};

}  // namespace orrery::provider
