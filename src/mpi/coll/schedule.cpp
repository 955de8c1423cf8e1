#include "mpi/coll/schedule.hpp"

#include <algorithm>
#include <climits>

#include "base/invariant.hpp"
#include "mpi/coll/module.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/pml/calls.hpp"
#include "mpi/pml/waiter.hpp"

namespace orrery::mpi::coll {
namespace {

/// Open MPI sets these tags aside for a vendor's library of collectives, whose place this takes.
constexpr int shared_tag = MCA_COLL_BASE_TAG_HCOLL_BASE;
/// It must be one of those that get a stamp.
constexpr int blocking_tag = MCA_COLL_BASE_TAG_ALLTOALLW;
constexpr std::uint32_t reserved_tag_count = 1U << 28;

constexpr std::size_t usual_steps = 16;

/// The memory that a block takes, relative to its buffer.
struct Span {
  std::ptrdiff_t start;
  std::ptrdiff_t bytes;
};

/// An operator may treat an item as a struct. So this keeps the buffer's alignment, and leaves room
/// for padding after the last item.
Span span_of(const Block& block) {
  constexpr std::ptrdiff_t alignment = 64;
  // The bounds of an empty datatype mean nothing.
  if (block.is_empty()) return {0, 0};
  const opal_datatype_t& type = block.type->super;
  const auto last = (static_cast<std::ptrdiff_t>(block.count) - 1) * extent_of(block.type);
  const std::ptrdiff_t start = (type.true_lb + std::min<std::ptrdiff_t>(last, 0)) & -alignment;
  const std::ptrdiff_t end = (type.true_ub + std::max<std::ptrdiff_t>(last, 0)) & -alignment;
  return {start, end + 2 * alignment - start};
}

/// The program's buffer and type for an empty block may be anything.
Block as_message(const Block& block) {
  return block.is_empty() ? Block() : block;
}

int apply(const Block& left, const Block& right, MPI_Op op) {
  const Table& local = *MPI_COMM_SELF->c_coll;
  for (std::size_t done = 0; done < left.count; done += INT_MAX) {
    const int count = static_cast<int>(std::min<std::size_t>(left.count - done, INT_MAX));
    const int error =
        local.coll_reduce_local(left.items(done, count).buffer, right.items(done, count).buffer,
                                count, left.type, op, local.coll_reduce_local_module);
    if (error != MPI_SUCCESS) return error;
  }
  return MPI_SUCCESS;
}

}  // namespace

bool has_roll_call(MPI_Comm comm, bool is_blocking) {
  return OMPI_COMM_IS_INTRA(comm) && (is_blocking || Supervisor::instance == nullptr);
}

Schedule::Schedule(MPI_Comm comm, Mode mode)
    : comm_(comm),
      local_comm_(OMPI_COMM_IS_INTER(comm) ? comm->c_local_comm : comm),
      mode_(mode),
      keeps_empty_blocks_(OMPI_COMM_IS_INTER(comm) || Supervisor::instance != nullptr) {
  if (mode != Mode::blocking) steps_.reserve(usual_steps);
  posted_.reserve(usual_steps);
  retain(comm);
  if (local_comm_ == comm) return;
  retained_.push_back(reinterpret_cast<opal_object_t*>(local_comm_));
  OBJ_RETAIN(local_comm_);
}

Schedule::~Schedule() {
  for (opal_object_t* object : retained_) OBJ_RELEASE(object);
}

bool Schedule::can_run() const {
  return pml::Messenger::instance != nullptr && OMPI_COMM_IS_INTRA(comm_) &&
         (mode_ != Mode::persistent || pml::Communicator::of(comm_)->has_spare_context());
}

/// The members may start their persistent collectives in different orders.
Channel Schedule::ordered_channel() {
  return mode_ == Mode::nonblocking ? Channel{comm_, shared_tag} : reserve_channel(comm_);
}

/// A blocking collective ends before the next begins, so all its messages are in order.
Channel Schedule::reserve_channel(MPI_Comm comm, int root) {
  if (mode_ == Mode::blocking) return {comm, blocking_tag};
  const auto number = static_cast<int>(Module::of(comm).reserved_tags[root]++ % reserved_tag_count);
  return {comm, shared_tag - 2 * number - (root == MPI_UNDEFINED ? 1 : 2)};
}

Block Schedule::scratch(std::size_t bytes) {
  char* memory = scratch_.emplace_back(allocate(bytes)).get();
  if (memory == nullptr) fail_for_good(MPI_ERR_NO_MEM);
  return {memory, bytes, MPI_BYTE};
}

Block Schedule::scratch_like(const Block& block) {
  const Span span = span_of(block);
  return {place(scratch(span.bytes).buffer, -span.start), block.count, block.type};
}

std::vector<Block> Schedule::scratches_like(const Block& block, int how_many) {
  const Span span = span_of(block);
  const void* memory = scratch(how_many * span.bytes).buffer;
  std::vector<Block> blocks(how_many, block);
  for (int index = 0; index < how_many; ++index) {
    blocks[index].buffer = place(memory, index * span.bytes - span.start);
  }
  return blocks;
}

void Schedule::send(const Block& from, int to, Channel channel) {
  add({.kind = Step::Kind::send, .peer = to, .from = as_message(from), .channel = channel});
}

void Schedule::receive(const Block& to, int from, Channel channel) {
  add({.kind = Step::Kind::receive, .peer = from, .to = as_message(to), .channel = channel});
}

void Schedule::receive_at_most(const Block& to, int from, Channel channel) {
  add({.kind = Step::Kind::receive_at_most, .peer = from, .to = to, .channel = channel});
}

void Schedule::copy(const Block& from, const Block& to) {
  add({.kind = Step::Kind::copy, .from = from, .to = to});
}

void Schedule::reduce(const Block& left, const Block& right, MPI_Op op) {
  if (left.is_empty()) return;
  retain(op);
  add({.kind = Step::Kind::reduce, .from = left, .to = right, .op = op});
}

void Schedule::run(std::function<Request(const Group&)> start) {
  run_beside(std::move(start));
  wait();
}

void Schedule::run_beside(std::function<Request(const Group&)> start) {
  ORRERY_INVARIANT(!start_);
  start_ = std::move(start);
  if (mode_ == Mode::persistent) move_to_own_group();
  add({.kind = Step::Kind::run});
}

void Schedule::settle_tally(std::uint64_t tally) {
  tally_ = tally;
  run_beside([this](const Group& group) {
    return group.start_allreduce(Bytes(&tally_, sizeof(tally_)), Bytes(&balance_, sizeof(balance_)),
                                 operator_for<std::uint64_t>(Reduction::bitwise_xor));
  });
  add({.kind = Step::Kind::balance});
}

int Schedule::judge_balance() const {
  if (const int error = awaited()->req_status.MPI_ERROR; error != MPI_SUCCESS) return error;
  return balance_ == 0 ? MPI_SUCCESS : MPI_ERR_ARG;
}

void Schedule::move_to_own_group() {
  pml::Communicator& home = *pml::Communicator::of(comm_);
  const Result<Group> own = home.group().with_context(home.take_spare_context());
  if (!own)
    return fail_for_good(own.error().cause == Cause::system ? MPI_ERR_NO_MEM : pml::error_of_loss);
  start_ = [start = std::move(start_), group = *own](const Group&) { return start(group); };
}

void Schedule::fail_for_good(int error) {
  lasting_error_ = error;
  if (mode_ == Mode::blocking) note(error);
}

void Schedule::wait() {
  add({.kind = Step::Kind::wait});
}

void Schedule::add(const Step& step) {
  if (mode_ == Mode::blocking) {
    if (step.kind == Step::Kind::wait) finish();
    if (step.kind == Step::Kind::balance && !has_failed()) pml::wait_until_ended(awaited());
    if (!has_failed()) note(take(step));
    return;
  }
  for (MPI_Datatype type : {step.from.type, step.to.type}) {
    if (!ompi_datatype_is_predefined(type)) retain(type);
  }
  steps_.push_back(step);
}

void Schedule::retain(void* object) {
  if (mode_ == Mode::blocking) return;
  retained_.push_back(static_cast<opal_object_t*>(object));
  OBJ_RETAIN(object);
}

void Schedule::rewind() {
  ORRERY_INVARIANT(mode_ != Mode::blocking);
  next_ = 0;
  error_ = MPI_SUCCESS;
  note(lasting_error_);
}

bool Schedule::advance() {
  for (; next_ < steps_.size() && !has_failed(); ++next_) {
    if (steps_[next_].kind == Step::Kind::wait && !reap()) return false;
    if (steps_[next_].kind == Step::Kind::balance && !has_ended(awaited())) return false;
    note(take(steps_[next_]));
  }
  return reap();
}

int Schedule::finish() {
  while (!reap()) pml::wait_until_ended(awaited());
  return error_;
}

int Schedule::take(const Step& step) {
  const auto& [kind, peer, from, to, channel, op] = step;
  MPI_Request request = nullptr;
  int error = MPI_SUCCESS;
  switch (kind) {
    case Step::Kind::send:
      error = mca_pml.pml_isend(from.buffer, from.count, from.type, peer, channel.tag,
                                MCA_PML_BASE_SEND_STANDARD, channel.comm, &request);
      break;
    case Step::Kind::receive:
    case Step::Kind::receive_at_most:
      error = mca_pml.pml_irecv(to.buffer, to.count, to.type, peer, channel.tag, channel.comm,
                                &request);
      break;
    case Step::Kind::run:
      // The tag only tells the messenger whether the progress loop must hear of the end.
      request = pml::begin_collective(
          comm_, mode_ == Mode::blocking ? pml::some_collective_tag : shared_tag, start_);
      break;
    case Step::Kind::copy: return coll::copy(from, to);
    case Step::Kind::reduce: return apply(from, to, op);
    case Step::Kind::balance: return judge_balance();
    case Step::Kind::wait: return MPI_SUCCESS;
  }
  if (error == MPI_SUCCESS)
    posted_.push_back({request, kind == Step::Kind::receive && !to.is_empty()});
  return error;
}

bool Schedule::reap() {
  for (; !posted_.empty() && has_ended(awaited()); posted_.pop_back()) {
    auto& [request, needs_data] = posted_.back();
    note(request->req_status.MPI_ERROR);
    if (needs_data && request->req_status._ucount == 0) note_missing_data();
    ompi_request_free(&request);
  }
  return posted_.empty();
}

/// The other members must not wait for the steps that are left out.
void Schedule::note(int error) {
  if (error == MPI_SUCCESS || has_failed()) return;
  error_ = error;
  if (has_failed() && pml::Messenger::instance != nullptr)
    pml::Messenger::instance->revoke_collectives(comm_, error);
}

void Schedule::note_missing_data() {
  if (has_failed()) return;
  note(MPI_ERR_ARG);
  if (Supervisor::instance != nullptr) Supervisor::instance->note_difference(comm_, is_blocking());
}

}  // namespace orrery::mpi::coll
