// window_corners NAME...: things that random programs don't do. It needs at least three ranks.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cfenv>
#include <csignal>
#include <map>
#include <string>
#include <thread>
#include <utility>

#include "mpi/osc/program.hpp"

#ifdef JOINS
#include "orrery/orrery.hpp"
#endif

namespace orrery::test {
namespace {

using namespace std::chrono_literals;

template <typename Value>
struct Window {
  explicit Window(std::size_t count, MPI_Comm comm = MPI_COMM_WORLD, Value first = {})
      : values(count, first) {
    MPI_Win_create(values.data(), count * sizeof(Value), sizeof(Value), MPI_INFO_NULL, comm,
                   &handle);
  }
  ~Window() { MPI_Win_free(&handle); }
  operator MPI_Win() const { return handle; }

  std::vector<Value> values;
  MPI_Win handle;
};

long fetch(int target, MPI_Win window) {
  long value = 0;
  MPI_Get(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, window);
  MPI_Win_flush(target, window);
  return value;
}

void store(long value, int target, MPI_Win window) {
  MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, window);
  MPI_Win_flush(target, window);
}

/// Holders of two exclusive locks move money, while others count it under MPI_Win_lock_all.
void audits() {
  const Window<long> window(1);
  for (int round = 0; round < 30; ++round) {
    if ((round + rank) % 3 == 0) {
      MPI_Win_lock_all(0, window);
      long total = 0;
      for (int target = 0; target < size; ++target) total += fetch(target, window);
      require(total == 0);
      MPI_Win_unlock_all(window);
      continue;
    }
    const int low = (round + rank) % (size - 1);
    for (const int target : {size - 1, low}) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window);
    store(fetch(low, window) + round, low, window);
    store(fetch(size - 1, window) - round, size - 1, window);
    for (const int target : {size - 1, low}) MPI_Win_unlock(target, window);
  }
}

/// A shared lock's holder waits for a rank whose shared request is behind an exclusive one.
void overtaking() {
  const Window<long> window(1);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) std::this_thread::sleep_for(100ms);
  if (rank == 1 || rank == 2)
    MPI_Win_lock(rank == 1 ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, 0, 0, window);
  if (rank == 2) MPI_Send(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) MPI_Recv(nullptr, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank <= 2) MPI_Win_unlock(0, window);
}

[[gnu::no_sanitize("thread")]] void spin_until_set(const volatile long& flag) {
  while (flag == 0) std::this_thread::yield();
}

/// Neither end of the put makes a call until it has arrived.
void no_calls() {
  Window<long> window(1);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  const long one = 1;
  MPI_Put(&one, 1, MPI_LONG, (rank + 1) % size, 0, 1, MPI_LONG, window);
  spin_until_set(window.values[0]);
  MPI_Win_unlock_all(window);
}

/// A long put is a write, which the record that ends its epoch must not pass.
void long_accesses() {
  constexpr int count = 100'000;
  Window<long> window(count);
  std::vector<long> values(count);
  const auto are_all = [](const auto& numbers, long value) {
    return std::count(&numbers[0], &numbers[0] + count, value) == count;
  };
  for (int round = 0; round < 3; ++round) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Request request;
    MPI_Rget(values.data(), count, MPI_LONG, 0, 0, count, MPI_LONG, window, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    require(are_all(values, values[0]));
    values.assign(count, values[0] + 1);
    MPI_Put(values.data(), count, MPI_LONG, 0, 0, count, MPI_LONG, window);
    MPI_Win_unlock(0, window);
  }
  MPI_Win_fence(0, window);
  require(rank != 0 || are_all(window.values, 3L * size));

  const int next = (rank + 1) % size;
  values.assign(count, next);
  MPI_Win_post(Ranks({(rank + size - 1) % size}), 0, window);
  MPI_Win_start(Ranks({next}), 0, window);
  MPI_Put(values.data(), count, MPI_LONG, next, 0, count, MPI_LONG, window);
  MPI_Win_complete(window);
  MPI_Win_wait(window);
  require(are_all(window.values, rank));
}

