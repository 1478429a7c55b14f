"""What the manual says, in NumPy. The NumPy twin of a random program imports all of this."""

import numpy as np

from .arrays import *
from .numbers import *
from .reductions import *
from .space import *
