// window_random SEED WINDOWS: random accesses, in every kind of window and epoch. Every rank throws
// the same dice, and keeps a model of all the windows' memory, against which it checks its own.
#include <deque>
#include <string>

#include "mpi/osc/random_types.hpp"

namespace orrery::test {
namespace {

enum class Epoch { fence, post_and_start, exclusive_locks, shared_locks, lock_all };
enum class Call { put, get, accumulate, get_accumulate, fetch_and_op, compare_and_swap };

/// Each rank's memory has a stripe for each origin, and a last one to which all of them add.
template <typename Value>
class Trial {
 public:
  Trial(Dice& dice, MPI_Datatype element)
      : dice_(dice),
        element_(element),
        stripe_(dice.one_in(4) ? 240'000 / size : 300),
        flavor_(dice.between(0, 3)),
        model_(size, std::vector<Value>(stripe_ * (size + 1))) {
    for (std::vector<Value>& memory : model_)
      std::ranges::generate(memory, [&] { return dice.bits(); });
    create();
    for (int round = 0; round < 6; ++round) run_epoch(static_cast<Epoch>(dice.between(0, 4)));
    if (flavor_ == dynamic) MPI_Win_detach(window_, memory_);
    MPI_Win_free(&window_);
  }

 private:
  enum { created, allocated, dynamic, shared };

  struct Operation {
    Call call;
    int target;
    MPI_Op op;
    bool with_request;
    Shape there, here;
    long start;  ///< Where the target's type begins, in elements.
    std::vector<Value> operand, result, right_result;
    Value expected;
  };

  /// Ranks differ in their unit.
  static int unit_of(int target) { return target % 2 == 0 ? sizeof(Value) : 1; }

  void create() {
    const MPI_Aint length = model_[rank].size() * sizeof(Value);
    MPI_Comm machine;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
    int neighbours = 0;
    MPI_Comm_size(machine, &neighbours);
    MPI_Comm_free(&machine);
    if (flavor_ == shared && neighbours < size) flavor_ = allocated;
    own_.resize(model_[rank].size());
    memory_ = own_.data();
    if (flavor_ == created) {
      MPI_Win_create(memory_, length, unit_of(rank), MPI_INFO_NULL, MPI_COMM_WORLD, &window_);
    } else if (flavor_ == dynamic) {
      MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window_);
      MPI_Win_attach(window_, memory_, length);
    } else {
      (flavor_ == shared ? MPI_Win_allocate_shared : MPI_Win_allocate)(
          length, unit_of(rank), MPI_INFO_NULL, MPI_COMM_WORLD, &memory_, &window_);
    }
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window_);
    std::ranges::copy(model_[rank], memory_);
    MPI_Win_unlock(rank, window_);
    MPI_Aint address = 0;
    MPI_Get_address(memory_, &address);
    addresses_.resize(size);
    MPI_Allgather(&address, 1, MPI_AINT, addresses_.data(), 1, MPI_AINT, MPI_COMM_WORLD);
  }

  static Value combine(MPI_Op op, Value old, Value operand) {
    if (op == MPI_SUM) return old + operand;
    if (op == MPI_PROD) return std::uint64_t{old} * operand;
    if (op == MPI_MAX) return std::max(old, operand);
    if (op == MPI_MIN) return std::min(old, operand);
    if (op == MPI_BXOR) return old ^ operand;
    if (op == MPI_BOR) return old | operand;
    return op == MPI_REPLACE ? operand : old;
  }

