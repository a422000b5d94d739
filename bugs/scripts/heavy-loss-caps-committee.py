"""One lost packet in 100 between sites caps a committee, unless the hosts' default is BBR.

It is `slight-loss-caps-committee` with ten times the loss.

Cause: each connection's window is then so small that the path passes for a thin one, which gets no more connections
(crates/node/src/peers/braid/width.rs).
"""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("slight-loss-caps-committee.py")), {"LOSS": 0.01})
