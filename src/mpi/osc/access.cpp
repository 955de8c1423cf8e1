#include "mpi/osc/access.hpp"

#include <algorithm>
#include <cstring>

namespace orrery::mpi::osc {
namespace {

/// The size of every predefined element divides this. Pairs have 6, 12 and 20 bytes.
constexpr std::size_t granule = 480;
constexpr std::size_t few_pieces = 2048;
constexpr std::size_t length_with_few_pieces = 200 * granule;
/// At worst, each byte is a piece.
constexpr std::size_t length_with_many_pieces = 16 * granule;
static_assert(sizeof(Record) + length_with_few_pieces + few_pieces * sizeof(Piece) <=
              Exchange::longest_parcel);
static_assert(sizeof(Record) + length_with_many_pieces * (1 + sizeof(Piece)) <=
              Exchange::longest_parcel);

Effect effect_of(const Access& access) {
  if (access.expected) return Effect::swap;
  if (access.op == MPI_NO_OP) return Effect::none;
  return access.op == MPI_REPLACE ? Effect::replace : Effect::combine;
}

/// The first `length` bytes of a place, relative to the window's base. Nothing if they lie outside.
std::optional<Pieces> locate(const Place& place, std::size_t length, const Member& target,
                             bool dynamic) {
  Pieces pieces = flatten(place.count, place.type);
  if (length < place.count * place.type->super.size)
    pieces = Cursor(std::move(pieces)).take(length);
  for (Piece& piece : pieces) {
    std::ptrdiff_t start = 0;
    if (__builtin_mul_overflow(place.displacement, target.unit, &start) ||
        __builtin_add_overflow(start, piece.at, &piece.at)) {
      return std::nullopt;
    }
    const auto at = static_cast<std::size_t>(piece.at);
    if (!dynamic && (at > target.size || piece.length > target.size - at)) return std::nullopt;
  }
  return pieces;
}

/// Walks over the bytes of a buffer's pieces. One that has none is null, and never ends.
class Walk {
 public:
  Walk(const void* base, const Pieces& pieces) : base_(base), rest_(pieces) {}

  [[nodiscard]] char* here() const {
    return rest_.empty() ? nullptr : place(base_, rest_.front().at) + passed_;
  }
  [[nodiscard]] std::size_t run() const {
    return rest_.empty() ? SIZE_MAX : rest_.front().length - passed_;
  }
  void pass(std::size_t length) {
    const bool ends_piece = length == run();
    passed_ = ends_piece ? 0 : passed_ + length;
    if (ends_piece) rest_ = rest_.subspan(1);
  }

 private:
  const void* base_;
  std::span<const Piece> rest_;
  std::size_t passed_ = 0;
};

}  // namespace

Pieces Cursor::take(std::size_t length) {
  Pieces taken;
  while (length > 0 && next_ < pieces_.size()) {
    Piece& piece = pieces_[next_];
    const std::size_t part = std::min(piece.length, length);
    if (part > 0) taken.push_back({piece.at, part});
    piece = {piece.at + static_cast<std::ptrdiff_t>(part), piece.length - part};
    length -= part;
    if (piece.length == 0) ++next_;
  }
  return taken;
}

/// As with a message, what is moved may be shorter than the buffer that it goes to.
tl::expected<Transfer, int> Transfer::plan(const Access& access, const Member& target,
                                           bool dynamic) {
  Transfer transfer(access);
  Record& form = transfer.form_;
  form.effect = effect_of(access);
  form.fetches = access.result.has_value();
  form.answered = access.request != nullptr;

  const std::size_t room = access.target.count * access.target.type->super.size;
  transfer.operand_left_ = form.effect == Effect::none ? 0 : access.operand.length();
  transfer.length_left_ = form.fetches ? room : transfer.operand_left_;
  if (transfer.operand_left_ > room || (form.fetches && room > access.result->length())) {
    return tl::unexpected(MPI_ERR_TRUNCATE);
  }
  if (form.effect == Effect::combine && transfer.operand_left_ > 0) {
    const auto arithmetic = op::Arithmetic::of(access.op, access.target.type);
    if (!arithmetic) return tl::unexpected(MPI_ERR_OP);
    form.arithmetic = *arithmetic;
    ::fegetmode(&form.modes);
  } else if (access.is_atomic) {
    form.arithmetic = op::Arithmetic::without_operator(access.target.type);
  }
  if (form.effect == Effect::swap && room > granule) return tl::unexpected(MPI_ERR_TYPE);

  auto pieces = locate(access.target, transfer.length_left_, target, dynamic);
  if (!pieces) return tl::unexpected(MPI_ERR_RMA_RANGE);
  transfer.target_ = Cursor(std::move(*pieces));
  if (transfer.operand_left_ > 0) {
    transfer.operand_ = Cursor(flatten(access.operand.count, access.operand.type));
  }
  if (form.fetches) transfer.result_ = Cursor(flatten(access.result->count, access.result->type));
  return transfer;
}

bool Transfer::can_be_in_place(const char* base) const {
  if (!access_.is_atomic) return true;
  const auto is_aligned = [&](Piece piece) {
    return is_whole(form_, reinterpret_cast<std::uintptr_t>(place(base, piece.at)) | piece.length);
  };
  return suits_cells(form_) && (operand_left_ == 0 || operand_left_ == length_left_) &&
         std::ranges::all_of(target_.pieces(), is_aligned) &&
         has_whole_elements(form_, operand_.pieces()) &&
         has_whole_elements(form_, result_.pieces());
}

void Transfer::make_in_place(char* base, const Gate& gate) const {
  Walk target(base, target_.pieces());
  Walk operand(access_.operand.base, operand_.pieces());
  Walk result(access_.result ? access_.result->base : nullptr, result_.pieces());
  const auto* expected = static_cast<const char*>(access_.expected.value_or(Buffer{}).base);
  for (std::size_t left = length_left_; left > 0;) {
    const std::size_t run = std::min({left, target.run(), operand.run(), result.run()});
    if (access_.is_atomic) {
      const Update update{target.here(), run, operand.here(), expected, result.here()};
      if (!update.make(form_, gate)) return;
    } else if (form_.fetches) {
      std::memmove(result.here(), target.here(), run);
    } else if (!gate.copy(target.here(), operand.here(), run)) {
      return;
    }
    if ((left -= run) == 0) return;
    for (Walk* walk : {&target, &operand, &result}) walk->pass(run);
  }
}

bool Transfer::try_directly(Origin& origin) const {
  const Cursor& own = form_.fetches ? result_ : operand_;
  if (access_.is_atomic || target_.piece_count() != 1 || own.piece_count() != 1) return false;
  const void* base = access_.result.value_or(access_.operand).base;
  return origin.try_to_transfer({.target = access_.target.rank,
                                 .offset = static_cast<std::size_t>(target_.start()),
                                 .bytes = {place(base, own.start()), length_left_},
                                 .reads = form_.fetches,
                                 .request = access_.request});
}

bool Transfer::issue_next(Origin& origin) {
  const std::size_t length =
      std::min(length_left_, target_.piece_count() <= few_pieces ? length_with_few_pieces
                                                                 : length_with_many_pieces);
  const std::size_t operand_length = std::min(length, operand_left_);
  length_left_ -= length;
  operand_left_ -= operand_length;
  const Pieces pieces = target_.take(length);
  const Pieces operand = operand_.take(operand_length);

  Record record = form_;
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
