"""Options, and what is said about a mistake in them."""

import pytest

from support import TESSEL

PROGRAM = 'param size: int\nparam name = "x", scale = 1.5\nprint "{size} {name} {scale}"\n'


def test_set_overrules_the_parameter_file_whose_other_keys_are_ignored(tessel):
    tessel.write('{"size": 3, "name": "ray", "scale": 0.1, "comment": [1]}', "params.json")
    result = tessel("run", tessel.write(PROGRAM), "--params", "params.json", "--set", "size=4")
    assert result.stdout == "4 ray 0.1\n"


@pytest.mark.parametrize(
    "options, complaint",
    [
        ("", "the parameter `size` has no value"),
        ("--set size=1 --set sise=2", "no parameter `sise`"),
        ("--set size=big", "`size`"),
        ("--set size", "NAME=VALUE"),
        ("--params absent.json", "absent.json"),
        ("--params program.tsl", "is not JSON"),
        ("--set size=1 -n 0", "--processes"),
        ("--set size=1 --save-period 0.5", "0.5 is not a whole number"),
        ("--set size=1 -n 4 --tiles 3", "4 processes cannot share 3 tiles"),
        ("--set size=1 -n 2 --simulate-machines 3", "3 machines need"),
        ("--set size=1 --spares 1", "--spares needs"),
        ("--set size=1 --simulate-machines 2 --interface nothing0", "no interface `nothing0`"),
        ("--set size=1 --checkpoint maybe", "--checkpoint"),
        ("--set size=1 --input gather.sgy", "Write --bind NAME=gather.sgy"),
        ("--set size=1 --output clean.h5", "--output takes a directory"),
        ("--frobnicate", "--frobnicate"),
    ],
)
def test_a_mistake_in_the_options_is_explained(tessel, options, complaint):
    assert complaint in tessel("run", tessel.write(PROGRAM), *options.split(), status=1).stderr
    assert not tessel.processes()


def test_a_program_without_a_command_is_told_to_run(tessel):
    assert "tessel run solver.tsl" in tessel("solver.tsl", status=1).stderr


def test_one_machine_says_that_nothing_is_saved(tessel, persistent):
    result = tessel(*persistent.command("-n", 2, "--checkpoint", "on", pause=0))
    assert "nothing is saved" in result.stderr
    assert '"saved"' not in persistent.events.read_text()
    persistent.check(result)


def test_lines_before_a_programs_error_are_printed(tessel):
    program = tessel.write('var a: [0..9] int\nprint "before"\n[i in 0..9] a = 1 div (8 - i)\noutput a = a\n')
    result = tessel("run", program, "-n", 3, status=1)
    assert result.stdout == "before\n"
    assert result.stderr.count("program.tsl:3") == 1


@pytest.mark.parametrize("command", ["status", "stop"])
def test_a_directory_without_a_job_is_a_mistake(tessel, command):
    assert "no job" in tessel(command, ".", status=1).stderr


def test_help_has_examples(tessel):
    assert "tessel run solver.tsl" in tessel("--help").stdout
    assert tessel("--version").stdout.startswith("tessel ")


def test_a_cached_plan_follows_the_parameters_that_size_small_arrays(tessel):
    program = tessel.write('param k = 1\nvar a: [0..5] int\n[i in 0..5] a = i\nprint "{top_k(k)(a)}"\n')
    printed = [tessel("run", program, "--set", f"k={k}").stdout for k in (2, 3, 2)]
    assert printed == [tessel("run", program, "--set", f"k={k}", "--interpret").stdout for k in (2, 3, 2)]
    assert printed[0] != printed[1]


def test_printed_lines_that_cannot_be_written_are_an_error(tessel):
    command = f"exec {TESSEL} run {tessel.write(PROGRAM)} --set size=1 > /dev/full"
    assert "standard output" in tessel.start_other("sh", "-c", command).wait(75).stderr


@pytest.mark.parametrize("words, advice", [(["rn", "a.tsl"], "there is no command `rn`"),
                                           (["run", "a.tsl", "--steps", "3"], "no option --steps. A program's parameter"),
                                           (["run", "a.tsl", "steps=3"], "--set NAME=VALUE")])
def test_misuse_gets_advice(tessel, words, advice):
    assert advice in tessel(*words, status=1).stderr


def test_help_is_also_a_command(tessel):
    assert tessel("help", "run").stdout == tessel("run", "--help").stdout


def test_a_count_with_leading_zeros_is_decimal(tessel):
    result = tessel("run", tessel.write("print 1"), "-n", "010", "--tiles", "009", status=1)
    assert "10 processes cannot share 9 tiles" in result.stderr


def test_a_parameter_file_that_nests_too_deeply_is_refused(tessel):
    tessel.write('{"size": 2, "other": ' + "[" * 200_000 + "]" * 200_000 + "}", "params.json")
    assert "deep" in tessel("run", tessel.write(PROGRAM), "--params", "params.json", status=1).stderr


@pytest.mark.parametrize("name, value", [*(("name", value) for value in ("null", "1.10", "false", '["a"]', '{"a": null}')),
                                         ("size", "null"), ("pair", "[1, null]"), ("pair", '{"a": 1, "b": null}')])
def test_a_parameter_file_gives_values_of_the_declared_types(tessel, name, value):
    program = tessel.write('param size = 1, name = "x", pair = (a = 1, b = 2)\nprint size, name, pair.b\n')
    tessel.write(f'{{"{name}": {value}}}', "params.json")
    assert f"the parameter `{name}`" in tessel("run", program, "--params", "params.json", status=1).stderr


def test_a_null_that_is_overruled_or_unused_does_no_harm(tessel):
    tessel.write('\ufeff{"size": 3,\r"name": null, "other": null}', "params.json")
    assert tessel("run", tessel.write(PROGRAM), "--params", "params.json", "--set", "name=y", "--shared-params", "--interpret").stdout == "3 y 1.5\n"


@pytest.mark.parametrize("end", ["\r", "\r\n"])
def test_programs_may_have_any_line_ends_and_a_byte_order_mark(tessel, end):
    def save(name, text):
        (tessel.directory / name).write_bytes(("\ufeff" + text).replace("\n", end).encode())
        return name

    save("part.tsl", "// A part\nlet two = 2\n")
    assert tessel("run", save("a.tsl", '// Sum\nimport "part.tsl"\nprint two // Two.\nprint 3\n'), "--interpret").stdout == "2\n3\n"
    assert "a.tsl:3:7\n  |\n3 | print absent\n  |  " in tessel("check", save("a.tsl", "// Sum\n\nprint absent\nprint 1\n"), status=1).stderr
    assert "a.tsl:1:7\n  |\n1 | print absent\n" in tessel("check", save("a.tsl", "print absent\n"), status=1).stderr
