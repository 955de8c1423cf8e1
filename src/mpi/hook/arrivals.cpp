#include "mpi/hook/arrivals.hpp"

#include "mpi/open_mpi.hpp"

// These need the configuration that the header above has brought in.
#include <ompi/mca/bml/base/base.h>
#include <opal/mca/btl/base/base.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

namespace orrery::mpi::hook {
namespace {

/// The three kinds of header that are matched against receives have tags in a row. The first is
/// that of a small message.
constexpr mca_btl_base_tag_t first_tag = MCA_BTL_TAG_PML + 1;
std::array<mca_btl_base_module_recv_cb_fn_t, 3> own_matches{};

/// A small message from this rank itself has its payload in a second segment. `ob1` counts that as
/// one byte, so that a receive which is too short for it succeeds. This joins the segments.
void match_joined(mca_btl_base_module_t* transport, const mca_btl_base_descriptor_t& message,
                  void* context) {
  std::vector<char> bytes;
  for (const auto& segment : std::span(message.des_segments, message.des_segment_count)) {
    const auto* start = static_cast<const char*>(segment.seg_addr.pval);
    bytes.insert(bytes.end(), start, start + segment.seg_len);
  }
  mca_btl_base_segment_t whole{.seg_addr = {.pval = bytes.data()}, .seg_len = bytes.size()};
  mca_btl_base_descriptor_t joined = message;
  joined.des_segments = &whole;
  joined.des_segment_count = 1;
  own_matches.front()(transport, first_tag, &joined, context);
}

/// The object that holds `ob1`'s queues for the message's communicator, or null.
opal_object_t* queues_for(const mca_btl_base_segment_t& header) {
  constexpr std::size_t offset = 2;
  std::uint16_t number = 0;
  if (header.seg_len < offset + sizeof(number)) return nullptr;
  std::memcpy(&number, static_cast<const char*>(header.seg_addr.pval) + offset, sizeof(number));
  MPI_Comm comm = ompi_comm_lookup(number);
  return comm != nullptr ? reinterpret_cast<opal_object_t*>(comm->c_pml_comm) : nullptr;
}

/// `ob1` looks at the queues once more after it has completed a receive. That receive may have been
/// the last to hold the communicator, so the queues are held for the whole call.
void match(mca_btl_base_module_t* transport, mca_btl_base_tag_t tag,
           mca_btl_base_descriptor_t* message, void* context) {
  opal_object_t* queues = queues_for(*message->des_segments);
  if (queues != nullptr) OBJ_RETAIN(queues);
  if (tag == first_tag && message->des_segment_count > 1) {
    match_joined(transport, *message, context);
  } else {
    own_matches[tag - first_tag](transport, tag, message, context);
  }
  if (queues != nullptr) OBJ_RELEASE(queues);
}

/// MPI_Intercomm_create calls this for the remote group. `ob1` would set up its peers without a
/// lock, so that two threads could do so twice, and would register its own callbacks again. This
/// sets them up as a first message does.
int add_peers(ompi_proc_t** peers, std::size_t count) {
  for (ompi_proc_t* peer : std::span(peers, count)) {
    if (mca_bml_base_get_endpoint(peer) == nullptr) return OMPI_ERR_UNREACH;
  }
  return OMPI_SUCCESS;
}

}  // namespace

void mend_arrivals() {
  for (std::size_t index = 0; index < own_matches.size(); ++index) {
    own_matches[index] =
        std::exchange(mca_btl_base_active_message_trigger[first_tag + index].cbfunc, match);
  }
  mca_pml.pml_add_procs = add_peers;
}

}  // namespace orrery::mpi::hook
