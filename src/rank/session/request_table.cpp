#include "rank/session/request_table.hpp"

#include "base/invariant.hpp"

namespace orrery::rank {

Error RequestState::error() const {
  return {.operation = operation,
          .cause = cause,
          .peer = peer == any_source || owner == Owner::task ? completion.peer : peer,
          .matched = matched ? completion : Completion{},
          .detail = detail_of(detail)};
}

void RequestTable::grow() {
  ORRERY_INVARIANT(capacity() < wire::request_limit);
  Chunk& chunk = *chunks_.emplace_back(std::make_unique<Chunk>());
  std::uint32_t id = capacity();
  for (auto request = chunk.rbegin(); request != chunk.rend(); ++request) {
    request->id = {--id};
    request->next = std::exchange(free_, &*request);
  }
}

}  // namespace orrery::rank
