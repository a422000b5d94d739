# One namespace's readers, or one app's sleeping namespaces, took everybody's turns

Scripts: none
State: fixed

A model that read the code found both, and scripts in the simulator showed them.

All ranges waited for a member's disk in one line of 4,096. On a slow disk, one namespace's readers kept every other namespace's waiting for as long as that line took, or turned them away.
Each namespace now has a line, and the lines take turns. One with fewer than 16 waiting finds room when the others do not. `a_range_does_not_wait_behind_another_namespaces_ranges` fails without that.

A leader does not know a sleeping namespace's app, so its queue took the turns of the key that signed. It kept them for as long as it was not empty, so an app with 60 such namespaces had 60 turns to a neighbour's one.
A queue now joins its app when the namespace is loaded. `an_app_that_wakes_many_namespaces_with_as_many_keys_gets_one_apps_share` fails without that.

Signature checks and a gateway's credit still go by namespace, since neither knows a policy.
