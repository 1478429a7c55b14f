"""Spreading a large result drops no check of the state's other fields."""


def test_an_assertion_on_another_field_is_made(tessel):
    program = tessel.write("""param most: int
        reduction tally(x: int) commutative {
          state { counts: int[50_000]; seen: int }
          accumulate { counts[x % 50_000] += 1; seen += 1 }
          combine(right) { counts += right.counts; seen += right.seen; assert seen <= most, "too many" }
          finalize { return counts }
        }
        let counts = tally[i in 0..1_000_000](i)
        print counts[5]""")
    assert tessel("run", program, "-n", 4, "--set", "most=1000000").stdout == "20\n"
    assert "too many" in tessel("run", program, "-n", 4, "--set", "most=900000", status=1).stderr
