#include "mpi/coll/module.hpp"

#include <memory>

#include "mpi/coll/supervisor.hpp"

namespace orrery::mpi::coll {
namespace {

void construct(Module* module) {
  std::construct_at(&module->reserved_tags);
  std::construct_at(&module->standing);
  std::construct_at(&module->entries, 0);
}

void destruct(Module* module) {
  Supervisor::remove(*module);
  std::destroy_at(&module->standing);
  std::destroy_at(&module->reserved_tags);
}

OBJ_CLASS_INSTANCE(Module, mca_coll_base_module_t, construct, destruct);

}  // namespace

bool Module::is_in(MPI_Comm comm) {
  return comm->c_coll->coll_ialltoall_module->super.obj_class == OBJ_CLASS(Module);
}

Module* Module::make() {
  return OBJ_NEW(Module);
}

}  // namespace orrery::mpi::coll
