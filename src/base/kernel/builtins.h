// One overloaded function for each tree::Builtin. None of them fails.
// Operands that are alike have one type; the checker has written out the conversions.
#pragma once

#include "base/kernel/arithmetic.h"
#include "base/kernel/elementary.h"
#include "base/kernel/random.h"
#include "base/kernel/ranges.h"
