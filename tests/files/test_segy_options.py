"""What follows the colon of a SEG-Y input."""
import pytest
from copying import read
from test_segy import by_hand


@pytest.mark.parametrize("shape", [(4, 1), (1, 4)])
def test_a_single_line_is_inlines_by_crosslines_wherever_its_numbers_are(tmp_path, shape):
    lines = [(1 + inline, 1 + crossline) for inline in range(shape[0]) for crossline in range(shape[1])]
    path = by_hand(tmp_path / "x.sgy", [5] * 4, lines=lines, places=[(9, 4), (21, 4)])
    assert read(f"{path}:iline=9,xline=21", [None] * 3).shape == (*shape, 5)


def test_a_path_with_a_sample_interval_reads_back(tessel):
    program = 'let a: [0..2, 0..3] f32 = 7\nwrite a to "x.sgy:dt=500"\ninput b: [0..?, 0..?] f32 from "x.sgy:dt=500"\nprint sum(b)'
    assert tessel("run", tessel.write(program), "-n", 2).stdout == "42\n"