/// Threads share one window, and each makes its own as well.
void threads() {
  constexpr int rounds = 50;
  std::vector<MPI_Comm> comms(3);
  for (MPI_Comm& comm : comms) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  const Window<long> common(1);
  MPI_Win_lock_all(0, common);
  const auto work = [&](MPI_Comm comm) {
    const long one = 1;
    long latest = -1;
    Window<long> own(1, comm);
    for (long round = 0; round < rounds; ++round) {
      long old = 0;
      MPI_Request request;
      MPI_Rget_accumulate(&one, 1, MPI_LONG, &old, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, common,
                          &request);
      round % 2 == 0 ? MPI_Wait(&request, MPI_STATUS_IGNORE) : MPI_Request_free(&request);
      MPI_Win_flush(0, common);
      require(old > std::exchange(latest, old));
      MPI_Win_fence(0, own);
      MPI_Put(&round, 1, MPI_LONG, (rank + 1) % size, 0, 1, MPI_LONG, own);
      MPI_Win_fence(0, own);
      require(own.values[0] == round);
    }
  };
  std::vector<std::jthread> workers;
  for (MPI_Comm comm : comms) workers.emplace_back(work, comm);
  workers.clear();
  MPI_Barrier(MPI_COMM_WORLD);
  require(fetch(0, common) == std::ssize(comms) * rounds * size);
  MPI_Win_unlock_all(common);
}

template <typename Number>
void pairs_of(MPI_Datatype type) {
  struct Pair {
    Number value;
    int index;
  };
  constexpr int count = 20'000;
  Window<Pair> window(count);
  std::vector<Pair> terms(count);
  for (int index = 0; index < count; ++index)
    terms[index] = {Number((index + rank) % size + 1), rank};
  MPI_Win_fence(0, window);
  MPI_Accumulate(terms.data(), count, type, 0, 0, count, type, MPI_MAXLOC, window);
  MPI_Win_fence(0, window);
  for (int index = 0; rank == 0 && index < count; ++index) {
    const auto [value, owner] = window.values[index];
    require(value == size && (index + owner) % size == size - 1);
  }
}

/// Elements with gaps, in accesses that take several records.
void pairs() {
  pairs_of<short>(MPI_SHORT_INT);
  pairs_of<int>(MPI_2INT);
  pairs_of<double>(MPI_DOUBLE_INT);
  pairs_of<long double>(MPI_LONG_DOUBLE_INT);
}

template <typename Number>
void largest_of(std::initializer_list<MPI_Datatype> types) {
  for (MPI_Datatype type : types) {
    Window<Number> window(1, MPI_COMM_WORLD, 1);
    const auto all_ones = static_cast<Number>(-1);
    MPI_Win_fence(0, window);
    MPI_Accumulate(&all_ones, 1, type, rank, 0, 1, type, MPI_MAX, window);
    MPI_Win_fence(0, window);
    require(window.values[0] == std::max<Number>(1, all_ones));
  }
}

/// Open MPI's own tables have the wrong sign for some of these.
void signs() {
  largest_of<std::int8_t>({MPI_INT8_T, MPI_SIGNED_CHAR, MPI_INTEGER1});
  largest_of<std::uint8_t>({MPI_UINT8_T, MPI_UNSIGNED_CHAR});
  largest_of<std::int16_t>({MPI_INT16_T, MPI_SHORT, MPI_INTEGER2});
  largest_of<std::uint16_t>({MPI_UINT16_T, MPI_UNSIGNED_SHORT});
  largest_of<std::int32_t>({MPI_INT32_T, MPI_INT, MPI_INTEGER, MPI_INTEGER4});
  largest_of<std::uint32_t>({MPI_UINT32_T, MPI_UNSIGNED});
  largest_of<std::int64_t>(
      {MPI_INT64_T, MPI_LONG, MPI_LONG_LONG, MPI_AINT, MPI_OFFSET, MPI_COUNT, MPI_INTEGER8});
  largest_of<std::uint64_t>({MPI_UINT64_T, MPI_UNSIGNED_LONG, MPI_UNSIGNED_LONG_LONG});
}

