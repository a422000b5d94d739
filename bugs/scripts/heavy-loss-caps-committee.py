"""One lost packet in 100 between sites caps a committee, unless the hosts' default is BBR.

It is `slight-loss-caps-committee` with ten times the loss.

Cause: each connection's window was then so small that the path passed for a thin one, which got no more connections.
"""

import runpy
import sys
from pathlib import Path

# The kit starts the script afresh in new namespaces, with only its arguments.
sys.argv.append("--heavy")
runpy.run_path(str(Path(__file__).with_name("slight-loss-caps-committee.py")))
