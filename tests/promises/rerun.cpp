// One rank of the fault check for `--on-failure rerun`: a plain MPI program with a restart file.
// Its `Started` record has the attempt in `id`, and its last sign of life in `pending`.
#include <mpi.h>

#include <filesystem>
#include <fstream>
#include <vector>

#include "record.hpp"

namespace {

int setting(const char* name) {
  return std::atoi(std::getenv(name));
}

class Stepper {
 public:
  explicit Stepper(const std::string& folder)
      : file_(folder + "/restart"),
        board_(*static_cast<Board*>(map_file(folder + "/board", 4 * MB))),
        records_(static_cast<Record*>(
            map_file(folder + "/life-" + std::to_string(++board_.lives), 64 * MB))) {}

  void run() {
    const int per = setting("FAULTS_RANKS_PER_MACHINE");
    const int seat = setting("FAULTS_MACHINE") * per + setting("ORRERY_RANK") % per;
    board_.rank[seat].process = board_.rank[seat].starting = getpid();
    note(Born).peer = short(seat);
    Record& start = note(Started);
    start.peer = short(setting("ORRERY_RANK")), start.tag = short(setting("ORRERY_SIZE"));
    std::thread([&start] {
      for (;; usleep(5000)) start.pending = now();
    }).detach();
    if (chance(.1)) signal(SIGTERM, SIG_IGN);
    MPI_Init(nullptr, nullptr);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &self_), MPI_Comm_size(MPI_COMM_WORLD, &size_);
    u64 step = 0;
    if (self_ == 0) std::ifstream(file_) >> step;
    must(MPI_Bcast(&step, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD));
    start.aux = step, start.done = now();
    if (self_ != start.peer || size_ != start.tag) start.flags = Corrupt;
    while (advance(++step)) usleep(dice() % 20'000);
    note(Ended, step);
    MPI_Finalize();
  }

 private:
  Record& note(Kind kind, u64 step = 0) {
    return records_[count_++] = {
               .post = now(), .id = attempt_, .aux = step, .kind = kind, .peer = -2, .from = -2};
  }

  // It takes an error in each way that a program might.
  void must(int error) {
    if (error == MPI_SUCCESS) return;
    board_.last_error = now();
    if (chance(.4)) MPI_Abort(MPI_COMM_WORLD, 3);
    if (chance(.3)) sleep(3);
    _exit(3);
  }

  bool advance(u64 step) {
    const u64 id = attempt_ << 40 | step << 8,
              length = 8 * (2 + step * 7919 % (step % 8 ? KB : 64 * KB));
    const int left = (self_ + size_ - 1) % size_;
    std::vector<u64> out(length / 8), in(length / 8);
    fill(out.data(), id + self_, length);
    u64 sums[] = {id, board_.end_at && now() > board_.end_at};
    Record& record = note(Collective, step);
    must(MPI_Sendrecv(out.data(), int(length), MPI_BYTE, (self_ + 1) % size_, 0, in.data(),
                      int(length), MPI_BYTE, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    must(MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD));
    if (sums[0] != id * size_ || !intact(in.data(), id + left, length)) record.flags = Corrupt;
    record.done = now();
    if (self_ == 0 && step % 10 == 0) save(step, record.post);
    return sums[1] == 0;
  }

  void save(u64 step, i64 begun) {
    const std::string draft = file_ + std::to_string(getpid());
    std::ofstream(draft) << step;
    std::filesystem::rename(draft, file_);
    note(Saved, step).done = now();
    for (int seat = 0; seat < 256; ++seat)
      board_.emptied[seat][0] = begun, board_.rank[seat].exposure = 1;  // The job is at work.
  }

  const std::string file_;
  Board& board_;
  Record* const records_;
  const u64 attempt_ = setting("ORRERY_ATTEMPT");
  u64 count_ = 0;
  int self_ = 0, size_ = 0;
};

}  // namespace

int main(int /*count*/, char** arguments) {  // FOLDER
  dice.seed(now());
  Stepper(arguments[1]).run();
}
