"""A loop that has no round learns of an error late, but before any checkpoint holds it."""

JOB = ["--simulate-machines", 2, "--allow-memory-scratch", "--job", "job", "--output", "out"]


def test_the_last_save_before_it_can_be_exported(tessel):
    program = tessel.write("var u: [0..100] int\niterate t in 0..600 { [p in 0..100] u += 1000 div (p + 200 - t) }\noutput u")
    tessel("run", program, *JOB, status=1)
    assert 150 <= int(tessel("export", "job").stdout.split()[1]) <= 200


def test_an_error_before_the_first_save_leaves_none(tessel):
    program = tessel.write("var u: [0..100] int\niterate t in 0..101 { [p in 0..100] u += 1000 div (p - 97 - t) }\noutput u")
    assert "at index 97" in tessel("run", program, *JOB, status=1).stderr
    assert tessel.status("job")["saved"] == 0
