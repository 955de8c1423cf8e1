#include "mpi/osc/access.hpp"

#include <algorithm>
#include <cstring>

namespace orrery::mpi::osc {
namespace {

/// The size of every predefined element divides this. Pairs have 6, 12 and 20 bytes.
constexpr std::size_t granule = 480;
constexpr std::size_t length_with_few_pieces = 200 * granule;
/// The target copies one record out of a ring while the origin copies the next in.
constexpr std::size_t length_in_ring = 48 * granule;
/// At worst, each byte is a piece.
constexpr std::size_t length_with_many_pieces = 16 * granule;
static_assert(sizeof(Record) + length_with_few_pieces + Cursor::few_pieces * sizeof(Piece) <=
              Exchange::longest_parcel);
static_assert(sizeof(Record) + length_with_many_pieces * (1 + sizeof(Piece)) <=
              Exchange::longest_parcel);

Effect effect_of(const Access& access) {
  if (access.expected) return Effect::swap;
  if (access.op == MPI_NO_OP) return Effect::none;
  return access.op == MPI_REPLACE ? Effect::replace : Effect::combine;
}

/// An accumulate never traps at its target.
femode_t modes_without_traps() {
  const int traps = ::fegetexcept();
  femode_t modes;
  if (traps != 0) ::fedisableexcept(traps);
  ::fegetmode(&modes);
  if (traps != 0) ::feenableexcept(traps);
  return modes;
}

/// The first `length` bytes of a place, relative to the window's base. Nothing if they lie outside.
std::optional<Cursor> locate(const Place& place, std::size_t length, const Member& target,
                             bool dynamic) {
  std::ptrdiff_t start = 0;
  if (__builtin_mul_overflow(place.displacement, target.unit, &start) && length > 0)
    return std::nullopt;
  Cursor pieces(place.count, place.type, length, start);
  const auto fits = [&](Piece piece) {
    std::ptrdiff_t unused = 0;
    const bool wraps = __builtin_sub_overflow(piece.at, start, &unused) ||
                       __builtin_add_overflow(piece.at, piece.length, &unused);
    return !wraps && (dynamic || target.contains(piece));
  };
  if (!pieces.all_of(fits)) return std::nullopt;
  return pieces;
}

/// Walks over the bytes of a buffer's pieces. One that has none is null, and never ends.
class Walk {
 public:
  Walk(const void* base, const Cursor& pieces) : base_(base), rest_(pieces.copy()) {}

  [[nodiscard]] char* here() const {
    return rest_.is_over() ? nullptr : place(base_, rest_.front().at);
  }
  [[nodiscard]] std::size_t run() const {
    return rest_.is_over() ? SIZE_MAX : rest_.front().length;
  }
  void pass(std::size_t length) {
    if (!rest_.is_over()) rest_.pass(length);
  }