  /// Makes up an operation within one stripe, and carries it out in the model.
  Operation invent(ShapeMaker& maker, Call call, MPI_Op op, int target, int stripe) {
    const bool single = call == Call::fetch_and_op || call == Call::compare_and_swap;
    Operation made{call, target, op, dice_.one_in(3)};
    made.there = single ? Shape{element_, 1, {0}} : maker.any(stripe_);
    made.here = single ? made.there : maker.like(made.there);
    made.start =
        stripe * stripe_ + dice_.between(0, stripe_ - made.there.span()) - made.there.lowest();
    if (made.start < 0) return invent(maker, call, op, target, stripe);
    made.operand.resize(made.here.span() + 1);
    std::ranges::generate(made.operand, [&] { return dice_.bits(); });
    made.result = made.right_result = made.operand;
    const long lowest = made.here.lowest();
    for (std::size_t index = 0; index < made.there.places.size(); ++index) {
      Value& value = model_[target][made.start + made.there.places[index]];
      const long at = made.here.places[index] - lowest;
      if (call != Call::put && call != Call::accumulate) made.right_result[at] = value;
      made.expected = call == Call::compare_and_swap && dice_.one_in(2) ? value + 1 : value;
      if (made.expected == value) value = combine(op, value, made.operand[at]);
    }
    return made;
  }

  /// A put or a get is alone in its stripe. Accumulates overlap, and so test their order.
  void invent_accesses(ShapeMaker& maker, int origin, int target, std::deque<Operation>& own) {
    const auto add = [&](Call call, MPI_Op op, int stripe) {
      Operation made = invent(maker, call, op, target, stripe);
      if (origin == rank) own.push_back(std::move(made));
    };
    if (dice_.one_in(2)) add(Call::accumulate, MPI_SUM, size);
    if (dice_.one_in(4)) return add(Call::put, MPI_REPLACE, origin);
    if (dice_.one_in(3)) return add(Call::get, MPI_NO_OP, origin);
    const MPI_Op ops[]{MPI_SUM,  MPI_PROD, MPI_MAX,     MPI_MIN,
                       MPI_BXOR, MPI_BOR,  MPI_REPLACE, MPI_NO_OP};
    for (int count = dice_.between(1, 4); count > 0; --count) {
      const auto call = static_cast<Call>(dice_.between(2, 5));
      const MPI_Op op = ops[dice_.between(0, call == Call::accumulate ? 6 : 7)];
      add(call, call == Call::compare_and_swap ? MPI_REPLACE : op, origin);
    }
  }

  void issue(Operation& each, MPI_Request* request) {
    const MPI_Aint bytes = each.start * static_cast<long>(sizeof(Value));
    const int to = each.target;
    const MPI_Aint at = flavor_ == dynamic ? addresses_[to] + bytes : bytes / unit_of(to);
    const auto base_of = [&](std::vector<Value>& buffer) {
      return reinterpret_cast<void*>(reinterpret_cast<std::uintptr_t>(buffer.data()) -
                                     each.here.lowest() * sizeof(Value));
    };
    void* operand = base_of(each.operand);
    void* result = base_of(each.result);
    const auto call = [&](auto plain, auto with_request, auto... arguments) {
      request == nullptr ? plain(arguments..., window_)
                         : with_request(arguments..., window_, request);
    };
    const Shape& here = each.here;
    const Shape& there = each.there;
    switch (each.call) {
      case Call::put:
        return call(MPI_Put, MPI_Rput, operand, here.count, here.type, to, at, there.count,
                    there.type);
      case Call::get:
        return call(MPI_Get, MPI_Rget, result, here.count, here.type, to, at, there.count,
                    there.type);
      case Call::accumulate:
        return call(MPI_Accumulate, MPI_Raccumulate, operand, here.count, here.type, to, at,
                    there.count, there.type, each.op);
      case Call::get_accumulate:
        return call(MPI_Get_accumulate, MPI_Rget_accumulate, operand, here.count, here.type, result,
                    here.count, here.type, to, at, there.count, there.type, each.op);
      case Call::fetch_and_op:
        MPI_Fetch_and_op(operand, result, element_, to, at, each.op, window_);
        return;
      case Call::compare_and_swap:
        MPI_Compare_and_swap(operand, &each.expected, result, element_, to, at, window_);
    }
  }

  /// For -1, to all.
  void issue_all(std::deque<Operation>& own, int target, bool passive) {
    for (Operation& each : own) {
      if (target >= 0 && each.target != target) continue;
      MPI_Request request = MPI_REQUEST_NULL;
      issue(each, passive && each.with_request ? &request : nullptr);
      if (request == MPI_REQUEST_NULL) continue;
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      require(each.result == each.right_result);
    }
  }

