// Waiting for several requests, of any endpoints. `state_of` gives the RequestState behind a C++ or
// C handle, or null for one that is to be skipped.
#pragma once

#include <algorithm>
#include <optional>

#include "rank/session/session.hpp"

namespace orrery::rank {

/// The requests of one wait share `prolonged`, so that it passes its timeout only once.
inline bool wait_for(RequestState& state, const Deadline& deadline,
                     std::optional<Deadline>& prolonged) {
  Session& session = *state.session;
  if (session.wait(state, deadline)) return true;
  if (deadline.immediate() || !session.awaits_sighted(state)) return state.finished();
  if (!prolonged) prolonged.emplace(Session::patience_after_sighting);
  session.wait_until([&] { return state.finished() || !session.awaits_sighted(state); },
                     *prolonged);
  session.forget_sighting(state);
  return state.finished();
}

inline bool wait_for(RequestState& state, const Deadline& deadline) {
  std::optional<Deadline> prolonged;
  return wait_for(state, deadline, prolonged);
}

template <typename Handle, typename StateOf>
Result<std::size_t> wait_for_any(std::span<Handle> handles, StateOf state_of,
                                 const Deadline& deadline) {
  Session* session = nullptr;
  bool one_session = true;
  for (std::size_t index = 0; index < handles.size(); ++index) {
    const RequestState* state = state_of(handles[index]);
    if (state == nullptr) continue;
    if (session != nullptr && session != state->session) one_session = false;
    session = state->session;
    session->recall_from_stripe(*state);
    if (state->finished()) return index;
  }
  if (session == nullptr) {
    return error(Operation::wait, Cause::bad_argument, "every request is empty");
  }

  const auto finished = [&](const RequestState* state) {
    if (state != nullptr && !one_session) state->session->progress_with_sockets();
    return state != nullptr && state->finished();
  };
  auto found = handles.end();
  std::optional<std::uint64_t> news_seen;
  const auto any_finished = [&] {
    const std::uint64_t news = session->news();
    if (!one_session || std::exchange(news_seen, news) != news) {
      found = std::ranges::find_if(handles, finished, state_of);
    }
    return found != handles.end();
  };
  // A thread can sleep on one session only, so it looks at the others between short naps.
  const Duration nap = one_session ? Session::longest_nap : 200us;
  const auto awaits_sighted = [](RequestState* state) {
    return state != nullptr && state->session->awaits_sighted(*state);
  };
  const auto lingers = [&] { return std::ranges::any_of(handles, awaits_sighted, state_of); };
  if (!session->wait_until(any_finished, deadline, nap) && !deadline.immediate() && lingers()) {
    session->wait_until([&] { return any_finished() || !lingers(); },
                        Deadline(Session::patience_after_sighting), nap);
    // A request that has just finished lingers no more.
    if (found == handles.end()) found = std::ranges::find_if(handles, finished, state_of);
    for (const Handle& handle : handles) {
      if (RequestState* state = state_of(handle)) state->session->forget_sighting(*state);
    }
  }
  if (found == handles.end()) return error(Operation::wait, Cause::timed_out);
  return found - handles.begin();
}

template <typename Handle, typename StateOf>
Result<> wait_for_all(std::span<Handle> handles, StateOf state_of, const Deadline& deadline) {
  const RequestState* failed = nullptr;
  std::optional<Deadline> prolonged;
  for (const Handle& handle : handles) {
    RequestState* state = state_of(handle);
    if (state == nullptr) continue;
    if (!state->finished() && !wait_for(*state, deadline, prolonged))
      return error(Operation::wait, Cause::timed_out);
    if (failed == nullptr && state->cause != Cause::none) failed = state;
  }
  if (failed != nullptr) return tl::unexpected(failed->error());
  return {};
}

}  // namespace orrery::rank
