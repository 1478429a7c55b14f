"""Lets pip build Tessel from its sources (PEP 517)."""
from __future__ import annotations

import shutil
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def build_wheel(wheel_directory: str, config_settings: dict[str, str] | None = None, metadata_directory: str | None = None) -> str:
    """`--config-settings build=no` packs the build that is there."""
    options = ["--no-build"] if (config_settings or {}).get("build") == "no" else []
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([str(ROOT / "scripts/package"), *options, folder], check=True)
        (wheel,) = Path(folder).glob("*.whl")
        shutil.move(str(wheel), Path(wheel_directory) / wheel.name)
        return wheel.name
