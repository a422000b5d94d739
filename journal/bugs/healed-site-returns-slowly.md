# After a cut of 10 s, nothing moved for 6 s more

Scripts: `healed-site-returns-slowly`
State: fixed in part

A model that tested 0.6.0 cut one site off in silence. Its readers were level only 8 to 20 s after the heal on one host, and 13 to 23 s at full size.

The first cause was the kernel's back-off. No link had ended, so each connection waited for its next retransmission, whose gap had doubled to 7.4 s.
A [braid](../braids.md) whose connections are stuck now keeps dialling, and goes on over the first that gets through. The link does not end, so no election starts.
In the script the site saved again 0.9 s after the heal, and its readers were level at 2.0 s. `a_braid_that_is_cut_asks_for_a_strand_and_goes_on_as_that_gets_through` covers the rule.

Three further causes grow with the load, and are not changed. The site's members offer to serve while they replay what they missed. The writers' backlog comes at once. A reader has only eight fills out.
The script's `--full` shows them, and no run on separate machines has been made since.
