#include "mpi/modex.hpp"

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <utility>

#include "mpi/interposition.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi {
namespace {

/// A look-up takes some 40 us. So a world of more than two such blocks of ranks has one rank of
/// each block gather its values, and publish them as one.
constexpr int block_size = 64;

/// After MPI_Init, other ranks may need this one's progress to reach the fence.
bool may_sleep() {
  return ompi_mpi_state < OMPI_MPI_STATE_INIT_COMPLETED && !opal_pmix_base_async_modex;
}

#if OMPI_MAJOR_VERSION < 5

opal_pmix_base_module_fence_nb_fn_t nonblocking_fence = nullptr;

int fence(opal_list_t* ranks, int collect, opal_pmix_op_cbfunc_t done, void* context) {
  if (!may_sleep()) return nonblocking_fence(ranks, collect, done, context);
  done(opal_pmix.fence(ranks, collect), context);
  return OPAL_SUCCESS;
}

bool exchange_again() {
  opal_pmix.commit();
  return opal_pmix.fence(nullptr, 1) == OPAL_SUCCESS;
}

#else

decltype(PMIx_Fence_nb)* nonblocking_fence = nullptr;

pmix_status_t fence(const pmix_proc_t* ranks, std::size_t rank_count, const pmix_info_t* hints,
                    std::size_t hint_count, pmix_op_cbfunc_t done, void* context) {
  if (!may_sleep()) return nonblocking_fence(ranks, rank_count, hints, hint_count, done, context);
  done(PMIx_Fence(ranks, rank_count, hints, hint_count), context);
  return PMIX_SUCCESS;
}

bool exchange_again() {
  const bool yes = true;
  pmix_info_t collect{};
  PMIx_Info_load(&collect, PMIX_COLLECT_DATA, &yes, PMIX_BOOL);
  PMIx_Commit();
  return PMIx_Fence(nullptr, 0, &collect, 1) == PMIX_SUCCESS;
}

#endif

/// The values of the block that begins with `first`, up to the first that is missing.
std::vector<std::byte> gather_block(const std::string& key, std::size_t length, int first) {
  std::vector<std::byte> values;
  for (int rank = first; rank < std::min(first + block_size, world_size()); ++rank) {
    const auto value = look_up(key, rank);
    if (!value || value->size() != length) break;
    values.insert(values.end(), value->begin(), value->end());
  }
  return values;
}

}  // namespace

void sleep_in_fences() {
#if OMPI_MAJOR_VERSION < 5
  if (opal_pmix.fence_nb != nullptr) nonblocking_fence = std::exchange(opal_pmix.fence_nb, fence);
#else
  interpose(within_libmpi(), "PMIx_Fence_nb", fence, nonblocking_fence);
#endif
}

/// The interpositions all end together.
void give_back_fences() {
#if OMPI_MAJOR_VERSION < 5
  if (opal_pmix.fence_nb == fence) opal_pmix.fence_nb = nonblocking_fence;
#endif
}

bool publish(std::string key, std::span<const std::byte> value) {
  int outcome = OPAL_SUCCESS;
  OPAL_MODEX_SEND_STRING(outcome, OPAL_PMIX_GLOBAL, key.data(), value.data(), value.size());
  return outcome == OPAL_SUCCESS;
}

std::optional<std::vector<std::byte>> look_up(const std::string& key, int rank) {
  const opal_process_name_t name{OMPI_PROC_MY_NAME->jobid, static_cast<opal_vpid_t>(rank)};
  int outcome = OPAL_SUCCESS;
  std::uint8_t* found = nullptr;
  std::size_t length = 0;
  OPAL_MODEX_RECV_STRING(outcome, key.c_str(), &name, &found, &length);
  if (outcome != OPAL_SUCCESS) return std::nullopt;
  const auto bytes = std::as_bytes(std::span(found, length));
  std::vector value(bytes.begin(), bytes.end());
  std::free(found);
  return value;
}

tl::expected<std::vector<std::byte>, int> look_up_all(const std::string& key, std::size_t length) {
  const bool in_blocks = world_size() > 2 * block_size;
  const std::string block_key = key + ".block";
  if (in_blocks) {
    const auto own = static_cast<int>(OMPI_PROC_MY_NAME->vpid);
    if (own % block_size == 0) publish(block_key, gather_block(key, length, own));
    if (!exchange_again()) return tl::unexpected(own);
  }
  std::vector<std::byte> values;
  for (int first = 0; first < world_size(); first += block_size) {
    const auto block = in_blocks ? look_up(block_key, first) : gather_block(key, length, first);
    if (block) values.insert(values.end(), block->begin(), block->end());
    const auto found = static_cast<int>(values.size() / length);
    if (found != std::min(first + block_size, world_size())) return tl::unexpected(found);
  }
  return values;
}

int world_size() {
  return static_cast<int>(ompi_process_info.num_procs);
}

}  // namespace orrery::mpi
