// The blocking collectives of an intracommunicator that stay with Open MPI's tuned algorithms.
//
// Where a rank's arguments would trip those, it passes others that describe the same bytes. The
// messages stay as they were, so each rank decides alone, and an ordinary call is passed on as it
// is.

#include <algorithm>
#include <climits>

#include "mpi/coll/block.hpp"
#include "mpi/coll/table.hpp"
#include "mpi/io/external_types.hpp"

namespace orrery::mpi::coll {
namespace {

/// Open MPI copies a rank's own block between unlike types in steps of this many bytes.
constexpr std::size_t copy_step = 65536;
/// From this size on, Open MPI may split a broadcast by its count, and use Bruck's all-to-all.
constexpr int large_communicator = 16;
/// It uses Bruck's all-to-all only for blocks that are shorter than this.
constexpr std::size_t bruck_limit = 2048;

const Table& inherited(MPI_Comm comm) {
  return Module::of(comm).inherited;
}

/// The datatype in which a rank sends its own block to itself.
///
/// Open MPI has a special packer for items that are contiguous but have gaps between them. If the
/// last step of a copy lies within one item, that packer reports no data, and the step is dropped.
/// A duplicate of the type that doesn't say it is contiguous goes to the general packer.
class SourceType {
 public:
  SourceType(const Block& own, MPI_Datatype destination) : type_(own.type) {
    if (own.buffer == MPI_IN_PLACE || own.type == destination || own.bytes() <= copy_step) return;
    if ((own.type->super.flags & OPAL_DATATYPE_FLAG_CONTIGUOUS) == 0 || own.is_contiguous()) return;
    ompi_datatype_duplicate(own.type, &type_);
    type_->super.flags &= ~OPAL_DATATYPE_FLAG_CONTIGUOUS;
    duplicate_.reset(type_);
  }

  [[nodiscard]] MPI_Datatype get() const { return type_; }

 private:
  MPI_Datatype type_;
  io::OwnedType duplicate_;
};

/// A block as plain bytes. Unless it is contiguous, those are in memory of their own.
class Packed {
 public:
  explicit Packed(const Block& block)
      : block_(block), copy_(block.is_contiguous() ? nullptr : allocate(block.bytes())) {}

  [[nodiscard]] bool lacks_memory() const { return !block_.is_contiguous() && copy_ == nullptr; }
  [[nodiscard]] char* data() const { return copy_ ? copy_.get() : block_.first_byte(); }
  void pack() const {
    if (copy_) copy(block_, {data(), block_.bytes(), MPI_BYTE});
  }
  void unpack() const {
    if (copy_) copy({data(), block_.bytes(), MPI_BYTE}, block_);
  }

