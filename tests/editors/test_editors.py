"""The editors' syntax files know the language's words."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
VIM = (ROOT / "editors/vim/syntax/tessel.vim").read_text()
GRAMMAR = json.loads((ROOT / "editors/vscode/syntaxes/tessel.tmLanguage.json").read_text())


def test_both_editors_know_the_same_words_and_all_that_are_reserved():
    in_vim = {word for line in re.findall(r"syntax keyword \w+ (.*)", VIM) for word in line.split()}
    lists = (re.fullmatch(r"\\b\(([\w|]+)\)\\b", rule.get("match", "")) for rule in GRAMMAR["patterns"])
    assert in_vim == {word for words in lists if words for word in words[1].split("|")}
    reserved = re.search(r"kKeywords = \{(.*?)\}", (ROOT / "src/front/syntax/lexer.cpp").read_text(), re.DOTALL)[1]
    assert set(re.findall(r"\w+", reserved)) <= in_vim


@pytest.mark.skipif(not shutil.which("vim"), reason="needs Vim")
def test_vim_highlights_a_program(tmp_path):
    line = 'var m: [Grid, 0..12] f64 = abs(1.5e-3); print "is {m}" // for'
    (tmp_path / "a.tsl").write_text(line + "\n")
    groups = "map(range(1, col('$') - 1), {_, c -> synIDattr(synID(1, c, 1), 'name')})"
    subprocess.run(["vim", "-esN", "-u", "NONE", "-i", "NONE", "--cmd", f"set rtp^={ROOT}/editors/vim | syntax on",
                    "-c", f"call writefile({groups}, 'groups')", "-c", "q", "a.tsl"], cwd=tmp_path, check=True, timeout=60)
    found = (tmp_path / "groups").read_text().splitlines()
    for text, group in {"var": "Declaration", "Grid": "Region", "..": "Shift", "12": "Number", "f64": "Type",
                        "abs": "Call", "-3": "Number", "is": "String", "{m": "Value", "for": "Comment"}.items():
        assert found[line.index(text)] == "tessel" + group, text
