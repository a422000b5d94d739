# A member on a thin link never finished copying trimmed IDs

Scripts: `thin-link-restarts-trimmed-copies`
State: fixed

A model that tested the fixes to catch-up found it, and it is older than they are. A member at 10 Mbit/s returned to 8 committees that had each trimmed 60,000 entries. After 90 s it had begun 107 copies and finished none. Nothing was lost.

Each copy has one part of 1 MiB out, and eight of them queue for 6.7 s on that link. A copy gave up when it had itself heard nothing for 5 s, and began again at its first part.

A copy now waits for as long as steps keep coming that this node asked for before its own. `copies_that_queue_behind_each_other_on_a_thin_link_do_not_begin_again` fails without the rule.

A question that is lost is now given up only once those before it are answered. Parts that come from different sources, or take over 5 s alone, [needed more](many-sources-restart-copies.md).
