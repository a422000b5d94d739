# A mistyped log level kept an upgraded node from starting

Scripts: none
State: fixed

A model that looked for loosened checks found it. Earlier releases ran on `level = "warning"`, and logged nothing. 0.5.0 refused to start on it, in an upgrade that stops every node at once, and its test had been reversed to match.

A node now warns, and logs at `info`. `node init` still refuses such a level. The restored test is `a_level_that_earlier_releases_took_does_not_stop_a_node`.
