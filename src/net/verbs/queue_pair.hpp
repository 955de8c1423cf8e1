// A reliable connection between two cards, which carries short notes, and reads.
#pragma once

#include <fcntl.h>

#include "base/secret.hpp"
#include "net/verbs/card_memory.hpp"
#include "os/warnings.hpp"

namespace orrery::net {

/// Once it has been destroyed, the card touches no memory for it. A method that returns false has
/// found it broken. Only one thread may call at a time.
class QueuePair {
 public:
  /// So many pieces of a slice may be on offer, and so being read.
  static constexpr std::uint32_t window = 8;

  enum class Found : std::uint8_t { nothing, note, read, failure };

  explicit QueuePair(const CardPort& port) : port_(port) {}
  ~QueuePair() { doorbell_.release(); }

  /// Comes first. Only a source lets its peer read.
  [[nodiscard]] bool open(const CardMemory& memory, bool is_source) {
    channel_ = {VERB(ibv_create_comp_channel)(port_.device), VERB(ibv_destroy_comp_channel)};
    if (!channel_) return check(errno);
    doorbell_ = Descriptor(channel_->fd);
    ::fcntl(doorbell_.get(), F_SETFL, O_NONBLOCK);
    queue_ = {VERB(ibv_create_cq)(port_.device, inbox_notes + send_depth, this, channel_.get(), 0),
              VERB(ibv_destroy_cq)};
    if (queue_) inbox_registration_ = memory.register_bytes(writable_bytes_of(inbox_));
    if (!inbox_registration_) return check(errno);
    ibv_qp_init_attr shape{.send_cq = queue_.get(),
                           .recv_cq = queue_.get(),
                           .cap = {send_depth, inbox_notes, most_parts, 1, sizeof(Note)},
                           .qp_type = IBV_QPT_RC};
    pair_ = {VERB(ibv_create_qp)(memory.domain.get(), &shape), VERB(ibv_destroy_qp)};
    if (!pair_) return check(errno);
    return change({.qp_state = IBV_QPS_INIT,
                   .qp_access_flags = is_source ? unsigned{IBV_ACCESS_REMOTE_READ} : 0U,
                   .pkey_index = port_.partition_index,
                   .port_num = static_cast<std::uint8_t>(port_.gid.port_num)},
                  IBV_QP_ACCESS_FLAGS | IBV_QP_PKEY_INDEX | IBV_QP_PORT) &&
           std::ranges::all_of(inbox_, [&](const Note& place) { return await_note(place); });
  }

  [[nodiscard]] wire::CardAddress address() const {
    return {std::to_array(port_.gid.gid.raw), pair_->qp_num, first_packet_, port_.attributes.lid,
            static_cast<std::uint16_t>(port_.attributes.active_mtu)};
  }

  [[nodiscard]] bool connect(const wire::CardAddress& peer) {
    // Every card can serve so many reads at once. Further ones wait in its queue.
    constexpr std::uint8_t reads_at_once = 4;
    const ibv_ah_attr path{
        .grh = {.dgid = std::bit_cast<ibv_gid>(peer.gid),
                .sgid_index = static_cast<std::uint8_t>(port_.gid.gid_index),
                .hop_limit = 64},
        .dlid = peer.lid,
        .is_global = static_cast<std::uint8_t>(port_.gid.gid_type != IBV_GID_TYPE_IB),
        .port_num = static_cast<std::uint8_t>(port_.gid.port_num)};
    // In the standard's codes, a note that finds no room is repeated every 0.64 ms without end, and
    // a lost packet six times in half a second. The core then connects anew, and fetches again.
    return change({.qp_state = IBV_QPS_RTR,
                   .path_mtu = static_cast<ibv_mtu>(std::min(address().mtu, peer.mtu)),
                   .rq_psn = peer.first_packet,
                   .dest_qp_num = peer.queue_pair,
                   .ah_attr = path,
                   .max_dest_rd_atomic = reads_at_once,
                   .min_rnr_timer = 12},
                  IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN |
                      IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER) &&
           change({.qp_state = IBV_QPS_RTS,
                   .sq_psn = first_packet_,
                   .max_rd_atomic = reads_at_once,
                   .timeout = 14,
                   .retry_cnt = 6,
                   .rnr_retry = 7},
                  IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_SQ_PSN |
                      IBV_QP_MAX_QP_RD_ATOMIC);
  }

