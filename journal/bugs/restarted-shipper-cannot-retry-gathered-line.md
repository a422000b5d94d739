# A new process cannot confirm a gathered write that it cannot read

Scripts: `restarted-shipper-cannot-retry-gathered-line`
State: open

It is what remains of [a bug of 0.6.0](gathered-write-forgotten-at-once.md). A saved line is retried under its ID by another process, whose key may not read or whose entry is trimmed. It gets `not_yet: not_entitled` or `forgotten`, where a single write gets its number. Nothing is saved twice, and `keelway fate` gives the number.

The committee knows the batch's span, and not its single payloads. Answering from the span [called other content saved](other-payload-under-gathered-id-is-saved.md). No form of ID that clients of 0.6.0 understand [has room for a hash](../gathering-writes.md#checking-a-retrys-content). What is left to try is that members file a digest of each line.