/// Each machine has its own, and its first rank adds nothing to it.
void shared() {
  MPI_Comm machine;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  int own = 0;
  int count = 0;
  MPI_Comm_rank(machine, &own);
  MPI_Comm_size(machine, &count);
  int* mine = nullptr;
  MPI_Win window;
  MPI_Win_allocate_shared(own * sizeof(int), sizeof(int), MPI_INFO_NULL, machine, &mine, &window);
  MPI_Win_fence(0, window);
  std::fill_n(mine, own, own);
  MPI_Win_fence(0, window);
  MPI_Aint length = 0;
  int unit = 0;
  int* all = nullptr;
  MPI_Win_shared_query(window, MPI_PROC_NULL, &length, &unit, &all);
  require(length == (count > 1 ? 4 : 0));
  for (int other = 1; other < count; all += other++)
    require(std::count(all, all + other, other) == other);
  MPI_Win_free(&window);
  MPI_Comm_free(&machine);
}

/// A wrong call gives an error, touches nothing, and leaves the window fit for use.
void mistakes() {
  const int next = (rank + 1) % size;
  long values[2]{1, 2};
  const Window<long> window(1);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  require(MPI_Put(values, 1, MPI_LONG, next, 0, 1, MPI_LONG, window) == MPI_ERR_RMA_SYNC);
  require(MPI_Win_unlock(next, window) == MPI_ERR_RMA_SYNC);
  require(MPI_Win_complete(window) == MPI_ERR_RMA_SYNC);
  require(MPI_Win_wait(window) == MPI_ERR_RMA_SYNC);
  MPI_Win_lock_all(0, window);
  require(MPI_Put(values, 2, MPI_LONG, next, 0, 2, MPI_LONG, window) == MPI_ERR_RMA_RANGE);
  require(MPI_Put(values, 2, MPI_LONG, next, 0, 1, MPI_LONG, window) == MPI_ERR_TRUNCATE);
  require(MPI_Fetch_and_op(values, values + 1, MPI_DOUBLE, next, 0, MPI_BOR, window) == MPI_ERR_OP);
  require(fetch(next, window) == 0);
  for (const auto flush : {MPI_Win_flush, MPI_Win_flush_local}) {
    require(flush(MPI_PROC_NULL, window) == MPI_SUCCESS);
    require(flush(size, window) == MPI_ERR_RANK && flush(MPI_ANY_SOURCE, window) == MPI_ERR_RANK);
  }
  MPI_Win_unlock_all(window);

  MPI_Win dynamic;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &dynamic);
  MPI_Win_set_errhandler(dynamic, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(0, dynamic);
  MPI_Put(values, 1, MPI_LONG, next, 64, 1, MPI_LONG, dynamic);
  require(MPI_Win_flush(next, dynamic) == MPI_ERR_RMA_RANGE);
  require(MPI_Win_unlock_all(dynamic) == MPI_SUCCESS);
  MPI_Win_free(&dynamic);

  void* memory = nullptr;
  MPI_Win vast;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  require(MPI_Win_allocate(rank == 1 ? 1L << 60 : 8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory,
                           &vast) != MPI_SUCCESS);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
}

/// Windows that are left to MPI_Finalize, which finds them in a different order at different ranks.
void leftovers() {
  MPI_Win windows[3];
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, &windows[0]);
  if (rank == 0) MPI_Win_free(&windows[0]);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &windows[1]);
  if (rank != 0) MPI_Win_free(&windows[0]);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &windows[2]);
}

