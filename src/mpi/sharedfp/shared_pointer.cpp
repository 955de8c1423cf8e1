#include "mpi/sharedfp/shared_pointer.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <filesystem>
#include <limits>
#include <utility>
#include <vector>

#include "mpi/io/file_lock.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::sharedfp {
namespace {

constexpr ssize_t length = sizeof(MPI_Offset);

/// The system fills in the end, so that no other handle of any job has the same name.
constexpr std::string_view pattern = "/.orrery-pointer-XXXXXX";

constexpr off_t place_of_roots_sign = length + 1;

/// Each member that has the side file open locks a byte of its own from here on, by its rank in the
/// world. No other lock lies so far out.
constexpr off_t first_sign = std::numeric_limits<off_t>::max() - (off_t{1} << 32);

off_t own_sign() {
  return first_sign + ompi_comm_rank(&ompi_mpi_comm_world.comm);
}

short sign(int descriptor, int command, short type, off_t place, off_t bytes = 1) {
  struct flock request = {.l_type = type, .l_start = place, .l_len = bytes};
  return ::fcntl(descriptor, command, &request) == 0 ? request.l_type : short{F_UNLCK};
}

/// A rank's death may be known before the system has released its locks.
bool is_used_by_others(int descriptor) {
  const auto is_signed = [&](off_t from, off_t end) {
    return from < end &&
           sign(descriptor, F_OFD_GETLK, F_WRLCK, first_sign + from, end - from) != F_UNLCK;
  };
  pml::Messenger* messenger = pml::Messenger::instance;
  std::vector<Rank> lost = messenger != nullptr ? messenger->lost_ranks() : std::vector<Rank>();
  std::ranges::sort(lost);
  off_t from = 0;
  for (const Rank rank : lost) {
    if (!messenger->has_died(rank)) continue;
    if (is_signed(from, rank.value)) return true;
    from = rank.value + 1;
  }
  return is_signed(from, INT_MAX);
}

/// The program may have renamed the folder since. The system says nothing where /proc is missing.
std::string present_path_of(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
}

}  // namespace

SharedPointer::~SharedPointer() {
  close();
}

/// A file that is only read leaves no trace outside its own folder.
int SharedPointer::open(MPI_Comm members, const std::string& file, bool needs_locks, bool writes) {
  const char* local_folder = ompi_process_info.job_session_dir;
  if (local_folder != nullptr && !ompi_group_have_remote_peers(members->c_local_group))
    return open_in(local_folder, true, members, needs_locks);
  int error = open_in(file.substr(0, file.rfind('/')), false, members, needs_locks);
  std::error_code unknown;
  const char* home = std::getenv("HOME");
  for (const std::string& spare : {std::filesystem::current_path(unknown).string(),
                                   std::string(home != nullptr ? home : "")}) {
    if (error != OMPI_SUCCESS || exists()) break;
    std::array<char, PATH_MAX> folder{};
    if (writes) spare.copy(folder.data(), folder.size() - 1);
    error = ORRERY_COLLECTIVE(bcast, members, folder.data(), folder.size(), MPI_CHAR, 0);
    if (error == OMPI_SUCCESS && folder[0] == '/')
      error = open_in(folder.data(), false, members, needs_locks);
    // The members' locks there must meet, which the choice of the data's folder doesn't vouch for.
    if (error == OMPI_SUCCESS && exists()) error = close_unless_locks_meet(members);
  }
  return error;
}

/// Each must see a lock that only the root has.
int SharedPointer::close_unless_locks_meet(MPI_Comm members) {
  const bool is_root = ompi_comm_rank(members) == 0;
  if (is_root) sign(descriptor_, F_OFD_SETLK, F_RDLCK, place_of_roots_sign);
  int error = ORRERY_COLLECTIVE(barrier, members);
  if (error != OMPI_SUCCESS) return error;
  int meet =
      is_root || sign(descriptor_, F_OFD_GETLK, F_WRLCK, place_of_roots_sign) != F_UNLCK ? 1 : 0;
  error = ORRERY_COLLECTIVE(allreduce, members, MPI_IN_PLACE, &meet, 1, MPI_INT, MPI_MIN);
  if (meet == 0) close();
  return error;
}

int SharedPointer::open_in(std::string path, bool mapped, MPI_Comm members, bool needs_locks) {
  const std::size_t start_of_name = path.size();
  path += pattern;
  const bool is_root = ompi_comm_rank(members) == 0;
  if (is_root) create(path);
  // Some file systems have no locks.
  if (is_root && !mapped && !advance(0)) close();
  int error = ORRERY_COLLECTIVE(bcast, members, &path[start_of_name], pattern.size(), MPI_CHAR, 0);
  if (error != OMPI_SUCCESS) return error;
  if (!is_root) adopt(::open(path.c_str(), O_RDWR | O_CLOEXEC), path);
  std::array votes{exists() && (!mapped || map()) ? 1 : 0, needs_locks ? 0 : 1};
  error = ORRERY_COLLECTIVE(allreduce, members, MPI_IN_PLACE, votes.data(), votes.size(), MPI_INT,
                            MPI_MIN);
  const auto [all_have_it, none_needs_locks] = votes;
  takes_locks_ = none_needs_locks != 0;
  if (all_have_it == 0) close();
  return error;
}

