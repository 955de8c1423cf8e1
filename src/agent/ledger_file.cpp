#include "agent/ledger_file.hpp"

#include <fcntl.h>

namespace orrery::agent {

Outcome<LedgerFile> LedgerFile::open(Descriptor file) {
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

void LedgerFile::write(std::size_t number, const wire::LedgerLine& line) {
  if (!file_) return;
  const auto offset = static_cast<off_t>(number * sizeof(line));
  if (::pwrite(file_.get(), &line, sizeof(line), offset) == sizeof(line)) return;
  ::fcntl(file_.get(), F_ADD_SEALS, F_SEAL_GROW);
  file_ = {};
}

}  // namespace orrery::agent
