#include "bench/features/mpi/mpi_features.hpp"

namespace orrery::bench {
namespace {

/// A window from MPI_Win_allocate, or from MPI_Win_create.
class Window {
 public:
  Window(bool is_allocated, std::size_t count) : own_(is_allocated ? 0 : count) {
    double* start = own_.data();
    const auto length = static_cast<MPI_Aint>(count * sizeof(double));
    is_allocated
        ? MPI_Win_allocate(length, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &start, &handle)
        : MPI_Win_create(start, length, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &handle);
    part = {start, count};
  }
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  ~Window() { MPI_Win_free(&handle); }

  MPI_Win handle{};
  Values part;

 private:
  std::vector<double> own_;
};

enum class Access : std::uint8_t { put, get, accumulate, fetch_and_add, put_with_gaps };
constexpr std::array access_names{"put", "get", "accumulate", "fetch_and_add", "put_with_gaps"};

class Windows {
 public:
  Windows(Survey& survey, bool is_allocated)
      : survey_(survey),
        prefix_(is_allocated ? "allocated_" : "created_"),
        window_(is_allocated, Survey::capacity / 4) {}

  void survey_flushes() {
    using enum Access;
    MPI_Win_lock_all(0, handle_);
    const auto flushed = [&](auto access) {
      access();
      MPI_Win_flush(mate_, handle_);
    };
    for (const Access access : {put, get, accumulate, put_with_gaps})
      feature("flushed", access, some_lengths, 1, flushed);
    feature("flushed", fetch_and_add, one_value, 1, flushed);
    for (const Access access : {put, get, accumulate})
      feature("burst_of", access, short_lengths, 64, flushed);
    feature("locally_flushed", put, short_lengths, 1, [&](auto access) {
      access();
      MPI_Win_flush_local(mate_, handle_);
    });
    MPI_Win_unlock_all(handle_);
  }

  void survey_locks() {
    for (const Access access : {Access::put, Access::get}) {
      feature("locked", access, short_lengths, 1, [&](auto make) {
        MPI_Win_lock(access == Access::put ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, mate_, 0,
                     handle_);
        make();
        MPI_Win_unlock(mate_, handle_);
      });
    }
    feature("all_locked", Access::put, one_value, 1, [&](auto access) {
      MPI_Win_lock_all(0, handle_);
      access();
      MPI_Win_unlock_all(handle_);
    });
    survey_.feature(prefix_ + "contended_lock", one_value, [&](std::size_t) {
      const auto add = [&](std::size_t at) {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, handle_);
        make(Access::accumulate, 0, at, 1);
        MPI_Win_unlock(0, handle_);
      };
      const auto check = [&](std::size_t at) {
        if (survey_.rank == 0) survey_.expect(window_.part.subspan(at, 1), 0, at, survey_.ranks);
      };
      survey_.time({1, add, check, 1, [&](std::size_t count) { prepare(Access::put, count); }});
    });
  }

  void survey_active_targets() {
    MPI_Group world{};
    MPI_Group mate{};
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_incl(world, 1, &mate_, &mate);
    feature("posted", Access::put, short_lengths, 1, [&](auto access) {
      MPI_Win_post(mate, 0, handle_);
      MPI_Win_start(mate, 0, handle_);
      access();
      MPI_Win_complete(handle_);
      MPI_Win_wait(handle_);
    });
    for (MPI_Group* group : {&world, &mate}) MPI_Group_free(group);
    MPI_Win_fence(0, handle_);
    feature("fenced", Access::put, some_lengths, 1, [&](auto access) {
      access();
      MPI_Win_fence(0, handle_);
    });
    MPI_Win_fence(MPI_MODE_NOSUCCEED, handle_);
  }

 private:
  /// A put with gaps has blocks of so many values, and as long gaps.
  static constexpr int block = 8;

  /// `synchronize` is given what makes a burst of accesses to the mate.
  void feature(std::string_view epoch, Access access, const Lengths& lengths, std::size_t burst,
               const auto& synchronize) {
    const std::string name =
        fmt::format("{}{}_{}", prefix_, epoch, access_names.at(static_cast<std::size_t>(access)));
    survey_.feature(name, lengths, [&](std::size_t count) {
      if (access == Access::put_with_gaps) count = round_up(count, std::size_t{2} * block);
      MPI_Type_vector(static_cast<int>(count / block / 2), block, 2 * block, MPI_DOUBLE,
                      &with_gaps_);
      MPI_Type_commit(&with_gaps_);
      const auto operate = [&](std::size_t at) {
        synchronize([&] {
          for (std::size_t index = 0; index < burst; ++index)
            make(access, mate_, at + index * count, static_cast<int>(count));
        });
      };
      survey_.time({burst * count, operate,
                    [&](std::size_t at) { check(access, epoch, at, burst * count); },
                    static_cast<double>(burst), [&](std::size_t all) { prepare(access, all); }});
      MPI_Type_free(&with_gaps_);
    });
  }

  void make(Access access, int target, std::size_t at, int count) {
    const double* out = survey_.sent(at, count).data();
    double* in = survey_.received(at, count).data();
    const auto place = static_cast<MPI_Aint>(at);
    MPI_Datatype type = MPI_DOUBLE;
    switch (access) {
      case Access::put: MPI_Put(out, count, type, target, place, count, type, handle_); break;
      case Access::get: MPI_Get(in, count, type, target, place, count, type, handle_); break;
      case Access::accumulate:
        MPI_Accumulate(out, count, type, target, place, count, type, MPI_SUM, handle_);
        break;
      case Access::fetch_and_add:
        MPI_Fetch_and_op(out, in, type, target, place, MPI_SUM, handle_);
        break;
      case Access::put_with_gaps:
        MPI_Put(out, 1, with_gaps_, target, place, 1, with_gaps_, handle_);
    }
  }

  void prepare(Access access, std::size_t count) {
    const Values part = window_.part.first(count);
    access == Access::get ? void(std::ranges::copy(survey_.sent(0, count), part.begin()))
                          : void(std::ranges::fill(part, 0));
  }

  void check(Access access, std::string_view epoch, std::size_t at, std::size_t count) {
    // A local flush need not have delivered anything.
    if (at == 0 && epoch == "locally_flushed") {
      MPI_Win_flush(mate_, handle_);
      survey_.backend.barrier();
    }
    if (access == Access::get) return survey_.expect(survey_.received(at, count), mate_, at);
    if (access == Access::fetch_and_add) survey_.expect(survey_.received(at, 1).front() == 0);
    const std::size_t run = access == Access::put_with_gaps ? block : count;
    for (std::size_t start = at; start < at + count; start += 2 * run)
      survey_.expect(window_.part.subspan(start, run), mate_, start);
  }

  Survey& survey_;
  const std::string prefix_;
  Window window_;
  MPI_Win handle_ = window_.handle;
  const int mate_ = survey_.mate;
  MPI_Datatype with_gaps_{};
};

}  // namespace

void survey_mpi_windows(Survey& survey) {
  for (const bool is_allocated : {false, true}) {
    survey.feature(is_allocated ? "win_allocate" : "win_create", {50'000}, [&](std::size_t count) {
      survey.time({1, [&](std::size_t) { const Window made(is_allocated, count); }});
    });
    Windows windows(survey, is_allocated);
    windows.survey_flushes();
    windows.survey_locks();
    windows.survey_active_targets();
  }
}

}  // namespace orrery::bench
