// One overloaded function for each name that a tree::Op::builtin can have. None of them fails.
// Operands that are alike have one type; the checker has written out the conversions.
#pragma once

#include "kernel/arithmetic.h"
#include "kernel/elementary.h"
#include "kernel/random.h"
#include "kernel/ranges.h"