tl::expected<SideFile, int> SharedPointer::side_file_for_locks() const {
  if (!takes_locks_) return {};
  if (mapping_ == nullptr) return SideFile{descriptor_, {}};
  const int descriptor = ::open(path_.c_str(), O_RDWR | O_CLOEXEC);
  // Only if the side file has been removed do the other members go without it too.
  if (descriptor < 0 && errno != ENOENT) return tl::unexpected(MPI_ERR_IO);
  return SideFile{descriptor, Descriptor(descriptor)};
}

Position SharedPointer::change_word(std::size_t place, const auto& change) {
  if (mapping_ == nullptr) return change_in_side_file(place, change);
  const std::atomic_ref word(reinterpret_cast<MPI_Offset*>(mapping_)[place / length]);
  MPI_Offset before = word;
  while (!word.compare_exchange_weak(before, change(before))) continue;
  return before;
}

Position SharedPointer::advance(MPI_Offset bytes) {
  return change_word(moves_ % 2 * length, [&](MPI_Offset before) { return before + bytes; });
}

Position SharedPointer::move_to(MPI_Offset position) {
  return change_word((moves_ + 1) % 2 * length, [&](MPI_Offset /*before*/) { return position; })
      .and_then([&](MPI_Offset /*before*/) { return pass_verdict(2 * moves_ + 2); })
      .and_then([&](MPI_Offset before) -> Position {
        return before == 2 * moves_ ? Position(position) : tl::unexpected(MPI_ERR_OTHER);
      });
}

bool SharedPointer::give_up_move() {
  if (pass_verdict(2 * moves_ + 1).value_or(0) < 2 * moves_ + 2) return true;
  note_move();
  return false;
}

Position SharedPointer::pass_verdict(MPI_Offset verdict) {
  return change_word(offsetof(Content, verdict),
                     [&](MPI_Offset before) { return before == 2 * moves_ ? verdict : before; });
}

void SharedPointer::create(std::string& path) {
  adopt(::mkostemp(path.data(), O_CLOEXEC), path);
  if (!exists()) return;
  const Content start;
  if (::pwrite(descriptor_, &start, sizeof(start), 0) != sizeof(start)) close();
}

void SharedPointer::adopt(int descriptor, const std::string& path) {
  descriptor_ = descriptor;
  path_ = path;
  if (exists()) sign(descriptor_, F_OFD_SETLK, F_RDLCK, own_sign());
}

bool SharedPointer::map() {
  void* address =
      ::mmap(nullptr, sizeof(Content), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (address == MAP_FAILED) return false;
  mapping_ = static_cast<Content*>(address);
  ++std::atomic_ref(mapping_->users);
  ::close(std::exchange(descriptor_, -1));
  return true;
}

/// If a member was killed, the side file goes with the job's folder.
void SharedPointer::unmap() {
  if (--std::atomic_ref(mapping_->users) == 0) ::unlink(path_.c_str());
  ::munmap(std::exchange(mapping_, nullptr), sizeof(Content));
}

/// After a loss the members close at different times. The last removes the side file, as on NFS
/// that would take it from the others. Those include a lost one that still runs.
bool SharedPointer::close() {
  if (mapping_ != nullptr) unmap();
  if (!exists()) return true;
  sign(descriptor_, F_OFD_SETLK, F_UNLCK, own_sign());
  const bool is_last = !is_used_by_others(descriptor_);
  const std::string present_path = present_path_of(descriptor_);
  ::close(std::exchange(descriptor_, -1));
  if (is_last && ::unlink(path_.c_str()) != 0) ::unlink(present_path.c_str());
  return is_last;
}

bool SharedPointer::close_again() {
  descriptor_ = ::open(path_.c_str(), O_RDWR | O_CLOEXEC);
  return exists() && close();
}

Position SharedPointer::change_in_side_file(std::size_t place, const auto& change) {
  if (!exists()) return tl::unexpected(MPI_ERR_IO);
  const io::FileLock lock{descriptor_, F_WRLCK, 0, length};
  const auto taken = io::take_lock(lock, comm_);
  if (!taken) return tl::unexpected(taken.error());
  MPI_Offset before = 0;
  const bool read = ::pread(descriptor_, &before, length, static_cast<off_t>(place)) == length;
  const MPI_Offset after = change(before);
  const bool written =
      read && ::pwrite(descriptor_, &after, length, static_cast<off_t>(place)) == length;
  if (!io::release_lock(lock, *taken) || !written) return tl::unexpected(MPI_ERR_IO);
  return before;
}

}  // namespace orrery::mpi::sharedfp
