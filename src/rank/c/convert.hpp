// Between the values and handles of orrery.h and those of orrery.hpp.
#pragma once

#include <algorithm>
#include <cstring>

#include "orrery/orrery.h"
#include "rank/api/errors.hpp"
#include "rank/api/handles.hpp"
#include "rank/memory/page_check.hpp"

struct orrery_group {
  orrery::Group group;
};

struct orrery_endpoint {
  [[nodiscard]] orrery::Endpoint& get() { return job ? *job : *other; }
  [[nodiscard]] const orrery::Endpoint& get() const {
    if (borrowed != nullptr) return *borrowed;
    return job ? *job : *other;
  }

  std::optional<orrery::Job> job;
  std::optional<orrery::Endpoint> other;
  orrery_group world;
  const orrery::Endpoint* borrowed = nullptr;  ///< A generation's, which C sees only as const.
};

struct orrery_claim {
  orrery::Claim claim;
};

struct orrery_region {
  orrery::Region region;
};

struct orrery_allocation {
  orrery::Allocation allocation;
};

namespace orrery::rank::c {

// The enumerations have the same values on both sides.
static_assert(ORRERY_SYSTEM == static_cast<int>(Cause::system));
static_assert(ORRERY_OPERATION_SPARSE_EXCHANGE == static_cast<int>(Operation::sparse_exchange));
static_assert(ORRERY_PROTOCOL_PIPELINE == static_cast<int>(Protocol::pipeline));
static_assert(ORRERY_ACCESS_READ_WRITE == static_cast<int>(Access::read_write));
static_assert(ORRERY_BITS64 == static_cast<int>(Width::bits64));
static_assert(ORRERY_BITWISE_XOR == static_cast<int>(Reduction::bitwise_xor));
static_assert(ORRERY_COMPLEX128 == static_cast<int>(Element::complex128));
static_assert(ORRERY_CHANGE_RESTARTED == static_cast<int>(PeerChange::restarted));
static_assert(ORRERY_ANY_SOURCE == any_source.value && ORRERY_NO_RANK == no_rank.value);
static_assert(Timeout{ORRERY_FOREVER} == forever);

/// A C caller can pass any number. One that is too large must not wrap round to a valid one.
template <typename Enumeration, typename CEnumeration>
Enumeration from_c(const CEnumeration& value) {
  unsigned number = 0;
  static_assert(sizeof(number) == sizeof(value));
  std::memcpy(&number, &value, sizeof(number));
  return static_cast<Enumeration>(std::min(number, 0xffU));
}

/// The length of `count` things. One that would wrap round is longer than any buffer.
inline std::size_t length_of(std::size_t count, std::size_t each) {
  std::size_t length = 0;
  return __builtin_mul_overflow(count, each, &length) ? SIZE_MAX / each * each : length;
}

inline constexpr Refusal short_array{Cause::bad_argument,
                                     "the array is not as long as its count says"};

/// Fails unless the caller's array can be read, which no array with an absurd count can.
template <typename Value>
Result<> check_array(Operation operation, const Value* values, std::size_t count) {
  install_fault_guard();  // The process may have no endpoint yet.
  if (count <= INT32_MAX && is_usable(std::as_bytes(std::span{values, count}), Use::read))
    return {};
  return error(operation, short_array);
}

inline SendOptions options_of(const orrery_send_options* options) {
  if (options == nullptr) return {};
  return {.immediate = options->immediate, .protocol = from_c<Protocol>(options->protocol)};
}

inline Remote place_of(orrery_remote remote) {
  return {{remote.owner}, {remote.key}, remote.offset};
}

/// A C request is the library's own record, so making one allocates nothing.
inline orrery_request* to_c(Request request) {
  return reinterpret_cast<orrery_request*>(Handles::release(std::move(request)));
}

inline RequestState* state_of(orrery_request* request) {
  return reinterpret_cast<RequestState*>(request);
}

inline orrery_completion to_c(const Completion& done) {
  return {.peer = done.peer.value,
          .protocol = static_cast<orrery_protocol>(done.protocol),
          .incarnation = done.incarnation.value,
          .tag = done.tag.value,
          .length = done.length,
          .immediate = done.immediate};
}

inline PeerEvent from_c(const orrery_event& event) {
  return {.change = from_c<PeerChange>(event.change),
          .cause = from_c<Cause>(event.cause),
          .rank = {event.rank},
          .incarnation = {event.incarnation},
          .peer = event.opaque[0],
          .serial = event.opaque[1],
          .epoch = event.opaque[2]};
}

inline orrery_cause report(const Error& failure, orrery_error* error) {
  const auto cause = static_cast<orrery_cause>(failure.cause);
  if (error == nullptr) return cause;
  *error = {.operation = static_cast<orrery_operation>(failure.operation),
            .cause = cause,
            .peer = failure.peer.value,
            .matched = to_c(failure.matched)};
  failure.message().copy(error->message, sizeof(error->message) - 1);
  return cause;
}

inline orrery_cause report(const Result<>& result, orrery_error* error) {
  return result ? ORRERY_OK : report(result.error(), error);
}

/// Hands the value to `store` if there is one.
template <typename Value, typename Store>
orrery_cause report(Result<Value> result, orrery_error* error, Store store) {
  if (!result) return report(result.error(), error);
  store(std::move(*result));
  return ORRERY_OK;
}

/// The handle is made first, so that the call is not made if there is no memory for it.
template <typename Handle, typename Call, typename Store>
orrery_cause report_handle(Operation operation, Handle** handle, orrery_error* error, Call call,
                           Store store) {
  const auto made = within_memory(operation, [&] {
    auto fresh = std::make_unique<Handle>();
    return call().map([&](auto&& value) {
      store(*fresh, std::forward<decltype(value)>(value));
      *handle = fresh.release();
    });
  });
  return report(made, error);
}

/// For a handle that holds nothing but the call's value.
template <typename Handle, typename Call>
orrery_cause report_handle(Operation operation, Handle** handle, orrery_error* error, Call call) {
  return report_handle(operation, handle, error, call, [](Handle& fresh, auto value) {
    auto& [held] = fresh;
    held = std::move(value);
  });
}

inline orrery_cause report_completion(Result<Completion> result, orrery_completion* completion,
                                      orrery_error* error) {
  return report(std::move(result), error, [&](const Completion& done) {
    if (completion != nullptr) *completion = to_c(done);
  });
}

}  // namespace orrery::rank::c
