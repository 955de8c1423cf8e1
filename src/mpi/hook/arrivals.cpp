// Corrects how `ob1` takes in messages, and how it learns of the peers that they come from.
#include "mpi/hook/repairs.hpp"

#include "mpi/open_mpi.hpp"

// These need the configuration that the header above has brought in.
#include <ompi/mca/bml/base/base.h>
#include <ompi/runtime/mpiruntime.h>
#include <opal/mca/btl/base/base.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <span>
#include <vector>

namespace orrery::mpi::hook {
namespace {

/// The three kinds of header that are matched against receives have tags in a row. The first is
/// that of a small message.
constexpr mca_btl_base_tag_t first_tag = MCA_BTL_TAG_PML + 1;
std::array<mca_btl_base_module_recv_cb_fn_t, 3> own_matches{};

/// The two versions pass a message, its tag and the callback's context in different ways.
#if OMPI_MAJOR_VERSION < 5
struct Arrival : mca_btl_base_descriptor_t {
  mca_btl_base_tag_t tag;
  void* context;
};

void pass_on(mca_btl_base_module_t* transport, Arrival message) {
  own_matches[message.tag - first_tag](transport, message.tag, &message, message.context);
}

Arrival arrival_of(mca_btl_base_tag_t tag, mca_btl_base_descriptor_t* message, void* context) {
  Arrival arrival{{}, tag, context};
  arrival.des_segments = message->des_segments;
  arrival.des_segment_count = message->des_segment_count;
  return arrival;
}
#else
using Arrival = mca_btl_base_receive_descriptor_t;

void pass_on(mca_btl_base_module_t* transport, Arrival message) {
  own_matches[message.tag - first_tag](transport, &message);
}

Arrival arrival_of(const Arrival* message) {
  return *message;
}
#endif

/// A small message from this rank itself has its payload in a second segment. `ob1` counts that as
/// one byte, so that a receive which is too short for it succeeds. This joins the segments.
void match_joined(mca_btl_base_module_t* transport, const Arrival& message) {
  std::vector<char> bytes;
  for (const auto& segment : std::span(message.des_segments, message.des_segment_count)) {
    const auto* start = static_cast<const char*>(segment.seg_addr.pval);
    bytes.insert(bytes.end(), start, start + segment.seg_len);
  }
  mca_btl_base_segment_t whole{.seg_addr = {.pval = bytes.data()}, .seg_len = bytes.size()};
  Arrival joined = message;
  joined.des_segments = &whole;
  joined.des_segment_count = 1;
  pass_on(transport, joined);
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
void match(mca_btl_base_module_t* transport, const Arrival& message) {
  opal_object_t* queues = queues_for(*message.des_segments);
  if (queues != nullptr) OBJ_RETAIN(queues);
  if (message.tag == first_tag && message.des_segment_count > 1) {
    match_joined(transport, message);
  } else {
    pass_on(transport, message);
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

/// Open MPI 5 ends the job when a dead rank's connection closes, even where the launcher's
/// policy is to carry on.
void handle_error(mca_btl_base_module_t* /*transport*/, std::int32_t flags, opal_proc_t* /*peer*/,
                  char* text) {
  if ((flags & MCA_BTL_ERROR_FLAGS_FATAL) == 0) return;
  opal_output(0, "a transport of Open MPI's has failed: %s", text != nullptr ? text : "");
  ompi_mpi_abort(MPI_COMM_WORLD, MPI_ERR_INTERN);
}

}  // namespace

void mend_arrivals() {
  for (std::size_t index = 0; index < own_matches.size(); ++index) {
    auto& callback = mca_btl_base_active_message_trigger[first_tag + index].cbfunc;
    own_matches[index] = callback;
    callback = [](auto transport, auto... rest) { match(transport, arrival_of(rest...)); };
  }
  mca_pml.pml_add_procs = add_peers;
  if (OMPI_MAJOR_VERSION >= 5 && std::getenv("OMPI_MCA_osc_orrery_lookout") != nullptr)
    mca_bml.bml_register_error(handle_error);
}

}  // namespace orrery::mpi::hook
