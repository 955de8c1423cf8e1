// The memory file of wire/ledger.hpp.
#pragma once

#include <fcntl.h>

#include "base/descriptor.hpp"
#include "wire/ledger.hpp"

namespace orrery::agent {

class LedgerFile {
 public:
  /// Fails if an earlier agent could not keep it whole.
  static Outcome<LedgerFile> open(Descriptor file) {
    if ((::fcntl(file.get(), F_GET_SEALS) & F_SEAL_GROW) != 0) {
      return failure("the last agent ran out of room for its ledger, so none can take its place");
    }
    const auto content = read_memory_file(file);
    if (!content) return tl::unexpected(content.error());
    LedgerFile ledger;
    ledger.file_ = std::move(file);
    ByteView bytes = *content;
    while (const auto line = take<wire::LedgerLine>(bytes)) ledger.lines_.push_back(*line);
    return ledger;
  }

  /// What the earlier agents have left, once.
  std::vector<wire::LedgerLine> take_lines() { return std::move(lines_); }

  /// If the system refuses, this agent works on, but the file is sealed, and it has no successor.
  void write(std::size_t number, const wire::LedgerLine& line) {
    if (!file_) return;
    const auto offset = static_cast<off_t>(number * sizeof(line));
    if (::pwrite(file_.get(), &line, sizeof(line), offset) == sizeof(line)) return;
    ::fcntl(file_.get(), F_ADD_SEALS, F_SEAL_GROW);
    file_ = {};
  }

 private:
  Descriptor file_;
  std::vector<wire::LedgerLine> lines_;
};

}  // namespace orrery::agent
