// What all parts of the engine work with that stand above its links and its endpoints.
#pragma once

#include "core/endpoint/endpoints.hpp"
#include "core/link/links.hpp"

namespace orrery::core {

/// The engine makes one, and each such part starts from a copy of it.
class EnginePart {
 public:
  EnginePart(Environment& environment, Directory& directory, Links& links, Endpoints& endpoints)
      : environment_(environment), directory_(directory), links_(links), endpoints_(endpoints) {}

 protected:
  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
};

}  // namespace orrery::core
