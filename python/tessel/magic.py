"""The %%tessel cell magic."""
import sys

from IPython.core.magic import Magics, cell_magic, magics_class
from IPython.core.magic_arguments import argument, magic_arguments, parse_argstring

from . import running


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
        names = running.names(program)
        inputs, params = ({name: variables[name] for name in names[kind] if name in variables} for kind in ("inputs", "parameters"))
        result = running._run(program, inputs, params, names["outputs"], echo=True, **options)
        if options["profile"]:
            sys.stdout.write(result.messages)
        self.shell.push(dict(result))
