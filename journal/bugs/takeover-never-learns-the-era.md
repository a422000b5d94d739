# Heirs' proposals and running clients could not thaw a namespace

Scripts: `takeover-never-learns-the-era`
State: fixed

A model that tested [the fix for recovery keys](recovery-keys-cannot-thaw.md) found it. Their takeovers were signed for era 0, and heirs may not read a frozen private namespace to learn a later one.

A client now asks for the decree before every takeover. A `submit` that is told `frozen` keeps the decree in its home folder, and says to propose again. Only the script tests this.