  /// The note is copied at once. A few ask for a completion, which frees the places of all before.
  [[nodiscard]] bool send(ByteView note) {
    ibv_sge part = part_of(note, 0);
    const unsigned reports = ++notes_sent_ % window == 0 ? unsigned{IBV_SEND_SIGNALED} : 0U;
    return post({.sg_list = &part,
                 .num_sge = note.empty() ? 0 : 1,
                 .opcode = IBV_WR_SEND,
                 .send_flags = IBV_SEND_INLINE | reports});
  }

  /// Reads end in the order in which they were posted.
  [[nodiscard]] bool read(const wire::Offer& offer, std::span<const Pinned> into) {
    absl::InlinedVector<ibv_sge, most_parts> parts;
    for (const Pinned& part : into) parts.push_back(part_of(part.bytes, part.registration->lkey));
    return post({.sg_list = parts.data(),
                 .num_sge = static_cast<int>(parts.size()),
                 .opcode = IBV_WR_RDMA_READ,
                 .send_flags = IBV_SEND_SIGNALED,
                 .wr = {.rdma = {offer.address, offer.key}}});
  }

  /// A note lasts until the next call. After `nothing`, the doorbell turns readable for the next.
  std::pair<Found, ByteView> poll() {
    for (bool is_armed = false;;) {
      ibv_wc done{};
      const int count = ibv_poll_cq(queue_.get(), 1, &done);
      if (count < 0 || done.status != IBV_WC_SUCCESS) {
        warn_of(VERB(ibv_wc_status_str)(count < 0 ? IBV_WC_GENERAL_ERR : done.status));
        break;
      }
      if (count == 0) {
        // What comes before the doorbell is armed doesn't ring it, so there is one more look.
        if (std::exchange(is_armed, true)) return {Found::nothing, {}};
        ibv_cq* rung = nullptr;
        for (void* owner = nullptr; VERB(ibv_get_cq_event)(channel_.get(), &rung, &owner) == 0;)
          VERB(ibv_ack_cq_events)(rung, 1);
        if (!check(ibv_req_notify_cq(queue_.get(), 0))) break;
      } else if (done.opcode == IBV_WC_RDMA_READ) {
        return {Found::read, {}};
      } else if (done.opcode == IBV_WC_RECV) {
        last_note_ = inbox_.at(done.wr_id);
        if (!await_note(inbox_.at(done.wr_id))) break;
        return {Found::note, ByteView{last_note_}.first(done.byte_len)};
      }
    }
    return {Found::failure, {}};
  }
  [[nodiscard]] const Descriptor& doorbell() const { return doorbell_; }

 private:
  using Note = std::array<std::byte, sizeof(wire::Sealed<wire::SliceHeader>)>;
  static constexpr std::uint32_t inbox_notes = 2 * window;
  static constexpr std::uint32_t send_depth = 8 * window;
  /// A piece lies in two megabytes at most.
  static constexpr std::uint32_t most_parts = 2;

  /// A lasting fault would repeat without end, so only the first few are told.
  static void warn_of(std::string_view trouble) {
    static std::atomic<std::uint64_t> count = 0;
    if (count++ < 3) os::warn(fmt::format("a queue pair of the card has failed: {}", trouble));
  }
  static bool check(int error) {
    if (error != 0) warn_of(std::generic_category().message(error));
    return error == 0;
  }
  static ibv_sge part_of(ByteView bytes, std::uint32_t key) {
    return {std::bit_cast<std::uintptr_t>(bytes.data()), static_cast<unsigned>(bytes.size()), key};
  }

  bool change(ibv_qp_attr attributes, int which) {
    return check(VERB(ibv_modify_qp)(pair_.get(), &attributes, IBV_QP_STATE | which));
  }
  bool post(ibv_send_wr request) {
    ibv_send_wr* refused = nullptr;
    return check(ibv_post_send(pair_.get(), &request, &refused));
  }
  bool await_note(const Note& place) {
    ibv_sge part = part_of(place, inbox_registration_->lkey);
    ibv_recv_wr request{static_cast<std::uint64_t>(&place - inbox_.data()), nullptr, &part, 1};
    ibv_recv_wr* refused = nullptr;
    return check(ibv_post_recv(pair_.get(), &request, &refused));
  }

  const CardPort& port_;
  /// It is random, so that a packet of an earlier pair with the same number is refused.
  const std::uint32_t first_packet_ = random_value<std::uint32_t>() % (1U << 24);
  std::array<Note, inbox_notes> inbox_{};
  Note last_note_{};
  std::uint64_t notes_sent_ = 0;
  Owned<ibv_mr> inbox_registration_;
  Owned<ibv_comp_channel> channel_;
  Descriptor doorbell_;  ///< The channel owns it.
  Owned<ibv_cq> queue_;
  Owned<ibv_qp> pair_;
};

}  // namespace orrery::net
