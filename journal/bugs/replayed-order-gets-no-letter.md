# An entry that was rejected again left no dead letter

Scripts: `replayed-order-gets-no-letter`
State: fixed

A model that tested 0.6.0 found it. An operator read a letter, trimmed it and sought back. The sink rejected the entry again, and the group went on with no letter.

A letter is named for its entry, and a name stays taken after a trim. So the new letter was answered with the old one's number.

A worker now asks about the name first. If it is taken, the worker reads that letter, and if that is trimmed it goes on to a name that has the old number in it. The test is `test_a_replayed_entry_gets_a_new_letter_once_its_last_is_trimmed`.

A letter costs one more round trip. A worker that may not read the letters cannot tell, so it writes a second one also after a takeover.
