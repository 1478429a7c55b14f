"""Seismic Unix, against what segyio reads."""
import numpy as np
import pytest
import segyio
from copying import assert_reads_as, random_array, refusal


def traces_of(order, samples):
    fields = {"tracl": ("i4", 0), "sx": ("i4", 72), "ns": ("u2", 114), "samples": (f"{samples}f4", 240)}
    traces = np.zeros(4, np.dtype({name: field for name, field in fields.items()}).newbyteorder(order))
    traces["tracl"], traces["sx"], traces["ns"], traces["samples"] = range(1, 5), [-5, 0, 5, 10], samples, random_array((4, samples))
    return traces


@pytest.mark.parametrize("order, endian", [("<", "little"), (">", "big")])
@pytest.mark.parametrize("samples", [5, 1028])  # The second is the same in either order.
def test_samples_and_headers_in_either_byte_order(tmp_path, order, endian, samples):
    path = tmp_path / "shot.su"
    traces_of(order, samples).tofile(path)
    with segyio.su.open(path, ignore_geometry=True, endian=endian) as file:
        assert_reads_as(path, file.trace.raw[:], "f32")
    assert_reads_as(f"{path}:sx", np.array([-5, 0, 5, 10]), "int")
    assert "no trace header `iline`" in refusal(f"{path}:iline", [4], "int")


def test_traces_must_be_whole_and_of_one_length(tmp_path):
    traces, path = traces_of("<", 5), tmp_path / "shot.su"
    path.write_bytes(traces.tobytes()[:-4])
    assert "truncated" in refusal(path, [4, 5])
    traces["ns"][1] = 6
    traces.tofile(path)
    assert "found one of 6" in refusal(path, [4, 5])


def test_a_first_trace_number_that_is_smaller_backwards_does_not_decide_the_order(tmp_path):
    traces, path = traces_of("<", 1028), tmp_path / "shot.su"
    traces["tracl"] += 65535
    traces.tofile(path)
    assert_reads_as(path, traces["samples"], "f32")
