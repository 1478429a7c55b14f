"""The main job with a matrix that it builds itself, and the check of its answers, which needs no matrix."""

from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

import numpy as np

HERE = Path(__file__).resolve().parent
NONZEROS_A_CELL = 0.217  # As in the typical job.
CELLS_A_RAY = 0.61  # Over the grid's width.


def program() -> str:
    """examples/tomography.tsl, with its inputs and outputs replaced."""
    text = (HERE.parents[1] / "examples" / "tomography.tsl").read_text()
    lines = text.replace("region Rays = [0..?]", "param rays: int\nregion Rays = [0..rays]").splitlines(keepends=True)
    parts = {"input A": (HERE / "build_rays.tsl").read_text(), "input t": "", "output ": (HERE / "check_residuals.tsl").read_text()}
    return "".join(parts.get(line[:7], line) for line in lines)


def draw(a: np.ndarray, salt: int, n: int) -> np.ndarray:
    b = (16 * a + salt).astype(np.uint64) * np.uint64(7046029254386353131) + np.uint64(1442695040888963407)
    return ((b ^ b >> np.uint64(32)) * np.uint64(2685821657736338717) >> np.uint64(32)).astype(np.int64) % n


@dataclass(frozen=True)
class Survey:
    n: int  # The grid is n x n x n.
    rays: int

    @staticmethod
    def typical(n: int) -> "Survey":
        return Survey(n, round(NONZEROS_A_CELL * n * n / CELLS_A_RAY))

    def settings(self, iterations: int, grid_first: bool = False) -> list[str]:
        values = dict(nx=self.n, ny=self.n, nz=self.n, rays=self.rays, outer=1, inner=iterations, damping=0.0012, smoothing=0.3,
                      scale=0.05, histogram_low=-0.05, histogram_high=0.05, grid_first=str(grid_first).lower())
        return [word for name, value in values.items() for word in ("--set", f"{name}={value}")]

    def nonzeros(self) -> Iterator[tuple[np.ndarray, np.ndarray, np.ndarray]]:
        """In batches: their rays, their cells as three rows, and their lengths times 256."""
        n, batch = self.n, 1 + 500_000 // self.n
        for first in range(0, self.rays, batch):
            i = np.arange(first, min(first + batch, self.rays))
            stations = 1 << 8 * i // self.rays
            station = stations + 8 * i % self.rays * stations // self.rays
            start = np.array([n // 16 + draw(station, salt, n - n // 8) for salt in (0, 1)] + [0 * i])
            way = np.array([draw(i, 2, n), draw(i, 3, n), 1 + draw(i, 4, n - 1)]) - start
            last = abs(way).max(axis=0)
            ray, k = np.nonzero(np.arange(n) <= last[:, None])
            yield i[ray], start[:, ray] + way[:, ray] * k // last[ray], 192 + draw(i[ray] * n + k, 5, 128)

    def exact_sums(self) -> dict[str, int]:
        sums = dict(nonzeros=0, forward=0, back=0)
        for rays, cells, lengths in self.nonzeros():
            signs = 2 * ((6 * cells // self.n).sum(axis=0) % 2) - 1
            sums["nonzeros"] += len(rays)
            sums["forward"] += int(lengths * signs @ draw(rays, 7, 1000))
            sums["back"] += int(lengths * (draw(rays, 6, 9) - 4) @ draw(np.ravel_multi_index(cells, 3 * [self.n]), 8, 1000))
        return sums


def mistakes(printed: str, sums: dict[str, int]) -> list[str]:
    """What is wrong with the lines that the job has printed."""
    found = dict(line.split() for line in printed.splitlines())
    wrong = [f"{name} is {found.get(name)}, not {sums[name]}" for name in ("forward", "back") if found.get(name) != str(sums[name])]
    limits = dict(e_drift=1e-9, r_drift=1e-9, misfit=1.0)
    return wrong + [f"{name} is {found.get(name)}" for name, limit in limits.items() if not float(found.get(name, "nan")) < limit]
