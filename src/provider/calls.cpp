
#include "provider/endpoint.hpp"

namespace orrery::provider {
namespace {

using std::size_t;
using std::uint64_t;

constexpr uint64_t with_data = FI_REMOTE_CQ_DATA;
constexpr uint64_t injected = FI_INJECT | Endpoint::unreported;
constexpr ssize_t invalid = -FI_EINVAL;

Endpoint& of(fid_ep* handle) {
  return object_of<Endpoint>(handle);
}

Bytes bytes(const void* start, size_t length) {
  return {const_cast<void*>(start), length};
}

/// For a count of at most 1, which is our `iov_limit`.
Bytes bytes(const iovec* parts, size_t count) {
  return count == 0 ? Bytes{} : bytes(parts->iov_base, parts->iov_len);
}

/// An untagged receive takes any tag.
TagFilter filter_of(uint64_t tag = 0, uint64_t ignore = UINT64_MAX) {
  return {Tag{tag}, ignore};
}

/// The spellings of one kind of transfer. `Extra` are the arguments that only it has: a tag and the
/// bits to ignore, or an offset and a key.
template <uint64_t kind, typename... Extra>
struct Spellings {
  static constexpr bool has(uint64_t flag) { return (kind & flag) != 0; }

  static uint64_t usual_flags(fid_ep* self) {
    return has(FI_RECV) ? of(self).receive_flags() : of(self).transmit_flags();
  }

  static ssize_t post(fid_ep* self, Transfer transfer, Extra... extra) {
    transfer.flags |= kind;
    if constexpr (has(FI_READ))
      return of(self).read(transfer, {extra...});
    else if constexpr (has(FI_WRITE))
      return of(self).write(transfer, {extra...});
    else if constexpr (has(FI_SEND))
      return of(self).send(transfer, Tag{extra...});
    else
      return of(self).receive(transfer, filter_of(extra...));
  }

  template <typename Void>
  static ssize_t plain(fid_ep* self, Void* start, size_t length, void*, fi_addr_t peer,
                       Extra... extra, void* context) {
    return post(self, {usual_flags(self), bytes(start, length), peer, context}, extra...);
  }

  static ssize_t vector(fid_ep* self, const iovec* parts, void**, size_t count, fi_addr_t peer,
                        Extra... extra, void* context) {
    if (count > 1) return invalid;
    return post(self, {usual_flags(self), bytes(parts, count), peer, context}, extra...);
  }

  template <typename Message>
  static ssize_t described(fid_ep* self, const Message* message, uint64_t flags) {
    if (message->iov_count > 1) return invalid;
    const Transfer transfer{flags, bytes(message->msg_iov, message->iov_count), message->addr,
                            message->context, message->data};
    if constexpr (has(FI_RMA)) {
      if (message->rma_iov_count != 1 || message->rma_iov->len != transfer.buffer.size())
        return invalid;
      return post(self, transfer, message->rma_iov->addr, message->rma_iov->key);
    } else if constexpr (kind == (FI_TAGGED | FI_RECV)) {
      return post(self, transfer, message->tag, message->ignore);
    } else if constexpr (kind == (FI_TAGGED | FI_SEND)) {
      return post(self, transfer, message->tag);
    } else {
      return post(self, transfer);
    }
  }

  static ssize_t inject(fid_ep* self, const void* start, size_t length, fi_addr_t to,
                        Extra... extra) {
    return post(self, {injected, bytes(start, length), to}, extra...);
  }

  static ssize_t plain_with_data(fid_ep* self, const void* start, size_t length, void*,
                                 uint64_t data, fi_addr_t to, Extra... extra, void* context) {
    return post(self, {usual_flags(self) | with_data, bytes(start, length), to, context, data},
                extra...);
  }