  void post_and_start(std::deque<Operation>& own, const std::vector<int>& origins,
                      const std::vector<int>& targets, bool asserts) {
    MPI_Win_post(Ranks(origins), asserts ? MPI_MODE_NOCHECK | MPI_MODE_NOSTORE : 0, window_);
    if (asserts) MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_start(Ranks(targets), asserts ? MPI_MODE_NOCHECK : 0, window_);
    issue_all(own, -1, false);
    MPI_Win_complete(window_);
    if (rank % 2 == 0) MPI_Win_wait(window_);
    for (int over = rank % 2 == 0; over == 0;) MPI_Win_test(window_, &over);
  }

  void run_epoch(Epoch epoch) {
    ShapeMaker maker(dice_, element_);
    std::deque<Operation> own;
    std::vector<int> origins;
    std::vector<int> targets;
    for (int origin = 0; origin < size; ++origin) {
      for (int target = 0; target < size; ++target) {
        if (dice_.between(0, size) > 2) continue;
        invent_accesses(maker, origin, target, own);
        if (origin == rank) targets.push_back(target);
        if (target == rank) origins.push_back(origin);
      }
    }
    const bool asserts = dice_.one_in(2);
    MPI_Barrier(MPI_COMM_WORLD);
    if (epoch == Epoch::fence) {
      MPI_Win_fence(asserts ? MPI_MODE_NOPRECEDE | MPI_MODE_NOSTORE : 0, window_);
      issue_all(own, -1, false);
      MPI_Win_fence(asserts ? MPI_MODE_NOSUCCEED | MPI_MODE_NOPUT : 0, window_);
    } else if (epoch == Epoch::post_and_start) {
      post_and_start(own, origins, targets, asserts);
    } else if (epoch == Epoch::lock_all) {
      MPI_Win_lock_all(asserts ? MPI_MODE_NOCHECK : 0, window_);
      issue_all(own, -1, true);
      (rank % 2 == 0 ? MPI_Win_flush_all : MPI_Win_flush_local_all)(window_);
      for (const Operation& each : own) require(each.result == each.right_result);
      MPI_Win_unlock_all(window_);
    } else {
      const bool exclusive = epoch == Epoch::exclusive_locks;
      for (const int target : targets) {
        MPI_Win_lock(exclusive ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, target,
                     asserts && !exclusive ? MPI_MODE_NOCHECK : 0, window_);
        issue_all(own, target, true);
      }
      for (const int target : targets) MPI_Win_unlock(target, window_);
    }
    for (const Operation& each : own) require(each.result == each.right_result);
    check_memory(epoch == Epoch::fence || epoch == Epoch::post_and_start);
  }

  void check_memory(bool active) {
    if (!active) MPI_Barrier(MPI_COMM_WORLD);
    if (!active) MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, window_);
    require(std::equal(model_[rank].begin(), model_[rank].end(), memory_));
    if (!active) MPI_Win_unlock(rank, window_);
  }

  Dice& dice_;
  MPI_Datatype element_;
  long stripe_;
  int flavor_;
  std::vector<std::vector<Value>> model_;
  std::vector<Value> own_;
  Value* memory_ = nullptr;
  std::vector<MPI_Aint> addresses_;
  MPI_Win window_ = MPI_WIN_NULL;
};

}  // namespace
}  // namespace orrery::test

int main(int, char** arguments) {
  using namespace orrery::test;
  begin();
  Dice dice(std::stoull(arguments[1]));
  for (int count = std::stoi(arguments[2]); count > 0; --count) {
    switch (dice.between(0, 3)) {
      case 0: Trial<std::uint8_t>(dice, MPI_UINT8_T); break;
      case 1: Trial<std::uint16_t>(dice, MPI_UNSIGNED_SHORT); break;
      case 2: Trial<std::uint32_t>(dice, MPI_UNSIGNED); break;
      default: Trial<std::uint64_t>(dice, MPI_UINT64_T);
    }
  }
  MPI_Finalize();
  say("done");
}
