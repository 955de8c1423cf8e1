// The passive side: answers fetches and one-sided operations, with no help from any rank.
//
// While a rank's memory is held up, all that needs it is refused with `try_again`, and the other
// agent asks again, when the Rota invites it or at its tick. Only the access whose copy began the
// holdup is answered late, and those from afar that find a place in the WaitingRoom.
#pragma once

#include "core/batch_limit.hpp"
#include "core/message/answer_queue.hpp"
#include "core/message/collection_window.hpp"
#include "core/message/receiver.hpp"
#include "core/pacing/egress_scheduler.hpp"
#include "core/transfer/puller.hpp"
#include "core/transfer/waiting_room.hpp"

namespace orrery::core {

class Responder {
 public:
  /// Slices that one machine may have asked for and not got. Its congestion window keeps it far
  /// below this, so passing it breaks the protocol.
  static constexpr std::size_t slice_limit = std::size_t{1} << 20;

  Responder(Environment& environment, Directory& directory, Links& links, Endpoints& endpoints,
            PinCache& pins, Regions& regions, Sender& sender, EgressScheduler& egress,
            Puller& puller, Receiver& receiver, Rota& rota);

  /// Each is false if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::FetchFrame& frame);
  bool receive(Machine& machine, const wire::AccessFrame& frame, ByteView payload);

  /// Answers the fetches that there is now room for, and the accesses whose turn has come.
  void flush();
  /// Whether `flush` has left some of those for want of time.
  [[nodiscard]] bool waits_for_next_round() const { return out_of_time_; }
  /// The link to this machine is lost.
  void abort(const Machine& machine);

  void sent(wire::MachineId machine, std::uint64_t slice_ack);
  /// The session's holdup has ended.
  void answer_late(SessionId session, bool succeeded, ByteView bytes_read);
  void forget_late_answers(const Machine& machine);
  /// The host has dropped this machine's slices.
  void interrupt(wire::MachineId machine);
  /// Adds the machines whose lanes have yet to read a slice of the endpoint's memory.
  void collect_readers(const Endpoint& endpoint, std::set<wire::MachineId>& machines) const;

 private:
  /// Memory that is kept valid for a slice: part of a parked operation's buffer, or of a region.
  struct Source {
    SessionId session;
    wire::Extent memory;
    PoolIndex operation = no_index;
    Key key;
    bool pinned = false;
  };

  struct Arrival {
    wire::AccessFrame frame;
    ByteView payload;
    wire::SequenceNumber sequence;
  };

  /// An access whose copy is still under way. It holds its region.
  struct LateAnswer {
    Machine* machine;  ///< Null once the link has been lost.
    wire::FinishFrame answer;
    Key key;
    std::optional<std::uint64_t> atomic_address;
  };

  bool answer_in_turn(Machine& machine, const wire::FetchFrame& frame);
  bool answer_waiting(BatchLimit& batch_limit);
  void answer(Machine& machine, AnswerQueue& queue, const wire::FetchFrame& frame);
  void serve(Machine& machine, const wire::FetchFrame& frame);
  [[nodiscard]] Rota::Party party_of(const Machine& machine, const wire::FetchFrame& frame,
                                     SessionId session) const;
  tl::expected<Source, Cause> borrow(Machine& machine, const wire::FetchFrame& frame);
  void give_back(const Source& source);
  void send_on_lane(Machine& machine, const wire::FetchFrame& frame, Source source);
  /// The cause, if nothing has been answered yet.
  std::optional<Cause> perform(Machine& machine, const wire::AccessFrame& frame, ByteView payload);
  void finish(Machine& machine, wire::SequenceNumber sequence, std::optional<Cause> cause);
  tl::expected<wire::Extent, Cause> locate(const Machine& machine, Endpoint& owner,
                                           const wire::AccessFrame& frame);
  bool keep(const Machine& machine, Endpoint& owner, const wire::AccessFrame& frame,
            ByteView payload);
  std::optional<WaitingRoom::Standing> standing_of(const Machine& machine, Endpoint& owner,
                                                   const wire::AccessFrame& frame);
  bool resume(Machine& machine, const WaitingRoom::Waiter& waiter);
  std::optional<Cause> take_turn(Machine& machine, Endpoint& owner, wire::Extent memory,
                                 const Arrival& access);
  std::optional<Cause> touch_context(Machine& machine, Endpoint& owner,
                                     const wire::AccessFrame& frame);
  std::optional<Cause> touch(Machine& machine, Endpoint& owner, wire::Extent memory,
                             const Arrival& access);
  std::optional<Cause> apply_atomic(Machine& machine, Endpoint& owner, wire::Extent memory,
                                    const wire::AccessFrame& frame, wire::FinishFrame answer);
  /// For a copy that has not succeeded.
  std::optional<Cause> fail_or_await(SessionId session, const LateAnswer& late);
  std::optional<Cause> fail_or_await_store(Endpoint& owner, wire::Slot origin,
                                           const LateAnswer& late);
  [[nodiscard]] bool may_overlap_late_atomic(SessionId session, std::uint64_t address) const;

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
  PinCache& pins_;
  Regions& regions_;
  Sender& sender_;
  EgressScheduler& egress_;
  Puller& puller_;
  Receiver& receiver_;
  Rota& rota_;
  std::map<wire::MachineId, std::map<std::uint64_t, Source>> on_lanes_;  ///< By slice ACK.
  std::map<SessionId, LateAnswer> late_answers_;
  WaitingRoom waiting_room_;
  CollectionWindow collections_;
  std::map<wire::MachineId, AnswerQueue> answers_;
  std::deque<Machine*> listed_;  ///< Those with fetches in `answers_`, in the order of their turns.
  bool out_of_time_ = false;
  std::uint64_t last_slice_ack_ = 0;
};

}  // namespace orrery::core
