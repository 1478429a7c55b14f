"""fft, ifft, rfft and irfft against NumPy's, and with the same bits however they are run."""

import numpy as np
import pytest

TYPES = {"f32": np.float32, "f64": np.float64, "c64": np.complex64, "c128": np.complex128, "i32": np.int32}
WAYS = [("--interpret",), ("-n", 1), ("-n", 3, "--tiles", 7, "--threads", 2), ("-n", 4, "--tiles", 16, "--no-fusion")]


def noise(shape, type):
    random = np.random.default_rng(1)
    values = 100 * random.normal(size=shape)
    return (values + 100j * random.normal(size=shape) if type[0] == "c" else values).astype(TYPES[type])


def outputs(tessel, text, *options):
    tessel("run", tessel.write(text), "--output", "out", *options)
    found = {path.stem: np.load(path) for path in (tessel.directory / "out").glob("*.npy")}
    for path in (tessel.directory / "out").glob("*.npy"):
        path.unlink()
    return found


def assert_close(found, wanted, type, what):
    """The error of a good FFT is a few roundings of the typical element."""
    single = type in ("f32", "c64")
    dtype = TYPES[("c64" if single else "c128") if np.iscomplexobj(wanted) else ("f32" if single else "f64")]
    assert (found.shape, found.dtype) == (wanted.shape, dtype), what
    assert np.linalg.norm(found - wanted) <= 6 * np.finfo(dtype).eps * np.linalg.norm(wanted), what


@pytest.mark.parametrize("type", ["f32", "f64"])
def test_every_kind_of_length(tessel, type):
    lengths = [*range(1, 36), 49, 64, 97, 121, 169, 210, 289, 1000, 1001, 2048, 2 * 1009, 4999, 30030]
    source = noise((2, 5, max(lengths)), type)
    np.save(tessel.directory / "source.npy", source)
    text = f"""
    input source: [0..2, 0..5, 0..?] {type}
    let lengths = {lengths}
    for k in 0..size(lengths) {{
      let n = lengths[k]
      var x, y: [0..5, 0..n] {type}
      [(r, t) in region_of(x)] {{ x = source[0, r, t]; y = source[1, r, t] }}
      var half: [0..5, 0..n div 2 + 1] {'c64' if type == 'f32' else 'c128'}
      [region_of(half)] half = complex(x, y)
      write fft(complex(x, y)) to "fft{{n}}.npy"
      write ifft(complex(x, y)) to "ifft{{n}}.npy"
      write rfft(x) to "rfft{{n}}.npy"
      write irfft(half, n) to "irfft{{n}}.npy"
    }}
    """
    found = outputs(tessel, text)
    for n in lengths:
        z = source[0, :, :n] + 1j * source[1, :, :n]
        wanted = {
            "fft": np.fft.fft(z),
            "ifft": np.fft.ifft(z),
            "rfft": np.fft.rfft(z.real),
            "irfft": np.fft.irfft(z, n),
        }
        for name, values in wanted.items():
            assert_close(found[f"{name}{n}"], values, type, (name, n))


@pytest.mark.parametrize(
    "shape, type",
    [((60, 34, 45), "f32"), ((3, 1, 700), "f64"), ((17, 40, 2), "c64"), ((33, 20, 18), "c128"), ((2, 3, 4), "i32")],
    ids=str,
)
def test_any_dimensions_give_the_same_bits_in_every_layout(tessel, shape, type):
    x = noise(shape, type)
    np.save(tessel.directory / "x.npy", x)
    text = f"""
    param nx, ny, nz: int
    region Plane = [-2..nx - 2, 0..3 * ny by 3]
    input x: [Plane, 1..nz + 1] {type} border wrap
    output shifted = x@(1, 0, 1)  // So that x has ghosts.
    output first = fft(x, 0), middle = ifft(x, 1), all = fft(x, (0, 1, 2))
    let half = rfft(real(x), (2, 0))
    output half, back = irfft(half, nx, (2, 0))
    """
    settings = [word for name, n in zip("xyz", shape) for word in ("--set", f"n{name}={n}")]
    first, *others = [outputs(tessel, text, *settings, *way) for way in WAYS]
    wanted = {"first": np.fft.fft(x, axis=0), "middle": np.fft.ifft(x, axis=1), "all": np.fft.fftn(x)}
    wanted |= {"half": np.fft.rfftn(x.real, axes=(2, 0)), "back": x.real}
    for name, values in wanted.items():
        assert_close(first[name], values, type, name)
        assert all(other[name].tobytes() == first[name].tobytes() for other in others), name


def test_plans_follow_shapes_that_change_from_trip_to_trip(tessel):
    text = """
    for k in 0..6 {
      region Plane = [0..20 + 6 * (k div 2), 0..19]
      var x: [Plane] f64
      [(i, j) in Plane] x = sin(i * j + k)
      write irfft(rfft(x, (0, 1)), 18 + k % 2, (0, 1)) to "y{k}.npy"
    }
    """
    found = outputs(tessel, text, "-n", 3, "--tiles", 4)
    for k in range(6):
        i, j = np.indices((20 + 6 * (k // 2), 19))
        assert_close(found[f"y{k}"], np.fft.irfft2(np.fft.rfft2(np.sin(i * j + k)), (len(i), 18 + k % 2)), "f64", k)


@pytest.mark.parametrize("n", [1 << 20, 3**4 * 5**3 * 7 * 11, 100_003, 17 * 4001])
@pytest.mark.parametrize("type", ["f32", "f64"])
def test_one_long_line(tessel, type, n):
    x = noise(n, type)
    np.save(tessel.directory / "x.npy", x)
    text = f"""
    input x: [0..?] {type}
    let half = rfft(x)
    output half, full = fft(x), inverse = ifft(x), back = irfft(half, size(x))
    """
    first, *others = [outputs(tessel, text, *way) for way in WAYS[1:] + [("-n", 2, "--tiles", 40)]]
    for name, values in {"half": np.fft.rfft(x), "full": np.fft.fft(x), "inverse": np.fft.ifft(x), "back": x}.items():
        assert_close(first[name], values, type, name)
        assert all(other[name].tobytes() == first[name].tobytes() for other in others), name


@pytest.mark.parametrize("way", WAYS, ids=str)
def test_a_nan_spoils_only_its_own_line_and_sparse_or_empty_arrays_serve(tessel, way):
    text = """
    fn power<R, T>(x: [R] T) -> [R] T = abs(fft(x))^2
    var x: sparse [0..40, 0..16] f64
    [r in 0..40] x[r, r % 16] = if r == 7 then nan else 1
    var none: [0..0, 0..5] f32
    print count(is_nan(power(x))), round(nansum(power(x))), size(fft(none, 0)), size(rfft(none), 1)
    """
    assert tessel("run", tessel.write(text), *way).stdout.split() == ["16", "624", "0", "3"]


@pytest.mark.parametrize(
    "statement, message",
    [
        ("print irfft(rfft(x), 10)", "cannot make 10 samples from 5 frequencies"),
        ("print rfft(fft(x))", "`fft` takes complex numbers"),
        ("print fft(x, 1)", "different numbers from 0 to 0"),
        ("print fft(x > 0)", "cannot take an array of `bool`"),
        ("[i in 0..8] x = real(fft(x * i))", "cannot depend on an index"),
    ],
)
def test_mistakes(tessel, statement, message):
    assert message in tessel("run", tessel.write(f"var x: [0..8] f64\n{statement}"), status=1).stderr
