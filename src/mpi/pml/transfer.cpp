#include "mpi/pml/transfer.hpp"

namespace orrery::mpi::pml {
namespace {

/// A shorter message is packed sooner here than by the library, and may then take a quicker path.
constexpr std::size_t shortest_strided = 1 << 20;

int error_for(Cause cause) {
  switch (cause) {
    case Cause::none:
    case Cause::cancelled: return MPI_SUCCESS;
    case Cause::truncated: return MPI_ERR_TRUNCATE;
    case Cause::bad_buffer: return MPI_ERR_BUFFER;
    case Cause::try_again:
    case Cause::system: return MPI_ERR_NO_MEM;
    default: return error_of_loss;
  }
}

int error_of_collective(const Error& error) {
  if (error.cause != Cause::bad_argument) return error_for(error.cause);
  opal_output(0, "orrery: %s", error.message().c_str());
  return MPI_ERR_ARG;
}

bool is_refused(Request& request, Cause cause) {
  return request.refused() && request.wait().error().cause == cause;
}

/// A program has many more requests at a time than `malloc` keeps at hand. So one that has no
/// threads keeps the memory of some transfers here.
std::array<void*, 1024> spare_memory;
std::size_t spare_count = 0;

}  // namespace

void describe(ompi_status_public_t& status, const Completion& message) {
  status.MPI_SOURCE = message.peer.value;
  status.MPI_TAG = static_cast<std::int32_t>(message.tag.value);
  status._cancelled = 0;
  status._ucount = message.length;
}

// NOLINTNEXTLINE(*-member-init): Open MPI's own constructor fills in the base.
Transfer::Transfer(const Call& call, bool persistent)
    : call_(call), payload_(call.buffer, call.count, call.type) {
  OBJ_CONSTRUCT(static_cast<ompi_request_t*>(this), ompi_request_t);
  OMPI_REQUEST_INIT(this, persistent);
  req_type = OMPI_REQUEST_PML;
  req_mpi_object.comm = call.comm;
  req_status = ompi_status_empty;
  OBJ_RETAIN(call.comm);
}

Transfer::~Transfer() {
  MPI_Comm comm = call_.comm;
  OBJ_DESTRUCT(static_cast<ompi_request_t*>(this));
  OBJ_RELEASE(comm);
}

void* Transfer::operator new(std::size_t length) {
  return spare_count > 0 ? spare_memory[--spare_count] : ::operator new(length);
}

void Transfer::operator delete(void* memory) {
  if (opal_using_threads() || spare_count == spare_memory.size()) return ::operator delete(memory);
  spare_memory[spare_count++] = memory;
}

void Transfer::let_go() {
  if (add_holders(-1) == 1) delete this;
}

void Transfer::disown() {
  owned_.store(false, std::memory_order_relaxed);
  OMPI_REQUEST_FINI(this);
  let_go();
}

bool Transfer::needs_carrier() const {
  return call_.kind == Call::Kind::buffered_send;
}

void Transfer::activate() {
  if (req_persistent)
    static_cast<void>(__atomic_exchange_n(&req_complete, REQUEST_PENDING, __ATOMIC_ACQUIRE));
  req_state = OMPI_REQUEST_ACTIVE;
  cancelling_ = rejected_ = false;
  req_status = {sending() ? call_.comm->c_my_rank : call_.peer, call_.tag, MPI_SUCCESS, 0,
                sending() ? payload_.length() : 0};
}

bool Transfer::prepare() {
  const bool buffered = call_.kind == Call::Kind::buffered_send && payload_.length() > 0;
  if (payload_.contiguous() && !buffered) {
    bytes_ = payload_.in_place();
    return true;
  }
  if (!buffered && !strided_ && payload_.length() >= shortest_strided)
    strided_ = Strided::of(const_cast<void*>(call_.buffer), call_.count, call_.type);
  const bool attached = buffered && payload_.length() > longest_buffer_only;
  if (strided_ || stage(attached)) return true;
  req_status.MPI_ERROR = attached ? MPI_ERR_BUFFER : MPI_ERR_NO_MEM;
  return false;
}

bool Transfer::stage(bool in_attached_buffer) {
  const auto copy = in_attached_buffer ? payload_.stage_in_attached_buffer() : payload_.stage();
  if (!copy) return false;
  bytes_ = *copy;
  strided_.reset();
  if (sending()) payload_.pack();
  return true;
}

void Transfer::complete() {
  payload_.unstage();
  Sleeper* sleeper = is_of_schedule(call_.tag) && is_decided_.exchange(true) ? sleeper_ : nullptr;
  mark_ended(this);
  if (sleeper != nullptr) sleeper->wake();
}

bool Transfer::wake_at_end(Sleeper& sleeper) {
  sleeper_ = &sleeper;
  return !is_decided_.exchange(true);
}

bool Transfer::try_to_attend() {
  auto expected = Attendance::unattended;
  if (opal_using_threads())
    return attendance_.compare_exchange_strong(expected, Attendance::attended);
  return attendance_ == expected && (stand(Attendance::attended), true);
}

bool Transfer::try_to_announce() {
  if (!try_to_attend()) return false;
  native_.announce(cookie_);
  leave_alone();
  return true;
}

void Transfer::enter(std::uint32_t cookie, std::uint64_t serial) {
  stand(Attendance::attended);
  cookie_ = cookie;
  serial_ = call_.kind == Call::Kind::synchronous_send ? serial | synchronous_bit : serial;
  serial_ |= communicator().stamp_for(call_.tag);
}

Transfer::Posted Transfer::post() {
  if (receiving()) {
    post_receive();
  } else if (sending() && post_send()) {
    return Posted::ended;
  }
  if (is_message() && is_refused(native_, Cause::try_again)) return Posted::no_room;
  if (native_.refused() && settle()) return Posted::ended;
  return Posted::under_way;
}

/// Programs pass counts that go beyond their buffers, when they know that the message is shorter.
/// The library looks at the start of a buffer before it knows that.
/// Nor does it store into blocks that overlap, which Open MPI lets pass.
void Transfer::post_receive() {
  native_ = receive();
  const bool is_unfit =
      is_refused(native_, Cause::bad_buffer) || is_refused(native_, Cause::bad_argument);
  if (is_unfit && (strided_ || !claim_) && stage(false)) native_ = receive();
  if (claim_ && !is_refused(native_, Cause::try_again)) claim_.reset();
}

Request Transfer::receive() {
  if (claim_ && strided_) return receive_strided(*claim_, strided_->array, strided_->layout);
  if (claim_) {
    const std::size_t length = std::min<std::size_t>(bytes_.size(), claim_->message().length);
    return std::move(*claim_).receive(bytes_.first(length));
  }
  const Group& group = communicator().group();
  const Rank from = source_of(call_.peer);
  const TagFilter filter = communicator().filter_for(call_.tag);
  return strided_ ? receive_strided(group, from, filter, strided_->array, strided_->layout)
                  : group.receive(from, filter, bytes_);
}

bool Transfer::post_send() {
  const Group& group = communicator().group();
  const Rank to{call_.peer};
  const Tag tag = communicator().tag_for(call_.tag);
  const SendOptions options{.immediate = serial_};
  const bool is_synchronous = (serial_ & synchronous_bit) != 0;
  if (strided_) {
    const auto send = is_synchronous ? send_synchronous_strided : send_strided;
    native_ = send(group, to, tag, strided_->array, strided_->layout, options);
    return false;
  }
  const ConstBytes data = bytes_;
  if (is_synchronous) {
    native_ = group.send_synchronous(to, tag, data, options);
    return false;
  }
  if (is_buffer_only(call_, data.size()) &&
      group.send_buffered(to, tag, data, {.immediate = serial_ & stamp_mask}))
    return true;
  native_ = group.send(to, tag, data, options);
  return false;
}

void Transfer::cancel() {
  cancelling_ = true;
  native_.cancel();
}

bool Transfer::wait(Timeout timeout) {
  const Result<Completion> outcome = native_.wait(timeout);
  return outcome || outcome.error().cause != Cause::timed_out;
}

bool Transfer::settle() {
  if (!native_.test()) return false;
  const Result<Completion> outcome = native_.wait();
  if (!is_message()) {
    if (!outcome) culprit_ = outcome.error().peer;
    abandon(outcome ? MPI_SUCCESS : error_of_collective(outcome.error()));
    return true;
  }
  const Cause cause = outcome ? Cause::none : outcome.error().cause;
  native_ = {};
  // A send also ends so if its message is dropped at the other end, and a receive for a loss.
  const bool dropped = cause == Cause::cancelled && !cancelling_;
  req_status.MPI_ERROR = dropped ? error_of_loss : error_for(cause);
  req_status._cancelled = cause == Cause::cancelled && !dropped ? 1 : 0;
  // The answer to a send that was received comes ahead of the news of its receiver's leave.
  rejected_ = cause == Cause::peer_left && names_a_rank(call_.peer, call_.tag) &&
              (sending() || outcome.error().matched.peer == no_rank);
  if (cancelling_) cancel_if_rejected();
  if (sending() || (!outcome && cause != Cause::truncated)) return true;
  const Completion& message = outcome ? *outcome : outcome.error().matched;
  if (is_stamped(call_.tag) && ((message.immediate ^ serial_) & stamp_mask) != 0) {
    opal_output(0, "orrery: the members' counts differ in a collective, or have in an earlier one");
    req_status.MPI_ERROR = MPI_ERR_ARG;
  }
  describe(req_status, message);
  req_status._ucount = std::min(req_status._ucount, payload_.length());
  payload_.unpack(req_status._ucount);
  return true;
}

void Transfer::take_rejection(int error) {
  abandon(call_.kind == Call::Kind::synchronous_send && !cancelling_ ? error : MPI_SUCCESS);
  rejected_ = true;
  if (cancelling_) cancel_if_rejected();
}

/// Its error counts as the report of a loss only once the program has been given it.
void Transfer::cancel_if_rejected() {
  if (!rejected_) return;
  req_status.MPI_ERROR = MPI_SUCCESS;
  req_status._cancelled = 1;
}

void Transfer::abandon(int error) {
  native_ = {};
  claim_.reset();
  req_status.MPI_ERROR = error;
}

}  // namespace orrery::mpi::pml