/// Rank 1 is stopped for longer than Orrery would wait, while the others are in a fence.
void long_stop() {
  Window<long> window(1);
  pid_t stopped = ::getpid();
  MPI_Bcast(&stopped, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_fence(0, window);
  const long one = 1;
  if (rank == 0) ::kill(stopped, SIGSTOP);
  MPI_Accumulate(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, MPI_SUM, window);
  if (rank == 0) {
    std::this_thread::sleep_for(5s);
    ::kill(stopped, SIGCONT);
  }
  MPI_Win_fence(0, window);
  require(rank != 1 || window.values[0] == size);
}

/// Rank 1 is stopped for as long, but has been back for a good while when the first window is made.
void early_stop() {
  pid_t stopped = ::getpid();
  MPI_Bcast(&stopped, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    ::kill(stopped, SIGSTOP);
    std::this_thread::sleep_for(5s);
    ::kill(stopped, SIGCONT);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  std::this_thread::sleep_for(4s);
  Window<long> window(1);
  MPI_Win_fence(0, window);
  const long one = 1;
  MPI_Accumulate(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, MPI_SUM, window);
  MPI_Win_fence(0, window);
  require(rank != 1 || window.values[0] == size);
}

/// The rank has had no window yet.
void cleared_environment() {
  ::clearenv();
  Window<long> window(1);
  MPI_Win_fence(0, window);
  const long one = 1;
  MPI_Accumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, window);
  MPI_Win_fence(0, window);
  require((rank != 0 || window.values[0] == size) && std::getenv("ORRERY_RANK") == nullptr);
}

/// Rank 0's accesses to rank 1 fail, with nobody lost.
void fail_accesses(MPI_Win window, void* buffer, int length, int error) {
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  const auto access = [&](auto call) {
    require(rank != 0 ||
            call(buffer, length, MPI_BYTE, 1, 0, length, MPI_BYTE, window) == MPI_SUCCESS);
  };
  const auto fence_fails_below = [&](int end) {
    require(MPI_Win_fence(0, window) == (rank < end ? error : MPI_SUCCESS));
  };
  for (int round = 0; round < 10; ++round) {
    fence_fails_below(0);
    access(MPI_Put);
    fence_fails_below(2);
    access(MPI_Get);
    fence_fails_below(1);
  }
  for (const int outcome : {error, MPI_SUCCESS}) {
    if (rank == 1) MPI_Win_post(Ranks({0}), 0, window);
    if (rank == 0) MPI_Win_start(Ranks({1}), 0, window);
    if (outcome == error) access(MPI_Put);
    require(rank > 1 || (rank == 0 ? MPI_Win_complete : MPI_Win_wait)(window) == outcome);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_lock_all(0, window);
  access(MPI_Put);
  require(MPI_Win_flush(1, window) == (rank == 0 ? error : MPI_SUCCESS));
  require(MPI_Win_unlock_all(window) == MPI_SUCCESS);
  fence_fails_below(0);
}

void failed_stores() {
  constexpr int length = 1 << 20;
  void* unreadable = ::mmap(nullptr, length, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  fail_accesses(Window<char>(length), unreadable, length, MPI_ERR_BUFFER);
  MPI_Win dynamic;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &dynamic);
  char value = 0;
  fail_accesses(dynamic, &value, 1, MPI_ERR_RMA_RANGE);
  MPI_Win_free(&dynamic);
}

/// Rank 0 rounds upwards, and the others don't.
void rounding() {
  const Window<double> window(1, MPI_COMM_WORLD, 1);
  const double tiny = 1e-30;
  std::fesetround(rank == 0 ? FE_UPWARD : FE_TONEAREST);
  MPI_Win_fence(0, window);
  MPI_Accumulate(&tiny, 1, MPI_DOUBLE, (rank + 1) % size, 0, 1, MPI_DOUBLE, MPI_SUM, window);
  MPI_Win_fence(0, window);
  require((window.values[0] > 1) == (rank == 1) && (std::fegetround() == FE_UPWARD) == (rank == 0));
  std::fesetround(FE_TONEAREST);
}

#ifdef JOINS
void own_join() {
  Window<long> window(1);
  MPI_Win_fence(0, window);
  const auto job = Job::join();
  require(job && job->world().barrier());
  const long own = rank;
  MPI_Accumulate(&own, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_MAX, window);
  MPI_Win_fence(0, window);
  require(rank != 0 || window.values[0] == size - 1);
}
#endif

const std::map<std::string, void (*)()> corners{
    {"audits", audits},
    {"signs", signs},
    {"rounding", rounding},
    {"overtaking", overtaking},
    {"no_calls", no_calls},
    {"threads", threads},
    {"pairs", pairs},
    {"shared", shared},
    {"mistakes", mistakes},
    {"failed_stores", failed_stores},
    {"leftovers", leftovers},
    {"long_stop", long_stop},
    {"early_stop", early_stop},
    {"cleared_environment", cleared_environment},
    {"long_accesses", long_accesses},
#ifdef JOINS
    {"own_join", own_join},
#endif
};

}  // namespace
}  // namespace orrery::test

int main(int count, char** arguments) {
  using namespace orrery::test;
  const std::vector<std::string> names(arguments + 1, arguments + count);
  begin(std::ranges::count(names, "threads") != 0 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
  for (const std::string& name : names) corners.at(name)();
  MPI_Finalize();
  say("done");
}
