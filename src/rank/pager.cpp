#include "rank/pager.hpp"

#include "rank/page_check.hpp"
#include "transport/local/channel.hpp"

namespace orrery::rank {

Pager::~Pager() {
  close();
  thread_.join();
}

void Pager::start_if_asked() {
  const std::uint32_t asked = request_.asked;
  if (thread_.started() || asked == request_.answered) return;
  if (!thread_.start("orrery-pager", [this] { run(); })) answer(asked, false);
}

void Pager::close() {
  request_.open = 0;
  ++request_.asked;
  transport::wake_all_on(request_.asked);
}

void Pager::run() {
  while (true) {
    const std::uint32_t asked = request_.asked;
    if (request_.open == 0) return;
    if (asked == request_.answered) {
      transport::sleep_on(request_.asked, asked, 1h);
      continue;
    }
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* start = reinterpret_cast<const std::byte*>(request_.address.load());
    const Use use = request_.for_writing != 0 ? Use::write : Use::read;
    answer(asked, is_usable({start, request_.length.load()}, use));
  }
}

void Pager::answer(std::uint32_t number, bool succeeded) {
  request_.succeeded = succeeded ? 1 : 0;
  request_.answered = number;
  transport::wake_all_on(request_.answered);
}

}  // namespace orrery::rank
