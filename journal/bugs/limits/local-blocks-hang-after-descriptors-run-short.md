# Local blocks hung after descriptors had run short

**How it showed.** With `ulimit -n 1024` and 30 further endpoints, a block within the machine never arrived and never failed.

**Found by.** The audit of 99c9612.

**Cause.** A local lane was opened on a descriptor that had been refused, and was still given slices. The couriers' shares also added up to more than their half of the descriptors.

**Fix.** The first two local lanes have their descriptors from the start, and no further one is made without its own. The couriers that exist count against their half.

**Cost.** Two descriptors in each agent. Late endpoints may get no couriers.

**Test.** The case of this name.
