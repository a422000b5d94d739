# `fate --signer` said "never" of a write that a frozen log may have lost

Scripts: none
State: fixed

A model found it by reading, while it fixed the proof of a close. The search took a passed deadline as final. A committee refuses nothing for ever while its namespace is frozen, since the write may be among the lost entries.

The command now says "not so far" until the owners resume the namespace. That costs a read of the policy before each "never". The test is `test_no_write_is_called_expired_while_its_log_is_frozen`.
