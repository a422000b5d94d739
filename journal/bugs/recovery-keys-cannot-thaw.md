# A namespace's recovery keys could neither take it over nor resume it after a decree

Scripts: `recovery-keys-cannot-thaw`
State: fixed

A model that tested recovery found it. With the owner's key lost, no key could thaw a frozen namespace: only owners resume, and a frozen namespace took nothing else.

A takeover now names its era. In a frozen namespace it counts as a shut `Resume`, and a shut one admits it. The era is the consent to give a number again, so an old takeover that is replayed still thaws nothing. Clients of 0.5.0 cannot read such an entry.

The test is `recovery_keys_take_over_a_frozen_or_shut_namespace_and_leave_an_open_one_open`.
