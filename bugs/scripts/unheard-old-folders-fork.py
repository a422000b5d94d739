"""The folders that a moved network left on two old hosts start again, while the moved nodes are down.

With --control only one of them starts.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unheard")
runpy.run_path(str(Path(__file__).with_name("left-behind-folders-fork.py")))