  static ssize_t inject_with_data(fid_ep* self, const void* start, size_t length, uint64_t data,
                                  fi_addr_t to, Extra... extra) {
    return post(self, {injected | with_data, bytes(start, length), to, nullptr, data}, extra...);
  }
};

/// The tables for messages, tagged messages and memory all list their calls in this order.
template <typename Table, typename In, typename Out>
constexpr Table table_of() {
  return {sizeof(Table), In::plain,      In::vector,  In::described,        Out::plain,
          Out::vector,   Out::described, Out::inject, Out::plain_with_data, Out::inject_with_data};
}

ssize_t apply(fid_ep* self, uint64_t flags, size_t count, fi_addr_t peer, Place place,
              const Atomic& atomic, void* context) {
  if (count != 1) return -FI_EMSGSIZE;
  flags |= FI_ATOMIC | (atomic.family == 0 ? FI_WRITE : FI_READ);
  return of(self).apply({.flags = flags, .peer = peer, .context = context}, place, atomic);
}

/// The address in a vector that must have one part, if there is that.
void* only_part(const fi_ioc* parts, size_t count) {
  return count == 1 && parts != nullptr ? parts->addr : nullptr;
}

ssize_t apply(fid_ep* self, const fi_msg_atomic& message, uint64_t flags, uint64_t family,
              const void* expected = nullptr, void* result = nullptr) {
  if (message.iov_count > 1 || message.rma_iov_count != 1) return invalid;
  const fi_rma_ioc& target = *message.rma_iov;
  return apply(self, flags, target.count, message.addr, {target.addr, target.key},
               {family, message.datatype, message.op, only_part(message.msg_iov, message.iov_count),
                expected, result},
               message.context);
}

template <uint64_t family>
int is_valid(fid_ep* /*self*/, fi_datatype type, fi_op operation, size_t* count) {
  *count = 1;
  return atomic_width(type, operation, family) ? 0 : -FI_EOPNOTSUPP;
}

}  // namespace

fi_ops_msg message_calls =
    table_of<fi_ops_msg, Spellings<FI_MSG | FI_RECV>, Spellings<FI_MSG | FI_SEND>>();
fi_ops_tagged tagged_calls =
    table_of<fi_ops_tagged, Spellings<FI_TAGGED | FI_RECV, uint64_t, uint64_t>,
             Spellings<FI_TAGGED | FI_SEND, uint64_t>>();
fi_ops_rma memory_calls = table_of<fi_ops_rma, Spellings<FI_RMA | FI_READ, uint64_t, uint64_t>,
                                   Spellings<FI_RMA | FI_WRITE, uint64_t, uint64_t>>();

fi_ops_atomic atomic_calls{
    .size = sizeof(atomic_calls),
    .write =
        [](fid_ep* self, const void* operand, size_t count, void*, fi_addr_t to, uint64_t offset,
           uint64_t key, fi_datatype type, fi_op operation, void* context) {
          return apply(self, of(self).transmit_flags(), count, to, {offset, key},
                       {0, type, operation, operand}, context);
        },
    .writev =
        [](fid_ep* self, const fi_ioc* operands, void**, size_t count, fi_addr_t to,
           uint64_t offset, uint64_t key, fi_datatype type, fi_op operation, void* context) {
          if (count != 1) return invalid;
          return apply(self, of(self).transmit_flags(), operands->count, to, {offset, key},
                       {0, type, operation, operands->addr}, context);
        },
    .writemsg = [](fid_ep* self, const fi_msg_atomic* message,
                   uint64_t flags) { return apply(self, *message, flags, 0); },
    .inject =
        [](fid_ep* self, const void* operand, size_t count, fi_addr_t to, uint64_t offset,
           uint64_t key, fi_datatype type, fi_op operation) {
          return apply(self, injected, count, to, {offset, key}, {0, type, operation, operand},
                       nullptr);
        },
    .readwrite =
        [](fid_ep* self, const void* operand, size_t count, void*, void* result, void*,
           fi_addr_t to, uint64_t offset, uint64_t key, fi_datatype type, fi_op operation,
           void* context) {
          return apply(self, of(self).transmit_flags(), count, to, {offset, key},
                       {FI_FETCH_ATOMIC, type, operation, operand, nullptr, result}, context);
        },
    .readwritev =
        [](fid_ep* self, const fi_ioc* operands, void**, size_t count, fi_ioc* results, void**,
           size_t result_count, fi_addr_t to, uint64_t offset, uint64_t key, fi_datatype type,
           fi_op operation, void* context) {
          if (result_count != 1) return invalid;
          return apply(self, of(self).transmit_flags(), results->count, to, {offset, key},
                       {FI_FETCH_ATOMIC, type, operation, only_part(operands, count), nullptr,
                        results->addr},
                       context);
        },
    .readwritemsg =
        [](fid_ep* self, const fi_msg_atomic* message, fi_ioc* results, void**, size_t result_count,
           uint64_t flags) {
          return apply(self, *message, flags, FI_FETCH_ATOMIC, nullptr,
                       only_part(results, result_count));
        },
    .compwrite =
        [](fid_ep* self, const void* operand, size_t count, void*, const void* expected, void*,
           void* result, void*, fi_addr_t to, uint64_t offset, uint64_t key, fi_datatype type,
           fi_op operation, void* context) {
          return apply(self, of(self).transmit_flags(), count, to, {offset, key},
                       {FI_COMPARE_ATOMIC, type, operation, operand, expected, result}, context);
        },
    .compwritev =
        [](fid_ep* self, const fi_ioc* operands, void**, size_t count, const fi_ioc* expected,
           void**, size_t expected_count, fi_ioc* results, void**, size_t result_count,
           fi_addr_t to, uint64_t offset, uint64_t key, fi_datatype type, fi_op operation,
           void* context) {
          if (count != 1) return invalid;
          return apply(self, of(self).transmit_flags(), operands->count, to, {offset, key},
                       {FI_COMPARE_ATOMIC, type, operation, operands->addr,
                        only_part(expected, expected_count), only_part(results, result_count)},
                       context);
        },
    .compwritemsg =
        [](fid_ep* self, const fi_msg_atomic* message, const fi_ioc* expected, void**,
           size_t expected_count, fi_ioc* results, void**, size_t result_count, uint64_t flags) {
          return apply(self, *message, flags, FI_COMPARE_ATOMIC,
                       only_part(expected, expected_count), only_part(results, result_count));
        },
    .writevalid = is_valid<0>,
    .readwritevalid = is_valid<FI_FETCH_ATOMIC>,
    .compwritevalid = is_valid<FI_COMPARE_ATOMIC>};

}  // namespace orrery::provider
