#pragma once
#include <cstdlib>
// For experiments: a number from the environment.
#define KNOB(name, usual) ([] { static const int value = std::getenv(name) ? std::atoi(std::getenv(name)) : usual; return value; }())
