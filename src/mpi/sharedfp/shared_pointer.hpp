// The shared pointer of one handle of a file.
#pragma once

#include <array>
#include <string>
#include <tl/expected.hpp>

#include "base/descriptor.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::sharedfp {

/// In bytes of the view, or else one of MPI's errors.
using Position = tl::expected<MPI_Offset, int>;

/// The side file, for the time of one access in atomic mode.
struct SideFile {
  /// -1 if the access does without.
  int descriptor = -1;
  /// The same, if it was opened for this access.
  Descriptor opened;
};

/// It is kept in a side file with a new name. The members map that if they are on one machine, and
/// keep no descriptor. Otherwise it is in the file's folder, or else in the root's working or home
/// folder, and each use takes a lock. Callers keep their threads apart.
class SharedPointer {
 public:
  /// A lost rank's lock counts as a loss reported on that communicator.
  explicit SharedPointer(MPI_Comm comm) : comm_(comm) {}
  SharedPointer(const SharedPointer&) = delete;
  SharedPointer& operator=(const SharedPointer&) = delete;
  ~SharedPointer();

  /// This is collective, and fails only if a message does. The file needs locks where Open MPI
  /// takes them for each access, as on NFS.
  int open(MPI_Comm members, const std::string& file, bool needs_locks, bool writes);

  /// Not if any member has no side file, as in a folder that can only be read. Each use then fails.
  [[nodiscard]] bool exists() const { return descriptor_ >= 0 || mapping_ != nullptr; }

  /// Atomic mode has its locks in the side file too, unless the file needs locks at any member.
  /// That one waits for a program's lock, and must hold none meanwhile.
  [[nodiscard]] tl::expected<SideFile, int> side_file_for_locks() const;
  /// Whether it would have them there, but has none. All members say the same.
  [[nodiscard]] bool lacks_side_file_for_locks() const { return takes_locks_ && !exists(); }

  /// Returns where the pointer was.
  Position advance(MPI_Offset bytes);

  // A move is collective, and the side file decides whether it has been made. So the members agree
  // on that even if one is lost meanwhile.

  /// For one member, once all have come to the move. It fails if another has given that up.
  Position move_to(MPI_Offset position);
  /// For each member that has heard that the move has been made.
  void note_move() { ++moves_; }
  /// For one that has not. Returns false, and notes the move, if it has been made all the same.
  bool give_up_move();
  [[nodiscard]] MPI_Offset moves() const { return moves_; }

  /// Returns false if the members are on several machines, and another still has it open.
  bool close();
  /// After a `close` that has returned false, for a member that has heard of a loss since.
  bool close_again();

 private:
  struct Content {
    /// A move fills in the one that is not in use.
    std::array<MPI_Offset, 2> positions{};
    /// Twice the number of moves that have been made, and one more if the next has been given up.
    MPI_Offset verdict = 0;
    /// Those that have it mapped.
    MPI_Offset users = 0;
  };

  int open_in(std::string path, bool mapped, MPI_Comm members, bool needs_locks);
  int close_unless_locks_meet(MPI_Comm members);
  void create(std::string& path);
  void adopt(int descriptor, const std::string& path);
  bool map();
  void unmap();
  /// These return what the word at that byte of the content was.
  Position change_word(std::size_t place, const auto& change);
  Position change_in_side_file(std::size_t place, const auto& change);
  /// Only if the next move is still open.
  Position pass_verdict(MPI_Offset verdict);

  MPI_Comm comm_;
  int descriptor_ = -1;
  Content* mapping_ = nullptr;
  std::string path_;
  bool takes_locks_ = false;
  MPI_Offset moves_ = 0;
};

}  // namespace orrery::mpi::sharedfp
