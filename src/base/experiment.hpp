#pragma once
#include <cstdlib>
/// A number from the environment, read once, for comparing designs in one build.
#define EXPERIMENT(name, usual)                                                           \
  [] {                                                                                    \
    static const long value = std::getenv(name) ? std::atol(std::getenv(name)) : (usual); \
    return value;                                                                         \
  }()
