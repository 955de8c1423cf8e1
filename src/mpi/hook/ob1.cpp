// Corrects `ob1`, the messaging component that Open MPI uses on its own transports. Its headers
// are not installed, but its requests begin with the structures that all such components share.
#include "mpi/hook/repairs.hpp"

// These need the configuration that the header above has brought in.
#include <ompi/mca/bml/base/base.h>
#include <opal/mca/btl/base/base.h>
#include <opal/mca/btl/btl.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <string_view>
#include <vector>

#include "mpi/interposition.hpp"

namespace orrery::mpi::hook {
namespace {

using Request = mca_pml_base_request_t;

using StartBuffered = int(Request*, void* path, std::size_t first_length);
using Accept = void(Request*, mca_btl_base_module_t*, mca_btl_base_segment_t*, std::size_t);
using StartReceive = void(Request*);
using CreateGroup = int(MPI_Comm, MPI_Group, int tag, MPI_Comm*);

StartBuffered* own_start_buffered = nullptr;
Accept* own_accept_rendezvous = nullptr;
Accept* own_accept_get = nullptr;
StartReceive* own_start_receive = nullptr;
CreateGroup* own_create_group = nullptr;

/// A large buffered send leaves its convertor pointing at the copy in the attached buffer. If the
/// request is persistent, its next start would send that again instead of the program's data.
int start_buffered(Request* request, void* path, std::size_t first_length) {
  if (request->req_ompi.req_persistent) {
    opal_convertor_prepare_for_send(&request->req_convertor, &request->req_datatype->super,
                                    request->req_count, request->req_addr);
  }
  return own_start_buffered(request, path, first_length);
}

/// Both kinds of a large message's header have its length here, after the fields for matching.
std::uint64_t length_in(const mca_btl_base_segment_t& header) {
  constexpr std::size_t offset = 16;
  std::uint64_t length = 0;
  std::memcpy(&length, static_cast<const char*>(header.seg_addr.pval) + offset, sizeof(length));
  return length;
}

/// A large message has matched. `ob1` would transfer all of it straight into a contiguous buffer,
/// however short. For a convertor that isn't marked as homogeneous it has the message sent in
/// fragments instead, and unpacks only what fits.
template <Accept*& own_accept>
void accept(Request* request, mca_btl_base_module_t* transport, mca_btl_base_segment_t* segments,
            std::size_t segment_count) {
  const std::size_t capacity = request->req_count * request->req_datatype->super.size;
  opal_convertor_t& convertor = request->req_convertor;
  if (length_in(*segments) > capacity &&
      (capacity == 0 || opal_convertor_need_buffers(&convertor) == 0)) {
    // The convertor of an empty receive may not have been prepared at all.
    convertor.local_size = capacity;
    convertor.flags &= ~CONVERTOR_HOMOGENEOUS;
  }
  own_accept(request, transport, segments, segment_count);
}

/// A probe reads the header of the message that it has found after it has given up the matching
/// lock. By then another thread may have received that message, and its memory may hold the next
/// one. So no receive starts during a probe.
void start_receive(Request* request) {
  static std::shared_mutex unexpected_messages;
  // A receive can run callbacks, which may probe or receive.
  thread_local bool holds_lock = false;
  if (holds_lock) return own_start_receive(request);
  std::unique_lock alone(unexpected_messages, std::defer_lock);
  std::shared_lock together(unexpected_messages, std::defer_lock);
  const bool probes =
      request->req_type == MCA_PML_REQUEST_PROBE || request->req_type == MCA_PML_REQUEST_IPROBE;
  probes ? alone.lock() : together.lock();
  holds_lock = true;
  own_start_receive(request);
  holds_lock = false;
}

/// Open MPI would send this call's messages on the parent with the program's own tag, where the
/// program's receives can take them. Those never match a negative tag, and the collectives leave
/// the lowest of those free. Open MPI orders concurrent calls by such a tag
/// alone, so it depends on the parent too.
int create_group(MPI_Comm parent, MPI_Group group, int tag, MPI_Comm* result) {
  constexpr std::int64_t free_tags = 1 << 28;
  constexpr std::int64_t tags_per_parent = 1 << 12;
  const std::int64_t offset = (ompi_comm_get_cid(parent) * tags_per_parent + tag) % free_tags;
  return create_from_group(parent, group, static_cast<int>(INT32_MIN + offset), result);
}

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

/// Corrects how `ob1` takes in messages, and how it learns of the peers that they come from.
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

}  // namespace

bool mend_ob1() {
  const mca_pml_base_component_t& selected = mca_pml_base_selected_component;
  if (std::string_view(selected.pmlm_version.mca_component_name) != "ob1") return true;
  mend_arrivals();
  const auto* ob1 = reinterpret_cast<const void*>(selected.pmlm_init);
  return interpose(within_libmpi(), "ompi_comm_create_group", create_group, own_create_group) &&
         interpose(ob1, "mca_pml_ob1_send_request_start_buffered", start_buffered,
                   own_start_buffered) &&
         interpose(ob1, "mca_pml_ob1_recv_request_progress_rndv", accept<own_accept_rendezvous>,
                   own_accept_rendezvous) &&
         interpose(ob1, "mca_pml_ob1_recv_request_progress_rget", accept<own_accept_get>,
                   own_accept_get) &&
         (!ompi_mpi_thread_multiple ||
          interpose(ob1, "mca_pml_ob1_recv_req_start", start_receive, own_start_receive));
}

}  // namespace orrery::mpi::hook