 private:
  Block block_;
  Scratch copy_;
};

Block all_blocks(const void* buffer, int count, MPI_Datatype type, MPI_Comm comm) {
  return {buffer, static_cast<std::size_t>(count) * ompi_comm_size(comm), type};
}

// Open MPI returns early at a rank whose count is zero. So each of these does too at a rank whose
// type is empty, which would otherwise wait for that one, or leave a message for the next call.

/// The members' counts may differ, so they would split the data at different places.
int broadcast(void* buffer, int count, MPI_Datatype type, int root, MPI_Comm comm,
              mca_coll_base_module_t* module) {
  const Block block(buffer, count, type);
  if (block.is_empty()) return MPI_SUCCESS;
  const auto next = inherited(comm).coll_bcast;
  if (ompi_comm_size(comm) < large_communicator) {
    return next(buffer, count, type, root, comm, module);
  }
  const Packed packed(block);
  if (packed.lacks_memory()) return MPI_ERR_NO_MEM;
  if (comm->c_my_rank == root) packed.pack();
  constexpr std::size_t longest = std::size_t{1} << 30;
  for (std::size_t done = 0; done < block.bytes(); done += longest) {
    const auto length = static_cast<int>(std::min(block.bytes() - done, longest));
    if (const int error = next(packed.data() + done, length, MPI_BYTE, root, comm, module)) {
      return error;
    }
  }
  if (comm->c_my_rank != root) packed.unpack();
  return MPI_SUCCESS;
}

/// A rank that took a tag for an empty broadcast would be out of step with those that didn't.
int begin_broadcast(void* buffer, int count, MPI_Datatype type, int root, MPI_Comm comm,
                    MPI_Request* request, mca_coll_base_module_t* module) {
  *request = &ompi_request_empty;
  if (Block(buffer, count, type).is_empty()) return MPI_SUCCESS;
  return call_inherited<&Table::coll_ibcast>(buffer, count, type, root, comm, request, module);
}

int gather(const void* part, int part_count, MPI_Datatype part_type, void* all, int count,
           MPI_Datatype type, int root, MPI_Comm comm, mca_coll_base_module_t* module) {
  const Block own(part, part_count, part_type);
  if ((part == MPI_IN_PLACE ? Block(all, count, type) : own).is_empty()) return MPI_SUCCESS;
  const SourceType source(own, comm->c_my_rank == root ? type : part_type);
  return inherited(comm).coll_gather(part, part_count, source.get(), all, count, type, root, comm,
                                     module);
}

int scatter(const void* all, int count, MPI_Datatype type, void* part, int part_count,
            MPI_Datatype part_type, int root, MPI_Comm comm, mca_coll_base_module_t* module) {
  const Block own(all, count, type);
  const bool in_place = part == MPI_IN_PLACE;
  if ((in_place ? own : Block(part, part_count, part_type)).is_empty()) return MPI_SUCCESS;
  const SourceType source(own, comm->c_my_rank == root && !in_place ? part_type : type);
  return inherited(comm).coll_scatter(all, count, source.get(), part, part_count, part_type, root,
                                      comm, module);
}

int scatterv(const void* all, const int* counts, const int* displacements, MPI_Datatype type,
             void* part, int part_count, MPI_Datatype part_type, int root, MPI_Comm comm,
             mca_coll_base_module_t* module) {
  const bool is_root = comm->c_my_rank == root;
  if (is_root ? type->super.size == 0 : Block(part, part_count, part_type).is_empty()) {
    return MPI_SUCCESS;
  }
  const bool copies = is_root && part != MPI_IN_PLACE;
  const SourceType source(Block(all, copies ? counts[root] : 0, type), part_type);
  return inherited(comm).coll_scatterv(all, counts, displacements, source.get(), part, part_count,
                                       part_type, root, comm, module);
}

/// Bruck's allgather makes too little room for a type whose extent is negative.
int allgather_packed(const Block& part, const Block& all, MPI_Comm comm,
                     mca_coll_base_module_t* module) {
  if (all.bytes() > INT_MAX) return MPI_ERR_COUNT;
  const auto length = static_cast<int>(all.bytes() / ompi_comm_size(comm));
  const Packed packed(all);
  if (packed.lacks_memory()) return MPI_ERR_NO_MEM;
  const int misfit = copy(part, Block(packed.data() + comm->c_my_rank * length, length, MPI_BYTE));
  const int error = inherited(comm).coll_allgather(MPI_IN_PLACE, length, MPI_BYTE, packed.data(),
                                                   length, MPI_BYTE, comm, module);
  if (error != MPI_SUCCESS) return error;
  packed.unpack();
  return misfit;
}

int allgather(const void* part, int part_count, MPI_Datatype part_type, void* all, int count,
              MPI_Datatype type, MPI_Comm comm, mca_coll_base_module_t* module) {
  const Block blocks = all_blocks(all, count, type, comm);
  if (blocks.is_empty()) return MPI_SUCCESS;
  const bool in_place = part == MPI_IN_PLACE;
  const Block own = in_place ? blocks.items(std::ptrdiff_t{comm->c_my_rank} * count, count)
                             : Block(part, part_count, part_type);
  if (extent_of(type) < 0) return allgather_packed(own, blocks, comm, module);
  // Open MPI chooses an algorithm by the count of the part even in place, where MPI ignores that.
  const SourceType source(own, type);
  return inherited(comm).coll_allgather(part, static_cast<int>(own.count), source.get(), all, count,
                                        type, comm, module);
}

int allgatherv(const void* part, int part_count, MPI_Datatype part_type, void* all,
               const int* counts, const int* displacements, MPI_Datatype type, MPI_Comm comm,
               mca_coll_base_module_t* module) {
  if (type->super.size == 0) return MPI_SUCCESS;
  const SourceType source(Block(part, part_count, part_type), type);
  return inherited(comm).coll_allgatherv(part, part_count, source.get(), all, counts, displacements,
                                         type, comm, module);
}

/// Bruck's all-to-all lays out the receive buffer by the send type, and its own by both.
int alltoall_packed(const Block& out, const Block& in, MPI_Comm comm,
                    mca_coll_base_module_t* module) {
  const auto length = static_cast<int>(in.bytes() / ompi_comm_size(comm));
  const Packed packed_out(out);
  const Packed packed_in(in);
  if (packed_out.lacks_memory() || packed_in.lacks_memory()) return MPI_ERR_NO_MEM;
  packed_out.pack();
  const int error = inherited(comm).coll_alltoall(packed_out.data(), length, MPI_BYTE,
                                                  packed_in.data(), length, MPI_BYTE, comm, module);
  if (error == MPI_SUCCESS) packed_in.unpack();
  return error;
}

int alltoall(const void* out, int out_count, MPI_Datatype out_type, void* in, int count,
             MPI_Datatype type, MPI_Comm comm, mca_coll_base_module_t* module) {
  const Block own(out, out_count, out_type);
  if (out != MPI_IN_PLACE && ompi_comm_size(comm) >= large_communicator &&
      own.bytes() < bruck_limit && own.bytes() == Block(in, count, type).bytes()) {
    return alltoall_packed(all_blocks(out, out_count, out_type, comm),
                           all_blocks(in, count, type, comm), comm, module);
  }
  const SourceType source(own, type);
  return inherited(comm).coll_alltoall(out, out_count, source.get(), in, count, type, comm, module);
}

int alltoallv(const void* out, const int* out_counts, const int* out_displacements,
              MPI_Datatype out_type, void* in, const int* counts, const int* displacements,
              MPI_Datatype type, MPI_Comm comm, mca_coll_base_module_t* module) {
  const int own_count = out == MPI_IN_PLACE ? 0 : out_counts[comm->c_my_rank];
  const SourceType source(Block(out, own_count, out_type), type);
  return inherited(comm).coll_alltoallv(out, out_counts, out_displacements, source.get(), in,
                                        counts, displacements, type, comm, module);
}

}  // namespace

void install_adapters(MPI_Comm comm) {
  if (OMPI_COMM_IS_INTER(comm)) return;
  Table& table = *comm->c_coll;
  table.coll_bcast = broadcast;
  table.coll_ibcast = begin_broadcast;
  table.coll_gather = gather;
  table.coll_scatter = scatter;
  table.coll_scatterv = scatterv;
  table.coll_allgather = allgather;
  table.coll_allgatherv = allgatherv;
  table.coll_alltoall = alltoall;
  table.coll_alltoallv = alltoallv;
}

}  // namespace orrery::mpi::coll
