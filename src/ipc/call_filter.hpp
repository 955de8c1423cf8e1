// A seccomp filter may kill a process for a call, instead of refusing it. Only a trial tells.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/descriptor.hpp"

namespace orrery::ipc {

/// Whether this process would survive `splice` and `vmsplice`. Under a filter, a child tries them.
/// A rank's filter may kill for a fork too. So it names a `survivor` instead, and counts as one
/// only if it has as many filters, and so as a rule the same.
bool survives_splicing(std::optional<pid_t> survivor = {});

/// Notices that the program has put a further filter on all its threads.
class FilterWatch {
 public:
  FilterWatch();

  /// For one thread, which the maker of this has started. It reads the main thread's status, as no
  /// call counts filters, and the one that tells of any may itself be fatal by then.
  [[nodiscard]] bool has_new_filter();

 private:
  /// Before Linux 5.9 it is only the mode. Nothing without /proc, or once the main thread has
  /// ended.
  [[nodiscard]] std::optional<int> count_filters() const;

  Descriptor status_;
  std::optional<int> first_count_;
  bool had_filter_;
  bool has_new_filter_ = false;
};

}  // namespace orrery::ipc
