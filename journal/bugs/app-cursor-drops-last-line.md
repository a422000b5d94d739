# An app's cursor file loses a last line that has no line end

Scripts: `app-cursor-drops-last-line`
State: fixed

A model that tested apps found it. `pipe --app --cursor` gave a namespace's five entries again once the file's last line end was removed. The SDKs give an app's cursor in just that form.

The command takes such a line for one that a crash cut short, and drops it without a word, even if it is a whole cursor with its root.

Such a line now counts if it has its root, or if no earlier line names that namespace.
