# On Open MPI 5, external32 leaves some numbers unconverted

**How it showed.** `mpi-external32-garbles-long-numbers` had wrong answers there.

**Found by.** The developer, by running all fixed cases of MPI on Open MPI 5.

**Cause.** To keep version 5 from miscopying long numbers, and blocks whose stride is no multiple of their element, Orrery describes those as bytes on commit. The conversion used that description too.

**Fix.** Such a type gets Open MPI's own flag for a description that has lost its elements. A conversion then uses the full one.

**Cost.** One flag is set when such a type is committed. The time was not measured.

**Test.** That case on Open MPI 5. It now also packs shorts with a stride of three bytes.