 private:
  const void* base_;
  Cursor rest_;
};

}  // namespace

std::optional<Record> Access::form() const {
  Record form{
      .effect = effect_of(*this), .fetches = result.has_value(), .answered = request != nullptr};
  if (form.effect == Effect::combine && operand.length() > 0) {
    const auto arithmetic = op::Arithmetic::of(op, target.type);
    if (!arithmetic) return std::nullopt;
    form.arithmetic = *arithmetic;
  } else if (is_atomic) {
    form.arithmetic = op::Arithmetic::without_operator(target.type);
  }
  return form;
}

bool Access::has_one_element() const {
  const auto is_alike = [&](const Buffer& each) {
    return each.count == 1 && each.type == target.type;
  };
  return is_atomic && target.count == 1 && ompi_datatype_is_predefined(target.type) &&
         (op == MPI_NO_OP || is_alike(operand)) && (!result || is_alike(*result));
}

/// As with a message, what is moved may be shorter than the buffer that it goes to.
tl::expected<Transfer, int> Transfer::plan(const Access& access, const Member& target,
                                           bool dynamic) {
  Transfer transfer(access);
  const std::size_t room = access.target.count * access.target.type->super.size;
  transfer.operand_left_ = effect_of(access) == Effect::none ? 0 : access.operand.length();
  transfer.length_left_ = access.result ? room : transfer.operand_left_;
  if (transfer.operand_left_ > room || (access.result && room > access.result->length())) {
    return tl::unexpected(MPI_ERR_TRUNCATE);
  }
  const std::optional<Record> found = access.form();
  if (!found) return tl::unexpected(MPI_ERR_OP);
  const Record& form = transfer.form_ = *found;
  if (form.effect == Effect::swap && room > granule) return tl::unexpected(MPI_ERR_TYPE);

  auto pieces = locate(access.target, transfer.length_left_, target, dynamic);
  if (!pieces) return tl::unexpected(MPI_ERR_RMA_RANGE);
  transfer.target_ = std::move(*pieces);
  if (transfer.operand_left_ > 0)
    transfer.operand_ = Cursor(access.operand.count, access.operand.type, transfer.operand_left_);
  if (form.fetches) transfer.result_ = Cursor(access.result->count, access.result->type, room);
  return transfer;
}

bool Transfer::can_be_in_place(const char* base) const {
  if (!access_.is_atomic) return true;
  const auto is_aligned = [&](Piece piece) {
    return is_whole(form_, reinterpret_cast<std::uintptr_t>(place(base, piece.at)) | piece.length);
  };
  const auto has_whole_length = [&](Piece piece) { return is_whole(form_, piece.length); };
  return suits_cells(form_) && (operand_left_ == 0 || operand_left_ == length_left_) &&
         target_.all_of(is_aligned) && operand_.all_of(has_whole_length) &&
         result_.all_of(has_whole_length);
}

bool Transfer::make_in_place(char* base, const AccumulateLock& lock) {
  Walk target(base, target_);
  Walk operand(access_.operand.base, operand_);
  Walk result(access_.result ? access_.result->base : nullptr, result_);
  const auto* expected = static_cast<const char*>(access_.expected.value_or(Buffer{}).base);
  for (std::size_t left = length_left_; left > 0;) {
    const std::size_t run = std::min({left, target.run(), operand.run(), result.run()});
    if (access_.is_atomic) {
      const Update update{target.here(), run, operand.here(), expected, result.here()};
      if (const std::size_t made = update.make(form_, lock, false); made < run) {
        skip(length_left_ - left + made);
        return false;
      }
    } else if (form_.fetches) {
      std::memmove(result.here(), target.here(), run);
    } else if (!lock.gate().copy(target.here(), operand.here(), run)) {
      return false;
    }
    if ((left -= run) == 0) break;
    for (Walk* walk : {&target, &operand, &result}) walk->pass(run);
  }
  return true;
}

void Transfer::skip(std::size_t length) {
  for (Cursor* pieces : {&target_, &operand_, &result_}) {
    for (std::size_t left = length; left > 0 && !pieces->is_over();) {
      const std::size_t run = std::min(left, pieces->front().length);
      pieces->pass(run);
      left -= run;
    }
  }
  length_left_ -= length;
  operand_left_ -= std::min(operand_left_, length);
}

bool Transfer::try_directly(Origin& origin) const {
  const Cursor& own = form_.fetches ? result_ : operand_;
  if (access_.is_atomic || !target_.has_one_piece() || !own.has_one_piece()) return false;
  const void* base = access_.result.value_or(access_.operand).base;
  return origin.try_to_transfer({.target = access_.target.rank,
                                 .offset = static_cast<std::size_t>(target_.front().at),
                                 .bytes = {place(base, own.front().at), length_left_},
                                 .reads = form_.fetches,
                                 .request = access_.request});
}

bool Transfer::issue_next(Origin& origin, bool through_ring) {
  const std::size_t longest = through_ring ? length_in_ring : length_with_few_pieces;
  const std::size_t length =
      std::min(length_left_, target_.has_few_pieces() ? longest : length_with_many_pieces);
  const std::size_t operand_length = std::min(length, operand_left_);
  has_begun_ = true;
  length_left_ -= length;
  operand_left_ -= operand_length;
  const Pieces pieces = target_.take(length);
  const Pieces operand = operand_.take(operand_length);

  Record record = form_;
  if (record.effect == Effect::combine) record.modes = modes_without_traps();
  if (operand_length == 0) record.effect = Effect::none;
  record.piece_count = pieces.size();
  record.payload_length = access_.expected ? 2 * operand_length : operand_length;
  char* body = origin.issue(access_.target.rank, record,
                            {.result = const_cast<void*>(access_.result.value_or(Buffer{}).base),
                             .pieces = result_.take(length),
                             .request = access_.request,
                             .ends_request = access_.request != nullptr && length_left_ == 0});
  body = std::copy_n(reinterpret_cast<const char*>(pieces.data()), record.pieces_length(), body);
  gather(body, access_.operand.base, operand);
  if (access_.expected) gather(body + operand_length, access_.expected->base, operand);
  return length_left_ > 0;
}

}  // namespace orrery::mpi::osc
