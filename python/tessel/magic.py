"""The %%tessel cell magic."""
import re
import sys

from IPython.core.magic import Magics, cell_magic, magics_class
from IPython.core.magic_arguments import argument, magic_arguments, parse_argstring

from . import running


def declared(keyword, program):
    """The names that a program's `input` or `param` statements declare."""
    text = re.sub(r'"(?:\\.|[^"\\])*"|//.*', "", program)
    brackets = re.compile(r"\([^()]*\)|\[[^\[\]]*\]")
    while brackets.search(text):
        text = brackets.sub(" ", text)
    statements = re.findall(rf"(?:^|[;\n])[ \t]*{keyword}\s+((?:,\s*|[^;\n])*)", text)
    return [name for statement in statements for name in re.findall(r"(?:^|,)\s*(\w+)", statement)]


@magics_class
class TesselMagics(Magics):
    @magic_arguments()
    @argument("-n", "--processes", type=int, help="how many processes to run")
    @argument("--tiles", type=int, help="how many tiles to cut arrays into")
    @argument("--sparse", action="append", default=[], metavar="NAME", help="make this output a SciPy matrix")
    @argument("--interpret", action="store_true", help="use the reference interpreter, which needs no compiling")
    @argument("--profile", action="store_true", help="show the time by source line")
    @argument("--explain", action="store_true", help="show the plan, and run nothing")
    @cell_magic
    def tessel(self, line, cell):
        """Runs the cell as a Tessel program.

        Its inputs and parameters are the notebook's variables of the same names, and its outputs
        become variables.
        """
        options = vars(parse_argstring(self.tessel, line))
        program = "\n" + cell  # So that line numbers count the %%tessel line, as the notebook does.
        if options.pop("explain"):
            print(running.explain(program), end="")
            return
        variables = self.shell.user_ns
        inputs, params = ({name: variables[name] for name in declared(keyword, program) if name in variables}
                          for keyword in ("input", "param"))
        result = running.run(program, inputs, params, echo=True, **options)
        if options["profile"]:
            sys.stdout.write(result.messages)
        self.shell.push(dict(result))
