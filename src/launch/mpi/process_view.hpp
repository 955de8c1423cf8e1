// Reading another process's environment and variables through /proc. The process runs on meanwhile,
// and what can't be read, as after its end, reads as empty.
#pragma once

#include <sys/types.h>

#include "base/descriptor.hpp"
#include "bootstrap/environment.hpp"
#include "launch/mpi/elf_file.hpp"

namespace orrery::launch {

class ProcessView {
 public:
  /// A file that the process has mapped.
  struct Image {
    std::filesystem::path file;  ///< As the process names it.
    std::uint64_t address = 0;   ///< Of the file's first byte.
  };

  /// What a descriptor leads to.
  struct OpenFile {
    dev_t device = 0;
    std::uint64_t inode = 0;
    mode_t type = 0;  ///< Such as S_IFIFO. It is 0 for a closed descriptor.

    friend auto operator<=>(const OpenFile&, const OpenFile&) = default;
  };

  static std::vector<pid_t> all_below_this_one();

  explicit ProcessView(pid_t process);

  // Anybody may read these.
  [[nodiscard]] pid_t id() const { return id_; }
  /// As in process lists, and so cut to 15 characters.
  [[nodiscard]] std::string name() const;
  [[nodiscard]] bool has_ended() const { return name().empty(); }
  [[nodiscard]] std::vector<std::string> command() const;
  [[nodiscard]] std::vector<std::string> thread_names() const;
  [[nodiscard]] bool is_of_another_user() const;
  /// Whether this process may read all that follows.
  [[nodiscard]] bool may_be_inspected() const;

  [[nodiscard]] std::filesystem::path program() const;
  [[nodiscard]] std::vector<Image> images() const;
  /// By which this process can open the file.
  [[nodiscard]] std::filesystem::path path_of(const Image& image) const;
  /// The heap and the other private, writable mappings of no file, by rising address.
  [[nodiscard]] std::vector<ElfFile::Extent> anonymous_memory() const;
  /// Returns fewer bytes, or none, if the rest is not mapped.
  [[nodiscard]] std::string read(std::uint64_t address, std::uint64_t length) const;
  [[nodiscard]] bool is_in_another_network() const;
  [[nodiscard]] OpenFile open_file(int descriptor) const;
  [[nodiscard]] std::vector<OpenFile> open_files() const;

  /// What the process was started with. Returns nothing if it has overwritten that, as
  /// `setproctitle` does.
  [[nodiscard]] std::optional<bootstrap::Environment> first_environment() const;
  /// What `getenv` sees now, with long values cut short. Returns nothing if that can't be found.
  [[nodiscard]] std::optional<bootstrap::Environment> present_environment(
      const std::vector<Image>& images) const;

 private:
  [[nodiscard]] std::optional<std::uint64_t> find_environ(const std::vector<Image>& images) const;

  pid_t id_;
  std::filesystem::path folder_;
  mutable Descriptor memory_;  ///< Opened by the first read.
};

}  // namespace orrery::launch
