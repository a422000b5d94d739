# A follow that began after a trim got the trimmed payloads

Scripts: `late-follow-gets-trimmed-entries`
State: fixed

A model that tested reads on thin links found it. A key that was made and granted only after a trim got the trimmed secret in a live page, up to 1.1 s after the trim was saved. It took the bare socket, since the clients drop such pages.

Live pages wait for a member's link, and grants pass them. The gateway gave each page to every connection that had a granted follow when the page came. A relay's late page, and one that was held for a crowd, could do the same.

The gateway now keeps the head at which each connection's follows started, and gives it no page from before that. A crowd's pages are joined as they leave, so a newcomer gets only the later ones.

The test is `a_follow_that_starts_after_a_trim_gets_none_of_the_pages_that_wait_for_the_link`. A follow that was open before a trim can still get entries that were on their way.
