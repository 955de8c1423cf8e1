#include "base/secret.hpp"

#include <new>

#include <sodium.h>

#include "base/invariant.hpp"

namespace orrery {
namespace {

/// 128 random bits take this many characters in base64.
constexpr std::size_t length_of_strong_phrase = 22;
constexpr std::size_t stretching_bytes = 4 * mebibyte;
constexpr std::size_t stretching_passes = 3;

void start_sodium() {
  static const bool started = sodium_init() >= 0;
  ORRERY_INVARIANT(started);
}

const unsigned char* characters(const void* bytes) {
  return static_cast<const unsigned char*>(bytes);
}

}  // namespace

Secret::Secret(std::string_view phrase) {
  start_sodium();
  crypto_generichash(key_.data(), key_.size(), characters(phrase.data()), phrase.size(), nullptr,
                     0);
  if (phrase.size() >= length_of_strong_phrase) return;
  // The parties have nothing in common yet but the phrase, so there is no better salt.
  constexpr std::array<unsigned char, crypto_pwhash_SALTBYTES> salt{"Orrery's secret"};
  const auto digest = key_;
  if (crypto_pwhash(key_.data(), key_.size(), reinterpret_cast<const char*>(digest.data()),
                    digest.size(), salt.data(), stretching_passes, stretching_bytes,
                    crypto_pwhash_ALG_ARGON2ID13) != 0) {
    throw std::bad_alloc();
  }
}

Secret Secret::derive(std::string_view name) const {
  Secret derived;
  crypto_generichash(derived.key_.data(), derived.key_.size(), characters(name.data()), name.size(),
                     key_.data(), key_.size());
  return derived;
}

Proof Secret::prove(std::string_view purpose, std::initializer_list<ByteView> parts) const {
  start_sodium();
  Proof proof{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, key_.data(), key_.size(), proof.size());
  const auto purpose_length = static_cast<unsigned char>(purpose.size());
  crypto_generichash_update(&state, &purpose_length, 1);
  crypto_generichash_update(&state, characters(purpose.data()), purpose.size());
  for (const ByteView part : parts) {
    crypto_generichash_update(&state, characters(part.data()), part.size());
  }
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(proof.data()), proof.size());
  return proof;
}

bool Secret::verify(const Proof& proof, std::string_view purpose,
                    std::initializer_list<ByteView> parts) const {
  const Proof expected = prove(purpose, parts);
  return sodium_memcmp(proof.data(), expected.data(), expected.size()) == 0;
}

void fill_randomly(ByteSpan bytes) {
  start_sodium();
  randombytes_buf(bytes.data(), bytes.size());
}

}  // namespace orrery
