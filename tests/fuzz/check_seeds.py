#!/usr/bin/python3
"""check_seeds.py DIRECTORY: writes DIRECTORY/corpus and DIRECTORY/words for check_fuzz.

    build/fuzz/bin/check_fuzz -dict=DIRECTORY/words -timeout=10 DIRECTORY/corpus
"""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def programs():
    for folder in ("examples", "stdlib", "bench", "tests"):
        for path in sorted((ROOT / folder).rglob("*.tsl")):
            yield path.read_text()
    yield from re.findall(r"```tessel\n(.*?)```", (ROOT / "docs/language.md").read_text(), re.S)


def main(directory):
    (directory / "corpus").mkdir(parents=True, exist_ok=True)
    seen_in = {}
    for number, text in enumerate(programs()):
        text = re.sub(r" *//.*", "", text)
        (directory / "corpus" / f"seed{number}").write_text(text)
        for word in set(re.findall(r"[A-Za-z_]\w+|[-+*/<>=.@]{1,2}", text)):
            seen_in[word] = seen_in.get(word, 0) + 1
    (directory / "words").write_text("".join(f'"{w}"\n' for w, n in seen_in.items() if n > 2))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
